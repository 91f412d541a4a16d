package io.stageflow.cluster.partition;

import static io.stageflow.cluster.partition.PartitionLayout.PARTIAL_VALUE_KEY;
import static io.stageflow.cluster.partition.PartitionLayout.SPLIT_KEY;
import static io.stageflow.cluster.partition.PartitionLayout.readSplitState;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.keyed.proto.EntryChange;
import io.stageflow.cluster.keyed.proto.IncomingSplit;
import io.stageflow.cluster.keyed.proto.SplitChunk;
import io.stageflow.cluster.keyed.proto.SplitState;
import io.stageflow.core.graph.KeyValueTransaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The operations of a new partition until it has the state of its keys. */
final class SplitChild {
    private static final long NO_GENERATION = -1;
    private static final int MAX_DELETION_COUNT = 1024;

    private SplitChild() {}

    /** Applies {@code chunk} if it is the next one, and returns whether it was the last. */
    static boolean applyChunk(KeyValueTransaction state, KeyRange childRange, SplitChunk chunk) {
        IncomingSplit.Builder progress = readSplitState(state).getIncoming().toBuilder();
        if (!chunk.getPrevious().equals(progress.build())) {
            return false;
        }
        if (chunk.getOutputGeneration() != progress.getOutputGeneration()) {
            discardCopy(state, progress, chunk.getOutputGeneration());
        } else {
            for (int index = 0; index < chunk.getChangesCount(); index++) {
                applyChange(
                        state,
                        chunk.getChanges(index),
                        index == chunk.getChangesCount() - 1 && chunk.getValueOffset() > 0);
            }
            progress.setNextKey(chunk.getNextKey())
                    .setValueOffset(chunk.getValueOffset())
                    .setValueHash(chunk.getValueHash());
            if (!chunk.getFollowsHandover()) {
                // The child has never served, so it can have lost only chunks.
                progress.clearFollowsPossibleLoss().clearHasLostMajority();
            }
        }
        boolean isComplete = chunk.getFollowsHandover() && chunk.getIsAtEnd();
        SplitState.Builder split = SplitState.newBuilder();
        state.put(
                SPLIT_KEY,
                (isComplete ? split.setRangeCount(childRange.rangeCount()) : split.setIncoming(progress))
                        .build()
                        .toByteArray());
        if (isComplete) {
            ChangeTable.inheritState(state);
        }
        return isComplete;
    }

    /** Postpones the replay until the copy is complete. */
    static void recordPossibleLoss(KeyValueTransaction state, boolean hasLostMajority) {
        SplitState.Builder split = readSplitState(state).toBuilder();
        IncomingSplit.Builder progress = split.getIncomingBuilder();
        progress.setFollowsPossibleLoss(true).setHasLostMajority(hasLostMajority || progress.getHasLostMajority());
        state.put(SPLIT_KEY, split.build().toByteArray());
    }

    /** Deletes the next entries, which a replay of the parent has made obsolete. */
    private static void discardCopy(KeyValueTransaction state, IncomingSplit.Builder progress, long newGeneration) {
        List<byte[]> entryKeys = new ArrayList<>();
        state.scan(
                progress.getOutputGeneration() == NO_GENERATION
                        ? progress.getNextKey().toByteArray()
                        : new byte[1],
                new byte[] {Byte.MAX_VALUE},
                (entryKey, _) -> Arrays.equals(entryKey, PartitionLayout.STAGE_VERSION_KEY)
                        || (entryKeys.add(entryKey) && entryKeys.size() < MAX_DELETION_COUNT));
        entryKeys.forEach(state::delete);
        state.delete(PartitionLayout.LAST_OUTPUT_KEY);
        progress.clearValueOffset();
        if (entryKeys.size() == MAX_DELETION_COUNT) {
            progress.setOutputGeneration(NO_GENERATION).setNextKey(ByteString.copyFrom(entryKeys.getLast()));
        } else {
            progress.setOutputGeneration(newGeneration).clearNextKey();
            PartitionLayout.writeNumber(state, PartitionLayout.OUTPUT_GENERATION_KEY, newGeneration);
        }
    }

    private static void applyChange(KeyValueTransaction state, EntryChange change, boolean isIncomplete) {
        ByteString value = change.getValue();
        byte[] earlierParts = state.get(PARTIAL_VALUE_KEY);
        if (earlierParts != null) {
            state.delete(PARTIAL_VALUE_KEY);
            value = change.getIsContinuation()
                    ? ByteString.copyFrom(earlierParts).concat(value)
                    : value;
        }
        if (change.hasValue()) {
            state.put(isIncomplete ? PARTIAL_VALUE_KEY : change.getKey().toByteArray(), value.toByteArray());
        } else {
            state.delete(change.getKey().toByteArray());
        }
    }
}
