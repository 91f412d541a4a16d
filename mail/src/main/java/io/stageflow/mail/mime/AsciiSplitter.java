package io.stageflow.mail.mime;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.StandardCharsets;

/**
 * Converts a block of ASCII text to lower case and finds its words. No branch depends on a byte, because the processor
 * would mispredict one for each word. Not thread-safe.
 */
public final class AsciiSplitter {
    public static final int BLOCK_LENGTH = 2048;

    /** The length that the array of {@link #splitBlock} needs. */
    public static final int BOUNDS_LENGTH = BLOCK_LENGTH + 16;

    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = LOW_BITS << 7;

    private final byte[] bytes;
    private final ByteBuffer bytesView;
    private final boolean includesSymbols;
    private final CharsetEncoder asciiEncoder = StandardCharsets.US_ASCII.newEncoder();

    /** Bit n of element m is set if byte 8m + n of the block belongs to a word. */
    private final long[] wordBits = new long[BLOCK_LENGTH / Long.BYTES];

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
        int groupCount = (length + 7) >>> 3;
        if (includesSymbols) {
            markWithSymbols(bytes, start, groupCount, wordBits);
        } else {
            markWithoutSymbols(bytes, start, groupCount, wordBits);
        }
        foldCase(bytes, start, groupCount);
        long previousBit = Integer.signum(start);
        int boundCount = (int) previousBit;
        bounds[0] = 0;
        for (int offset = 0; offset < length; offset += Long.SIZE) {
            long bits = joinBits(offset >>> 3);
            long changes = (bits ^ ((bits << 1) | previousBit)) & (-1L >>> Math.max(0, offset + Long.SIZE - length));
            previousBit = bits >>> 63;
            storePositions(changes, start + offset, bounds, boundCount);
            boundCount += Long.bitCount(changes);
        }
        return boundCount;
    }

    /**
     * Converts the words of the block at 0 to lower case, and all other bytes to 0. Stores the start of each word in
     * {@code starts}, and returns their number. Words include the symbols.
     */
    int isolateWords(int length, int[] starts) {
        int groupCount = (length + 7) >>> 3;
        clearSeparators(bytes, groupCount);
        markNonZeros(bytes, groupCount, wordBits);
        long previousBit = 0;
        int wordCount = 0;
        for (int offset = 0; offset < length; offset += Long.SIZE) {
            long bits = joinBits(offset >>> 3);
            long firstBits = bits & ~((bits << 1) | previousBit) & (-1L >>> Math.max(0, offset + Long.SIZE - length));
            previousBit = bits >>> 63;
            storePositions(firstBits, offset, starts, wordCount);
            wordCount += Long.bitCount(firstBits);
        }
        return wordCount;
    }

    /** Sets the high bit of exactly those ASCII {@code bytes} that are in {@code [first, last]}. */
    public static long markRange(long bytes, int first, int last) {
        return (bytes + (0x80 - first) * LOW_BITS) ^ (bytes + (0x7f - last) * LOW_BITS);
    }

    // The compiler vectorizes these five loops, but not one loop that both marks and folds (journal/text-scanning.md).
    private static void markWithoutSymbols(byte[] block, int start, int groupCount, long[] bits) {
        for (int index = 0; index < groupCount; index++) {
            bits[index] = gatherHighBits(markAlphanumerics(ByteSearch.readWord(block, start + Long.BYTES * index)));
        }
    }

    private static void markWithSymbols(byte[] block, int start, int groupCount, long[] bits) {
        for (int index = 0; index < groupCount; index++) {
            bits[index] = gatherHighBits(markWordBytes(ByteSearch.readWord(block, start + Long.BYTES * index)));
        }
    }

    private static void clearSeparators(byte[] block, int groupCount) {
        for (int index = 0; index < groupCount; index++) {
            long group = ByteSearch.readWord(block, Long.BYTES * index);
            long marks = markWordBytes(group) & HIGH_BITS;
            ByteSearch.writeWord(block, Long.BYTES * index, (group | (0x20 * LOW_BITS)) & (marks - (marks >>> 7)));
        }
    }

    /** Each byte of a folded word has bit 5. */
    private static void markNonZeros(byte[] block, int groupCount, long[] bits) {
        for (int index = 0; index < groupCount; index++) {
            bits[index] = gatherHighBits(ByteSearch.readWord(block, Long.BYTES * index) << 2);
        }
    }

    private static void foldCase(byte[] block, int start, int groupCount) {
        for (int index = 0; index < groupCount; index++) {
            int offset = start + Long.BYTES * index;
            ByteSearch.writeWord(block, offset, ByteSearch.readWord(block, offset) | (0x20 * LOW_BITS));
        }
    }

    private static long markWordBytes(long group) {
        return markAlphanumerics(group)
                | markRange(group, '$', '%')
                | markRange(group, '!', '!')
                | markRange(group, '\'', '\'');
    }

    private static long markAlphanumerics(long group) {
        return markRange(group | (0x20 * LOW_BITS), 'a', 'z') | markRange(group, '0', '9');
    }

    private static long gatherHighBits(long marks) {
        return ((marks & HIGH_BITS) * 0x0002040810204081L) >>> 56;
    }

    private long joinBits(int index) {
        long[] bits = wordBits;
        return bits[index]
                | (bits[index + 1] << 8)
                | (bits[index + 2] << 16)
                | (bits[index + 3] << 24)
                | (bits[index + 4] << 32)
                | (bits[index + 5] << 40)
                | (bits[index + 6] << 48)
                | (bits[index + 7] << 56);
    }

    /** Stores {@code base} plus the position of each set bit, and then up to eight meaningless values. */
    private static void storePositions(long setBits, int base, int[] target, int offset) {
        long bits = setBits;
        int index = offset;
        do {
            for (int lane = 0; lane < 8; lane++) {
                target[index + lane] = base + Long.numberOfTrailingZeros(bits);
                bits &= bits - 1;
            }
            index += 8;
        } while (bits != 0);
    }
}
