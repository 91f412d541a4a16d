package io.stageflow.cluster.archive.format;

import io.stageflow.cluster.log.MessageId;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The magic number, version and checksum around the content of an object. */
public final class ObjectFrame {
    static final int HEADER_SIZE_BYTES = 8;
    static final int OVERHEAD_BYTES = HEADER_SIZE_BYTES + Integer.BYTES;

    private static final int MAGIC = 0x53464152;
    private static final int VERSION = 1;

    private ObjectFrame() {}

    /** Returns a buffer with the header, and space for {@code contentSizeBytes}. */
    static ByteBuffer startObject(int contentSizeBytes) {
        return ByteBuffer.allocate(OVERHEAD_BYTES + contentSizeBytes)
                .putInt(MAGIC)
                .putInt(VERSION);
    }

    /** Appends the checksum, and returns the object. */
    static ByteBuffer finishObject(ByteBuffer object) {
        return object.putInt(computeChecksum(object, object.position())).flip();
    }

    /** Returns the checksum with which a finished object ends. */
    public static int getChecksum(ByteBuffer object) {
        return object.getInt(object.limit() - Integer.BYTES);
    }

    public static boolean isIntact(byte[] object) {
        ByteBuffer bytes = ByteBuffer.wrap(object);
        return object.length >= OVERHEAD_BYTES
                && bytes.getInt() == MAGIC
                && bytes.getInt() == VERSION
                && getChecksum(bytes) == computeChecksum(bytes, object.length - Integer.BYTES);
    }

    static byte[] encodeMessageId(MessageId messageId) {
        return ByteBuffer.allocate(Integer.BYTES + 2 * Long.BYTES)
                .putInt(messageId.streamId().nodeId())
                .putLong(messageId.streamId().epoch())
                .putLong(messageId.sequence())
                .array();
    }

    private static int computeChecksum(ByteBuffer bytes, int sizeBytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.slice(0, sizeBytes));
        return (int) checksum.getValue();
    }
}
