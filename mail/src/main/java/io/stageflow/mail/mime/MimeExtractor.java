package io.stageflow.mail.mime;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.core.graph.Body;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/** Walks the MIME structure of a message and passes its decoded content to a {@link MimeHandler}. */
public final class MimeExtractor {
    private static final int MAX_DEPTH = 32;
    private static final int MAX_DELIMITER_BYTES = 202;
    private static final ThreadLocal<HeaderParser> HEADER_PARSER = ThreadLocal.withInitial(HeaderParser::new);
    private static final ThreadLocal<PartDecoder> PART_DECODER = ThreadLocal.withInitial(PartDecoder::new);

    private record Multipart(byte[] delimiter, String defaultMediaType) {}

    private enum Delimiter {
        NONE,
        NEXT_PART,
        CLOSE
    }

    private final InputWindow input;
    private final MimeHandler handler;
    private final PartDecoder partDecoder = PART_DECODER.get();
    private final List<Multipart> openMultiparts = new ArrayList<>();

    private MimeExtractor(InputWindow input, MimeHandler handler) {
        this.input = input;
        this.handler = handler;
    }

    /**
     * Extracts {@code body} on the calling thread, and blocks unless it is in memory. {@code handler} must not call
     * this method.
     */
    public static void extractMessage(Body body, MimeHandler handler) throws IOException {
        byte[] bytes = body.getBytesIfInMemory();
        if (bytes != null) {
            new MimeExtractor(new InputWindow(bytes), handler).extractEntities();
            return;
        }
        try (InputStream stream = body.openStream()) {
            extractMessage(stream, handler);
        }
    }

    public static void extractMessage(InputStream stream, MimeHandler handler) throws IOException {
        new MimeExtractor(new InputWindow(stream), handler).extractEntities();
    }

    private void extractEntities() throws IOException {
        HeaderParser headerParser = HEADER_PARSER.get();
        String defaultMediaType = "text/plain";
        for (boolean isTopLevel = true; !handler.isFinished(); isTopLevel = false) {
            ContentFields fields = headerParser.parseSection(input, handler, isTopLevel);
            MimePart part = fields.createPart(defaultMediaType);
            if (isAttachedMessage(part)) {
                defaultMediaType = "text/plain";
                continue;
            }
            Delimiter delimiter = openMultipart(part, fields) ? extractTextBetweenParts() : extractPart(part);
            while (delimiter == Delimiter.CLOSE) {
                delimiter = extractTextBetweenParts();
            }
            if (delimiter == Delimiter.NONE) {
                return;
            }
            defaultMediaType = openMultiparts.getLast().defaultMediaType();
        }
    }

    private static boolean isAttachedMessage(MimePart part) {
        return part.transferEncoding() == MimePart.TransferEncoding.IDENTITY
                && (part.mediaType().equals("message/rfc822")
                        || part.mediaType().equals("message/global"));
    }

    private boolean openMultipart(MimePart part, ContentFields fields) {
        if (!part.mediaType().startsWith("multipart/") || openMultiparts.size() == MAX_DEPTH) {
            return false;
        }
        byte[] delimiter = ("--" + fields.getBoundary()).getBytes(UTF_8);
        if (delimiter.length == 2 || delimiter.length > MAX_DELIMITER_BYTES) {
            return false;
        }
        openMultiparts.add(new Multipart(
                delimiter, part.mediaType().equals("multipart/digest") ? "message/rfc822" : "text/plain"));
        return true;
    }

    /** Extracts a preamble or an epilogue. When the declared boundary is wrong, the preamble is the whole body. */
    private Delimiter extractTextBetweenParts() throws IOException {
        while (input.bufferBytes(1) && InputWindow.isWhitespace(input.bytes[input.position])) {
            input.position++;
        }
        Delimiter delimiter = consumeDelimiter();
        return delimiter == Delimiter.NONE && input.bufferBytes(1) ? extractPart(MimePart.PLAIN_TEXT) : delimiter;
    }

    /** Extracts the lines before the next delimiter, with the last line break, and returns that delimiter. */
    private Delimiter extractPart(MimePart part) throws IOException {
        partDecoder.startPart(part, handler);
        Delimiter delimiter = consumeDelimiter();
        while (delimiter == Delimiter.NONE && !handler.isFinished() && input.bufferBytes(1)) {
            int end = openMultiparts.isEmpty()
                    ? input.limit
                    : ByteSearch.findLineStartingWith(input.bytes, input.position, input.limit, '-');
            partDecoder.decodeContent(input.bytes, input.position, end);
            input.position = end;
            if (input.bytes[end - 1] == '\n') {
                delimiter = consumeDelimiter();
            }
        }
        partDecoder.endPart();
        return delimiter;
    }

    /** Consumes the current line if it is a delimiter. That of an outer multipart closes the inner ones. */
    private Delimiter consumeDelimiter() throws IOException {
        input.bufferBytes(MAX_DELIMITER_BYTES + 2);
        for (int depth = openMultiparts.size() - 1; depth >= 0; depth--) {
            byte[] delimiter = openMultiparts.get(depth).delimiter();
            if (!input.startsWith(delimiter)) {
                continue;
            }
            int end = input.position + delimiter.length;
            boolean isClose = end + 1 < input.limit && input.bytes[end] == '-' && input.bytes[end + 1] == '-';
            if (isClose || end == input.limit || InputWindow.isWhitespace(input.bytes[end])) {
                openMultiparts
                        .subList(isClose ? depth : depth + 1, openMultiparts.size())
                        .clear();
                input.skipLine();
                return isClose ? Delimiter.CLOSE : Delimiter.NEXT_PART;
            }
        }
        return Delimiter.NONE;
    }
}
