package io.stageflow.cluster.partition;

import static io.stageflow.cluster.partition.PartitionLayout.LAST_OUTPUT_KEY;
import static io.stageflow.cluster.partition.PartitionLayout.readNumber;
import static io.stageflow.cluster.partition.PartitionLayout.readSplitState;

import io.stageflow.cluster.keyed.proto.EntryChange;
import io.stageflow.cluster.keyed.proto.FailedItem;
import io.stageflow.cluster.keyed.proto.Handover;
import io.stageflow.cluster.keyed.proto.OutgoingSplit;
import io.stageflow.cluster.keyed.proto.Release;
import io.stageflow.cluster.keyed.proto.SplitState;
import io.stageflow.cluster.keyed.proto.SplitStep;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyValueTransaction;
import io.stageflow.core.graph.OverlayTransaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One operation of a partition that passes half of its keys to a child.
 *
 * <p>From the start of the split, every write that concerns those keys is also appended to a change log. The handover
 * appends the state that all keys share, such as the applied sequences, and ends the parent's ownership in the same
 * operation. Nothing that {@link SplitChunkReader} sends changes afterwards, until the cleanup.
 */
final class SplitParent {
    /**
     * A handover waits while the outbox, the releases and the failed items are larger, because it copies them in one
     * operation.
     */
    private static final int MAX_PENDING_ITEM_BYTES = 8 << 20;

    private final KeyValueTransaction state;
    private final KeyRange range;
    private final KeyRange childRange;
    private final SplitState.Builder split;

    private SplitParent(KeyValueTransaction state, KeyRange range, int childId) {
        this.state = state;
        this.range = range;
        this.childRange = KeyRange.ofChild(range.partitioning(), childId);
        this.split = readSplitState(state).toBuilder();
    }

    /** Applies {@code step} if it is the next one, and returns the state after it. */
    static SplitState applyStep(KeyValueTransaction state, KeyRange range, SplitStep step) {
        SplitParent parent = new SplitParent(state, range, step.getChildId());
        switch (step.getAction()) {
            case START -> parent.startSplit();
            case HAND_OVER -> {
                if (KeyedStateMachine.getReplayId(state) == 0 && parent.hasFewPendingItems()) {
                    parent.handOver();
                }
            }
            case REPEAT_HANDOVER -> {
                parent.startSplit();
                parent.handOver();
            }
            case CLEAN_UP -> parent.cleanUp(step.getMaxSizeBytes());
            case UNRECOGNIZED -> throw new IllegalStateException("action=" + step.getActionValue() + " is unknown");
        }
        return parent.saveState();
    }

    /** Whether each operation must end with {@link #logWrites}. */
    static boolean isLogging(KeyValueReader state) {
        SplitState split = readSplitState(state);
        return split.hasOutgoing() && !split.getOutgoing().hasHandover();
    }

    /** Appends those writes of {@code transaction} to the change log that the child needs. */
    static void logWrites(OverlayTransaction transaction, KeyRange range) {
        SplitParent parent = new SplitParent(
                transaction, range, readSplitState(transaction).getOutgoing().getChildId());
        List<EntryChange> changes = new ArrayList<>();
        transaction.visitWrites((entryKey, value) ->
                MovedEntries.selectChange(parent.childRange, entryKey, value).ifPresent(changes::add));
        changes.forEach(parent::logChange);
        parent.saveState();
    }

    private void startSplit() {
        if (!split.hasOutgoing() && range.getNextChildId() == childRange.partitionId()) {
            split.getOutgoingBuilder()
                    .setChildId(childRange.partitionId())
                    .setStartOutputSequence(readNumber(state, LAST_OUTPUT_KEY));
            // With these two, the child's deferred stages start on the copied outputs.
            logEntries(PartitionLayout.STAGE_VERSION_KEY[0]);
            logEntries(LAST_OUTPUT_KEY[0]);
        }
    }

