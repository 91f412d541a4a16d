package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.ChannelFuture;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes ascending positive numbers, each after a space. It formats all but the last three digits once per thousand.
 */
final class NumberListWriter {
    private static final int MAX_BUFFER_BYTES = 256 * 1024;

    /** Holds all numbers below 1000. */
    private static final int FIRST_BUFFER_BYTES = 16 * 1024;

    private static final int[] SUFFIXES = IntStream.range(1000, 2000)
            .map(value ->
                    ByteBuffer.wrap(Integer.toString(value).getBytes(UTF_8)).getInt() << Byte.SIZE)
            .toArray();

    private final ImapConnection connection;
    private ByteBuffer buffer = ByteBuffer.allocate(FIRST_BUFFER_BYTES);
    private @Nullable ChannelFuture previousWrite;
    private long prefixStart;

    /** A space and up to seven digits, which suffices for the 32-bit numbers of IMAP. */
    private long prefix;

    private int prefixLength;

    NumberListWriter(ImapConnection connection) {
        this.connection = connection;
    }

    void writeNumber(long number) throws IOException {
        if (number < 1000) {
            buffer.put((" " + number).getBytes(UTF_8));
            return;
        }
        if (number - prefixStart >= 1000) {
            byte[] text = (" " + number / 1000).getBytes(UTF_8);
            prefixStart = number - number % 1000;
            prefix = ByteBuffer.allocate(Long.BYTES).put(text).getLong(0);
            prefixLength = text.length;
        }
        int position = buffer.position();
        buffer.putLong(position, prefix)
                .putInt(position + prefixLength, SUFFIXES[(int) (number - prefixStart)])
                .position(position + prefixLength + 3);
        if (buffer.remaining() < 2 * Long.BYTES) {
            sendBuffer();
        }
    }

    /** One buffer is filled while the previous one is sent. */
    private void sendBuffer() throws IOException {
        if (previousWrite != null) {
            connection.awaitWrite(previousWrite);
        }
        previousWrite = connection.sendBuffer(buffer.flip());
        buffer = ByteBuffer.allocate(MAX_BUFFER_BYTES);
    }

    void flushNumbers() throws IOException {
        connection.writeBytes(Arrays.copyOf(buffer.array(), buffer.position()));
        buffer.clear();
    }
}
