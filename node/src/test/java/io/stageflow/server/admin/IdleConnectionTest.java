package io.stageflow.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.stageflow.server.http.HttpFrontEnd;
import io.stageflow.server.tls.BearerToken;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Connections that send nothing do not make the health check fail. */
class IdleConnectionTest {
    private static final int IDLE_CONNECTION_COUNT = 1024;

    /** The server closes an idle connection after 10 s, so one round on a stalled machine would prove nothing. */
    private static final int ROUND_COUNT = 5;

    @Test
    void answersAHealthCheckBehindIdleConnections(@TempDir Path directory) throws IOException {
        Path tokenFile = BearerToken.prepareFile(directory.resolve("admin.token"));
        try (AdminServer server =
                new AdminServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), tokenFile)) {
            server.addPublicRoute("/ready", _ -> AdminServer.Response.createJson(200, true));
            int port = server.start();
            assertThat(requestReadiness(port)).contains(" 200 ");
            for (int round = 0; round < ROUND_COUNT; round++) {
                assertThat(requestReadinessBehindIdleConnections(port))
                        .as("response to /ready behind idle connections")
                        .contains(" 200 ");
            }
        }
    }

    @Test
    void completesAnAuthorizedRequestBehindIdleConnections(@TempDir Path directory) throws IOException {
        Path tokenFile = BearerToken.prepareFile(directory.resolve("admin.token"));
        try (AdminServer server =
                new AdminServer(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), tokenFile)) {
            int port = server.start();
            server.addPublicRoute("/ready", _ -> AdminServer.Response.createJson(200, true));
            server.addRoute(
                    "GET",
                    "/slow",
                    _ -> AdminServer.Response.createJson(202, requestReadinessBehindIdleConnections(port)));
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
                socket.getOutputStream()
                        .write("GET /slow HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n"
                                .formatted(BearerToken.readFile(tokenFile))
                                .getBytes(UTF_8));
                socket.shutdownOutput();
                assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                        .contains(" 202 ", " 200 ");
            }
        }
    }

    @Test
    void frontEndAnswersBehindIdleConnections() throws IOException {
        EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        try {
            int port = new HttpFrontEnd<>(null)
                    .start(eventLoops, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                    .getPort();
            assertThat(requestReadinessBehindIdleConnections(port)).contains("no such route");
        } finally {
            eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
        }
    }

    private static String requestReadinessBehindIdleConnections(int port) throws IOException {
        List<Socket> idleSockets = new ArrayList<>();
        try {
            for (int index = 0; index < IDLE_CONNECTION_COUNT; index++) {
                idleSockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
            }
            return requestReadiness(port);
        } finally {
            for (Socket socket : idleSockets) {
                socket.close();
            }
        }
    }

    /** Returns an empty string if the server closes or resets the connection without a response. */
    private static String requestReadiness(int port) throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
            socket.setSoTimeout(30_000);
            socket.getOutputStream().write("GET /ready HTTP/1.0\r\n\r\n".getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        } catch (SocketException _) {
            return "";
        }
    }
}
