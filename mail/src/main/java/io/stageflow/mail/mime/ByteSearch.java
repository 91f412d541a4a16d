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

    private ByteSearch() {}

    /** Returns the index of the first {@code firstByte} that follows an LF, or {@code end}. */
    public static int findLineStartingWith(byte[] bytes, int start, int end, char firstByte) {
        int index = start;
        while (index < end - Long.BYTES && markPairs(bytes, index, '\n', firstByte) == 0) {
            index += Long.BYTES;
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

    /** Returns the index of the first byte that equals the ASCII {@code value}, or {@code end}. */
    public static int findByte(byte[] bytes, int start, int end, char value) {
        int index = start;
        for (; index <= end - Long.BYTES; index += Long.BYTES) {
            long matches = markZeroBytes(readWord(bytes, index) ^ (LOW_BITS * value));
            if (matches != 0) {
                return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE;
            }
        }
        while (index < end && bytes[index] != value) {
            index++;
        }
        return index;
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
        long union = 0;
        int index = start;
        for (; index <= end - 4 * Long.BYTES && (union & HIGH_BITS) == 0; index += 4 * Long.BYTES) {
            union = readWord(bytes, index)
                    | readWord(bytes, index + 8)
                    | readWord(bytes, index + 16)
                    | readWord(bytes, index + 24);
        }
        for (; index < end && (union & HIGH_BITS) == 0; index++) {
            union = bytes[index];
        }
        return (union & HIGH_BITS) == 0;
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
