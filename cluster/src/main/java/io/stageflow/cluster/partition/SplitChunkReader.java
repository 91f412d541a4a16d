package io.stageflow.cluster.partition;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.keyed.proto.EntryChange;
import io.stageflow.cluster.keyed.proto.IncomingSplit;
import io.stageflow.cluster.keyed.proto.OutgoingSplit;
import io.stageflow.cluster.keyed.proto.SplitChunk;
import io.stageflow.cluster.keyed.proto.SplitChunkRequest;
import io.stageflow.cluster.membership.Partitioning;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyValueReader;
import java.util.Map;
import java.util.Optional;

/**
 * Answers a child's query for the next part of its parent's state: the entries of its keys, and then the change log.
 * The log repeats every write since the start of the split, so the entries need no snapshot.
 */
final class SplitChunkReader {
    private SplitChunkReader() {}

    static SplitChunk readChunk(KeyValueReader state, Partitioning partitioning, SplitChunkRequest request) {
        OutgoingSplit outgoing = PartitionLayout.readSplitState(state).getOutgoing();
        if (outgoing.getChildId() != request.getChildId()
                || (!outgoing.hasHandover() && KeyedStateMachine.getReplayId(state) != 0)) {
            return SplitChunk.getDefaultInstance();
        }
        IncomingSplit progress = request.getProgress();
        SplitChunk.Builder chunk = SplitChunk.newBuilder()
                .setPrevious(progress)
                .setOutputGeneration(
                        outgoing.hasHandover()
                                ? outgoing.getHandover().getOutputGeneration()
                                : PartitionLayout.readOutputGeneration(state));
        if (chunk.getOutputGeneration() != progress.getOutputGeneration()) {
            return chunk.build();
        }
        KeyRange childRange = KeyRange.ofChild(partitioning, request.getChildId());
        MovedEntries.Page page = MovedEntries.readPage(
                state, progress.getNextKey(), outgoing.getStartOutputSequence(), request.getMaxSizeBytes());
        chunk.setNextKey(page.nextKey()).setIsAtEnd(page.isLast()).setFollowsHandover(outgoing.hasHandover());
        for (Map.Entry<byte[], byte[]> entry : page.entries()) {
            Optional<EntryChange> change = entry.getKey()[0] == MovedEntries.CHANGE_TABLE
                    ? Optional.of(Codec.decodeTrusted(EntryChange::parseFrom, entry.getValue()))
                    : MovedEntries.selectChange(childRange, entry.getKey(), entry.getValue());
            change.ifPresent(present -> addChange(chunk, request, ByteString.copyFrom(entry.getKey()), present));
        }
        return chunk.build();
    }

    /** Divides a value that exceeds a chunk. Such an entry is the last of its page. */
    private static void addChange(
            SplitChunk.Builder chunk, SplitChunkRequest request, ByteString entryKey, EntryChange change) {
        int sizeBytes = change.getValue().size();
        IncomingSplit progress = request.getProgress();
        int startOffset =
                entryKey.equals(progress.getNextKey()) && change.getValue().hashCode() == progress.getValueHash()
                        ? Math.min(sizeBytes, progress.getValueOffset())
                        : 0;
        int endOffset = Math.min(sizeBytes, startOffset + request.getMaxSizeBytes());
        chunk.addChanges(
                endOffset - startOffset == sizeBytes
                        ? change
                        : change.toBuilder()
                                .setValue(change.getValue().substring(startOffset, endOffset))
                                .setIsContinuation(startOffset > 0)
                                .build());
        if (endOffset < sizeBytes) {
            chunk.setNextKey(entryKey)
                    .setValueOffset(endOffset)
                    .setValueHash(change.getValue().hashCode());
        }
    }
}
