package io.stageflow.cluster.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.UnavailableException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The logical address of one record on one pair, which is the copyset without {@code excludedSlot}.
 *
 * @param isCopy whether a takeover stored it; such copies form batches of their own
 */
public record RecordLocation(int copysetId, int excludedSlot, boolean isCopy, MessageId messageId) {
    public static final byte INDEX_PREFIX = (byte) 0xF0;
    private static final byte BATCH_TABLE = 1;
    private static final int VARIANT_COUNT = 6;
    private static final int MAX_ENCODED_SIZE_BYTES = 1 + 4 * 10;

    /**
     * Decodes {@code variant copysetId nodeId epoch sequence}, all varints. Variants from 6 are reserved for later
     * formats.
     */
    public static RecordLocation decode(byte[] encoded) {
        try {
            CodedInputStream input = CodedInputStream.newInstance(encoded);
            int variant = input.readUInt32();
            if (variant < 0 || variant >= VARIANT_COUNT) {
                throw new IOException("variant=" + variant + " is unknown");
            }
            return new RecordLocation(
                    input.readUInt32(),
                    variant / 2,
                    variant % 2 == 1,
                    new MessageId(new StreamId(input.readUInt32(), input.readUInt64()), input.readUInt64()));
        } catch (IOException exception) {
            throw new IllegalArgumentException("malformed body reference " + new BodyReference(encoded), exception);
        }
    }

    public static RecordLocation getFirst(BatchHeader batch) {
        return decode(batch.getFirstLocation().toByteArray());
    }

    public static RecordLocation getLast(BatchHeader batch) {
        return getFirst(batch).addToSequence(batch.getRecordSizesCount() - 1);
    }

    /** Returns the lowest index key of a pair; {@code excludedSlot + 1} gives the end of its range. */
    public static byte[] createPairKey(int copysetId, int excludedSlot) {
        return new RecordLocation(copysetId, excludedSlot, false, new MessageId(new StreamId(0, 0), 0)).toIndexKey();
    }

    public RecordLocation addToSequence(long offset) {
        return new RecordLocation(
                copysetId, excludedSlot, isCopy, new MessageId(messageId.streamId(), messageId.sequence() + offset));
    }

    /** Returns the location of a copy of this record on the same pair. */
    public RecordLocation toCopy() {
        return new RecordLocation(copysetId, excludedSlot, true, messageId);
    }

    public boolean isIn(BatchHeader batch) {
        RecordLocation first = getFirst(batch);
        long offset = messageId.sequence() - first.messageId.sequence();
        return offset >= 0 && offset < batch.getRecordSizesCount() && equals(first.addToSequence(offset));
    }

    /** Returns the index of this record in {@code batch}, which contains it. */
    public int getIndexIn(BatchHeader batch) {
        return Math.toIntExact(
                messageId.sequence() - getFirst(batch).messageId().sequence());
    }

    /** Whether {@code map} is recent enough to have this location's copyset. */
    public boolean isKnownTo(ClusterMap map) {
        return copysetId < map.copysets().size();
    }

    public List<Integer> listNodeIds(ClusterMap map) {
        if (!isKnownTo(map)) {
            throw new UnavailableException("mapEpoch=" + map.epoch() + " lacks copysetId=" + copysetId);
        }
        List<Integer> nodeIds = map.copysets().get(copysetId).nodeIds();
        return List.of(nodeIds.get((excludedSlot + 1) % 3), nodeIds.get((excludedSlot + 2) % 3));
    }

    public BodyReference toReference() {
        byte[] buffer = new byte[MAX_ENCODED_SIZE_BYTES];
        CodedOutputStream output = CodedOutputStream.newInstance(buffer);
        try {
            for (long field : new long[] {
                getVariant(),
                copysetId,
                messageId.streamId().nodeId(),
                messageId.streamId().epoch(),
                messageId.sequence()
            }) {
                output.writeUInt64NoTag(field);
            }
        } catch (IOException exception) {
            throw new IllegalStateException("cannot encode " + this, exception);
        }
        return new BodyReference(Arrays.copyOf(buffer, output.getTotalBytesWritten()));
    }

    public ByteString toByteString() {
        return UnsafeByteOperations.unsafeWrap(toReference().encoded());
    }

    /** Whether {@code entryKey}, a key of the {@link LogIndex}, is that of a batch. */
    public static boolean isIndexKey(byte[] entryKey) {
        return entryKey[1] == BATCH_TABLE;
    }

    public byte[] toIndexKey() {
        return ByteBuffer.allocate(27)
                .put(INDEX_PREFIX)
                .put(BATCH_TABLE)
                .putInt(copysetId)
                .put((byte) getVariant())
                .putInt(messageId.streamId().nodeId())
                .putLong(messageId.streamId().epoch())
                .putLong(messageId.sequence())
                .array();
    }

    /** Returns an index key above all those of this stream on this pair. */
    public byte[] toStreamEndKey() {
        return addToSequence(Long.MAX_VALUE - messageId.sequence()).toIndexKey();
    }

    // See MessageId for why these are not generated.
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RecordLocation location
                && copysetId == location.copysetId
                && excludedSlot == location.excludedSlot
                && isCopy == location.isCopy
                && messageId.equals(location.messageId);
    }

    @Override
    public int hashCode() {
        return 31 * (31 * (31 * copysetId + excludedSlot) + Boolean.hashCode(isCopy)) + messageId.hashCode();
    }

    private int getVariant() {
        return 2 * excludedSlot + (isCopy ? 1 : 0);
    }
}
