package io.stageflow.mail.mime;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.core.graph.Body;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Passes the decoded content of a message to a {@link MimeHandler}. */
public final class MimeExtractor extends MimeParser {
    private static final byte[] MBOX_SEPARATOR = "From ".getBytes(UTF_8);
    private static final int MIN_LOCATED_ATTACHMENT_BYTES = 16 * 1024;
    private static final int MAX_LOCATED_ATTACHMENT_COUNT = 64;
    /** Small, because a message may have any number of encoded messages attached. */
    private static final int STREAM_BUFFER_BYTES = 2048;

    /** Each encoded message costs a pass over its content, so it counts as this many further levels. */
    private static final int ENCODING_DEPTH = 6;

    private static final ThreadLocal<PartDecoder> PART_DECODER = ThreadLocal.withInitial(PartDecoder::new);

    private final MimeHandler handler;
    private final PartDecoder partDecoder;

    private final List<Long> locatedOffsets = new ArrayList<>();
    private final long minLocatedBytes;
    private boolean isInInvalidLines;
    private boolean hasInvalidLine;

    /** Whether the handler has received nothing since the last located part. */
    private boolean endsWithLocatedPart;

    private final long stopOffset;

    private MimeExtractor(
            InputWindow input,
            List<Long> attachmentOffsets,
            long minLocatedBytes,
            MimeHandler handler,
            PartDecoder partDecoder) {
        super(input, attachmentOffsets);
        this.minLocatedBytes = minLocatedBytes;
        this.handler = handler;
        this.partDecoder = partDecoder;
        this.stopOffset = handler.usesOnlyText() ? findTextEnd(attachmentOffsets) : Long.MAX_VALUE;
    }

    /**
     * Extracts {@code body} on the calling thread, and blocks unless it is in memory. {@code handler} must not call
     * this method.
     *
     * @return the start and the end offset of each large part that is not text, with which later parses skip it. If the
     *     last such part ends the content, its start is repeated as a final element.
     */
    public static List<Long> extractMessage(Body body, MimeHandler handler) throws IOException {
        return extractMessage(body, List.of(), handler);
    }

    /** If {@code handler} uses only text, does not read the {@code attachmentOffsets} that an earlier call returned. */
    public static List<Long> extractMessage(Body body, List<Long> attachmentOffsets, MimeHandler handler)
            throws IOException {
        MimeExtractor extractor = new MimeExtractor(
                InputWindow.openBody(body),
                attachmentOffsets,
                Math.max(MIN_LOCATED_ATTACHMENT_BYTES, body.getSizeBytes() / MAX_LOCATED_ATTACHMENT_COUNT),
                handler,
                getPartDecoder());
        extractor.parseEntity(ContentFields.TEXT_TYPE, 0);
        List<Long> offsets = extractor.locatedOffsets;
        if (extractor.endsWithLocatedPart) {
            offsets.add(offsets.get(offsets.size() - 2));
        }
        return offsets;
    }

    /**
     * Returns the offset after which a message has no field and no text, or {@code Long.MAX_VALUE} if it is unknown.
     */
    public static long findTextEnd(List<Long> attachmentOffsets) {
        return attachmentOffsets.size() % 2 == 1 ? attachmentOffsets.getLast() : Long.MAX_VALUE;
    }

    /** Returns only the result of {@link #extractMessage}. */
    public static List<Long> locateAttachments(Body body) throws IOException {
        return extractMessage(body, new MimeHandler() {
            @Override
            public boolean usesOnlyText() {
                return true;
            }
        });
    }

    static void extractStream(InputStream stream, int depth, MimeHandler handler, PartDecoder partDecoder)
            throws IOException {
        new MimeExtractor(new InputWindow(stream, STREAM_BUFFER_BYTES), List.of(), Long.MAX_VALUE, handler, partDecoder)
                .parseEntity(ContentFields.TEXT_TYPE, depth);
    }

    /** The virtual thread of an IMAP session must not keep the buffers after a search. */
    private static PartDecoder getPartDecoder() {
        return Thread.currentThread().isVirtual() ? new PartDecoder() : PART_DECODER.get();
    }

    @Override
    void onField(HeaderField field) {
        endInvalidLines();
        handler.onHeader(field);
    }

