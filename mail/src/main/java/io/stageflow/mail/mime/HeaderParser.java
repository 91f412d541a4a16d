package io.stageflow.mail.mime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.core.graph.Body;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Splits a header section into fields. */
public final class HeaderParser {
    static final int MAX_FIELD_BYTES = 1 << 20;

    /** The colon of a field is within this many bytes of its start. */
    private static final int MAX_COLON_OFFSET = 1024;

    static final byte[] BYTE_ORDER_MARK = "\ufeff".getBytes(UTF_8);

    /** Receives the extents of all lines of a header section. */
    public interface FieldVisitor {
        /**
         * {@code name} is in lower case. It is empty for the empty line, and null for a line that is not a field.
         * Returns whether to continue.
         */
        boolean visitField(@Nullable String name, long start, long end) throws IOException;
    }

    private final InputWindow input;
    private final int maxFieldBytes;
    private final byte[] nameBuffer = new byte[256];

    HeaderParser(InputWindow input, int maxFieldBytes) {
        this.input = input;
        this.maxFieldBytes = maxFieldBytes;
    }

    /**
     * Visits the fields of the header section at {@code [start, end)} of {@code body}, without buffering their values.
     * Returns false if {@code visitor} did.
     */
    public static boolean locateFields(Body body, long start, long end, FieldVisitor visitor) throws IOException {
        InputWindow input = InputWindow.openBody(body);
        input.skipToLineBreak(start);
        while (input.getOffset() < start && input.bufferBytes(1)) {
            input.position++;
        }
        HeaderParser parser = new HeaderParser(input, MAX_COLON_OFFSET);
        for (long offset = start; offset < end && input.bufferBytes(1); offset = input.getOffset()) {
            HeaderField field = parser.peekField(false);
            String name = field != null ? field.getName() : input.isAtEmptyLine() ? "" : null;
            if (field != null) {
                parser.skipField(field);
            } else {
                input.skipLine();
            }
            if (!visitor.visitField(name, offset, input.getOffset())) {
                return false;
            }
        }
        return true;
    }

    /** Passes the top-level fields of which {@code fields} consists to {@code handler}. */
    public static void parseFields(byte[] fields, MimeHandler handler) throws IOException {
        HeaderParser parser = new HeaderParser(new InputWindow(fields), MAX_FIELD_BYTES);
        for (HeaderField field = parser.peekField(true); field != null; field = parser.peekField(true)) {
            handler.onHeader(field);
            parser.skipField(field);
        }
    }

    /** Returns the field that starts on the current line, or null if there is none. It skips a byte order mark. */
    @Nullable
    HeaderField peekField(boolean isTopLevel) throws IOException {
        if (!input.bufferBytes(BYTE_ORDER_MARK.length + MAX_COLON_OFFSET)) {
            return null;
        }
        boolean hasByteOrderMark = input.bytes[input.position] < 0 && input.startsWith(BYTE_ORDER_MARK);
        int nameStart = input.position + (hasByteOrderMark ? BYTE_ORDER_MARK.length : 0);
        int maxEnd = Math.min(input.limit, nameStart + MAX_COLON_OFFSET);
        int nameLength = copyName(nameStart);
        int colonIndex = nameStart + nameLength;
        while (colonIndex < maxEnd && isBlank(input.bytes[colonIndex])) {
            colonIndex++;
        }
        if (nameLength == 0 || colonIndex == maxEnd || input.bytes[colonIndex] != ':') {
            return null;
        }
        input.position = nameStart;
        int colonOffset = colonIndex - nameStart;
        int length = bufferField(colonOffset);
        return new HeaderField(
                new String(nameBuffer, 0, nameLength, ISO_8859_1),
                input.bytes,
                input.position,
                input.position + colonOffset + 1,
                input.position + length,
                isTopLevel,
                hasByteOrderMark);
    }

    /** Advances past the result of {@link #peekField}, including what was truncated. */
    void skipField(HeaderField field) throws IOException {
        input.position += field.getRawLength();
        if (field.getRawLength() == maxFieldBytes) {
            input.position--; // The last byte read may be the LF of its line.
            do {
                input.skipLine();
            } while (input.bufferBytes(1) && isBlank(input.bytes[input.position]));
        }
    }

    private int copyName(int start) {
        byte[] bytes = input.bytes;
        int maxLength = Math.min(nameBuffer.length, input.limit - start);
        for (int length = 0; length < maxLength; length++) {
            byte value = bytes[start + length];
            if (value <= ' ' || value == ':') {
                return length;
            }
            nameBuffer[length] = value >= 'A' && value <= 'Z' ? (byte) (value | 0x20) : value;
        }
        return maxLength;
    }

    /** Buffers the current field with its continuation lines, up to {@code maxFieldBytes}, and returns its length. */
    private int bufferField(int colonOffset) throws IOException {
        int length = colonOffset + 1;
        while (true) {
            int maxEnd = input.position + Math.min(input.limit - input.position, maxFieldBytes);
            int end = input.position + length - 1;
            do {
                end = ByteSearch.findLineEnd(input.bytes, end, maxEnd);
            } while (end < maxEnd && isBlank(input.bytes[end]));
            length = end - input.position;
            if (end < maxEnd || length == maxFieldBytes) {
                return length;
            }
            input.bufferBytes(length + 1);
            if (input.limit - input.position == length) {
                return length;
            }
        }
    }

    private static boolean isBlank(byte value) {
        return value == ' ' || value == '\t';
    }
}
