package io.stageflow.mail.mime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Walks the entities of one message (RFC 2046) in one pass. A subclass consumes their fields and content.
 *
 * <p>As in Dovecot, a header section ends only at an empty line or a delimiter, and the delimiter of an outer multipart
 * or the end of the message closes the inner ones.
 */
abstract class MimeParser {
    static final int MAX_DEPTH = 32;
    private static final int MAX_DELIMITER_BYTES = 998;

    final InputWindow input;
    private final HeaderParser headerParser;
    private final List<Long> attachmentOffsets;
    /** The delimiters of the open multiparts, outermost first. */
    private final List<byte[]> delimiters = new ArrayList<>();

    /** {@code attachmentOffsets} is empty or a result of {@link MimeExtractor#extractMessage} for the same message. */
    MimeParser(InputWindow input, List<Long> attachmentOffsets) {
        this.input = input;
        this.headerParser = new HeaderParser(input, HeaderParser.MAX_FIELD_BYTES);
        this.attachmentOffsets = attachmentOffsets;
    }

    abstract void onField(HeaderField field);

    /** Consumes the current line, which is in a header section after {@code fields} but is not a field. */
    abstract void readInvalidLine(ContentFields fields) throws IOException;

    abstract void endHeader(ContentFields fields);

    /** Follows the empty line of the message's own header, if content follows it. */
    void startBody() {}

    /** Consumes the content of an entity that has no entity inside. */
    abstract void readLeaf(ContentFields fields) throws IOException;

    /** Consumes a preamble or an epilogue. When the declared boundary is wrong, the preamble is the whole body. */
    abstract void readTextBetweenParts() throws IOException;

    /** Whether the rest of the message is not needed. */
    boolean isFinished() {
        return false;
    }

    /** Parses the message that is the body of an entity with {@code fields}. */
    void parseAttachedMessage(ContentFields fields, int depth) throws IOException {
        parseEntity(ContentFields.TEXT_TYPE, depth);
    }

    /** Parses an entity inside {@code depth} others, up to the delimiter that follows it. */
    void parseEntity(String defaultMediaType, int depth) throws IOException {
        ContentFields fields = parseHeader(defaultMediaType, depth == 0);
        String boundary = fields.getBoundary();
        if (depth < MAX_DEPTH && fields.isMessage()) {
            parseAttachedMessage(fields, depth + 1);
        } else if (depth < MAX_DEPTH && !boundary.isEmpty() && boundary.length() + 2 <= MAX_DELIMITER_BYTES) {
            parseParts(
                    ("--" + boundary).getBytes(ISO_8859_1),
                    fields.getMediaType().equals("multipart/digest")
                            ? ContentFields.MESSAGE_TYPE
                            : ContentFields.TEXT_TYPE,
                    depth + 1);
        } else {
            readLeaf(fields);
        }
    }

    final ContentFields parseHeader(String defaultMediaType, boolean isTopLevel) throws IOException {
        ContentFields fields = new ContentFields(defaultMediaType);
        while (hasContent()) {
            HeaderField field = headerParser.peekField(isTopLevel);
            if (field != null) {
                fields.addField(field);
                onField(field);
                headerParser.skipField(field);
            } else if (input.isAtEmptyLine()) {
                input.skipLine();
                if (isTopLevel && input.bufferBytes(1)) {
                    startBody();
                }
                break;
            } else {
                readInvalidLine(fields);
            }
        }
        endHeader(fields);
        return fields;
    }

    /** Whether the current entity continues at the position. */
    final boolean hasContent() throws IOException {
        return input.bufferBytes(1) && findDelimiter() < 0;
    }

    /** After {@link #hasContent}, returns an index above the position up to which the buffer holds content. */
    final int findContentEnd() {
        return delimiters.isEmpty()
                ? input.limit
                : ByteSearch.findLineStartingWith(input.bytes, input.position, input.limit, '-');
    }

    /** Advances to the end of the current entity. */
    final void skipContent() throws IOException {
        while (hasContent()) {
            input.position = findContentEnd();
        }
    }

    /** Like {@link #skipContent}, but does not read content whose end {@code attachmentOffsets} has. */
    final void skipAttachment() throws IOException {
        for (int index = 0; index + 1 < attachmentOffsets.size(); index += 2) {
            if (attachmentOffsets.get(index) == input.getOffset()) {
                input.skipToLineBreak(attachmentOffsets.get(index + 1));
                break;
            }
        }
        skipContent();
    }

    private void parseParts(byte[] delimiter, String defaultMediaType, int depth) throws IOException {
        delimiters.add(delimiter);
        readTextBetweenParts();
        boolean isClosed = false;
        while (!isClosed && !isFinished() && input.bufferBytes(1) && findDelimiter() == delimiters.size() - 1) {
            isClosed = hasTwoHyphensAt(input.position + delimiter.length);
            input.skipLine();
            if (!isClosed) {
                parseEntity(defaultMediaType, depth);
            }
        }
        delimiters.removeLast();
        if (!isFinished()) {
            readTextBetweenParts();
        }
    }

    /** Returns the index of the innermost open multipart whose delimiter line starts at the position, or -1. */
    private int findDelimiter() throws IOException {
        if (input.bytes[input.position] != '-' || input.measurePrecedingBreak() == 0) {
            return -1;
        }
        input.bufferBytes(MAX_DELIMITER_BYTES + 2);
        for (int index = delimiters.size() - 1; index >= 0; index--) {
            int end = input.position + delimiters.get(index).length;
            if (input.startsWith(delimiters.get(index))
                    && (end == input.limit || InputWindow.isWhitespace(input.bytes[end]) || hasTwoHyphensAt(end))) {
                return index;
            }
        }
        return -1;
    }

    private boolean hasTwoHyphensAt(int index) {
        return index + 1 < input.limit && input.bytes[index] == '-' && input.bytes[index + 1] == '-';
    }
}