    /** The line is content, because its sender may have omitted the empty line before the body. */
    @Override
    void readInvalidLine(ContentFields fields) throws IOException {
        if (!hasInvalidLine && input.startsWith(MBOX_SEPARATOR)) {
            input.skipLine();
            return;
        }
        if (!isInInvalidLines) {
            partDecoder.startPart(hasInvalidLine ? MimePart.PLAIN_TEXT : fields.createPart(), handler);
            isInInvalidLines = true;
            hasInvalidLine = true;
        }
        do {
            decodeContent(ByteSearch.findLineEnd(input.bytes, input.position, input.limit));
        } while (input.measurePrecedingBreak() == 0 && input.bufferBytes(1));
    }

    @Override
    void endHeader(ContentFields fields) {
        endInvalidLines();
        hasInvalidLine = false;
        endsWithLocatedPart = false;
    }

    @Override
    void startBody() {
        handler.startBody(input.measurePrecedingBreak() == 2);
    }

    @Override
    void readLeaf(ContentFields fields) throws IOException {
        extractPart(fields.createPart());
    }

    @Override
    void readTextBetweenParts() throws IOException {
        while (input.bufferBytes(1) && InputWindow.isWhitespace(input.bytes[input.position])) {
            input.position++;
        }
        if (hasContent()) {
            extractPart(MimePart.PLAIN_TEXT);
        }
    }

    @Override
    boolean isFinished() {
        return handler.isFinished() || input.getOffset() >= stopOffset;
    }

    @Override
    void parseAttachedMessage(ContentFields fields, int depth) throws IOException {
        handler.onAttachedMessage(fields.createPart().fileName());
        TransferDecoder decoder = TransferDecoder.createDecoder(fields.getTransferEncoding());
        if (decoder == null) {
            super.parseAttachedMessage(fields, depth);
        } else {
            extractStream(new DecodedContent(decoder), depth + ENCODING_DEPTH, handler, partDecoder);
        }
    }

    /** Extracts the lines before the next delimiter, with the last line break. */
    private void extractPart(MimePart part) throws IOException {
        long start = input.getOffset();
        partDecoder.startPart(part, handler);
        if (!part.isText() && handler.usesOnlyText() && !isFinished()) {
            skipAttachment();
        }
        while (!isFinished() && hasContent()) {
            decodeContent(findContentEnd());
        }
        partDecoder.endPart();
        endsWithLocatedPart = input.getOffset() - start >= minLocatedBytes && !part.isText() && !isFinished();
        if (endsWithLocatedPart) {
            locatedOffsets.add(start);
            locatedOffsets.add(input.getOffset());
        }
    }

    private void decodeContent(int end) {
        partDecoder.decodeContent(input.bytes, input.position, end);
        input.position = end;
    }

    private void endInvalidLines() {
        if (isInInvalidLines) {
            partDecoder.endPart();
            isInInvalidLines = false;
        }
    }

    /** The rest of the current entity, without its transfer encoding. */
    private final class DecodedContent extends InputStream {
        private final TransferDecoder decoder;
        private final ByteBuffer decoded = ByteBuffer.allocate(STREAM_BUFFER_BYTES + TransferDecoder.MAX_PENDING_BYTES)
                .limit(0);

        DecodedContent(TransferDecoder decoder) {
            this.decoder = decoder;
        }

        @Override
        public int read() throws IOException {
            return fillBuffer() ? decoded.get() & 0xff : -1;
        }

        @Override
        public int read(byte[] target, int offset, int maxLength) throws IOException {
            if (!fillBuffer()) {
                return -1;
            }
            int length = Math.min(maxLength, decoded.remaining());
            decoded.get(target, offset, length);
            return length;
        }

        private boolean fillBuffer() throws IOException {
            while (!decoded.hasRemaining() && hasContent()) {
                int end = ByteSearch.findLineStartingWith(
                        input.bytes, input.position, Math.min(input.limit, input.position + STREAM_BUFFER_BYTES), '-');
                decoded.clear().limit(decoder.decodeChunk(input.bytes, input.position, end, decoded.array()));
                input.position = end;
            }
            return decoded.hasRemaining();
        }
    }
}
