package io.stageflow.mail.smtp;

import io.netty.buffer.ByteBuf;

/**
 * Removes dot stuffing (RFC 5321 4.5.2) and finds the end of one message. Only CRLF ends a line: a bare CR or LF is
 * content, so no other sequence can end the data and smuggle a second transaction.
 */
final class DataDecoder {
    private static final int TERMINATOR = '.' << 16 | '\r' << 8 | '\n';
    private static final int TERMINATOR_LENGTH = 3;

    private boolean isAtLineStart = true;
    private boolean endsWithCarriageReturn;

    /**
     * Moves content from {@code input} to {@code output} and returns whether the terminator was consumed. Otherwise at
     * most two undecided bytes remain in {@code input}.
     */
    boolean decodeData(ByteBuf input, ByteBuf output) {
        int endIndex = input.writerIndex();
        int index = input.readerIndex();
        while (index < endIndex) {
            if (isAtLineStart && input.getByte(index) == '.') {
                output.writeBytes(input, index - input.readerIndex());
                if (endIndex - index < TERMINATOR_LENGTH) {
                    return false;
                }
                if (input.getMedium(index) == TERMINATOR) {
                    input.skipBytes(TERMINATOR_LENGTH);
                    return true;
                }
                input.readerIndex(++index);
            }
            int lineFeedIndex = input.indexOf(index, endIndex, (byte) '\n');
            isAtLineStart = lineFeedIndex == index
                    ? endsWithCarriageReturn
                    : lineFeedIndex > index && input.getByte(lineFeedIndex - 1) == '\r';
            endsWithCarriageReturn = lineFeedIndex < 0 && input.getByte(endIndex - 1) == '\r';
            index = lineFeedIndex < 0 ? endIndex : lineFeedIndex + 1;
        }
        output.writeBytes(input);
        return false;
    }
}
