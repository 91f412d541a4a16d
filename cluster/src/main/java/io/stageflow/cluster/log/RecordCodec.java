package io.stageflow.cluster.log;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.cluster.log.proto.RecordHeader;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReference;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** The bytes of one record. The writer computes the checksum, and every replica verifies it when it reads. */
final class RecordCodec {
    private static final int PREFIX_SIZE_BYTES = 8;

    private static final int MIN_COMPRESSED_SIZE_BYTES = 256;

    private static final ThreadLocal<ZstdCompressCtx> COMPRESSOR =
            ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(1));
    private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSOR = ThreadLocal.withInitial(ZstdDecompressCtx::new);

    private RecordCodec() {}

    static byte[] encodeRecord(MessageId messageId, RecordContent content) {
        RecordHeader.Builder builder = RecordHeader.newBuilder()
                .addAllKeys(content.keys())
                .setPredecessorSequence(content.predecessorSequence())
                .setTailSize(content.tail().length);
        byte[] input = content.input();
        if (input != null) {
            builder.setInput(UnsafeByteOperations.unsafeWrap(input));
        }
        content.chunks().forEach(chunk -> builder.addChunkReferences(UnsafeByteOperations.unsafeWrap(chunk.encoded())));
        byte[] compressed = content.tail().length < MIN_COMPRESSED_SIZE_BYTES
                ? content.tail()
                : COMPRESSOR.get().compress(content.tail());
        builder.setIsCompressed(compressed.length < content.tail().length);
        byte[] tail = builder.getIsCompressed() ? compressed : content.tail();
        byte[] header = builder.build().toByteArray();
        ByteBuffer record = ByteBuffer.allocate(PREFIX_SIZE_BYTES + header.length + tail.length)
                .putInt(0)
                .putInt(header.length)
                .put(header)
                .put(tail);
        return record.putInt(0, computeChecksum(messageId, record.array())).array();
    }

    static boolean isIntact(MessageId messageId, byte[] record) {
        return record.length >= PREFIX_SIZE_BYTES
                && ByteBuffer.wrap(record).getInt() == computeChecksum(messageId, record);
    }

    /** Decodes an intact record. */
    static RecordContent decodeRecord(byte[] record) {
        int headerSize =
                record.length < PREFIX_SIZE_BYTES ? -1 : ByteBuffer.wrap(record).getInt(4);
        checkSize("headerSize", headerSize, record.length - PREFIX_SIZE_BYTES);
        try {
            RecordHeader header = RecordHeader.parser().parseFrom(record, PREFIX_SIZE_BYTES, headerSize);
            checkSize("tailSize", header.getTailSize(), Body.CHUNK_SIZE_BYTES);
            List<BodyReference> chunks = header.getChunkReferencesCount() == 0
                    ? List.of()
                    : header.getChunkReferencesList().stream()
                            .map(chunk -> new BodyReference(chunk.toByteArray()))
                            .toList();
            byte[] tail = Arrays.copyOfRange(record, PREFIX_SIZE_BYTES + headerSize, record.length);
            return new RecordContent(
                    header.getPredecessorSequence(),
                    header.getKeysList(),
                    header.hasInput() ? header.getInput().toByteArray() : null,
                    chunks,
                    header.getIsCompressed() ? DECOMPRESSOR.get().decompress(tail, header.getTailSize()) : tail);
        } catch (InvalidProtocolBufferException | ZstdException exception) {
            throw new IllegalStateException("a record with a correct checksum is malformed", exception);
        }
    }

    private static void checkSize(String name, int sizeBytes, int maxSizeBytes) {
        if (sizeBytes < 0 || sizeBytes > maxSizeBytes) {
            throw new IllegalStateException(
                    "a record is malformed: %s=%d, maxSizeBytes=%d".formatted(name, sizeBytes, maxSizeBytes));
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
