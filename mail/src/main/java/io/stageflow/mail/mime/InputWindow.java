package io.stageflow.mail.mime;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The unread bytes of a message, {@code bytes[position, limit)}: the whole message, or a buffer over a stream. */
final class InputWindow {
    static final int MAX_LOOKAHEAD_BYTES = 64 * 1024;

    final byte[] bytes;
    int position;
    int limit;
    private @Nullable InputStream stream;

    InputWindow(byte[] message) {
        bytes = message;
        limit = message.length;
    }

    InputWindow(InputStream stream) {
        bytes = new byte[2 * MAX_LOOKAHEAD_BYTES];
        this.stream = stream;
    }

    /**
     * Buffers {@code byteCount} bytes, or all that remain, and returns whether any remain. May change {@code position}.
     */
    boolean bufferBytes(int byteCount) throws IOException {
        if (stream != null && limit - position < byteCount) {
            limit -= position;
            System.arraycopy(bytes, position, bytes, 0, limit);
            position = 0;
            while (stream != null && limit < byteCount) {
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
}
