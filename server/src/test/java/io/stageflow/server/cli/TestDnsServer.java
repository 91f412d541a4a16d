package io.stageflow.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;

/** Answers TXT queries on a loopback port. Every other name does not exist. */
final class TestDnsServer implements AutoCloseable {
    private static final int HEADER_SIZE_BYTES = 12;
    private static final short TXT_TYPE = 16;

    private final DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
    private final Map<String, String> textsByName;

    /** A text has at most 255 characters. */
    TestDnsServer(Map<String, String> textsByName) throws IOException {
        this.textsByName = textsByName;
        Thread.startVirtualThread(this::answerQueries);
    }

    int getPort() {
        return socket.getLocalPort();
    }

    private void answerQueries() {
        try {
            while (true) {
                DatagramPacket packet = new DatagramPacket(new byte[1024], 1024);
                socket.receive(packet);
                packet.setLength(convertToResponse(ByteBuffer.wrap(packet.getData())));
                socket.send(packet);
            }
        } catch (IOException _) {
            // The socket is closed.
        }
    }

    /** Overwrites the query in {@code message}, and returns the size of the response (RFC 1035 4.1). */
    private int convertToResponse(ByteBuffer message) {
        StringJoiner name = new StringJoiner(".");
        message.position(HEADER_SIZE_BYTES);
        for (int length = message.get(); length > 0; length = message.get()) {
            byte[] label = new byte[length];
            message.get(label);
            name.add(new String(label, UTF_8));
        }
        String text = textsByName.get(name.toString().toLowerCase(Locale.ROOT));
        boolean hasAnswer = message.getInt() >> Short.SIZE == TXT_TYPE && text != null;
        message.putShort(2, (short) (text == null ? 0x8183 : 0x8180))
                .putShort(6, (short) (hasAnswer ? 1 : 0))
                .putInt(8, 0);
        if (hasAnswer) {
            message.putShort((short) (0xc000 | HEADER_SIZE_BYTES))
                    .putShort(TXT_TYPE)
                    .putShort((short) 1)
                    .putInt(60)
                    .putShort((short) (text.length() + 1))
                    .put((byte) text.length())
                    .put(text.getBytes(UTF_8));
        }
        return message.position();
    }

    @Override
    public void close() {
        socket.close();
    }
}
