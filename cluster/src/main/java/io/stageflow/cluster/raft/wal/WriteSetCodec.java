package io.stageflow.cluster.raft.wal;

import io.stageflow.core.graph.KeyValueTransaction;
import io.stageflow.core.graph.OverlayTransaction;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;

/** The writes of an entry as in {@code EntryWrites.writes}. A group's state checksum is chained over these bytes. */
final class WriteSetCodec {
    private static final int HEADER_SIZE_BYTES = 2 * Integer.BYTES;
    private static final int DELETION_LENGTH = -1;

    private WriteSetCodec() {}

    static byte[] encodeWrites(OverlayTransaction transaction) {
        AtomicInteger sizeBytes = new AtomicInteger();
        transaction.visitWrites((key, value) -> sizeBytes.setPlain(
                sizeBytes.getPlain() + HEADER_SIZE_BYTES + key.length + (value == null ? 0 : value.length)));
        ByteBuffer buffer = ByteBuffer.allocate(sizeBytes.getPlain());
        transaction.visitWrites((key, value) -> {
            buffer.putInt(key.length)
                    .putInt(value == null ? DELETION_LENGTH : value.length)
                    .put(key);
            if (value != null) {
                buffer.put(value);
            }
        });
        return buffer.array();
    }

    /** The caller has verified the checksum of {@code writes}. */
    static void decodeWrites(ByteBuffer writes, KeyValueTransaction target) {
        while (writes.hasRemaining()) {
            byte[] key = new byte[writes.getInt()];
            int valueLength = writes.getInt();
            writes.get(key);
            if (valueLength == DELETION_LENGTH) {
                target.delete(key);
            } else {
                byte[] value = new byte[valueLength];
                writes.get(value);
                target.put(key, value);
            }
        }
    }

    static int extendChecksum(int previousChecksum, byte[] writes) {
        CRC32C checksum = new CRC32C();
        checksum.update(
                ByteBuffer.allocate(HEADER_SIZE_BYTES).putInt(previousChecksum).array());
        checksum.update(writes);
        return (int) checksum.getValue();
    }
}
