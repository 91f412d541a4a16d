package io.stageflow.cluster.io;

import com.github.luben.zstd.ZstdException;
import java.io.IOException;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * How a writer compresses bodies. Records store the ordinal, so nodes may differ. Thread-safe.
 *
 * <p>{@code journal/body-compression.md} has the measurements.
 */
public enum Compression {
    /** Saves about 2% of the CPU. Off by default, because mail takes twice the space. Use it for encrypted bodies. */
    NONE,
    ZSTD,
    /**
     * Saves up to 2.5% of the CPU. Off by default, because mail takes a third more space. Use it if mail is not kept.
     */
    LZ4;

    public static final Compression DEFAULT = ZSTD;

    /** How much CPU the writer spends. Readers need not know it. */
    public enum Effort {
        NORMAL,
        /** For a saturated node. zstd takes 25-35% less CPU, and text 15% more space. */
        LOW
    }

    private static final ContextPool<ZstdCodec> ZSTD_CODECS = new ContextPool<>(ZstdCodec::new);

    /** Returns a size that holds the result of {@link #compressBytes} for any source of {@code sizeBytes}. */
    public static int getMaxCompressedSizeBytes(int sizeBytes) {
        return sizeBytes + sizeBytes / 128 + 128;
    }

    /** Writes the compressed form of {@code source} to the start of {@code target}, and returns its size in bytes. */
    public int compressBytes(byte[] source, byte[] target, Effort effort) {
        return switch (this) {
            case NONE -> ByteBuffer.wrap(target).put(source).position();
            case ZSTD -> ZSTD_CODECS.callWithContext(codec -> codec.compressBytes(source, target, effort));
            case LZ4 -> LZ4Factory.nativeInstance().fastCompressor().compress(source, target);
        };
    }

    /** Decompresses {@code source} from {@code offset} to its end, which must yield {@code sizeBytes}. */
    public byte[] decompressBytes(byte[] source, int offset, int sizeBytes) throws IOException {
        return decompressPrefix(source, offset, sizeBytes, sizeBytes);
    }

    /** Returns the result of {@link #decompressBytes}, or a prefix of it that has at least {@code minLength} bytes. */
    public byte[] decompressPrefix(byte[] source, int offset, int sizeBytes, int minLength) throws IOException {
        int length = source.length - offset;
        try {
            if (this == ZSTD && minLength < ZstdCodec.measureLeadingText(source, offset) && minLength < sizeBytes) {
                return ZSTD_CODECS.callWithContext(codec -> codec.decompressLeadingText(source, offset, sizeBytes));
            }
            byte[] target = new byte[sizeBytes];
            int actualSizeBytes = switch (this) {
                case NONE -> {
                    System.arraycopy(source, offset, target, 0, Math.min(length, sizeBytes));
                    yield length;
                }
                case ZSTD -> ZSTD_CODECS.callWithContext(codec -> codec.decompressBytes(source, offset, target));
                case LZ4 ->
                    LZ4Factory.nativeInstance().safeDecompressor().decompress(source, offset, length, target, 0);
            };
            if (actualSizeBytes != sizeBytes) {
                throw new IOException("decompressed sizeBytes=%d, expected %d".formatted(actualSizeBytes, sizeBytes));
            }
            return target;
        } catch (ZstdException | LZ4Exception | IllegalArgumentException exception) {
            throw new IOException("the input is not " + this, exception);
        }
    }
}
