package io.stageflow.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyedCall;
import io.stageflow.core.graph.KeyedStage;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.core.graph.StageFailureException;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.testing.InMemoryRuntime;
import io.stageflow.server.config.Json;
import io.stageflow.server.tls.NodeCredentials;
import io.stageflow.server.tls.ReloadingKeyManager;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HttpFrontEndTest {
    private static final Codec<Integer> NUMBER = Json.createCodec(Integer.class);
    private static final KeyedCall.Command<Integer, Integer> DIVIDE =
            new KeyedCall.Command<>("divide", NUMBER, NUMBER, (state, divisor) -> {
                int quotient = state.findValue("last", NUMBER).orElse(0) / divisor;
                state.putValue("last", NUMBER, quotient);
                return quotient;
            });

    private final InMemoryRuntime<Integer> runtime =
            new InMemoryRuntime<>(Graph.fromSource("source", NUMBER).addKeyedStage("last", new KeyedStage<>() {
                @Override
                public void applyItem(KeyedState state, Integer item, BodyReference body) {
                    state.findValue("last", NUMBER).ifPresent(previous -> state.setResult(NUMBER, previous));
                    state.putValue("last", NUMBER, item);
                }

                @Override
                public List<KeyedCall<?, ?>> listCalls() {
                    return List.of(DIVIDE);
                }

                @Override
                public byte[] runQuery(KeyedView state, byte[] query) {
                    return NUMBER.encode(state.findValue("last", NUMBER).orElse(0));
                }
            }));
    private final EmbeddedChannel channel = new EmbeddedChannel();

    private final HttpFrontEnd<Integer> frontEnd = new HttpFrontEnd<>(runtime.getSource());
    private final InetSocketAddress address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    HttpFrontEndTest() {
        frontEnd.addSourceRoute("/numbers", request -> NUMBER.decode(request.body()), _ -> "key")
                .addResultRoute("/swap", request -> NUMBER.decode(request.body()), _ -> "key")
                .addQueryRoute(
                        "/last",
                        request -> runtime.getKeyedClient().runQuery(request.requireParameter("key"), new byte[0]))
                .addCommandRoute(
                        "/divide",
                        request -> runtime.getKeyedClient()
                                .executeCommand("key", DIVIDE, NUMBER.decode(request.body()))
                                .thenApply(NUMBER::encode))
                .addCommandRoute("/fail", _ -> CompletableFuture.failedFuture(new StageFailureException("defect")))
                .addHandlers(channel, new HttpListener(address, null, null));
    }

    @Test
    void acceptsOnlyRequestsWithTheTokenOverTls(@TempDir Path directory) throws Exception {
        NodeCredentials credentials = new NodeCredentials(NodeCredentials.issueCredentials(directory, "localhost"));
        var eventLoops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        try (HttpClient client = HttpClient.newBuilder()
                .sslContext(NodeCredentials.createClientContext(directory))
                .build()) {
            assertThatThrownBy(() -> frontEnd.start(eventLoops, new InetSocketAddress(0)))
                    .hasMessageContaining("not on loopback");
            var listener = new HttpListener(
                    address, ReloadingKeyManager.createServerContext(() -> credentials), () -> "secret");
            int port = frontEnd.start(eventLoops, listener).getPort();
            var request = HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + port + "/numbers"))
                    .POST(HttpRequest.BodyPublishers.ofString("1"));
            assertThat(client.send(request.build(), BodyHandlers.discarding()).statusCode())
                    .isEqualTo(401);
            request.header("Authorization", "Bearer secret");
            assertThat(client.send(request.build(), BodyHandlers.discarding()).statusCode())
                    .isEqualTo(202);
            assertThat(runtime.listRequests()).hasSize(1);
        } finally {
            eventLoops.shutdownGracefully();
        }
    }

    /** The larger count exceeds the number of pending responses at which the connection stops reading. */
    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "600, false", "1, true", "600, true"})
    void answersRequestsAfterAHalfClose(int requestCount, boolean usesTls, @TempDir Path directory) throws Exception {
        NodeCredentials credentials = new NodeCredentials(NodeCredentials.issueCredentials(directory, "localhost"));
        frontEnd.addQueryRoute(
                "/delayed",
                _ -> new CompletableFuture<byte[]>().completeOnTimeout(NUMBER.encode(1), 50, TimeUnit.MILLISECONDS));
        var eventLoops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        var listener = new HttpListener(
                address, usesTls ? ReloadingKeyManager.createServerContext(() -> credentials) : null, null);
        SocketFactory sockets = usesTls
                ? NodeCredentials.createClientContext(directory).getSocketFactory()
                : SocketFactory.getDefault();
        try (Socket socket = sockets.createSocket(
                address.getAddress(), frontEnd.start(eventLoops, listener).getPort())) {
            socket.setSoTimeout(30_000);
            socket.getOutputStream()
                    .write("GET /delayed HTTP/1.1\r\n\r\n".repeat(requestCount).getBytes(UTF_8));
            socket.shutdownOutput();
            String responses = new String(socket.getInputStream().readAllBytes(), UTF_8);
            assertThat(responses.lines().filter(line -> line.endsWith("200 OK")).count())
                    .isEqualTo(requestCount);
        } finally {
            eventLoops.shutdownGracefully();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendsResponsesThatExceedTheSocketBuffersAfterAHalfClose(boolean usesTls, @TempDir Path directory)
            throws Exception {
        NodeCredentials credentials = new NodeCredentials(NodeCredentials.issueCredentials(directory, "localhost"));
        int sizeBytes = 8 << 20;
        frontEnd.addQueryRoute(
                "/large",
                _ -> new CompletableFuture<byte[]>().completeOnTimeout(new byte[sizeBytes], 50, TimeUnit.MILLISECONDS));
        var eventLoops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        var listener = new HttpListener(
                address, usesTls ? ReloadingKeyManager.createServerContext(() -> credentials) : null, null);
        SocketFactory sockets = usesTls
                ? NodeCredentials.createClientContext(directory).getSocketFactory()
                : SocketFactory.getDefault();
        try (Socket socket = sockets.createSocket(
                address.getAddress(), frontEnd.start(eventLoops, listener).getPort())) {
            socket.setSoTimeout(30_000);
            socket.getOutputStream()
                    .write("GET /large HTTP/1.1\r\n\r\nGET /large HTTP/1.1\r\nConnection: close\r\n\r\n"
                            .getBytes(UTF_8));
            socket.shutdownOutput();
            assertThat(socket.getInputStream().transferTo(OutputStream.nullOutputStream()))
                    .isGreaterThan(2L * sizeBytes);
        } finally {
            eventLoops.shutdownGracefully();
        }
    }

    /** The body exceeds the socket buffers, so the client is still writing when the response is sent. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void answersAClientThatSendsAWholeOversizedBody(boolean usesTls, @TempDir Path directory) throws Exception {
        NodeCredentials credentials = new NodeCredentials(NodeCredentials.issueCredentials(directory, "localhost"));
        var eventLoops = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
        var listener = new HttpListener(
                address, usesTls ? ReloadingKeyManager.createServerContext(() -> credentials) : null, null);
        SocketFactory sockets = usesTls
                ? NodeCredentials.createClientContext(directory).getSocketFactory()
                : SocketFactory.getDefault();
        try (Socket socket = sockets.createSocket(
                address.getAddress(), frontEnd.start(eventLoops, listener).getPort())) {
            socket.setSoTimeout(30_000);
            socket.getOutputStream().write((formatPost("1".repeat(20_000_000)) + formatPost("2")).getBytes(UTF_8));
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .startsWith("HTTP/1.1 413")
                    .containsOnlyOnce("HTTP/1.1");
            assertThat(runtime.listRequests()).isEmpty();
        } finally {
            eventLoops.shutdownGracefully();
        }
    }

    @Test
    void answersPipelinedRequestsInOrderAfterCommit() {
        runtime.getSource().holdCommits();
        assertThat(exchangeText(formatPost("1")
                        + formatPost("1.5")
                        + formatPost("2")
                        + formatPost("1".repeat(70_000))
                        + formatPost("3")))
                .isEmpty();
        runtime.getSource().releaseCommits();
        assertThat(exchangeText("")).containsSubsequence("1.1 202", "1.1 400", "1.1 202", "1.1 413");
        assertThat(runtime.listRequests())
                .extracting(InMemoryRuntime.Request::input)
                .containsExactly(1, 2);
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void passesWholeQueryValuesToTheRoute() {
        frontEnd.addQueryRoute(
                "/echo",
                request -> CompletableFuture.completedFuture(
                        request.requireParameter("key").getBytes(UTF_8)));
        String longestKey = "中".repeat(Graph.MAX_KEY_LENGTH);
        assertSoftly(softly -> {
            softly.assertThat(exchangeText("GET /echo?key=a;b HTTP/1.1\r\n\r\n"))
                    .endsWith("\r\na;b");
            softly.assertThat(exchangeText("GET /echo?key=voilà-%C3%A9-東京… HTTP/1.1\r\n\r\n"))
                    .endsWith("\r\nvoilà-é-東京…");
            softly.assertThat(exchangeText("GET http://a.test:80/echo?key=a HTTP/1.1\r\n\r\n"))
                    .endsWith("\r\na");
            softly.assertThat(
                            exchangeText("GET /echo?key=" + URLEncoder.encode(longestKey, UTF_8) + " HTTP/1.1\r\n\r\n"))
                    .endsWith(longestKey);
        });
    }

    @Test
    void decodesAPartlyEscapedCharacter() {
        frontEnd.addQueryRoute(
                "/length",
                request -> CompletableFuture.completedFuture(
                        NUMBER.encode(request.requireParameter("key").length())));
        channel.writeInbound(Unpooled.copiedBuffer("GET /length?key=%C3", UTF_8).writeByte(0xA9));
        assertThat(exchangeText(" HTTP/1.1\r\n\r\n")).endsWith("\r\n1");
    }

    @Test
    void refusesWithRetryAfterUnderOverload() {
        runtime.getSource().setLoad(1);
        assertThat(exchangeText(formatPost("1"))).startsWith("HTTP/1.1 429").contains("retry-after: 1", "WINDOW_FULL");
        runtime.getSource().setLoad(0);
        runtime.getSource().setWriteResult(CompletableFuture.failedFuture(new UnavailableException("memory")));
        assertThat(exchangeText(formatPost("1"))).startsWith("HTTP/1.1 429").contains("MEMORY_FULL");
        runtime.getSource().setKeyRefusal("key", OverloadReason.KEY_FLOODED);
        assertThat(exchangeText(formatPost("1"))).startsWith("HTTP/1.1 429").contains("KEY_FLOODED");
        assertThat(runtime.listRequests()).isEmpty();
        assertThat(runtime.getSource().getOpenUploadCount()).isZero();
    }

    @Test
    void pausesReadingBrieflyAfterARefusal() {
        channel.freezeTime();
        exchangeText(formatPost("1"));
        assertThat(channel.config().isAutoRead()).isTrue();
        runtime.getSource().setLoad(1);
        assertThat(exchangeText(formatPost("1"))).startsWith("HTTP/1.1 429");
        assertThat(channel.config().isAutoRead()).isFalse();
        channel.advanceTimeBy(100, TimeUnit.MILLISECONDS);
        channel.runPendingTasks();
        assertThat(channel.config().isAutoRead()).isTrue();
    }

    @Test
    void closesWithoutResponseWhenCommitFails() {
        runtime.getSource().holdCommits();
        exchangeText(formatPost("1"));
        runtime.getSource().failCommits();
        assertThat(exchangeText("")).isEmpty();
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void answersQueriesAndNamesErrors() {
        exchangeText(formatPost("7"));
        assertThat(exchangeText("GET /last?key=key HTTP/1.1\r\n\r\n"))
                .startsWith("HTTP/1.1 200")
                .endsWith("\r\n7");
        assertThat(exchangeText(formatPost("null"))).startsWith("HTTP/1.1 400");
        assertThat(exchangeText("GET /last HTTP/1.1\r\n\r\n"))
                .startsWith("HTTP/1.1 400")
                .contains("parameter key");
        assertThat(exchangeText("GET /other HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 404");
        runtime.getKeyedClient().setAvailable(false);
        assertThat(exchangeText("GET /last?key=key HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 503");
    }

    @Test
    void returnsTheResultAndRepeatsItForAnIdempotencyKey() {
        assertThat(postSwap("a", "1")).startsWith("HTTP/1.1 202");
        assertThat(postSwap("b", "2")).startsWith("HTTP/1.1 200").endsWith("\r\n1");
        assertThat(postSwap("c", "3")).endsWith("\r\n2");

        assertThat(postSwap("\"b\"", "2")).startsWith("HTTP/1.1 200").endsWith("\r\n1");
        assertThat(postSwap("b", "4")).startsWith("HTTP/1.1 422");
        assertThat(postSwap("x".repeat(256), "4")).startsWith("HTTP/1.1 400").contains("length=256");
        assertThat(exchangeText("GET /last?key=key HTTP/1.1\r\n\r\n")).endsWith("\r\n3");
        assertThat(runtime.getSource().getOpenUploadCount()).isZero();
    }

    @Test
    void executesCommandsWithoutAnIdempotencyKey() {
        String command = "POST /divide HTTP/1.1\r\nContent-Length: 1\r\n";
        exchangeText(formatPost("8"));
        assertThat(exchangeText(command + "\r\n2")).startsWith("HTTP/1.1 200").endsWith("\r\n4");
        assertThat(exchangeText("POST /fail HTTP/1.1\r\n\r\n"))
                .startsWith("HTTP/1.1 500")
                .contains("defect");
        assertThat(exchangeText(command + "Idempotency-Key: a\r\n\r\n2"))
                .startsWith("HTTP/1.1 400")
                .contains("Idempotency-Key");
        assertThat(exchangeText("GET /last?key=key HTTP/1.1\r\n\r\n")).endsWith("\r\n4");
    }

    private String postSwap(String idempotencyKey, String body) {
        return exchangeText(
                "POST /swap HTTP/1.1\r\nidempotency-key: " + idempotencyKey + "\r\nContent-Length: 1\r\n\r\n" + body);
    }

    private static String formatPost(String body) {
        return "POST /numbers HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
    }

    private String exchangeText(String requests) {
        channel.writeInbound(Unpooled.copiedBuffer(requests, UTF_8));
        channel.runPendingTasks();
        StringBuilder responses = new StringBuilder();
        for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
            responses.append(bytes.toString(UTF_8));
            bytes.release();
        }
        return responses.toString();
    }
}
