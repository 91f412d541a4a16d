package io.stageflow.mail.mime;

import org.jspecify.annotations.Nullable;

/**
 * Decodes one part at a time: transfer encoding, line folding, charset, then HTML. One thread owns it and reuses its
 * buffers.
 */
final class PartDecoder {
    static final int CHUNK_SIZE = 8192;
    private static final MimeHandler NO_HANDLER = new MimeHandler() {};

    private final byte[] decodedBytes = new byte[CHUNK_SIZE + TransferDecoder.MAX_PENDING_BYTES];
    private final byte[] unfoldedBytes = new byte[decodedBytes.length + LineUnfolder.MAX_PENDING_BYTES];
    private final TextDecoder textDecoder = new TextDecoder();
    private final HtmlScanner htmlScanner = new HtmlScanner(NO_HANDLER);
    private MimeHandler handler = NO_HANDLER;
    private @Nullable MimeHandler textHandler;
    private @Nullable TransferDecoder transferDecoder;
    private @Nullable LineUnfolder lineUnfolder;

    void startPart(MimePart part, MimeHandler handler) {
        this.handler = handler;
        handler.startPart(part);
        transferDecoder = TransferDecoder.createDecoder(part.transferEncoding());
        lineUnfolder = part.lineFolding() == MimePart.LineFolding.NONE ? null : new LineUnfolder(part.lineFolding());
        textHandler = null;
        if (part.isText()) {
            textDecoder.startText(part);
            htmlScanner.startDocument(handler);
            textHandler = part.mediaType().equals("text/html") ? htmlScanner : handler;
            if (part.lineFolding() == MimePart.LineFolding.CONTENT_LINES) {
                textHandler = new ContentLineUnescaper(handler);
            }
        }
    }

    void decodeContent(byte[] bytes, int start, int end) {
        if (textHandler == null && handler.usesOnlyText()) {
            return;
        }
        for (int offset = start; offset < end; offset += CHUNK_SIZE) {
            int length = Math.min(CHUNK_SIZE, end - offset);
            if (transferDecoder == null) {
                emitContent(bytes, offset, length);
            } else {
                emitContent(decodedBytes, 0, transferDecoder.decodeChunk(bytes, offset, offset + length, decodedBytes));
            }
        }
    }

    void endPart() {
        if (textHandler != null) {
            textDecoder.endText(textHandler);
            htmlScanner.endDocument();
        }
        handler.endPart();
        // An idle thread must not retain the handler and what it collected.
        handler = NO_HANDLER;
        textHandler = null;
        htmlScanner.startDocument(NO_HANDLER);
    }

    private void emitContent(byte[] bytes, int offset, int length) {
        handler.onContent(bytes, offset, length);
        if (textHandler != null && lineUnfolder != null) {
            int unfoldedLength = lineUnfolder.unfoldChunk(bytes, offset, offset + length, unfoldedBytes);
            textDecoder.decodeChunk(unfoldedBytes, 0, unfoldedLength, textHandler);
        } else if (textHandler != null) {
            textDecoder.decodeChunk(bytes, offset, length, textHandler);
        }
    }
}
