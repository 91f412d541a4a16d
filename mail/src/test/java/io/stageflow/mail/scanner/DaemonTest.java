package io.stageflow.mail.scanner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.core.graph.Body;
import io.stageflow.mail.proto.Envelope;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.UnknownHostException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class DaemonTest {
    private static final InetAddress FIRST_ADDRESS = InetAddress.ofLiteral("127.0.0.1");
    private static final InetAddress SECOND_ADDRESS = InetAddress.ofLiteral("127.0.0.2");
    private static final Body BODY = Body.wrap(new byte[1]);

    private volatile List<InetAddress> resolvedAddresses = List.of();

    @Test
    void followsTheAddressesOfItsHostName() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, SECOND_ADDRESS)) {
            Daemon daemon = new Daemon(
                    InetSocketAddress.createUnresolved("scanner.test", listener.getLocalPort()),
                    Daemon.DEFAULT_SCAN_TIMEOUT,
                    this::resolveHost);
            assertThatThrownBy(() -> daemon.expectPong("")).isInstanceOf(ConnectException.class);
            resolvedAddresses = List.of(FIRST_ADDRESS);
            assertThatThrownBy(() -> daemon.expectPong("")).isInstanceOf(ConnectException.class);

            // The last case is an outage of the resolver.
            for (List<InetAddress> addresses :
                    List.of(List.of(FIRST_ADDRESS, SECOND_ADDRESS), List.of(SECOND_ADDRESS), List.<InetAddress>of())) {
                resolvedAddresses = addresses;
                FutureTask<String> scan = startScan(daemon);
                sendResponse(listener.accept());
                assertThat(scan.get()).isEqualTo("OK");
            }
        }
    }

    @Test
    void endsAScanAtItsTimeout() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, FIRST_ADDRESS)) {
            FutureTask<String> scan = startScan(new Daemon(listener.getLocalSocketAddress(), Duration.ofMillis(300)));
            assertThatThrownBy(scan::get).cause().isInstanceOf(ClosedChannelException.class);
        }
    }

    @Test
    void takesAnEndedScanForTheAnswerToALatePing() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 4, FIRST_ADDRESS)) {
            Daemon daemon = new Daemon(listener.getLocalSocketAddress(), Daemon.DEFAULT_SCAN_TIMEOUT);
            FutureTask<String> scan = startScan(daemon);
            Socket scanConnection = listener.accept();
            FutureTask<Boolean> ping = new FutureTask<>(() -> {
                daemon.expectPong("");
                return true;
            });
            Thread.startVirtualThread(ping);
            try (Socket _ = listener.accept()) {
                sendResponse(scanConnection);
                assertThat(scan.get()).isEqualTo("OK");
                assertThat(ping.get()).isTrue();
            }
        }
    }

    @Test
    void staysAvailableAfterAnInterruptedScan() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 8, FIRST_ADDRESS)) {
            ExternalScanStage stage =
                    new ExternalScanStage(List.of(new ClamdScanner(listener.getLocalSocketAddress())));
            assertThat(stage.getTimeout())
                    .as("timeout above clamd's MaxScanTime")
                    .isGreaterThan(Duration.ofMinutes(2));
            FutureTask<Envelope> scan = new FutureTask<>(() -> stage.processItem(Envelope.getDefaultInstance(), BODY));
            Thread thread = Thread.startVirtualThread(scan);
            try (Socket _ = listener.accept()) {
                thread.interrupt();
                assertThatThrownBy(scan::get).hasCauseInstanceOf(ClosedByInterruptException.class);
            }
            assertThat(stage.isAvailable()).isTrue();
        }
    }

    private InetAddress[] resolveHost(String host) throws UnknownHostException {
        if (resolvedAddresses.isEmpty()) {
            throw new UnknownHostException(host);
        }
        return resolvedAddresses.toArray(InetAddress[]::new);
    }

    private static FutureTask<String> startScan(Daemon daemon) {
        FutureTask<String> scan = new FutureTask<>(() -> daemon.sendScanRequest(BODY, _ -> {}));
        Thread.startVirtualThread(scan);
        return scan;
    }

    private static void sendResponse(Socket connection) throws IOException {
        try (connection) {
            connection.getOutputStream().write("OK".getBytes(UTF_8));
        }
    }
}
