package io.stageflow.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A sending mail server's side of one SMTP connection, with PIPELINING. */
public final class SmtpClient implements Closeable {

    private static final String HELLO = "EHLO sender.bench.example\r\n";

    private final LineSocket socket = new LineSocket();

    /** Returns false if the server refuses the connection with a reply. */
    public boolean connect(InetSocketAddress target, @Nullable InetAddress source, boolean usesTls) throws IOException {
        socket.connect(target, source, LineSocket.DEFAULT_TIMEOUT);
        if (readReply() != 220 || sendCommand(HELLO) != 250 || (usesTls && sendCommand("STARTTLS\r\n") != 220)) {
            return false;
        }
        if (usesTls) {
            socket.startTls();
            return sendCommand(HELLO) == 250;
        }
        return true;
    }

    /**
     * Sends MAIL, RCPT and DATA, and returns the accepted mailboxes. If there is any, {@link #sendBody} must follow.
     */
    public int[] sendEnvelope(int sizeBytes, int[] mailboxes, String domain) throws IOException {
        StringBuilder commands =
                new StringBuilder("MAIL FROM:<sender@bench.example> BODY=8BITMIME SIZE=" + sizeBytes + "\r\n");
        for (int mailbox : mailboxes) {
            commands.append("RCPT TO:<user")
                    .append(mailbox)
                    .append('@')
                    .append(domain)
                    .append(">\r\n");
        }
        boolean isSenderAccepted = sendCommand(commands + "DATA\r\n") == 250;
        IntStream.Builder accepted = IntStream.builder();
        for (int mailbox : mailboxes) {
            if (readReply() == 250) {
                accepted.add(mailbox);
            }
        }
        if (readReply() == 354) {
            return accepted.build().toArray();
        }
        if (isSenderAccepted) {
            sendCommand("RSET\r\n");
        }
        return new int[0];
    }

    /**
     * Sends {@code message}, which ends with CRLF, and the end-of-data line. {@link #readReply} then returns the
     * verdict.
     */
    public void sendBody(byte[] message) throws IOException {
        ByteArrayOutputStream stuffed = new ByteArrayOutputStream(message.length + 64);
        int copiedCount = 0;
        for (int index = 0; index < message.length; index++) {
            if (message[index] == '.' && (index == 0 || message[index - 1] == '\n')) {
                stuffed.write(message, copiedCount, index + 1 - copiedCount);
                copiedCount = index;
            }
        }
        stuffed.write(message, copiedCount, message.length - copiedCount);
        stuffed.writeBytes(".\r\n".getBytes(UTF_8));
        socket.write(stuffed);
    }

    public int readReply() throws IOException {
        String line = socket.readLine();
        while (line.startsWith("-", 3)) {
            line = socket.readLine();
        }
        return Integer.parseInt(line, 0, 3, 10);
    }

    public void quit() throws IOException {
        sendCommand("QUIT\r\n");
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private int sendCommand(String command) throws IOException {
        socket.write(command);
        return readReply();
    }
}
