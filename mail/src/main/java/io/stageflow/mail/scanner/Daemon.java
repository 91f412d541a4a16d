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
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.net.UnknownHostException;
import java.nio.channels.Channels;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends requests to a scanning daemon, each on a connection that the daemon closes after its response. Thread-safe. */
public final class Daemon {
    /** Above clamd's default MaxScanTime of 120 s, so that the daemon's own limit decides. */
    public static final Duration DEFAULT_SCAN_TIMEOUT = Duration.ofSeconds(130);

    /** Writes a request. */
    interface RequestEncoder {
        void writeRequest(OutputStream output) throws IOException;
    }

    /** Returns the present addresses of a host. */
    interface HostResolver {
        InetAddress[] resolveHost(String host) throws UnknownHostException;
    }

    /** The daemon closed or reset the connection after the request, without a byte of a response. */
    static final class NoResponseException extends IOException {
        NoResponseException(String message) {
            super(message);
        }
    }

    /** A failed ping ends the scan once {@code earliestEndNanos} has passed. */
    private record RunningScan(CompletableFuture<Void> deadline, long earliestEndNanos) {}

    /**
     * A daemon with one worker answers no ping during a scan, so a failed ping ends only scans of at least this age.
     */
    private static final long MIN_SCAN_TIMEOUT_MILLIS = 10_000;

    private static final long BODY_BYTES_PER_MILLISECOND = 2500;
    private static final Duration PING_TIMEOUT = Duration.ofSeconds(3);
    private static final int MAX_RESPONSE_SIZE_BYTES = 1 << 20;

    private final SocketAddress address;
    private final Duration scanTimeout;
    private final HostResolver resolver;

    private final Set<RunningScan> runningScans = ConcurrentHashMap.newKeySet();

    private volatile long lastScanEndNanos = System.nanoTime();
    private volatile @Nullable InetAddress lastConnectedAddress;

    /** The host of an unresolved {@code address} is resolved for each connection. */
    public Daemon(SocketAddress address, Duration scanTimeout) {
        this(address, scanTimeout, InetAddress::getAllByName);
    }

    Daemon(SocketAddress address, Duration scanTimeout, HostResolver resolver) {
        this.address = address;
        this.scanTimeout = scanTimeout;
        this.resolver = resolver;
    }

    @Override
    public String toString() {
        return address instanceof InetSocketAddress host
                ? host.getHostString() + ":" + host.getPort()
                : address.toString();
    }

    Duration getScanTimeout() {
        return scanTimeout;
    }

    /** Throws unless the daemon answers. A ping can wait behind scans, so the end of a scan counts as an answer too. */
    void expectPong(String request) throws IOException {
        long startNanos = System.nanoTime();
        try {
            String response = sendRequest(startDeadline(PING_TIMEOUT), output -> output.write(request.getBytes(UTF_8)));
            if (!response.toLowerCase(Locale.ROOT).contains("pong")) {
                throw new IOException("no response to a ping");
            }
        } catch (ClosedByInterruptException interruption) {
            throw interruption;
        } catch (IOException failure) {
            if (failure instanceof ClosedChannelException && lastScanEndNanos - startNanos > 0) {
                return;
            }
            runningScans.stream()
                    .filter(scan -> System.nanoTime() - scan.earliestEndNanos() > 0)
                    .forEach(scan -> scan.deadline().complete(null));
            throw failure;
        }
    }

    /** Sends a request that has {@code body}, and waits for the response while the daemon answers pings. */
    String sendScanRequest(Body body, RequestEncoder encoder) throws IOException {
        CompletableFuture<Void> deadline = startDeadline(scanTimeout);
        long minTimeoutMillis = MIN_SCAN_TIMEOUT_MILLIS + body.getSizeBytes() / BODY_BYTES_PER_MILLISECOND;
        RunningScan scan =
                new RunningScan(deadline, System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(minTimeoutMillis));
        runningScans.add(scan);
        try {
            String response = sendRequest(deadline, encoder);
            lastScanEndNanos = System.nanoTime();
            return response;
        } finally {
            runningScans.remove(scan);
        }
    }

    /** Whether the daemon had accepted the connection of the failed call, and ended it before the timeout. */
    static boolean isAbortedCall(IOException failure) {
        return !(failure instanceof ConnectException || failure instanceof ClosedChannelException);
    }

    private static CompletableFuture<Void> startDeadline(Duration timeout) {
        return new CompletableFuture<Void>().orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    private String sendRequest(CompletableFuture<Void> deadline, RequestEncoder encoder) throws IOException {
        try (SocketChannel channel = openChannel(deadline)) {
            OutputStream output = new BufferedOutputStream(Channels.newOutputStream(channel));
            encoder.writeRequest(output);
            output.flush();
            return readResponse(Channels.newInputStream(channel));
        } finally {
            deadline.complete(null);
        }
    }

    /** Tries each address. A missing Unix socket gives a plain {@link SocketException}, as a reset connection does. */
    private SocketChannel openChannel(CompletableFuture<Void> deadline) throws IOException {
        String lastFailure = "";
        List<SocketAddress> candidates = listAddresses();
        for (SocketAddress candidate : candidates) {
            SocketChannel channel = candidate instanceof InetSocketAddress
                    ? SocketChannel.open().setOption(StandardSocketOptions.TCP_NODELAY, true)
                    : SocketChannel.open(StandardProtocolFamily.UNIX);
            // Sockets have no write timeout; closing the channel ends whichever call is blocked.
            var _ = deadline.whenComplete((_, _) -> closeChannel(channel));
            try {
                if (candidate instanceof InetSocketAddress host) {
                    // Within a ping's timeout, a silent address must leave time for the others.
                    int timeoutMillis = candidates.size() == 1 ? 0 : (int) PING_TIMEOUT.toMillis() / candidates.size();
                    channel.socket().connect(host, timeoutMillis);
                    lastConnectedAddress = host.getAddress();
                } else {
                    channel.connect(candidate);
                }
                return channel;
            } catch (SocketException | SocketTimeoutException failure) {
                lastFailure = candidate + ": " + failure.getMessage();
            }
        }
        throw new ConnectException(lastFailure);
    }

    /** Returns the last reachable address first. */
    private List<SocketAddress> listAddresses() throws ConnectException {
        if (!(address instanceof InetSocketAddress host && host.isUnresolved())) {
            return List.of(address);
        }
        InetAddress preferredAddress = lastConnectedAddress;
        try {
            return Stream.of(resolver.resolveHost(host.getHostString()))
                    .sorted(Comparator.comparing(resolved -> !resolved.equals(preferredAddress)))
                    .<SocketAddress>map(resolved -> new InetSocketAddress(resolved, host.getPort()))
                    .toList();
        } catch (UnknownHostException failure) {
            if (preferredAddress == null) {
                throw new ConnectException("the host name does not resolve: " + failure.getMessage());
            }
            // An outage of the resolver is none of the daemon.
            return List.of(new InetSocketAddress(preferredAddress, host.getPort()));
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

    private static void closeChannel(SocketChannel channel) {
        try {
            channel.close();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
