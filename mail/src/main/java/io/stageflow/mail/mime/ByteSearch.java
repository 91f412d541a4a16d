package io.stageflow.mail.mime;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Searches in {@code bytes[start, end)} that compare eight bytes per step. */
public final class ByteSearch {
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = LOW_BITS << 7;

    /** The compiler vectorizes only loops without an early exit, so long searches test blocks of this size. */
    private static final int BLOCK_BYTES = 2048;

    /** A search reads this many bytes before its first block, because a near match would waste that block. */
    private static final int NEAR_BYTES = 64;

    private ByteSearch() {}

    /** Returns the index of the first {@code firstByte} that follows an LF, or {@code end}. */
    public static int findLineStartingWith(byte[] bytes, int start, int end, char firstByte) {
        int index = skipWords(bytes, start, Math.min(end, start + NEAR_BYTES + 1), firstByte);
        if (index == start + NEAR_BYTES) {
            while (index < end - BLOCK_BYTES && !hasLineStart(bytes, index, index + BLOCK_BYTES, firstByte)) {
                index += BLOCK_BYTES;
            }
            index = skipWords(bytes, index, end, firstByte);
        }
        while (index + 1 < end && (bytes[index] != '\n' || bytes[index + 1] != firstByte)) {
            index++;
        }
        return Math.min(index + 1, end);
    }

    /** Returns the eight bytes at {@code index} as a little-endian number. */
    public static long readWord(byte[] bytes, int index) {
        return (long) LONG_VIEW.get(bytes, index);
    }

    public static void writeWord(byte[] bytes, int index, long word) {
        LONG_VIEW.set(bytes, index, word);
    }

    /** Returns the index of the first byte that equals the ASCII {@code value}, or {@code end}. */
    public static int findByte(byte[] bytes, int start, int end, char value) {
        int index = start;
        for (; index <= end - Long.BYTES; index += Long.BYTES) {
            long matches = markZeroBytes(readWord(bytes, index) ^ (LOW_BITS * value));
            if (matches != 0) {
                return index + (Long.numberOfTrailingZeros(matches) >>> 3);
            }
        }
        while (index < end && bytes[index] != value) {
            index++;
        }
        return index;
    }

    /**
     * Returns the index of the first of two values in ASCII {@code bytes}. One must occur, with seven more bytes after
     * it.
     */
    static int findEitherByte(byte[] bytes, int start, char first, char second) {
        for (int index = start; ; index += Long.BYTES) {
            long word = readWord(bytes, index);
            long matches =
                    (((word ^ (LOW_BITS * first)) - LOW_BITS) | ((word ^ (LOW_BITS * second)) - LOW_BITS)) & HIGH_BITS;
            if (matches != 0) {
                return index + (Long.numberOfTrailingZeros(matches) >>> 3);
            }
        }
    }

    /** Returns the index after the first LF, or {@code end}. */
    static int findLineEnd(byte[] bytes, int start, int end) {
        return Math.min(findByte(bytes, start, end, '\n') + 1, end);
    }

    static int countLineFeeds(byte[] bytes, int start, int end) {
        int count = 0;
        int index = start;
        for (; index <= end - Long.BYTES; index += Long.BYTES) {
            long word = readWord(bytes, index) ^ (LOW_BITS * '\n');
            count += Long.bitCount(~(((word & ~HIGH_BITS) + ~HIGH_BITS) | word) & HIGH_BITS);
        }
        for (; index < end; index++) {
            count += bytes[index] == '\n' ? 1 : 0;
        }
        return count;
    }

    public static boolean isAscii(byte[] bytes, int start, int end) {
        return isAsciiBlock(bytes, start, Math.min(end, start + NEAR_BYTES)) && isAsciiBlock(bytes, start, end);
    }

    /** Whether there are at least 9 bytes, no 8-bit byte and no {@code =?}. */
    static boolean isPlainAscii(byte[] bytes, int start, int end) {
        int lastIndex = end - 1 - Long.BYTES;
        if (lastIndex < start) {
            return false;
        }
        long marks = bytes[end - 1] | markEncodings(bytes, lastIndex);
        for (int index = start; index < lastIndex; index += Long.BYTES) {
            marks |= markEncodings(bytes, index);
        }
        return (marks & HIGH_BITS) == 0;
    }

    private static boolean isAsciiBlock(byte[] bytes, int start, int end) {
        long union = 0;
        int wordsEnd = end - (end - start) % Long.BYTES;
        for (int index = start; index < wordsEnd; index += Long.BYTES) {
            union |= readWord(bytes, index) & HIGH_BITS;
        }
        for (int index = wordsEnd; index < end; index++) {
            union |= bytes[index] & HIGH_BITS;
        }
        return union == 0;
    }

    /** Skips groups of eight bytes in which no LF precedes {@code firstByte}. */
    private static int skipWords(byte[] bytes, int start, int end, char firstByte) {
        int index = start;
        while (index < end - Long.BYTES && markPairs(bytes, index, '\n', firstByte) == 0) {
            index += Long.BYTES;
        }
        return index;
    }

    private static boolean hasLineStart(byte[] bytes, int start, int end, char firstByte) {
        long marks = 0;
        for (int index = start; index < end; index += Long.BYTES) {
            marks |= markPairs(bytes, index, '\n', firstByte);
        }
        return marks != 0;
    }

    private static long markEncodings(byte[] bytes, int index) {
        return readWord(bytes, index) | markPairs(bytes, index, '=', '?');
    }

    private static long markPairs(byte[] bytes, int index, char first, char second) {
        return markZeroBytes(
                (readWord(bytes, index) ^ (LOW_BITS * first)) | (readWord(bytes, index + 1) ^ (LOW_BITS * second)));
    }

    /** Sets the high bit of the lowest zero byte of {@code word}. Higher bytes may be marked incorrectly. */
    private static long markZeroBytes(long word) {
        return (word - LOW_BITS) & ~word & HIGH_BITS;
    }
}
