package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.IntStream;

/**
 * Writes ascending positive numbers, each after a space. It formats all but the last three digits once per thousand.
 */
final class NumberListWriter {
    private static final int MAX_BUFFER_BYTES = 256 * 1024;

    /** Holds all numbers below 1000. */
    private static final int FIRST_BUFFER_BYTES = 16 * 1024;

    private static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INT_VIEW = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final int[] SUFFIXES = IntStream.range(1000, 2000)
            .map(value ->
                    ByteBuffer.wrap(Integer.toString(value).getBytes(UTF_8)).getInt() << Byte.SIZE)
            .toArray();

    private final ImapConnection connection;
    private ByteBuffer buffer = ByteBuffer.allocate(FIRST_BUFFER_BYTES);
    private long prefixStart;

    /** A space and up to seven digits, which suffices for the 32-bit numbers of IMAP. */
    private long prefix;

    private int prefixLength;

    NumberListWriter(ImapConnection connection) {
        this.connection = connection;
    }

    /** Writes the numbers in {@code [start, end)}. */
    void writeRange(long start, long end) throws IOException {
        long number = start;
        for (; number < Math.min(end, 1000); number++) {
            buffer.put((" " + number).getBytes(UTF_8));
        }
        while (number < end) {
            if (number - prefixStart >= 1000) {
                startThousand(number / 1000);
            }
            byte[] bytes = buffer.array();
            int position = buffer.position();
            int endSuffix = (int) Math.min(end - prefixStart, 1000);
            for (int suffix = (int) (number - prefixStart); suffix < endSuffix; suffix++) {
                LONG_VIEW.set(bytes, position, prefix);
                INT_VIEW.set(bytes, position + prefixLength, SUFFIXES[suffix]);
                position += prefixLength + 3;
            }
            buffer.position(position);
            number = prefixStart + endSuffix;
        }
    }

    private void startThousand(long thousand) throws IOException {
        byte[] text = (" " + thousand).getBytes(UTF_8);
        prefixStart = 1000 * thousand;
        prefix = ByteBuffer.allocate(Long.BYTES).put(text).getLong(0);
        prefixLength = text.length;
        if (buffer.remaining() < 1000 * (prefixLength + 3) + Long.BYTES) {
            sendBuffer();
        }
    }

    private void sendBuffer() throws IOException {
        flushNumbers();
        if (buffer.capacity() < MAX_BUFFER_BYTES) {
            connection.reserveContentMemory(MAX_BUFFER_BYTES);
            buffer = ByteBuffer.allocate(MAX_BUFFER_BYTES);
        }
    }

    void flushNumbers() throws IOException {
        connection.writeBuffer(buffer.flip());
        buffer.clear();
    }
}