    private boolean hasFewPendingItems() {
        AtomicLong sizeBytes = new AtomicLong();
        for (byte table :
                new byte[] {PartitionLayout.RELEASE_TABLE, PartitionLayout.FAILED_ITEM_TABLE, OutboxTable.ITEM_TABLE}) {
            PartitionLayout.scanTable(
                    state, table, (_, value) -> sizeBytes.addAndGet(value.length) <= MAX_PENDING_ITEM_BYTES);
        }
        return sizeBytes.get() <= MAX_PENDING_ITEM_BYTES;
    }

    private void handOver() {
        if (split.getOutgoing().getChildId() != childRange.partitionId()
                || split.getOutgoing().hasHandover()) {
            return;
        }
        MovedEntries.SHARED_TABLES.forEach(table -> logEntries(table.byteValue()));
        moveReleases();
        moveFailedItems();
        split.setRangeCount(childRange.rangeCount())
                .getOutgoingBuilder()
                .getHandoverBuilder()
                .setOutputGeneration(PartitionLayout.readOutputGeneration(state))
                .setLastOutputSequence(readNumber(state, LAST_OUTPUT_KEY));
    }

    /** A release waits for the deferred stages of the partition that has its key's outputs. */
    private void moveReleases() {
        List<EntryChange> changes = new ArrayList<>();
        PartitionLayout.scanTable(
                state,
                PartitionLayout.RELEASE_TABLE,
                (entryKey, value) -> !childRange.containsKey(
                                Codec.decodeTrusted(Release::parseFrom, value).getKey())
                        || changes.add(MovedEntries.createChange(entryKey, value)));
        for (EntryChange change : changes) {
            state.delete(change.getKey().toByteArray());
            logChange(change);
        }
    }

    private void moveFailedItems() {
        List<FailedItem> movedItems = FailedItemTable.removeItems(state, childRange);
        movedItems.forEach(item -> logChange(
                MovedEntries.createChange(PartitionLayout.createFailedItemKey(item.getId()), item.toByteArray())));
        logChange(MovedEntries.createChange(
                PartitionLayout.FAILED_ITEM_COUNT_KEY,
                ByteBuffer.allocate(Long.BYTES).putLong(movedItems.size()).array()));
    }

    /** Deletes the next entries of the child's keys, and at last the change log. */
    private void cleanUp(int maxSizeBytes) {
        OutgoingSplit outgoing = split.getOutgoing();
        if (outgoing.getChildId() != childRange.partitionId() || !outgoing.hasHandover()) {
            return;
        }
        Handover handover = outgoing.getHandover();
        MovedEntries.Page page =
                MovedEntries.readPage(state, handover.getCleanupKey(), handover.getLastOutputSequence(), maxSizeBytes);
        for (Map.Entry<byte[], byte[]> entry : page.entries()) {
            byte[] entryKey = entry.getKey();
            if (entryKey[0] == PartitionLayout.OUTPUT_TABLE) {
                OutputTable.retractOutputs(state, entryKey, entry.getValue(), childRange::containsKey);
            } else if (entryKey[0] == MovedEntries.CHANGE_TABLE || MovedEntries.isInRange(childRange, entryKey)) {
                state.delete(entryKey);
            }
        }
        if (page.isLast()) {
            split.clearOutgoing();
        } else {
            split.getOutgoingBuilder().getHandoverBuilder().setCleanupKey(page.nextKey());
        }
    }

    private void logEntries(byte table) {
        List<EntryChange> changes = new ArrayList<>();
        PartitionLayout.scanTable(
                state,
                table,
                (entryKey, value) -> PartitionLayout.isCommandKey(entryKey)
                        || changes.add(MovedEntries.createChange(
                                entryKey,
                                table == OutboxTable.ITEM_TABLE
                                        ? OutboxTable.markInherited(value, range.partitionId())
                                        : value)));
        changes.forEach(this::logChange);
    }

    private void logChange(EntryChange change) {
        OutgoingSplit.Builder outgoing = split.getOutgoingBuilder();
        state.put(MovedEntries.createChangeKey(outgoing.getChangeCount()), change.toByteArray());
        outgoing.setChangeCount(outgoing.getChangeCount() + 1);
    }

    private SplitState saveState() {
        state.put(PartitionLayout.SPLIT_KEY, split.build().toByteArray());
        return split.build();
    }
}
