package io.stageflow.mail.scanner;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.core.graph.Body;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PushbackInputStream;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SocketChannel;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One request on a new TCP or Unix socket, whose response ends when the daemon closes the connection. */
final class DaemonCall {
    /** Writes a request. */
    interface RequestEncoder {
        void writeRequest(OutputStream output) throws IOException;
    }

    /** The daemon closed or reset the connection after the request, without a byte of a response. */
    static final class NoResponseException extends IOException {
        NoResponseException(String message) {
            super(message);
        }
    }

    /** Below the runtime's timeout for a hung item, which would blame the message. */
    private static final long BASE_TIMEOUT_MILLIS = 10_000;

    private static final long PING_TIMEOUT_MILLIS = 3000;
    private static final long BODY_BYTES_PER_MILLISECOND = 2500;
    private static final int MAX_RESPONSE_SIZE_BYTES = 1 << 20;

    private DaemonCall() {}

    static void expectPong(SocketAddress address, String request) throws IOException {
        if (!sendRequest(address, PING_TIMEOUT_MILLIS, output -> output.write(request.getBytes(UTF_8)))
                .toLowerCase(Locale.ROOT)
                .contains("pong")) {
            throw new IOException("no response to a ping");
        }
    }

    static long computeTimeoutMillis(Body body) {
        return BASE_TIMEOUT_MILLIS + body.getSizeBytes() / BODY_BYTES_PER_MILLISECOND;
    }

    static String sendRequest(SocketAddress address, long timeoutMillis, RequestEncoder encoder) throws IOException {
        CompletableFuture<Void> deadline = new CompletableFuture<>();
        try (SocketChannel channel = address instanceof UnixDomainSocketAddress
                ? SocketChannel.open(StandardProtocolFamily.UNIX)
                : SocketChannel.open().setOption(StandardSocketOptions.TCP_NODELAY, true)) {
            // Sockets have no write timeout; closing the channel ends whichever call is blocked.
            deadline.orTimeout(timeoutMillis, TimeUnit.MILLISECONDS).whenComplete((_, _) -> closeChannel(channel));
            connectChannel(channel, address);
            OutputStream output = new BufferedOutputStream(Channels.newOutputStream(channel));
            encoder.writeRequest(output);
            output.flush();
            return readResponse(Channels.newInputStream(channel));
        } finally {
            deadline.complete(null);
        }
    }

    private static String readResponse(InputStream socketInput) throws IOException {
        int firstByte;
        try {
            firstByte = socketInput.read();
        } catch (SocketException failure) {
            throw new NoResponseException("no response: " + failure);
        }
        if (firstByte < 0) {
            throw new NoResponseException("no response: the daemon closed the connection");
        }
        PushbackInputStream input = new PushbackInputStream(socketInput);
        input.unread(firstByte);
        return new String(input.readNBytes(MAX_RESPONSE_SIZE_BYTES), UTF_8);
    }

    /** Whether the daemon had accepted the connection of the failed call, and ended it before the timeout. */
    static boolean isAbortedCall(IOException failure) {
        return !(failure instanceof ConnectException || failure instanceof ClosedChannelException);
    }

    /** A missing Unix socket gives a plain {@link SocketException}, as a reset connection does. */
    private static void connectChannel(SocketChannel channel, SocketAddress address) throws IOException {
        try {
            channel.connect(address);
        } catch (SocketException failure) {
            throw new ConnectException(failure.getMessage());
        }
    }

    private static void closeChannel(SocketChannel channel) {
        try {
            channel.close();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
