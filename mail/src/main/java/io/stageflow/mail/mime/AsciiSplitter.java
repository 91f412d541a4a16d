package io.stageflow.mail.mime;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.CharBuffer;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.StandardCharsets;

/**
 * Converts a block of ASCII text to lower case and finds its words. No branch depends on a byte, because the processor
 * would mispredict one for each word. Not thread-safe.
 */
public final class AsciiSplitter {
    public static final int BLOCK_LENGTH = 2048;

    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101010101010101L;

    private final byte[] bytes;
    private final ByteBuffer bytesView;
    private final boolean includesSymbols;
    private final CharsetEncoder asciiEncoder = StandardCharsets.US_ASCII.newEncoder();

    /** Bit n is set if byte n of the block belongs to a word. */
    private final byte[] wordBits = new byte[BLOCK_LENGTH / Byte.SIZE];

    /**
     * {@code bytes} holds the block and eight more bytes. Words consist of letters and digits, and with
     * {@code includesSymbols} also of {@code $%!'}.
     */
    public AsciiSplitter(byte[] bytes, boolean includesSymbols) {
        this.bytes = bytes;
        this.bytesView = ByteBuffer.wrap(bytes);
        this.includesSymbols = includesSymbols;
    }

    /**
     * Copies up to a block of the ASCII prefix of {@code text[start, end)} to {@code offset}, and returns its length.
     */
    public int loadBlock(char[] text, int start, int end, int offset) {
        // The encoder is vectorized, and stops at the first character that is not ASCII.
        asciiEncoder.encode(
                CharBuffer.wrap(text, start, Math.min(end - start, BLOCK_LENGTH)), bytesView.position(offset), false);
        return bytesView.position() - offset;
    }

    /**
     * Stores the start and end of each word of the block at {@code start} in {@code bounds}, and returns the number of
     * bounds. It is odd if the last word reaches the end of the block. The bytes before the block begin the first word.
     */
    public int splitBlock(int start, int length, int[] bounds) {
        foldBlock(start, length);
        long previousBit = Integer.signum(start);
        int boundCount = (int) previousBit;
        bounds[0] = 0;
        for (int offset = 0; offset < length; offset += Long.SIZE) {
            long bits = (long) LONG_VIEW.get(wordBits, offset >>> 3);
            long changes = (bits ^ ((bits << 1) | previousBit)) & (-1L >>> Math.max(0, offset + Long.SIZE - length));
            previousBit = bits >>> 63;
            for (int endCount = boundCount + Long.bitCount(changes); boundCount < endCount; boundCount++) {
                bounds[boundCount] = start + offset + Long.numberOfTrailingZeros(changes);
                changes &= changes - 1;
            }
        }
        return boundCount;
    }

    /** Sets the high bit of exactly those ASCII {@code bytes} that are in {@code [first, last]}. */
    public static long markRange(long bytes, int first, int last) {
        return (bytes + (0x80 - first) * LOW_BITS) & ~(bytes + (0x7f - last) * LOW_BITS);
    }

    private void foldBlock(int start, int length) {
        for (int index = 0; index < (length + 7) >>> 3; index++) {
            long original = (long) LONG_VIEW.get(bytes, start + Long.BYTES * index);
            long lowerCase = original | (0x20 * LOW_BITS);
            LONG_VIEW.set(bytes, start + Long.BYTES * index, lowerCase);
            long marks = markRange(lowerCase, 'a', 'z') | markRange(original, '0', '9');
            if (includesSymbols) {
                marks |=
                        markRange(original, '$', '%') | markRange(original, '!', '!') | markRange(original, '\'', '\'');
            }
            // The product gathers the eight high bits in its highest byte.
            wordBits[index] = (byte) (((marks & (LOW_BITS << 7)) * 0x0002040810204081L) >>> 56);
        }
    }
}
