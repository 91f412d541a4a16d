package io.stageflow.mail.mime;

import io.stageflow.core.graph.Body;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The unread bytes of a message, {@code bytes[position, limit)}: the whole message, or a buffer over a stream. */
final class InputWindow {
    /** The buffer keeps the line break before {@code position}. */
    private static final int LOOKBEHIND_BYTES = 2;

    private static final int BUFFER_SIZE_BYTES = 32 * 1024;

    byte[] bytes;
    int position;
    int limit;
    private @Nullable InputStream stream;
    /** The offset of {@code bytes[0]} in the message. */
    private long bufferOffset;

    private boolean countsLines;
    private int countedPosition;
    private long lineCount;

    InputWindow(byte[] message) {
        bytes = message;
        limit = message.length;
    }

    InputWindow(InputStream stream, int initialSizeBytes) {
        bytes = new byte[initialSizeBytes];
        this.stream = stream;
    }

    static InputWindow openBody(Body body) {
        byte[] message = body.getBytesIfInMemory();
        return message != null ? new InputWindow(message) : new InputWindow(body.openStream(), BUFFER_SIZE_BYTES);
    }

    /**
     * Buffers {@code byteCount} bytes, or all that remain, and returns whether any remain. May change {@code bytes} and
     * {@code position}.
     */
    boolean bufferBytes(int byteCount) throws IOException {
        if (stream != null && limit - position < byteCount) {
            if (position + byteCount > bytes.length) {
                moveWindow(byteCount);
            }
            while (stream != null && limit - position < byteCount) {
                int readCount = stream.read(bytes, limit, bytes.length - limit);
                if (readCount < 0) {
                    stream = null;
                } else {
                    limit += readCount;
                }
            }
        }
        return position < limit;
    }

    long getOffset() {
        return bufferOffset + position;
    }

    /** Advances to just before the line that starts at {@code offset}, without reading or counting what it skips. */
    void skipToLineBreak(long offset) throws IOException {
        long skippedCount = offset - LOOKBEHIND_BYTES - getOffset();
        if (stream == null || skippedCount <= limit - position) {
            position += Math.clamp(skippedCount, 0, limit - position);
            return;
        }
        stream.skipNBytes(skippedCount - (limit - position));
        bufferOffset = offset - LOOKBEHIND_BYTES;
        position = 0;
        limit = 0;
        countedPosition = 0;
    }

    /** Returns the number of line breaks that were read since the first call. */
    long countLines() {
        lineCount += countsLines ? ByteSearch.countLineFeeds(bytes, countedPosition, position) : 0;
        countsLines = true;
        countedPosition = position;
        return lineCount;
    }

    /** Returns the length of the line break that ends at the position, or 0 if there is none. */
    int measurePrecedingBreak() {
        if (position == 0 || bytes[position - 1] != '\n') {
            return 0;
        }
        return position > 1 && bytes[position - 2] == '\r' ? 2 : 1;
    }

    boolean isAtEmptyLine() throws IOException {
        return bufferBytes(2)
                && (bytes[position] == '\n'
                        || (bytes[position] == '\r' && position + 1 < limit && bytes[position + 1] == '\n'));
    }

    void skipLine() throws IOException {
        while (bufferBytes(1)) {
            position = ByteSearch.findLineEnd(bytes, position, limit);
            if (bytes[position - 1] == '\n') {
                return;
            }
        }
    }

    boolean startsWith(byte[] prefix) {
        return limit - position >= prefix.length
                && Arrays.equals(bytes, position, position + prefix.length, prefix, 0, prefix.length);
    }

    static boolean isWhitespace(byte value) {
        return value == ' ' || value == '\t' || value == '\r' || value == '\n';
    }

    /** Discards the bytes that were read, and makes room for {@code byteCount} unread ones. */
    private void moveWindow(int byteCount) {
        if (countsLines) {
            countLines();
        }
        int discardedCount = Math.max(0, position - LOOKBEHIND_BYTES);
        int sizeBytes = byteCount + byteCount / 2 + LOOKBEHIND_BYTES;
        byte[] target = sizeBytes > bytes.length ? new byte[sizeBytes] : bytes;
        System.arraycopy(bytes, discardedCount, target, 0, limit - discardedCount);
        bytes = target;
        bufferOffset += discardedCount;
        position -= discardedCount;
        limit -= discardedCount;
        countedPosition = position;
    }
}
