package io.stageflow.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateHandler;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.transport.NettyTransport;
import io.stageflow.core.graph.Source;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.StageFailureException;
import io.stageflow.server.admin.ConnectionLimit;
import io.stageflow.server.config.Json;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/1.1 front end for any graph, with JSON responses. Each connection is one ordering key, and may pipeline.
 *
 * <p>Routes run on an event loop and must not block. An {@code IOException} or {@code IllegalArgumentException} from a
 * route is answered with 400.
 */
public final class HttpFrontEnd<I> {
    /** The query parameters, the body and the header values of a request. Header names ignore letter case. */
    public record Request(Map<String, List<String>> parameters, byte[] body, Function<String, List<String>> headers) {
        public Optional<String> findHeader(String name) {
            List<String> values = headers.apply(name);
            if (values.size() > 1) {
                throw new IllegalArgumentException("expected at most one header " + name);
            }
            return values.stream().findFirst();
        }

        public String requireParameter(String name) {
            List<String> values = parameters.getOrDefault(name, List.of());
            if (values.size() != 1) {
                throw new IllegalArgumentException("expected one value of the parameter " + name);
            }
            return values.getFirst();
        }
    }

    /** Converts a request to a graph input or to a response. */
    public interface Route<T> {
        T handleRequest(Request request) throws IOException;
    }

    record Response(int statusCode, byte[] json) {
        static Response createObject(int statusCode, String name, String value) {
            return new Response(statusCode, Json.encodeCompactly(Map.of(name, value)));
        }
    }

    /** The sessions of one connection, one per source. */
    static final class Sessions {
        private final Map<Source<?>, SourceSession<?>> sessionsBySource = new HashMap<>();

        @SuppressWarnings("unchecked") // Each session was opened by its source.
        <T> SourceSession<T> getSession(Source<T> source) {
            return (SourceSession<T>) sessionsBySource.computeIfAbsent(source, Source::openSession);
        }
    }

    /** A route with the sessions of the request's connection. A failed future closes the connection. */
    interface SessionRoute {
        CompletableFuture<Response> handleRequest(Sessions sessions, Request request) throws IOException;
    }

    private static final int MAX_BODY_SIZE_BYTES = 64 * 1024;
    /** The longest key takes 4,608 bytes with percent-encoding. */
    private static final int MAX_REQUEST_LINE_BYTES = 16 * 1024;

    private static final int IDLE_TIMEOUT_SECONDS = 60;

    private final Source<I> source;
    private final Map<String, SessionRoute> routes = new ConcurrentHashMap<>();
    private final ConnectionLimit connectionLimit = new ConnectionLimit();

    public HttpFrontEnd(Source<I> source) {
        this.source = source;
    }

    /**
     * Adds {@code POST path}, which feeds the graph: 202 once the request is on two disks, or 429 with
     * {@code Retry-After}. A request with the header {@code Idempotency-Key} is applied once, however often it is sent.
     */
    public HttpFrontEnd<I> addSourceRoute(String path, Route<I> parser, Function<I, String> keyFunction) {
        return addSourceRoute(path, source, parser, keyFunction);
    }

    /** Adds such a route for another source of the graph. */
    public <T> HttpFrontEnd<I> addSourceRoute(
            String path, Source<T> target, Route<T> parser, Function<T, String> keyFunction) {
        routes.put("POST " + path, new SourceRoute<>(path, target, parser, keyFunction, false));
        return this;
    }

    /**
     * Adds a source route that answers 200 with the JSON that a keyed stage passes to {@link KeyedState#setResult}. It
     * answers 202 if the request is stored, but has no result.
     */
    public HttpFrontEnd<I> addResultRoute(String path, Route<I> parser, Function<I, String> keyFunction) {
        return addResultRoute(path, source, parser, keyFunction);
    }

    public <T> HttpFrontEnd<I> addResultRoute(
            String path, Source<T> target, Route<T> parser, Function<T, String> keyFunction) {
        routes.put("POST " + path, new SourceRoute<>(path, target, parser, keyFunction, true));
        return this;
    }

