package io.stageflow.mail.mime;

/**
 * Incrementally removes the line breaks that a text format inserts, even inside a word. It works on bytes, because such
 * a break may split a character.
 */
final class LineUnfolder {
    /** The most bytes by which the output of one call exceeds its input. */
    static final int MAX_PENDING_BYTES = 1;

    private static final byte NONE = 0;
    private static final byte QUOTE_MARK = '>';

    private final boolean isFlowed;
    /** The previous byte, if its meaning depends on the next one. */
    private byte pending = NONE;

    LineUnfolder(MimePart.LineFolding folding) {
        isFlowed = folding == MimePart.LineFolding.FLOWED;
    }

    /** Unfolds {@code input[start, end)} to the start of {@code output}, without any CR, and returns the length. */
    int unfoldChunk(byte[] input, int start, int end, byte[] output) {
        int length = 0;
        for (int index = start; index < end; index++) {
            if (input[index] != '\r') {
                byte previous = pending;
                pending = NONE;
                length = isFlowed
                        ? addFlowedByte(previous, input[index], output, length)
                        : addContentLineByte(previous, input[index], output, length);
            }
        }
        return length;
    }

    /** RFC 3676 4.2: a space before a line break joins the next line, without its quote marks and stuffed space. */
    private int addFlowedByte(byte previous, byte value, byte[] output, int length) {
        if ((previous == ' ' && value == '\n') || (previous == QUOTE_MARK && value == QUOTE_MARK)) {
            pending = QUOTE_MARK;
            return length;
        }
        if (previous == ' ') {
            output[length++] = previous;
        }
        if (value != ' ') {
            output[length++] = value;
        } else if (previous != QUOTE_MARK) {
            pending = value;
        }
        return length;
    }

    /** RFC 5545 3.1: a blank after a line break joins two lines. */
    private int addContentLineByte(byte previous, byte value, byte[] output, int length) {
        if (previous == '\n' && (value == ' ' || value == '\t')) {
            return length;
        }
        if (previous == '\n') {
            output[length++] = previous;
        }
        if (value == '\n') {
            pending = value;
        } else {
            output[length++] = value;
        }
        return length;
    }
}
