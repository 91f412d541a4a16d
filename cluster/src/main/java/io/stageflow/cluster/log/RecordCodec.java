package io.stageflow.cluster.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.cluster.graph.proto.StoredRequest;
import io.stageflow.cluster.io.Compression;
import io.stageflow.cluster.log.proto.RecordHeader;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReference;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The bytes of one record. The writer computes the checksum, and every replica verifies it when it reads. */
public final class RecordCodec {
    private static final int PREFIX_SIZE_BYTES = 8;

    private static final int MIN_COMPRESSED_SIZE_BYTES = 256;

    /** A tail stays uncompressed unless compression saves one byte in this many. */
    private static final int MIN_SAVING_DIVISOR = 16;

    private static final List<Compression> COMPRESSIONS = List.of(Compression.values());
    private static final ThreadLocal<byte[]> COMPRESSED_TAIL =
            ThreadLocal.withInitial(() -> new byte[Compression.getMaxCompressedSizeBytes(Body.CHUNK_SIZE_BYTES)]);

    private RecordCodec() {}

    public static byte[] encodeRecord(MessageId messageId, RecordContent content, Compression compression) {
        return encodeRecord(messageId, content, compression, Compression.Effort.NORMAL);
    }

    public static byte[] encodeRecord(
            MessageId messageId, RecordContent content, Compression compression, Compression.Effort effort) {
        RecordHeader.Builder builder = RecordHeader.newBuilder()
                .setPredecessorSequence(content.predecessorSequence())
                .setTailSize(content.tail().length);
        for (String key : content.keys()) {
            builder.addKeys(key);
        }
        byte[] input = content.input();
        if (input != null) {
            builder.setRequest(UnsafeByteOperations.unsafeWrap(input));
        }
        content.chunks().forEach(chunk -> builder.addChunkReferences(UnsafeByteOperations.unsafeWrap(chunk.encoded())));
        byte[] tail = content.tail();
        int storedSize = tail.length;
        if (compression != Compression.NONE && storedSize >= MIN_COMPRESSED_SIZE_BYTES) {
            byte[] compressed = COMPRESSED_TAIL.get();
            int compressedSize = compression.compressBytes(tail, compressed, effort);
            if (compressedSize <= storedSize - storedSize / MIN_SAVING_DIVISOR) {
                builder.setCompression(COMPRESSIONS.indexOf(compression));
                tail = compressed;
                storedSize = compressedSize;
            }
        }
        byte[] header = builder.build().toByteArray();
        ByteBuffer record = ByteBuffer.allocate(PREFIX_SIZE_BYTES + header.length + storedSize)
                .putInt(0)
                .putInt(header.length)
                .put(header)
                .put(tail, 0, storedSize);
        return record.putInt(0, computeChecksum(messageId, record.array())).array();
    }

    /**
     * Returns a record with at least the first {@code prefixBytes} of the body and all chunk references, or
     * {@code record} itself if it is not intact. The result is for readers of the body, and must not be stored.
     */
    public static byte[] truncateRecord(MessageId messageId, byte[] record, int prefixBytes) {
        if (prefixBytes >= Math.min(record.length, Body.CHUNK_SIZE_BYTES) || !isIntact(messageId, record)) {
            return record;
        }
        List<BodyReference> chunks = listChunks(decodeHeader(record));
        byte[] tail = chunks.isEmpty() ? decodeTail(record, prefixBytes) : new byte[0];
        byte[] prefix = Arrays.copyOf(tail, Math.clamp(prefixBytes, 0, tail.length));
        return encodeRecord(messageId, new RecordContent(0, List.of(), null, chunks, prefix), Compression.NONE);
    }

    public static boolean isIntact(MessageId messageId, byte[] record) {
        return record.length >= PREFIX_SIZE_BYTES
                && ByteBuffer.wrap(record).getInt() == computeChecksum(messageId, record);
    }

    /** Decodes an intact record. */
    public static RecordContent decodeRecord(byte[] record) {
        RecordHeader header = decodeHeader(record);
        return new RecordContent(
                header.getPredecessorSequence(),
                header.getKeysList(),
                decodeRequest(header),
                listChunks(header),
                decodeTail(record));
    }

    public static List<BodyReference> listChunks(RecordHeader header) {
        List<BodyReference> chunks = new ArrayList<>(header.getChunkReferencesCount());
        for (ByteString chunk : header.getChunkReferencesList()) {
            chunks.add(new BodyReference(chunk.toByteArray()));
        }
        return chunks;
    }

    public static RecordHeader decodeHeader(byte[] record) {
        int headerSize = record.length < PREFIX_SIZE_BYTES ? -1 : getHeaderSize(record);
        checkRange("headerSize", headerSize, record.length - PREFIX_SIZE_BYTES);
        try {
            RecordHeader header = RecordHeader.parser().parseFrom(record, PREFIX_SIZE_BYTES, headerSize);
            checkRange("tailSize", header.getTailSize(), Body.CHUNK_SIZE_BYTES);
            checkRange("compression", header.getCompression(), COMPRESSIONS.size() - 1);
            return header;
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("a record with a correct checksum has a malformed header", exception);
        }
    }

    public static byte[] decodeTail(byte[] record) {
        return decodeTail(record, Body.CHUNK_SIZE_BYTES);
    }

    /** Returns the tail, or a prefix of it that has at least {@code minLength} bytes. */
    public static byte[] decodeTail(byte[] record, int minLength) {
        RecordHeader header = decodeHeader(record);
        try {
            return COMPRESSIONS
                    .get(header.getCompression())
                    .decompressPrefix(
                            record, PREFIX_SIZE_BYTES + getHeaderSize(record), header.getTailSize(), minLength);
        } catch (IOException exception) {
            throw new IllegalStateException("a record with a correct checksum has a malformed tail", exception);
        }
    }

    private static byte @Nullable [] decodeRequest(RecordHeader header) {
        if (header.hasMainSourceInput()) {
            return StoredRequest.newBuilder()
                    .setInput(header.getMainSourceInput())
                    .build()
                    .toByteArray();
        }
        return header.hasRequest() ? header.getRequest().toByteArray() : null;
    }

    private static int getHeaderSize(byte[] record) {
        return ByteBuffer.wrap(record).getInt(4);
    }

    private static void checkRange(String name, int value, int maxValue) {
        if (value < 0 || value > maxValue) {
            throw new IllegalStateException(
                    "a record is malformed: %s=%d, maxValue=%d".formatted(name, value, maxValue));
        }
    }

    private static int computeChecksum(MessageId messageId, byte[] record) {
        CRC32C checksum = new CRC32C();
        checksum.update(ByteBuffer.allocate(20)
                .putInt(messageId.streamId().nodeId())
                .putLong(messageId.streamId().epoch())
                .putLong(messageId.sequence())
                .array());
        checksum.update(record, 4, record.length - 4);
        return (int) checksum.getValue();
    }
}
