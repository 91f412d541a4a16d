package io.stageflow.cluster.delivery;

import io.stageflow.cluster.keyed.proto.BatchOutcome;
import io.stageflow.cluster.keyed.proto.RoutedBatch;
import java.util.List;
import java.util.function.Consumer;

/** A batch on its way to a partition. {@code onOutcome} is called exactly once, never with {@code BATCH_PENDING}. */
record PendingBatch(RoutedBatch batch, PushedRecords pushes, Consumer<BatchOutcome> onOutcome) {
    PendingBatch(RoutedBatch batch, Consumer<BatchOutcome> onOutcome) {
        this(batch, new PushedRecords(List.of()), onOutcome);
    }

    /** Returns the batch for a request, which takes the pushed records along. */
    RoutedBatch takeMessage() {
        if (pushes.getSizeBytes() == 0) {
            return batch;
        }
        RoutedBatch.Builder message = batch.toBuilder();
        pushes.takeRecords().forEach(message::addPushedRecords);
        return message.build();
    }

    int getSizeBytes() {
        return batch.getSerializedSize() + pushes.getSizeBytes();
    }

    int getPartitionId() {
        return batch.getPartitionId();
    }

    /** A batch that does not state its deliveries counts as one, unless it is empty. */
    int getDeliveryCount() {
        return Math.max(batch.getDeliveryCount(), batch.getBatch().isEmpty() ? 0 : 1);
    }

    PendingBatch asOverdue() {
        return new PendingBatch(
                batch.toBuilder().setPace(RoutedBatch.Pace.OVERDUE).build(), pushes, onOutcome);
    }

    /** Returns a copy that runs {@code handler} instead of reporting a failure. */
    PendingBatch withFailureHandler(Runnable handler) {
        return new PendingBatch(batch, pushes, outcome -> {
            if (outcome == BatchOutcome.BATCH_FAILED) {
                handler.run();
            } else {
                onOutcome.accept(outcome);
            }
        });
    }
}
