package io.stageflow.mail.mime;

import java.util.HexFormat;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An incremental decoder for a transfer encoding of RFC 2045. It accepts any input, unlike {@code java.util.Base64}.
 */
sealed interface TransferDecoder {
    /** The most bytes by which the output of one call exceeds its input. */
    int MAX_PENDING_BYTES = 2;

    /** Returns null if {@code encoding} leaves the content unchanged. */
    static @Nullable TransferDecoder createDecoder(MimePart.TransferEncoding encoding) {
        return switch (encoding) {
            case IDENTITY -> null;
            case BASE64 -> new Base64Decoder();
            case QUOTED_PRINTABLE -> new QuotedPrintableDecoder();
        };
    }

    /** Decodes {@code input[start, end)} to the start of {@code output} and returns the decoded length. */
    int decodeChunk(byte[] input, int start, int end, byte[] output);

    /** Ignores bytes outside the alphabet, and continues after padding. */
    final class Base64Decoder implements TransferDecoder {
        private static final int[] DIGITS = IntStream.range(0, 256)
                .map("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"::indexOf)
                .toArray();

        private int pendingBits;
        private int pendingBitCount;

        @Override
        public int decodeChunk(byte[] input, int start, int end, byte[] output) {
            int length = 0;
            int index = start;
            while (index < end) {
                for (; pendingBitCount == 0 && index + 4 < end; index += 4) {
                    int group = (DIGITS[input[index] & 0xff] << 18)
                            | (DIGITS[input[index + 1] & 0xff] << 12)
                            | (DIGITS[input[index + 2] & 0xff] << 6)
                            | DIGITS[input[index + 3] & 0xff];
                    if (group < 0) {
                        break;
                    }
                    output[length++] = (byte) (group >> 16);
                    output[length++] = (byte) (group >> 8);
                    output[length++] = (byte) group;
                }
                int value = input[index++] & 0xff;
                if (DIGITS[value] >= 0) {
                    pendingBits = (pendingBits << 6) | DIGITS[value];
                    pendingBitCount += 6;
                    if (pendingBitCount >= Byte.SIZE) {
                        pendingBitCount -= Byte.SIZE;
                        output[length++] = (byte) (pendingBits >> pendingBitCount);
                    }
                } else if (value == '=') {
                    pendingBitCount = 0;
                }
            }
            return length;
        }
    }

    /** Copies an invalid escape, with the whitespace after its equals sign reduced to one byte. */
    final class QuotedPrintableDecoder implements TransferDecoder {
        private int escapeLength;
        private byte secondByte;

        @Override
        public int decodeChunk(byte[] input, int start, int end, byte[] output) {
            int length = 0;
            int index = start;
            while (index < end) {
                if (escapeLength > 0) {
                    length = continueEscape(input[index++], output, length);
                    continue;
                }
                while (index < end && input[index] != '=') {
                    output[length++] = input[index++];
                }
                escapeLength = index++ < end ? 1 : 0;
            }
            return length;
        }

        private int continueEscape(byte value, byte[] output, int length) {
            if (value == '\n' && (escapeLength == 1 || InputWindow.isWhitespace(secondByte))) {
                escapeLength = 0;
            } else if (escapeLength == 1 && (HexFormat.isHexDigit(value) || InputWindow.isWhitespace(value))) {
                secondByte = value;
                escapeLength = 2;
            } else if (HexFormat.isHexDigit(secondByte) && HexFormat.isHexDigit(value)) {
                output[length++] = (byte) ((HexFormat.fromHexDigit(secondByte) << 4) | HexFormat.fromHexDigit(value));
                escapeLength = 0;
            } else if (!InputWindow.isWhitespace(secondByte) || !InputWindow.isWhitespace(value)) {
                output[length++] = '=';
                if (escapeLength == 2) {
                    output[length++] = secondByte;
                }
                escapeLength = value == '=' ? 1 : 0;
                if (value != '=') {
                    output[length++] = value;
                }
            }
            return length;
        }
    }
}
