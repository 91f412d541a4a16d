package io.stageflow.mail.mime;

import io.stageflow.core.graph.Body;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the exact byte offsets of a message's entities and the fields that describe them, without decoding either. */
public final class StructureParser extends MimeParser {
    private static final int MAX_ENTITY_COUNT = 2000;
    /** An entity with its map and list, or an entry of that map without its value. */
    private static final int OBJECT_SIZE_BYTES = 128;
    /** Beyond this size of the result, fields of envelopes are omitted. */
    private static final int MAX_BYTES_WITH_ENVELOPES = 2 * HeaderParser.MAX_FIELD_BYTES;
    /** Beyond this size of the result, all fields are omitted. The entities and their media types remain. */
    private static final int MAX_BYTES = 3 * HeaderParser.MAX_FIELD_BYTES;

    static final Set<String> ENVELOPE_FIELDS =
            Set.of("date", "subject", "from", "sender", "reply-to", "to", "cc", "bcc", "in-reply-to", "message-id");
    private static final Set<String> CONTENT_FIELDS = Set.of(
            "content-type",
            "content-transfer-encoding",
            "content-disposition",
            "content-id",
            "content-description",
            "content-language",
            "content-location",
            "content-md5");

    /** The outermost entity, and the estimated heap size of all. */
    public record Structure(MimeEntity message, int sizeBytes) {}

    private static final class OpenEntity {
        final Map<String, String> fields = new HashMap<>();
        final List<MimeEntity> children = new ArrayList<>();
        String mediaType = "";
        long bodyStart;
        long precedingLineCount;
        /** Whether IMAP reports the line count of this entity or of one around it. */
        boolean needsLineCount;
    }

    private OpenEntity current = new OpenEntity();
    private int entityCount;
    private int sizeBytes;

    private StructureParser(Body body, List<Long> attachmentOffsets) {
        super(InputWindow.openBody(body), attachmentOffsets);
    }

    /** Parses {@code body}, except for the {@code attachmentOffsets} that {@link MimeExtractor} found in it. */
    public static Structure parseMessage(Body body, List<Long> attachmentOffsets) throws IOException {
        StructureParser parser = new StructureParser(body, attachmentOffsets);
        parser.parseEntity(ContentFields.TEXT_TYPE, 0);
        return new Structure(parser.current.children.getFirst(), parser.sizeBytes);
    }

    /** Reads only the message's header, so the result has no line count and no children. */
    public static Structure parseMessageHeader(Body body) throws IOException {
        StructureParser parser = new StructureParser(body, List.of());
        parser.parseHeader(ContentFields.TEXT_TYPE, true);
        OpenEntity header = parser.current;
        return new Structure(
                new MimeEntity(0, header.bodyStart, body.getSizeBytes(), 0, header.mediaType, header.fields, List.of()),
                parser.sizeBytes);
    }

    @Override
    void parseEntity(String defaultMediaType, int depth) throws IOException {
        OpenEntity parent = current;
        // The grammar of BODYSTRUCTURE requires one child.
        if (entityCount >= MAX_ENTITY_COUNT && !parent.children.isEmpty()) {
            skipContent();
            return;
        }
        entityCount++;
        sizeBytes += OBJECT_SIZE_BYTES;
        long headerStart = input.getOffset();
        current = new OpenEntity();
        current.needsLineCount = parent.needsLineCount;
        super.parseEntity(defaultMediaType, depth);
        parent.children.add(closeEntity(headerStart));
        current = parent;
    }

    @Override
    void onField(HeaderField field) {
        String name = field.getName();
        int maxBytes = ENVELOPE_FIELDS.contains(name)
                ? MAX_BYTES_WITH_ENVELOPES
                : CONTENT_FIELDS.contains(name) ? MAX_BYTES : 0;
        if (sizeBytes + field.getRawLength() <= maxBytes && !current.fields.containsKey(name)) {
            sizeBytes += OBJECT_SIZE_BYTES + field.getRawLength();
            current.fields.put(name, field.getRawValue());
        }
    }

    @Override
    void readInvalidLine(ContentFields fields) throws IOException {
        input.skipLine();
    }

    @Override
    void endHeader(ContentFields fields) {
        current.mediaType = fields.getMediaType();
        current.bodyStart = input.getOffset();
        current.precedingLineCount = input.countLines();
        current.needsLineCount |= fields.isMessage() || current.mediaType.startsWith("text/");
        sizeBytes += current.mediaType.length();
    }

    @Override
    void readLeaf(ContentFields fields) throws IOException {
        if (current.needsLineCount) {
            skipContent();
        } else {
            skipAttachment();
        }
        if (fields.isMessage()) {
            // At the depth limit there is no envelope to report.
            current.mediaType = "application/octet-stream";
        }
    }

    @Override
    void readTextBetweenParts() throws IOException {
        skipContent();
    }

    private MimeEntity closeEntity(long headerStart) throws IOException {
        long bodyStart = current.bodyStart;
        // The line break before a delimiter belongs to the delimiter.
        int breakLength = input.bufferBytes(1) && input.getOffset() > bodyStart ? input.measurePrecedingBreak() : 0;
        long bodyEnd = input.getOffset() - breakLength;
        long lineCount = input.countLines() - current.precedingLineCount - Integer.signum(breakLength);
        if (current.mediaType.startsWith("multipart/") && current.children.isEmpty()) {
            // Search and scoring read such a body as plain text too.
            current.children.add(new MimeEntity(
                    bodyStart, bodyStart, bodyEnd, lineCount, ContentFields.TEXT_TYPE, Map.of(), List.of()));
        }
        return new MimeEntity(
                headerStart,
                bodyStart,
                bodyEnd,
                current.needsLineCount ? lineCount : 0,
                current.mediaType,
                current.fields,
                current.children);
    }
}
