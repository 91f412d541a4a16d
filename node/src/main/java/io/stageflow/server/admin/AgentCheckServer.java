package io.stageflow.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;

/** Answers HAProxy's agent checks: one line with the node's weight, then the connection closes. */
public final class AgentCheckServer {
    private static final Duration FAILURE_DELAY = Duration.ofMillis(100);

    private AgentCheckServer() {}

    public static void start(InetSocketAddress address, IntSupplier weightPercent) throws IOException {
        ServerSocket listener = new ServerSocket(address.getPort(), 0, address.getAddress());
        Thread.ofPlatform().name("agent-check").daemon().start(() -> {
            while (true) {
                try (Socket socket = listener.accept()) {
                    socket.getOutputStream().write((weightPercent.getAsInt() + "%\n").getBytes(UTF_8));
                } catch (IOException _) {
                    LockSupport.parkNanos(FAILURE_DELAY.toNanos());
                }
            }
        });
    }
}
