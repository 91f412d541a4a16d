package io.stageflow.cluster.partition;

import io.stageflow.cluster.keyed.proto.AppliedSequences;
import io.stageflow.cluster.keyed.proto.StreamKey;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyValueTransaction;
import io.stageflow.core.util.SequenceSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The sequences of each stream that a partition has applied (I6), during one operation, which ends with
 * {@link #flushBlocks}.
 *
 * <p>In a large cluster, nearly every delivery of an operation is from another writer, and that writer's set is one
 * range from 0. Such a set takes the writer's <b>slot</b> in a block of 128 writers, so an operation writes a few
 * entries instead of one per delivery. Any other set has an entry of its own, which a slot with the same epoch
 * overrides. See {@code journal/deduplication.md}.
 */
final class AppliedSequenceTable {
    private static final int SLOTS_PER_BLOCK = 128;

    /** The epoch, and the end of the range. An end of 0 marks a free slot. */
    private static final int SLOT_SIZE_BYTES = 2 * Long.BYTES;

    private final KeyValueTransaction state;
    private final boolean mayTakeSlots;

    /** Copies of the blocks that this operation has changed, by block number. */
    private final Map<Integer, byte[]> changedBlocks = new HashMap<>();

    AppliedSequenceTable(KeyValueTransaction state, int formatVersion) {
        this.state = state;
        this.mayTakeSlots = formatVersion >= FormatVersions.SEQUENCE_BLOCKS;
    }

    static SequenceSet readSequences(KeyValueReader state, StreamKey stream) {
        return readSequences(state, stream, state.get(createBlockKey(getBlockNumber(stream))));
    }

    SequenceSet getSequences(StreamKey stream) {
        return readSequences(state, stream, findBlock(stream));
    }

    void putSequences(StreamKey stream, SequenceSet sequences) {
        byte[] block = findBlock(stream);
        Slot slot = readSlot(block, stream);
        if (mayTakeSlots
                && sequences.getRangeCount() == 1
                && sequences.getRange(0).start() == 0) {
            if (slot != null && slot.epoch() != stream.getEpoch()) {
                writeEntry(stream.toBuilder().setEpoch(slot.epoch()).build(), slot.createSequences());
            }
            writeSlot(block, stream, sequences.getRange(0).end());
        } else {
            if (slot != null && slot.epoch() == stream.getEpoch()) {
                writeSlot(block, stream, /* end= */ 0);
            }
            writeEntry(stream, sequences);
        }
    }

    void flushBlocks() {
        changedBlocks.forEach((blockNumber, block) -> state.put(createBlockKey(blockNumber), block));
        changedBlocks.clear();
    }

    private record Slot(long epoch, long end) {
        SequenceSet createSequences() {
            SequenceSet sequences = new SequenceSet();
            sequences.addRange(0, end);
            return sequences;
        }
    }

    private static SequenceSet readSequences(KeyValueReader state, StreamKey stream, byte @Nullable [] block) {
        Slot slot = readSlot(block, stream);
        return slot != null && slot.epoch() == stream.getEpoch()
                ? slot.createSequences()
                : SequenceSet.fromDeltas(
                        Codec.decodeTrusted(AppliedSequences::parseFrom, state.get(createEntryKey(stream)))
                                .getDeltasList());
    }

    /** Returns the slot of the stream's writer, or null if it is free. */
    private static @Nullable Slot readSlot(byte @Nullable [] block, StreamKey stream) {
        int offset = getSlotOffset(stream);
        if (block == null || offset >= block.length) {
            return null;
        }
        ByteBuffer bytes = ByteBuffer.wrap(block);
        long end = bytes.getLong(offset + Long.BYTES);
        return end == 0 ? null : new Slot(bytes.getLong(offset), end);
    }

    private void writeSlot(byte @Nullable [] block, StreamKey stream, long end) {
        int offset = getSlotOffset(stream);
        byte[] changedBlock = changedBlocks.get(getBlockNumber(stream));
        if (changedBlock == null || offset >= changedBlock.length) {
            // The store's arrays are shared, so none may be modified.
            changedBlock = block == null
                    ? new byte[offset + SLOT_SIZE_BYTES]
                    : Arrays.copyOf(block, Math.max(block.length, offset + SLOT_SIZE_BYTES));
            changedBlocks.put(getBlockNumber(stream), changedBlock);
        }
        ByteBuffer.wrap(changedBlock).putLong(offset, stream.getEpoch()).putLong(offset + Long.BYTES, end);
    }

    private void writeEntry(StreamKey stream, SequenceSet sequences) {
        state.put(
                createEntryKey(stream),
                AppliedSequences.newBuilder()
                        .addAllDeltas(sequences.toDeltas())
                        .build()
                        .toByteArray());
    }

    private byte @Nullable [] findBlock(StreamKey stream) {
        byte[] block = changedBlocks.get(getBlockNumber(stream));
        return block != null ? block : state.get(createBlockKey(getBlockNumber(stream)));
    }

    private static int getBlockNumber(StreamKey stream) {
        return Integer.divideUnsigned(stream.getNodeId(), SLOTS_PER_BLOCK);
    }

    private static int getSlotOffset(StreamKey stream) {
        return Integer.remainderUnsigned(stream.getNodeId(), SLOTS_PER_BLOCK) * SLOT_SIZE_BYTES;
    }

    private static byte[] createBlockKey(int blockNumber) {
        return ByteBuffer.allocate(1 + Integer.BYTES)
                .put(PartitionLayout.SEQUENCE_BLOCK_TABLE)
                .putInt(blockNumber)
                .array();
    }

    private static byte[] createEntryKey(StreamKey stream) {
        return PartitionLayout.createStreamKey(stream, PartitionLayout.APPLIED_SEQUENCES);
    }
}
