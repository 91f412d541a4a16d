package io.stageflow.bench.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;

/** A blocking connection of a line-based protocol, for use on one virtual thread. */
final class LineSocket implements Closeable {
    private static final SSLSocketFactory TLS_FACTORY = createTlsFactory();
    static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
    static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

    private final Socket socket = new Socket(Proxy.NO_PROXY);
    private InputStream input = InputStream.nullInputStream();
    private OutputStream output = OutputStream.nullOutputStream();

    void connect(InetSocketAddress target) throws IOException {
        socket.setTcpNoDelay(true);
        socket.setSoTimeout((int) DEFAULT_TIMEOUT.toMillis());

        socket.connect(target, (int) CONNECT_TIMEOUT.toMillis());
        openStreams(socket);
    }

    void startTls() throws IOException {
        openStreams(
                TLS_FACTORY.createSocket(socket, socket.getInetAddress().getHostAddress(), socket.getPort(), false));
    }

    void write(String text) throws IOException {
        output.write(text.getBytes(UTF_8));
    }

    String readLine() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int character = input.read(); character != '\n'; character = input.read()) {
            if (character < 0) {
                throw new EOFException("The server closed the connection");
            }
            line.append((char) character);
        }
        return line.toString().stripTrailing();
    }

    byte[] readBytes(int count) throws IOException {
        return input.readNBytes(count);
    }

    /** Thread-safe: it interrupts a blocked call. */
    @Override
    public void close() throws IOException {
        socket.close();
    }

    private void openStreams(Socket source) throws IOException {
        input = new BufferedInputStream(source.getInputStream());
        output = source.getOutputStream();
    }

    /**
     * Opportunistic TLS between mail servers does not verify certificates (RFC 7435), and benchmark mailboxes hold no
     * secrets.
     */
    private static SSLSocketFactory createTlsFactory() {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
            return context.getSocketFactory();
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException(exception);
        }
    }
}
