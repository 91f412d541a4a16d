package io.stageflow.mail.mime;

import io.stageflow.core.util.Base64Block;
import java.util.HexFormat;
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
        private int pendingBits;
        private int pendingBitCount;

        /** For the length of the first regular line. */
        private @Nullable Base64Block block;

        @Override
        public int decodeChunk(byte[] input, int start, int end, byte[] output) {
            int length = 0;
            int index = start;
            while (index < end) {
                int lineEnd = ByteSearch.findLineEnd(input, index, end);
                length = decodeDigits(input, index, lineEnd, output, length);
                index = lineEnd;
                if (block == null) {
                    int lineLength = Base64Block.measureLine(input, index, end);
                    block = lineLength == 0 ? null : new Base64Block(lineLength);
                }
                while (block != null && pendingBitCount == 0 && block.decodeLines(input, index, end, output, length)) {
                    index += block.getEncodedSizeBytes();
                    length += block.getDecodedSizeBytes();
                }
            }
            return length;
        }

        /** Decodes {@code input[start, end)} to {@code outputOffset}, and returns the offset after the result. */
        private int decodeDigits(byte[] input, int start, int end, byte[] output, int outputOffset) {
            int length = outputOffset;
            int index = start;
            while (index < end) {
                for (; pendingBitCount == 0 && index + 4 < end; index += 4) {
                    int group = (Base64Block.getDigitValue(input[index]) << 18)
                            | (Base64Block.getDigitValue(input[index + 1]) << 12)
                            | (Base64Block.getDigitValue(input[index + 2]) << 6)
                            | Base64Block.getDigitValue(input[index + 3]);
                    if (group < 0) {
                        break;
                    }
                    output[length++] = (byte) (group >> 16);
                    output[length++] = (byte) (group >> 8);
                    output[length++] = (byte) group;
                }
                byte digit = input[index++];
                int value = Base64Block.getDigitValue(digit);
                if (value >= 0) {
                    pendingBits = (pendingBits << 6) | value;
                    pendingBitCount += 6;
                    if (pendingBitCount >= Byte.SIZE) {
                        pendingBitCount -= Byte.SIZE;
                        output[length++] = (byte) (pendingBits >> pendingBitCount);
                    }
                } else if (digit == '=') {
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
                int literalEnd = ByteSearch.findByte(input, index, end, '=');
                System.arraycopy(input, index, output, length, literalEnd - index);
                length += literalEnd - index;
                escapeLength = literalEnd < end ? 1 : 0;
                index = literalEnd + 1;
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
