package io.stageflow.cluster.delivery;

import io.stageflow.cluster.keyed.proto.BatchOutcome;
import io.stageflow.cluster.keyed.proto.RoutedBatch;
import java.util.function.Consumer;

/** A batch on its way to a partition. {@code onOutcome} is called exactly once, never with {@code BATCH_PENDING}. */
record PendingBatch(RoutedBatch batch, Consumer<BatchOutcome> onOutcome) {
    int getPartitionId() {
        return batch.getPartitionId();
    }

    /** A batch that does not state its deliveries counts as one, unless it is empty. */
    int getDeliveryCount() {
        return Math.max(batch.getDeliveryCount(), batch.getBatch().isEmpty() ? 0 : 1);
    }

    /** Returns a copy that runs {@code listener} before it reports a failure. */
    PendingBatch withFailureListener(Runnable listener) {
        return new PendingBatch(batch, outcome -> {
            if (outcome == BatchOutcome.BATCH_FAILED) {
                listener.run();
            }
            onOutcome.accept(outcome);
        });
    }
}
