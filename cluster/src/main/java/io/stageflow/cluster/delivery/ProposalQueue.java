package io.stageflow.cluster.delivery;

import io.stageflow.cluster.keyed.proto.BatchOutcome;
import io.stageflow.cluster.keyed.proto.RoutedBatch;
import io.stageflow.cluster.partition.AppliedRecordFilter;
import io.stageflow.control.admission.CreditController;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.scheduler.Clock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The batches that a partition's leader has yet to propose, in arrival order. Owned by the event loop.
 *
 * <p>The Raft log is a bad queue for a slow partition: a follower that applies a large entry misses its heartbeats, and
 * after each election the writers repeat all that was in the log. Takeovers of slow writers repeat deliveries too, so a
 * slow partition's leader drops those that have been applied while they waited here.
 */
final class ProposalQueue {
    final CreditController controller;
    private final Clock clock;
    private final Supplier<@Nullable KeyValueReader> stateSupplier;
    private final ArrayDeque<PendingBatch> waitingBatches = new ArrayDeque<>();
    private long proposedCost;

    ProposalQueue(Clock clock, Supplier<@Nullable KeyValueReader> stateSupplier) {
        this.stateSupplier = stateSupplier;
        this.clock = clock;
        controller = new CreditController(clock.getNanoTime());
    }

    void addBatch(PendingBatch batch) {
        CreditController.Work work = controller.addWork(clock.getNanoTime(), batch.getDeliveryCount());
        waitingBatches.add(new PendingBatch(batch.batch(), outcome -> {
            if (outcome == BatchOutcome.BATCH_REJECTED) {
                controller.rejectWork(work, clock.getNanoTime());
            } else {
                // Duplicates are cheaper than deliveries, so they would overstate the apply rate.
                controller.removeWork(work, clock.getNanoTime(), outcome == BatchOutcome.BATCH_APPLIED);
            }
            batch.onOutcome().accept(outcome);
        }));
    }

    /** Returns the batches of the next operation, or none if the controller's window is full. */
    List<PendingBatch> startProposal() {
        double windowCost = controller.getWindowCost(clock.getNanoTime());
        List<PendingBatch> batches = new ArrayList<>();
        int sizeBytes = 0;
        for (PendingBatch next = waitingBatches.peek(); next != null; next = waitingBatches.peek()) {
            sizeBytes += next.batch().getSerializedSize();
            if ((proposedCost > 0 && (double) (proposedCost + next.getDeliveryCount()) > windowCost)
                    || (!batches.isEmpty() && sizeBytes > BatchOutbox.MAX_REQUEST_SIZE_BYTES)) {
                break;
            }
            waitingBatches.remove();
            batches.add(windowCost == CreditController.UNLIMITED ? next : removeDuplicates(next));
            proposedCost += batches.getLast().getDeliveryCount();
        }
        return batches;
    }

    private PendingBatch removeDuplicates(PendingBatch batch) {
        KeyValueReader state = stateSupplier.get();
        RoutedBatch filtered =
                state == null ? batch.batch() : AppliedRecordFilter.removeAppliedRecords(state, batch.batch());
        if (filtered.equals(batch.batch())) {
            return batch;
        }
        return new PendingBatch(
                filtered,
                outcome -> batch.onOutcome()
                        .accept(
                                outcome == BatchOutcome.BATCH_APPLIED
                                        ? BatchOutcome.BATCH_APPLIED_WITH_DUPLICATES
                                        : outcome));
    }

    void endProposal(List<PendingBatch> batches) {
        batches.forEach(batch -> proposedCost -= batch.getDeliveryCount());
    }

    /** Fails the waiting batches, so that their writers look for the new leader. */
    void close() {
        List<PendingBatch> batches = List.copyOf(waitingBatches);
        waitingBatches.clear();
        batches.forEach(batch -> batch.onOutcome().accept(BatchOutcome.BATCH_FAILED));
    }
}
