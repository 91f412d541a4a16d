package io.stageflow.cluster.io;

import com.google.protobuf.CodedOutputStream;
import io.stageflow.cluster.io.KeyValueStore.Mutation;
import java.io.IOException;
import java.util.List;

/**
 * Encodes the serialized form of a RocksDB {@code WriteBatch}, which is also the record format of its write-ahead log.
 * A batch then takes one JNI call instead of one per entry.
 *
 * <p>The form is a sequence number (8 bytes, assigned by the write), the entry count (4, little-endian) and the
 * entries. An entry is a type (1), the key and, unless it is a deletion, the value. Both follow their length as a
 * varint.
 */
final class WriteBatchCodec {
    private static final byte DELETION_TYPE = 0;
    private static final byte VALUE_TYPE = 1;

    private WriteBatchCodec() {}

    static byte[] encodeBatch(List<Mutation> batch) {
        int sizeBytes = Long.BYTES + Integer.BYTES;
        for (Mutation mutation : batch) {
            sizeBytes += 1 + CodedOutputStream.computeByteArraySizeNoTag(mutation.key());
            sizeBytes += mutation.value() == null ? 0 : CodedOutputStream.computeByteArraySizeNoTag(mutation.value());
        }
        byte[] encoded = new byte[sizeBytes];
        CodedOutputStream output = CodedOutputStream.newInstance(encoded);
        try {
            output.writeFixed64NoTag(0);
            output.writeFixed32NoTag(batch.size());
            for (Mutation mutation : batch) {
                output.writeRawByte(mutation.value() == null ? DELETION_TYPE : VALUE_TYPE);
                output.writeByteArrayNoTag(mutation.key());
                if (mutation.value() != null) {
                    output.writeByteArrayNoTag(mutation.value());
                }
            }
        } catch (IOException exception) {
            throw new IllegalStateException("the batch exceeds its computed sizeBytes=" + sizeBytes, exception);
        }
        return encoded;
    }
}
