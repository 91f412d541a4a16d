package io.stageflow.mail.smtp;

import io.netty.buffer.ByteBuf;
import io.stageflow.mail.mime.ByteSearch;

/**
 * Removes dot stuffing (RFC 5321 4.5.2) and finds the end of one message. Only CRLF ends a line: a bare CR or LF is
 * content, so no other sequence can end the data and smuggle a second transaction.
 */
final class DataDecoder {
    private static final int TERMINATOR_LENGTH = ".\r\n".length();

    // Both describe the input before the current call.
    private boolean isAtLineStart = true;
    private boolean endsWithCarriageReturn;

    /**
     * Moves content from {@code input} to the heap buffer {@code output}, and returns whether the terminator was
     * consumed. Otherwise at most two undecided bytes remain in {@code input}.
     */
    boolean decodeData(ByteBuf input, ByteBuf output) {
        // The input is copied whole and then searched in the array, which is several times faster.
        input.getBytes(
                input.readerIndex(),
                output.ensureWritable(input.readableBytes()),
                output.writerIndex(),
                input.readableBytes());
        byte[] bytes = output.array();
        int index = output.arrayOffset() + output.writerIndex();
        int end = index + input.readableBytes();
        while (index < end) {
            if (isAtLineStart && bytes[index] == '.') {
                if (end - index < TERMINATOR_LENGTH) {
                    return false;
                }
                if (bytes[index + 1] == '\r' && bytes[index + 2] == '\n') {
                    input.skipBytes(TERMINATOR_LENGTH);
                    return true;
                }
                input.skipBytes(1);
                index++;
            }
            int runEnd = ByteSearch.findLineStartingWith(bytes, index, end, '.');
            isAtLineStart = bytes[runEnd - 1] == '\n'
                    && (runEnd - index == 1 ? endsWithCarriageReturn : bytes[runEnd - 2] == '\r');
            endsWithCarriageReturn = bytes[runEnd - 1] == '\r';
            if (index == output.arrayOffset() + output.writerIndex()) {
                output.writerIndex(runEnd - output.arrayOffset()); // No dot was removed, so nothing moves.
            } else {
                output.writeBytes(bytes, index, runEnd - index);
            }
            input.skipBytes(runEnd - index);
            index = runEnd;
        }
        return false;
    }
}
