package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.apache.james.mime4j.stream.NameValuePair;
import org.apache.james.mime4j.stream.ParserCursor;
import org.apache.james.mime4j.stream.RawBody;
import org.apache.james.mime4j.stream.RawFieldParser;
import org.apache.james.mime4j.util.ByteArrayBuffer;

/**
 * Finds the exact byte offsets of a message's parts in one pass, without decoding them. It accepts any input: the end
 * of the message closes every part, and what exceeds a limit remains undivided content.
 */
final class StructureParser {
    private static final int MAX_DEPTH = 32;
    private static final int MAX_ENTITY_COUNT = 2000;
    private static final int MAX_LINE_BYTES = 64 * 1024;
    private static final int MAX_RETAINED_FIELD_BYTES = 512 * 1024;
    private static final Set<String> ENVELOPE_FIELDS =
            Set.of("date", "subject", "from", "sender", "reply-to", "to", "cc", "bcc", "in-reply-to", "message-id");

    private final InputStream stream;
    private final ByteBuffer input = ByteBuffer.allocate(8192).limit(0);
    private final List<String> delimiters = new ArrayList<>();
    private int entityCount;
    private int retainedFieldBytes;
    /** The start of the current line, without its line break. */
    private String line = "";

    private long lineStart;
    private long nextLineStart;
    private int breakLength;
    private int previousBreakLength;
    private long precedingBreakCount;

    private StructureParser(InputStream stream) {
        this.stream = stream;
    }

    /** With {@code isHeaderOnly}, only the result's fields and header offsets are valid. */
    static MimeEntity parseMessage(InputStream stream, boolean isHeaderOnly) throws IOException {
        StructureParser parser = new StructureParser(stream);
        parser.advanceLine();
        if (isHeaderOnly) {
            Map<String, String> fields = parser.parseHeader();
            return new MimeEntity(0, parser.lineStart, parser.lineStart, 0, "", fields, List.of());
        }
        return parser.parseEntity("text/plain", 0);
    }

    /** Splits a field into its value and parameters, with one character per byte. */
    static RawBody parseParameters(String value) {
        // The library decodes UTF-8, which restores the characters.
        byte[] bytes = value.getBytes(UTF_8);
        return RawFieldParser.DEFAULT.parseRawBody(new ByteArrayBuffer(bytes, true), new ParserCursor(0, bytes.length));
    }

    private MimeEntity parseEntity(String defaultMediaType, int depth) throws IOException {
        entityCount++;
        long headerStart = lineStart;
        Map<String, String> fields = parseHeader();
        long bodyStart = lineStart;
        long breaksBeforeBody = precedingBreakCount;
        RawBody contentType = parseParameters(fields.getOrDefault("content-type", ""));
        String mediaType = contentType.getValue().replace(" ", "").toLowerCase(Locale.ROOT);
        mediaType = mediaType.contains("/") ? mediaType : defaultMediaType;
        List<MimeEntity> children = new ArrayList<>();
        if (depth == MAX_DEPTH) {
            mediaType = "application/octet-stream";
        } else if (mediaType.equals(MimeEntity.MESSAGE_TYPE)) {
            children.add(parseEntity("text/plain", depth + 1));
        } else if (mediaType.startsWith("multipart/")) {
            for (NameValuePair parameter : contentType.getParams()) {
                if (parameter.getName().equalsIgnoreCase("boundary")
                        && parameter.getValue() != null
                        && !parameter.getValue().isBlank()) {
                    parseParts(
                            "--" + parameter.getValue().stripTrailing(),
                            mediaType.equals("multipart/digest") ? MimeEntity.MESSAGE_TYPE : "text/plain",
                            depth,
                            children);
                }
            }
            if (children.isEmpty()) {
                // The grammar of BODYSTRUCTURE requires a part.
                children.add(new MimeEntity(bodyStart, bodyStart, bodyStart, 0, "text/plain", Map.of(), List.of()));
            }
        }
        skipContent();
        // The line break before a delimiter belongs to the delimiter.
        boolean excludesBreak = !isAtEnd() && lineStart > bodyStart;
        return new MimeEntity(
                headerStart,
                bodyStart,
                lineStart - (excludesBreak ? previousBreakLength : 0),
                precedingBreakCount - breaksBeforeBody - (excludesBreak ? 1 : 0),
                mediaType,
                fields,
                children);
    }

    private void parseParts(String delimiter, String defaultMediaType, int depth, List<MimeEntity> parts)
            throws IOException {
        delimiters.add(delimiter);
        boolean isClosed = false;
        skipContent();
        while (!isClosed && findDelimiter() == delimiters.size() - 1) {
            isClosed = line.startsWith("--", delimiter.length()) || entityCount >= MAX_ENTITY_COUNT;
            advanceLine();
            if (!isClosed) {
                parts.add(parseEntity(defaultMediaType, depth + 1));
            }
        }
        delimiters.removeLast();
    }

    private Map<String, String> parseHeader() throws IOException {
        Map<String, String> fields = new HashMap<>();
        while (!line.isEmpty() && findDelimiter() < 0) {
            String name = findFieldName(line);
            boolean isRetained = name.startsWith("content-") || ENVELOPE_FIELDS.contains(name);
            StringBuilder field = new StringBuilder();
            do {
                if (isRetained && retainedFieldBytes < MAX_RETAINED_FIELD_BYTES) {
                    retainedFieldBytes += line.length();
                    field.append(line);
                }
                advanceLine();
            } while (line.startsWith(" ") || line.startsWith("\t"));
            if (!field.isEmpty()) {
                fields.putIfAbsent(name, field.substring(field.indexOf(":") + 1).trim());
            }
        }
        if (line.isEmpty() && !isAtEnd()) {
            advanceLine();
        }
        return fields;
    }

    static String findFieldName(String field) {
        return field.substring(0, Math.max(0, field.indexOf(':'))).trim().toLowerCase(Locale.ROOT);
    }

    private void skipContent() throws IOException {
        while (!isAtEnd() && findDelimiter() < 0) {
            advanceLine();
        }
    }

    /** Returns the index of the innermost open multipart that the current line delimits, or -1. */
    private int findDelimiter() {
        for (int index = delimiters.size() - 1; index >= 0; index--) {
            int end = delimiters.get(index).length();
            if (line.startsWith(delimiters.get(index))
                    && (end == line.length() || line.charAt(end) <= ' ' || line.startsWith("--", end))) {
                return index;
            }
        }
        return -1;
    }

    private boolean isAtEnd() {
        return lineStart == nextLineStart;
    }

    private void advanceLine() throws IOException {
        lineStart = nextLineStart;
        previousBreakLength = breakLength;
        precedingBreakCount += Integer.signum(breakLength);
        breakLength = 0;
        StringBuilder text = new StringBuilder();
        for (byte previous = 0; breakLength == 0 && (input.hasRemaining() || fillInput()); nextLineStart++) {
            byte value = input.get();
            breakLength = value != '\n' ? 0 : previous == '\r' ? 2 : 1;
            if (text.length() < MAX_LINE_BYTES) {
                text.append((char) (value & 0xff));
            }
            previous = value;
        }
        line = text.substring(0, (int) Math.min(text.length(), nextLineStart - lineStart - breakLength));
    }

    private boolean fillInput() throws IOException {
        return input.clear()
                .limit(stream.readNBytes(input.array(), 0, input.capacity()))
                .hasRemaining();
    }
}
