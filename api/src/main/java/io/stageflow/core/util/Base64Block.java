package io.stageflow.core.util;

import java.util.Base64;
import java.util.stream.IntStream;

/**
 * Converts between bytes and eight base64 lines of equal length, each ended by CRLF. The conversion is one to one. The
 * JDK vectorizes only base64 without line breaks, so the lines pass through a buffer. Not thread-safe.
 */
public final class Base64Block {
    private static final int LINE_COUNT = 8;
    private static final int MIN_LINE_LENGTH = 32;
    private static final int MAX_LINE_LENGTH = 996;
    private static final int[] DIGIT_VALUES = IntStream.range(0, 256)
            .map("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"::indexOf)
            .toArray();

    private final int lineLength;
    private final byte[] digits;
    private final byte[] decodedBytes;
    private boolean hasSeenInvalidDigit;

    /** {@code lineLength} excludes the CRLF. */
    public Base64Block(int lineLength) {
        if (!isValidLength(lineLength)) {
            throw new IllegalArgumentException("lineLength=%d is not a multiple of 4 in [%d, %d]"
                    .formatted(lineLength, MIN_LINE_LENGTH, MAX_LINE_LENGTH));
        }
        this.lineLength = lineLength;
        digits = new byte[LINE_COUNT * lineLength];
        decodedBytes = new byte[digits.length / 4 * 3];
    }

    /** Returns the six bits of {@code digit}, or -1 if it is not in the alphabet. */
    public static int getDigitValue(byte digit) {
        return DIGIT_VALUES[digit & 0xff];
    }

    /** Returns the index of the first byte of {@code text[start, end)} that is not in the alphabet, or {@code end}. */
    public static int skipDigits(byte[] text, int start, int end) {
        int index = start;
        while (index < end && getDigitValue(text[index]) >= 0) {
            index++;
        }
        return index;
    }

    /** Returns the length of the line at {@code start} if a block can start with it, and otherwise 0. */
    public static int measureLine(byte[] text, int start, int end) {
        int lineEnd = skipDigits(text, start, Math.min(end, start + MAX_LINE_LENGTH));
        return isValidLength(lineEnd - start) && lineEnd + 2 <= end && isLineBreak(text, lineEnd) ? lineEnd - start : 0;
    }

    public int getEncodedSizeBytes() {
        return LINE_COUNT * (lineLength + 2);
    }

    public int getDecodedSizeBytes() {
        return decodedBytes.length;
    }

    /**
     * Decodes the block at the start of {@code text[start, end)}, or returns false if there is none. After one block
     * with an invalid digit it always returns false, because each costs an exception.
     */
    public boolean decodeLines(byte[] text, int start, int end, byte[] target, int targetOffset) {
        if (hasSeenInvalidDigit || end - start < getEncodedSizeBytes()) {
            return false;
        }
        for (int line = 0; line < LINE_COUNT; line++) {
            int lineStart = start + line * (lineLength + 2);
            if (!isLineBreak(text, lineStart + lineLength)) {
                return false;
            }
            System.arraycopy(text, lineStart, digits, line * lineLength, lineLength);
        }
        try {
            if (Base64.getDecoder().decode(digits, decodedBytes) < decodedBytes.length) {
                return false; // The last line has padding.
            }
        } catch (IllegalArgumentException _) {
            hasSeenInvalidDigit = true;
            return false;
        }
        System.arraycopy(decodedBytes, 0, target, targetOffset, decodedBytes.length);
        return true;
    }

    /** Writes the block for the bytes at {@code sourceOffset} to {@code text}, from {@code start} on. */
    public void encodeLines(byte[] source, int sourceOffset, byte[] text, int start) {
        System.arraycopy(source, sourceOffset, decodedBytes, 0, decodedBytes.length);
        Base64.getEncoder().encode(decodedBytes, digits);
        for (int line = 0; line < LINE_COUNT; line++) {
            int lineStart = start + line * (lineLength + 2);
            System.arraycopy(digits, line * lineLength, text, lineStart, lineLength);
            text[lineStart + lineLength] = '\r';
            text[lineStart + lineLength + 1] = '\n';
        }
    }

    private static boolean isValidLength(int lineLength) {
        return lineLength >= MIN_LINE_LENGTH && lineLength <= MAX_LINE_LENGTH && lineLength % 4 == 0;
    }

    private static boolean isLineBreak(byte[] text, int index) {
        return text[index] == '\r' && text[index + 1] == '\n';
    }
}
