package io.stageflow.cluster.log.append;

import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.proto.UnrelatedSequences;
import io.stageflow.cluster.membership.Partitioning;
import io.stageflow.core.util.SequenceSet;
import java.util.ArrayDeque;
import java.util.List;

/**
 * Remembers where this process's streams have the latest records of each partition. A replay can then skip the records
 * that other partitions got while its own was unavailable. Owned by the event loop.
 */
public final class PartitionActivity {
    private static final int BLOCK_SEQUENCE_COUNT = 64;
    private static final int MAX_BLOCK_COUNT = 32;
    private static final int MAX_STREAM_COUNT = 3;

    /** The sequences {@code [startSequence, endSequence)} of a stream, whose keys one partitioning has assigned. */
    private static final class Span {
        final StreamId streamId;
        final Partitioning partitioning;
        final long startSequence;
        long endSequence;

        /** For each partition, a ring of the numbers of its last blocks. */
        final long[] blockNumbers;

        final long[] blockCounts;

        Span(MessageId first, Partitioning partitioning) {
            this.streamId = first.streamId();
            this.partitioning = partitioning;
            this.startSequence = first.sequence();
            this.blockNumbers = new long[partitioning.count() * MAX_BLOCK_COUNT];
            this.blockCounts = new long[partitioning.count()];
        }

        void addBlock(int partitionId, long blockNumber) {
            long blockCount = blockCounts[partitionId];
            if (blockCount == 0 || blockNumbers[getIndex(partitionId, blockCount - 1)] != blockNumber) {
                blockNumbers[getIndex(partitionId, blockCounts[partitionId]++)] = blockNumber;
            }
        }

        UnrelatedSequences findUnrelatedSequences(int partitionId) {
            long blockCount = blockCounts[partitionId];
            long firstIndex = Math.max(0, blockCount - MAX_BLOCK_COUNT);
            SequenceSet unrelated = new SequenceSet();
            unrelated.addRange(
                    firstIndex == 0
                            ? startSequence
                            : blockNumbers[getIndex(partitionId, firstIndex)] * BLOCK_SEQUENCE_COUNT,
                    endSequence);
            for (long index = firstIndex; index < blockCount; index++) {
                long blockStart = blockNumbers[getIndex(partitionId, index)] * BLOCK_SEQUENCE_COUNT;
                unrelated.removeRange(blockStart, blockStart + BLOCK_SEQUENCE_COUNT);
            }
            return UnrelatedSequences.newBuilder()
                    .setEpoch(streamId.epoch())
                    .addAllDeltas(unrelated.toDeltas())
                    .build();
        }

        private static int getIndex(int partitionId, long blockIndex) {
            return partitionId * MAX_BLOCK_COUNT + (int) (blockIndex % MAX_BLOCK_COUNT);
        }
    }

    private final ArrayDeque<Span> spans = new ArrayDeque<>();

    /** Takes every record of this process, in order. */
    public void addRecord(MessageId messageId, List<String> keys, Partitioning partitioning) {
        Span span = spans.peekLast();
        if (span == null || !span.streamId.equals(messageId.streamId()) || !partitioning.equals(span.partitioning)) {
            if (spans.size() == MAX_STREAM_COUNT) {
                spans.removeFirst();
            }
            span = new Span(messageId, partitioning);
            spans.add(span);
        }
        span.endSequence = messageId.sequence() + 1;
        for (String key : keys) {
            span.addBlock(partitioning.findPartitionId(key), messageId.sequence() / BLOCK_SEQUENCE_COUNT);
        }
    }

    /** Returns sequences that are known to have no key in the partition. */
    public List<UnrelatedSequences> listUnrelatedSequences(int partitionId, Partitioning partitioning) {
        return spans.stream()
                .filter(span -> span.partitioning.equals(partitioning) && partitionId < partitioning.count())
                .map(span -> span.findUnrelatedSequences(partitionId))
                .toList();
    }
}
