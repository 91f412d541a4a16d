package io.stageflow.cluster.archive.format;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.log.MessageId;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;

/** What an index says about one sequence. */
public sealed interface Slot {
    int SIZE_BYTES = 64;
    int KEY_SIZE_BYTES = 32;

    /** A sequence without a ciphertext. */
    enum Empty implements Slot {
        NOT_ARCHIVED,
        ERASED
    }

    /** The position of a ciphertext, and its key. */
    record Stored(ObjectName.Pack pack, int offset, int sizeBytes, ByteString encryptionKey) implements Slot {}

    /** Returns the offset in an index of the slot {@code slotIndex}. */
    static int getOffset(int slotIndex) {
        return ObjectFrame.HEADER_SIZE_BYTES + slotIndex * SIZE_BYTES;
    }

    /** Writes {@link #SIZE_BYTES} to {@code target}, whose remaining bytes are zeros. */
    default void encodeTo(MessageId messageId, ByteBuffer target) {
        int start = target.position();
        switch (this) {
            case Empty.NOT_ARCHIVED -> target.putInt(0);
            case Empty.ERASED -> target.putInt(1);
            case Stored stored -> {
                target.putInt(2)
                        .putLong(stored.pack().generation())
                        .putLong(stored.pack().nonce())
                        .putInt(stored.offset())
                        .putInt(stored.sizeBytes());
                stored.encryptionKey().copyTo(target);
            }
        }
        target.position(start + SIZE_BYTES - Integer.BYTES).putInt(computeChecksum(messageId, target, start));
    }

    /** Returns nothing if the slot at {@code offset} is truncated or damaged. */
    static Optional<Slot> decodeSlot(MessageId messageId, byte[] bytes, int offset) {
        ByteBuffer source = ByteBuffer.wrap(bytes);
        if (offset + SIZE_BYTES > bytes.length
                || source.getInt(offset + SIZE_BYTES - Integer.BYTES) != computeChecksum(messageId, source, offset)) {
            return Optional.empty();
        }
        return switch (source.position(offset).getInt()) {
            case 0 -> Optional.of(Empty.NOT_ARCHIVED);
            case 1 -> Optional.of(Empty.ERASED);
            case 2 ->
                Optional.of(new Stored(
                        new ObjectName.Pack(source.getLong(), source.getLong()),
                        source.getInt(),
                        source.getInt(),
                        ByteString.copyFrom(source, KEY_SIZE_BYTES)));
            default -> Optional.empty();
        };
    }

    private static int computeChecksum(MessageId messageId, ByteBuffer bytes, int offset) {
        CRC32C checksum = new CRC32C();
        checksum.update(ObjectFrame.encodeMessageId(messageId));
        checksum.update(bytes.slice(offset, SIZE_BYTES - Integer.BYTES));
        return (int) checksum.getValue();
    }
}
