package io.stageflow.mail.mime;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The unread bytes of a message, {@code bytes[position, limit)}: the whole message, or a buffer over a stream. */
final class InputWindow {
    static final int MAX_LOOKAHEAD_BYTES = 64 * 1024;

    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101010101010101L;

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

    /**
     * Returns the index after the first LF in {@code bytes[start, end)}, or {@code end}. Compares eight bytes per step.
     */
    int findLineEnd(int start, int end) {
        int index = start;
        for (; index + Long.BYTES <= end; index += Long.BYTES) {
            long matches = markZeroBytes((long) LONG_VIEW.get(bytes, index) ^ (LOW_BITS * '\n'));
            if (matches != 0) {
                return index + Long.numberOfTrailingZeros(matches) / Byte.SIZE + 1;
            }
        }
        while (index < end && bytes[index] != '\n') {
            index++;
        }
        return Math.min(index + 1, end);
    }

    /** Returns the start of the first line after {@code position} that begins with a hyphen, or {@code limit}. */
    int findHyphenLine() {
        int index = position;
        while (index + Long.BYTES < limit
                && markZeroBytes(((long) LONG_VIEW.get(bytes, index) ^ (LOW_BITS * '\n'))
                                | ((long) LONG_VIEW.get(bytes, index + 1) ^ (LOW_BITS * '-')))
                        == 0) {
            index += Long.BYTES;
        }
        while (index + 1 < limit && (bytes[index] != '\n' || bytes[index + 1] != '-')) {
            index++;
        }
        return index + 1;
    }

    void skipLine() throws IOException {
        while (bufferBytes(1)) {
            position = findLineEnd(position, limit);
            if (bytes[position - 1] == '\n') {
                return;
            }
        }
    }

    boolean startsWith(byte[] prefix) {
        return limit - position >= prefix.length
                && Arrays.equals(bytes, position, position + prefix.length, prefix, 0, prefix.length);
    }

    /** Whether {@code bytes[start, end)} has at least 9 bytes, no 8-bit byte and no {@code =?}. */
    static boolean isPlainAscii(byte[] bytes, int start, int end) {
        int lastIndex = end - 1 - Long.BYTES;
        if (lastIndex < start) {
            return false;
        }
        long marks = markEncodings(bytes, lastIndex);
        for (int index = start; index < lastIndex; index += Long.BYTES) {
            marks |= markEncodings(bytes, index);
        }
        return (marks & (LOW_BITS << 7)) == 0;
    }

    private static long markEncodings(byte[] bytes, int index) {
        long word = (long) LONG_VIEW.get(bytes, index);
        long shiftedWord = (long) LONG_VIEW.get(bytes, index + 1);
        return word | shiftedWord | markZeroBytes((word ^ (LOW_BITS * '=')) | (shiftedWord ^ (LOW_BITS * '?')));
    }

    static boolean isWhitespace(byte value) {
        return value == ' ' || value == '\t' || value == '\r' || value == '\n';
    }

    /** Sets the high bit of the lowest zero byte of {@code word}. Higher bytes may be marked incorrectly. */
    private static long markZeroBytes(long word) {
        return (word - LOW_BITS) & ~word & (LOW_BITS << 7);
    }
}
