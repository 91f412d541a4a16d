package io.stageflow.mail.mime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** Parses header sections. A section ends at an empty line, or before a line that is not a field, as in Postfix. */
final class HeaderParser {
    private static final byte[] MBOX_SEPARATOR = "From ".getBytes(UTF_8);

    private final byte[] nameBuffer = new byte[256];

    /** Passes each field of the section at the position of {@code input} to {@code handler}. */
    ContentFields parseSection(InputWindow input, MimeHandler handler, boolean isTopLevel) throws IOException {
        ContentFields contentFields = new ContentFields();
        while (input.bufferBytes(InputWindow.MAX_LOOKAHEAD_BYTES)) {
            int maxEnd = Math.min(input.limit, input.position + InputWindow.MAX_LOOKAHEAD_BYTES);
            int nameLength = copyName(input);
            int colonIndex = input.position + nameLength;
            while (colonIndex < maxEnd && isBlank(input.bytes[colonIndex])) {
                colonIndex++;
            }
            if (nameLength > 0 && colonIndex < maxEnd && input.bytes[colonIndex] == ':') {
                int end = findFieldEnd(input, colonIndex, maxEnd);
                String name = new String(nameBuffer, 0, nameLength, StandardCharsets.ISO_8859_1);
                HeaderField field = new HeaderField(name, input.bytes, input.position, colonIndex + 1, end, isTopLevel);
                contentFields.addField(field);
                handler.onHeader(field);
                input.position = end;
                if (end == maxEnd) {
                    skipTruncatedField(input);
                }
            } else if (input.startsWith(MBOX_SEPARATOR)) {
                input.skipLine();
            } else {
                if (input.bytes[input.position] == '\r' || input.bytes[input.position] == '\n') {
                    input.position =
                            ByteSearch.findLineEnd(input.bytes, input.position, Math.min(input.position + 2, maxEnd));
                }
                break;
            }
        }
        return contentFields;
    }

    private int copyName(InputWindow input) {
        int maxLength = Math.min(nameBuffer.length, input.limit - input.position);
        for (int length = 0; length < maxLength; length++) {
            byte value = input.bytes[input.position + length];
            if (value <= ' ' || value == ':') {
                return length;
            }
            nameBuffer[length] = value >= 'A' && value <= 'Z' ? (byte) (value | 0x20) : value;
        }
        return maxLength;
    }

    private static int findFieldEnd(InputWindow input, int start, int maxEnd) {
        int end = start;
        do {
            end = ByteSearch.findLineEnd(input.bytes, end, maxEnd);
        } while (end < maxEnd && isBlank(input.bytes[end]));
        return end;
    }

    private static void skipTruncatedField(InputWindow input) throws IOException {
        input.position--; // The last byte read may be the LF of its line.
        do {
            input.skipLine();
        } while (input.bufferBytes(1) && isBlank(input.bytes[input.position]));
    }

    private static boolean isBlank(byte value) {
        return value == ' ' || value == '\t';
    }
}
