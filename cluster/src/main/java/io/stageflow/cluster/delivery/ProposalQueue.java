package io.stageflow.cluster.delivery;

import io.stageflow.cluster.keyed.proto.BatchOutcome;
import io.stageflow.cluster.keyed.proto.RoutedBatch;
import io.stageflow.cluster.partition.DuplicateFilter;
import io.stageflow.cluster.partition.DuplicateFilter.RecordId;
import io.stageflow.control.admission.CreditController;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.scheduler.Clock;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The batches at a partition's leader, in arrival order. Owned by the event loop.
 *
 * <p>Writers repeat their batches after an election or a timeout, and several takeovers repeat those of a slow writer.
 * A slow partition would then apply mostly duplicates. Its leader therefore proposes each record once: a batch waits
 * while one of its records is in the Raft log, and then loses those that have been applied.
 */
final class ProposalQueue {
    /** One batch, until its outcome is known. */
    private final class Entry {
        final PendingBatch received;
        final CreditController.Work work;
        private @Nullable List<RecordId> recordIds;

        Entry(PendingBatch received) {
            this.received = received;
            work = controller.addWork(clock.getNanoTime(), received.getDeliveryCount());
        }

        List<RecordId> getRecordIds() {
            if (recordIds == null) {
                recordIds = DuplicateFilter.listRecordIds(received.batch());
            }
            return recordIds;
        }

        PendingBatch propose(@Nullable KeyValueReader state) {
            proposedEntries.add(this);
            RoutedBatch batch =
                    state == null ? received.batch() : DuplicateFilter.removeAppliedRecords(state, received.batch());
            boolean hasDuplicates = !batch.equals(received.batch());
            return new PendingBatch(batch, outcome -> {
                boolean isApplied = outcome == BatchOutcome.BATCH_APPLIED;
                // Duplicates are cheaper than deliveries, so they would overstate the apply rate.
                long appliedCost = !isApplied ? 0 : hasDuplicates ? batch.getDeliveryCount() : work.cost();
                complete(
                        isApplied && hasDuplicates ? BatchOutcome.BATCH_APPLIED_WITH_DUPLICATES : outcome, appliedCost);
            });
        }

        void complete(BatchOutcome outcome, long appliedCost) {
            proposedEntries.remove(this);
            hasCommitted |= outcome != BatchOutcome.BATCH_FAILED;
            if (outcome == BatchOutcome.BATCH_REJECTED) {
                controller.rejectWork(work, clock.getNanoTime());
            } else {
                controller.removeWork(work, clock.getNanoTime(), appliedCost);
            }
            received.onOutcome().accept(outcome);
        }
    }

    final CreditController controller;
    private final Clock clock;
    private final Supplier<@Nullable KeyValueReader> stateSupplier;
    private final Set<Entry> waitingEntries = new LinkedHashSet<>();
    private final Set<Entry> proposedEntries = new LinkedHashSet<>();

    /** Until then, the log may hold any record from an earlier leader. */
    private boolean hasCommitted;

    ProposalQueue(Clock clock, Supplier<@Nullable KeyValueReader> stateSupplier) {
        this.stateSupplier = stateSupplier;
        this.clock = clock;
        controller = new CreditController(clock.getNanoTime());
    }

    void addBatch(PendingBatch batch) {
        waitingEntries.add(new Entry(batch));
    }

    /** Returns the batches of the next operation, or none if all must wait. */
    List<PendingBatch> startProposal() {
        List<PendingBatch> batches = new ArrayList<>();
        if (waitingEntries.isEmpty()) {
            return batches;
        }
        boolean isFiltering = !controller.isKeepingUp(clock.getNanoTime());
        Set<RecordId> proposedIds = new HashSet<>();
        if (isFiltering) {
            proposedEntries.forEach(entry -> proposedIds.addAll(entry.getRecordIds()));
        }
        int sizeBytes = 0;
        for (Iterator<Entry> entries = waitingEntries.iterator();
                entries.hasNext() && (hasCommitted || proposedEntries.isEmpty()); ) {
            Entry entry = entries.next();
            if (isFiltering && !Collections.disjoint(proposedIds, entry.getRecordIds())) {
                continue;
            }
            sizeBytes += entry.received.batch().getSerializedSize();
            if (!batches.isEmpty() && sizeBytes > BatchOutbox.MAX_REQUEST_SIZE_BYTES) {
                break;
            }
            entries.remove();
            batches.add(entry.propose(isFiltering ? stateSupplier.get() : null));
            if (isFiltering) {
                proposedIds.addAll(entry.getRecordIds());
            }
        }
        return batches;
    }

    /** Fails the waiting batches, so that their writers look for the new leader. */
    void close() {
        List<Entry> entries = List.copyOf(waitingEntries);
        waitingEntries.clear();
        entries.forEach(entry -> entry.complete(BatchOutcome.BATCH_FAILED, 0));
    }
}
