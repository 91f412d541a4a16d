package io.stageflow.cluster.io;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.stageflow.core.util.Base64Block;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/**
 * zstd that stores runs of base64 lines decoded, which is smaller and several times faster than their entropy coding.
 * Not thread-safe.
 *
 * <p>A source without a run becomes one frame. Any other becomes three: a skippable frame that lists the runs, the
 * decoded runs, and the text around them. A run is three little-endian integers: its offset in the source, its line
 * length and its number of {@link Base64Block}s.
 */
final class ZstdCodec {
    private static final int RUN_TABLE_MAGIC = 0x184D2A50;
    private static final int RUN_TABLE_OFFSET = 8;

    /** The search for a run reads a few bytes at this interval. */
    private static final int PROBE_INTERVAL_BYTES = 2048;

    private final Map<Compression.Effort, ZstdCompressor> compressors = new EnumMap<>(Compression.Effort.class);
    private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
    private byte[] buffer = {};

    /** See {@link Compression#compressBytes}. */
    int compressBytes(byte[] source, byte[] target, Compression.Effort effort) {
        ZstdCompressor compressor = compressors.computeIfAbsent(effort, ZstdCompressor::new);
        ByteBuffer runs = ByteBuffer.wrap(target).order(ByteOrder.LITTLE_ENDIAN).position(RUN_TABLE_OFFSET);
        int decodedLength = decodeRuns(source, runs);
        if (decodedLength == 0) {
            return compressor.appendFrame(source, 0, source.length, target, 0);
        }
        runs.flip().putInt(RUN_TABLE_MAGIC).putInt(runs.limit() - RUN_TABLE_OFFSET);
        ByteBuffer text = ByteBuffer.wrap(buffer).position(decodedLength);
        int offset = 0;
        while (runs.hasRemaining()) {
            int start = runs.getInt();
            text.put(source, offset, start - offset);
            offset = start + new Base64Block(runs.getInt()).getEncodedSizeBytes() * runs.getInt();
        }
        text.put(source, offset, source.length - offset);
        int textOffset = compressor.appendFrame(buffer, 0, decodedLength, target, runs.limit());
        return compressor.appendFrame(buffer, decodedLength, text.position(), target, textOffset);
    }

    /**
     * Decompresses {@code source} from {@code offset} to its end, and returns the number of bytes in {@code target}.
     */
    int decompressBytes(byte[] source, int offset, byte[] target) {
        int length = source.length - offset;
        ByteBuffer runs = ByteBuffer.wrap(source).slice(offset, length).order(ByteOrder.LITTLE_ENDIAN);
        if (length < RUN_TABLE_OFFSET || runs.getInt() != RUN_TABLE_MAGIC) {
            return decompressor.decompressByteArray(target, 0, target.length, source, offset, length);
        }
        reserveBuffer(target.length);
        int bufferLength = decompressor.decompressByteArray(buffer, 0, target.length, source, offset, length);
        try {
            return encodeRuns(runs.limit(RUN_TABLE_OFFSET + runs.getInt()), bufferLength, target);
        } catch (IndexOutOfBoundsException | BufferUnderflowException exception) {
            throw new IllegalArgumentException(
                    "the table of base64 runs does not match sizeBytes=" + target.length, exception);
        }
    }

    /** Returns the length of the text before the first run of the compressed {@code source}, or 0 without a run. */
    static int measureLeadingText(byte[] source, int offset) {
        ByteBuffer runs = ByteBuffer.wrap(source).order(ByteOrder.LITTLE_ENDIAN);
        return source.length - offset >= RUN_TABLE_OFFSET + Integer.BYTES && runs.getInt(offset) == RUN_TABLE_MAGIC
                ? runs.getInt(offset + RUN_TABLE_OFFSET)
                : 0;
    }

    /** Returns the text before the first run of {@code source}, whose content has {@code sizeBytes}. */
    byte[] decompressLeadingText(byte[] source, int offset, int sizeBytes) {
        int runsOffset = offset + (int) Zstd.findFrameCompressedSize(source, offset);
        int textOffset = runsOffset + (int) Zstd.findFrameCompressedSize(source, runsOffset);
        reserveBuffer(sizeBytes);
        int textLength =
                decompressor.decompressByteArray(buffer, 0, sizeBytes, source, textOffset, source.length - textOffset);
        return Arrays.copyOf(buffer, Objects.checkIndex(measureLeadingText(source, offset), textLength + 1));
    }

    /**
     * Decodes the runs of {@code source} into the buffer, adds them to {@code runs}, and returns the decoded length.
     */
    private int decodeRuns(byte[] source, ByteBuffer runs) {
        reserveBuffer(source.length);
        int decodedLength = 0;
        for (int offset = 0; offset + PROBE_INTERVAL_BYTES <= source.length; offset += PROBE_INTERVAL_BYTES) {
            int start = findNextLine(source, offset);
            int lineLength = start < 0 ? 0 : Base64Block.measureLine(source, start, source.length);
            if (lineLength == 0) {
                continue;
            }
            Base64Block block = new Base64Block(lineLength);
            for (offset = start;
                    block.decodeLines(source, offset, source.length, buffer, decodedLength);
                    offset += block.getEncodedSizeBytes()) {
                decodedLength += block.getDecodedSizeBytes();
            }
            if (offset > start) {
                runs.putInt(start).putInt(lineLength).putInt((offset - start) / block.getEncodedSizeBytes());
            }
        }
        return decodedLength;
    }

    /** Restores the source from the buffer, and returns its length. */
    private int encodeRuns(ByteBuffer runs, int bufferLength, byte[] target) {
        int decodedLength = 0;
        for (int index = RUN_TABLE_OFFSET; index < runs.limit(); index += 3 * Integer.BYTES) {
            decodedLength += new Base64Block(runs.getInt(index + 4)).getDecodedSizeBytes() * runs.getInt(index + 8);
        }
        ByteBuffer text = ByteBuffer.wrap(buffer, decodedLength, bufferLength - decodedLength);
        int decodedOffset = 0;
        int offset = 0;
        while (runs.hasRemaining()) {
            int start = runs.getInt();
            text.get(target, offset, start - offset);
            offset = start;
            Base64Block block = new Base64Block(runs.getInt());
            for (int blockCount = runs.getInt(); blockCount > 0; blockCount--) {
                block.encodeLines(buffer, decodedOffset, target, offset);
                decodedOffset += block.getDecodedSizeBytes();
                offset += block.getEncodedSizeBytes();
            }
        }
        int length = offset + text.remaining();
        text.get(target, offset, text.remaining());
        return length;
    }

    /** Returns the start of the next line if only base64 digits and a line break precede it, and otherwise -1. */
    private static int findNextLine(byte[] source, int offset) {
        int index = Base64Block.skipDigits(source, offset, offset + PROBE_INTERVAL_BYTES / 2);
        index += source[index] == '\r' ? 1 : 0;
        return source[index] == '\n' ? index + 1 : -1;
    }

    private void reserveBuffer(int sizeBytes) {
        if (buffer.length < sizeBytes) {
            buffer = new byte[sizeBytes];
        }
    }
}
