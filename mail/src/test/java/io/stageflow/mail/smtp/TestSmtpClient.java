package io.stageflow.mail.smtp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import org.eclipse.angus.mail.util.MailSSLSocketFactory;

/** A blocking client that sends exact bytes, one per character. */
final class TestSmtpClient implements AutoCloseable {
    static final String MAIL = "MAIL FROM:<sender@example.org>\r\n";
    static final String RCPT = "RCPT TO:<user1@example.test>\r\n";
    static final String ENVELOPE = MAIL + RCPT + "DATA\r\n";

    private Socket socket;
    private BufferedReader reader;

    TestSmtpClient(InetSocketAddress server, String sourceAddress) throws IOException {
        useSocket(new Socket(server.getAddress(), server.getPort(), InetAddress.ofLiteral(sourceAddress), 0));
    }

    TestSmtpClient sendText(String text) throws IOException {
        socket.getOutputStream().write(text.getBytes(StandardCharsets.ISO_8859_1));
        return this;
    }

    TestSmtpClient expectCodes(int... codes) throws IOException {
        for (int code : codes) {
            assertThat(readReply()).startsWith(code + " ");
        }
        return this;
    }

    /** Returns the last line of the next reply. */
    String readReply() throws IOException {
        String line = reader.readLine();
        while (line != null && line.charAt(3) == '-') {
            line = reader.readLine();
        }
        assertThat(line).as("reply line").isNotNull();
        return line;
    }

    void expectEndOfStream() throws IOException {
        assertThat(reader.readLine()).isNull();
    }

    void shutDownOutput() throws IOException {
        socket.shutdownOutput();
    }

    void startTls() throws IOException, GeneralSecurityException {
        MailSSLSocketFactory factory = new MailSSLSocketFactory();
        factory.setTrustAllHosts(true);
        useSocket(factory.createSocket(socket, "localhost", socket.getPort(), true));
    }

    private void useSocket(Socket connectedSocket) throws IOException {
        socket = connectedSocket;
        socket.setSoTimeout(30_000);
        reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