    /**
     * Adds {@code GET path}: 200 with the JSON that {@code route} returns, 500 if the keyed stage throws, or 503 if its
     * future fails otherwise.
     */
    public HttpFrontEnd<I> addQueryRoute(String path, Route<CompletableFuture<byte[]>> route) {
        return addCallRoute("GET " + path, route);
    }

    /**
     * Adds {@code POST path} for a command, with the responses of {@link #addQueryRoute}. After 503 it may be applied.
     */
    public HttpFrontEnd<I> addCommandRoute(String path, Route<CompletableFuture<byte[]>> route) {
        return addCallRoute("POST " + path, request -> {
            if (request.findHeader(SourceRoute.IDEMPOTENCY_HEADER).isPresent()) {
                throw new IllegalArgumentException("a command takes no " + SourceRoute.IDEMPOTENCY_HEADER);
            }
            return route.handleRequest(request);
        });
    }

    private HttpFrontEnd<I> addCallRoute(String name, Route<CompletableFuture<byte[]>> route) {
        routes.put(
                name,
                (_, request) -> route.handleRequest(request)
                        .handle((json, failure) -> failure == null
                                ? new Response(200, json)
                                : Response.createObject(
                                        Futures.unwrapFailure(failure) instanceof StageFailureException ? 500 : 503,
                                        "error",
                                        String.valueOf(
                                                Futures.unwrapFailure(failure).getMessage()))));
        return this;
    }

    /** Listens on a loopback {@code address}, without TLS or authentication, and returns the bound address. */
    public InetSocketAddress start(EventLoopGroup eventLoopGroup, InetSocketAddress address) {
        if (!address.getAddress().isLoopbackAddress()) {
            throw new IllegalArgumentException(
                    "address=%s is not on loopback; pass the result of HttpListener.readSettings instead"
                            .formatted(address));
        }
        return start(eventLoopGroup, new HttpListener(address, null, null));
    }

    /** Starts {@code listener} and returns the bound address. */
    public InetSocketAddress start(EventLoopGroup eventLoopGroup, HttpListener listener) {
        return (InetSocketAddress) NettyTransport.createServerBootstrap(eventLoopGroup)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        addHandlers(channel, listener);
                    }
                })
                .bind(listener.address())
                .syncUninterruptibly()
                .channel()
                .localAddress();
    }

    void addHandlers(Channel channel, HttpListener listener) {
        connectionLimit.addConnection(channel);
        if (!channel.isOpen()) {
            return;
        }
        if (listener.tlsContext() != null) {
            SSLEngine engine = listener.tlsContext().createSSLEngine();
            engine.setUseClientMode(false);
            channel.pipeline().addLast(new SslHandler(engine));
        }
        channel.pipeline()
                .addLast(
                        new FlushConsolidationHandler(
                                FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true),
                        new IdleStateHandler(0, IDLE_TIMEOUT_SECONDS, 0),
                        new HttpRequestDecoder(new HttpDecoderConfig().setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)),
                        new HttpResponseEncoder(),
                        new HttpObjectAggregator(MAX_BODY_SIZE_BYTES) {
                            // The default responses would overtake those of earlier pipelined requests.
                            @Override
                            protected @Nullable Object newContinueResponse(
                                    HttpMessage message, int maxContentLength, ChannelPipeline pipeline) {
                                if (message.headers().contains(HttpHeaderNames.EXPECT)
                                        && message.protocolVersion().equals(HttpVersion.HTTP_1_1)
                                        && !isContentLengthInvalid(message, maxContentLength)) {
                                    ctx().fireUserEventTriggered(new HttpConnection.Expectation(message));
                                }
                                return null;
                            }

                            @Override
                            protected void handleOversizedMessage(ChannelHandlerContext context, HttpMessage message) {
                                context.fireUserEventTriggered(Response.createObject(
                                        413, "error", "the body exceeds " + MAX_BODY_SIZE_BYTES + " bytes"));
                            }
                        },
                        new HttpConnection(listener, routes, connectionLimit));
    }
}
