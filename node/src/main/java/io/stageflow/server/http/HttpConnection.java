package io.stageflow.server.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.CodecException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.core.graph.RequestNotStoredException;
import io.stageflow.core.util.HalfClosure;
import io.stageflow.server.admin.ConnectionLimit;
import io.stageflow.server.admin.RequestTargets;
import io.stageflow.server.http.HttpFrontEnd.Response;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/** Answers the requests of one connection in their order. Owned by the channel's event loop. */
final class HttpConnection extends SimpleChannelInboundHandler<FullHttpRequest> {
    /** The head of a request with the header {@code Expect}, whose body has not been read. */
    record Expectation(HttpMessage head) {}

    private record PendingResponse(CompletableFuture<Response> future, boolean keepsAlive) {}

    private static final Response CONTINUE = new Response(100, new byte[0]);
    private static final Response UNAUTHORIZED = Response.createObject(401, "error", "the token is missing or wrong");

    /** The start of a request target in absolute form (RFC 9112 3.2.2). */
    private static final Pattern ORIGIN = Pattern.compile("^(?i)https?://[^/?]*");

    private static final int MAX_PENDING_RESPONSE_COUNT = 256;

    /** The requests that arrive this soon after a refusal share one read and one write. journal/kafka-comparison.md. */
    private static final int REFUSAL_PAUSE_MILLIS = 100;

    private final HttpListener listener;
    private final Map<String, HttpFrontEnd.SessionRoute> routes;
    private final HttpFrontEnd.Sessions sessions = new HttpFrontEnd.Sessions();
    private final Queue<PendingResponse> pendingResponses = new ArrayDeque<>();
    private final ConnectionLimit connectionLimit;
    private boolean hasAuthorizedRequest;
    private boolean isClosing;
    private boolean isInputShutDown;
    private boolean isOutputShutDown;
    private boolean isPaused;

    HttpConnection(
            HttpListener listener, Map<String, HttpFrontEnd.SessionRoute> routes, ConnectionLimit connectionLimit) {
        this.connectionLimit = connectionLimit;
        this.listener = listener;
        this.routes = routes;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
        if (!hasAuthorizedRequest && isAuthorized(request)) {
            hasAuthorizedRequest = true;
            connectionLimit.authorizeConnection(context.channel());
        }
        if (!isClosing) {
            // No route has the method HEAD, whose client would take the error's body for the next response.
            boolean keepsAlive = request.decoderResult().isSuccess()
                    && HttpUtil.isKeepAlive(request)
                    && !request.method().equals(HttpMethod.HEAD);
            addResponse(context, runRoute(request), keepsAlive);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        updateAutoRead(context);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof Response response && !isClosing) {
            addResponse(context, CompletableFuture.completedFuture(response), false);
        } else if (event instanceof Expectation(HttpMessage head) && !isClosing) {
            Response response = answerExpectation(head);
            addResponse(context, CompletableFuture.completedFuture(response), response.equals(CONTINUE));
        } else if (event instanceof ChannelInputShutdownEvent) {
            HalfClosure.keepRegistered(context.channel());
            isInputShutDown = true;
            addResponse(context, CompletableFuture.failedFuture(new EOFException()), false);
        } else if (event instanceof IdleStateEvent) {
            context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException || cause instanceof CodecException)) {
            LoggerFactory.getLogger(HttpConnection.class).error("An HTTP route failed", cause);
        }
        addResponse(context, CompletableFuture.failedFuture(cause), false);
    }

    private Response answerExpectation(HttpMessage head) {
        if (!isAuthorized(head)) {
            return UNAUTHORIZED;
        }
        return HttpUtil.is100ContinueExpected(head)
                ? CONTINUE
                : Response.createObject(417, "error", "the only supported value of Expect is 100-continue");
    }

    private boolean isAuthorized(HttpMessage head) {
        return listener.isAuthorized(head.headers().get(HttpHeaderNames.AUTHORIZATION, ""));
    }

    private CompletableFuture<Response> runRoute(FullHttpRequest request) {
        try {
            if (request.decoderResult().isFailure()) {
                throw new IOException("the request is not valid HTTP");
            }
            if (!isAuthorized(request)) {
                return CompletableFuture.completedFuture(UNAUTHORIZED);
            }
            String uri = RequestTargets.escapeTarget(request.uri());
            QueryStringDecoder target = QueryStringDecoder.builder()
                    .semicolonIsNormalChar(true)
                    .build(ORIGIN.matcher(uri).replaceFirst(""));
            String name = request.method() + " " + target.path();
            HttpFrontEnd.SessionRoute route = routes.get(name);
            return route == null
                    ? CompletableFuture.completedFuture(Response.createObject(404, "error", "no such route: " + name))
                    : route.handleRequest(
                            sessions,
                            new HttpFrontEnd.Request(
                                    target.parameters(),
                                    ByteBufUtil.getBytes(request.content()),
                                    request.headers()::getAll));
        } catch (IOException | IllegalArgumentException failure) {
            return CompletableFuture.completedFuture(
                    Response.createObject(400, "error", String.valueOf(failure.getMessage())));
        }
    }

    private void addResponse(ChannelHandlerContext context, CompletableFuture<Response> future, boolean keepsAlive) {
        isClosing |= !keepsAlive;
        pendingResponses.add(new PendingResponse(future, keepsAlive));
        if (!isPaused
                && future.state() == Future.State.SUCCESS
                && future.resultNow().statusCode() == 429) {
            pauseReading(context);
        }
        updateAutoRead(context);
        if (future.isDone()) {
            writeResponses(context);
        } else {
            future.whenCompleteAsync((_, _) -> writeResponses(context), context.executor());
        }
    }

    private void pauseReading(ChannelHandlerContext context) {
        isPaused = true;
        Runnable resumeReading = () -> {
            isPaused = false;
            updateAutoRead(context);
        };
        context.executor().schedule(resumeReading, REFUSAL_PAUSE_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void writeResponses(ChannelHandlerContext context) {
        while (!pendingResponses.isEmpty()
                && pendingResponses.element().future().isDone()) {
            PendingResponse pending = pendingResponses.remove();
            // A request whose commit failed may still be applied if it is on a disk, so it gets no response at all.
            boolean hasFailed = pending.future().isCompletedExceptionally();
            if (!hasFailed) {
                context.writeAndFlush(encodeResponse(pending.future().resultNow(), pending.keepsAlive()));
            } else if (pending.future().exceptionNow() instanceof RequestNotStoredException) {
                context.writeAndFlush(
                        encodeResponse(Response.createObject(429, "error", OverloadReason.NOT_READY.name()), false));
            }
            if (hasFailed || !pending.keepsAlive()) {
                isClosing = true;
                pendingResponses.clear();
                if (!hasFailed
                        && pending.future().resultNow().statusCode() >= 400
                        && context.channel() instanceof DuplexChannel channel
                        && !isInputShutDown) {
                    shutDownOutput(channel);
                } else {
                    context.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
                }
            }
        }
        updateAutoRead(context);
    }

    /**
     * A close with unread input resets the connection, which can discard the response (RFC 9112 9.6). The channel
     * instead discards its input until that ends, or until the idle timeout.
     */
    private void shutDownOutput(DuplexChannel channel) {
        isOutputShutDown = true;
        SslHandler tlsHandler = channel.pipeline().get(SslHandler.class);
        ChannelFutureListener socketShutdown =
                _ -> channel.shutdownOutput().addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        // closeOutbound discards the writes that are not flushed yet.
        channel.writeAndFlush(Unpooled.EMPTY_BUFFER)
                .addListener(
                        tlsHandler == null
                                ? socketShutdown
                                : (ChannelFutureListener)
                                        _ -> tlsHandler.closeOutbound().addListener(socketShutdown));
    }

    /** A read after the end of the input would close the channel before the last responses. */
    private void updateAutoRead(ChannelHandlerContext context) {
        context.channel()
                .config()
                .setAutoRead(!isPaused
                        && !isInputShutDown
                        && (isOutputShutDown || context.channel().isWritable())
                        && pendingResponses.size() < MAX_PENDING_RESPONSE_COUNT);
    }

    private static DefaultFullHttpResponse encodeResponse(Response response, boolean keepsAlive) {
        var message = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(response.statusCode()),
                Unpooled.wrappedBuffer(response.json()));
        if (response.equals(CONTINUE)) {
            return message;
        }
        message.headers().set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
        if (response.statusCode() == 429 || response.statusCode() == 503) {
            message.headers().setInt(HttpHeaderNames.RETRY_AFTER, 1);
        } else if (response.statusCode() == 401) {
            message.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        }
        HttpUtil.setContentLength(message, response.json().length);
        HttpUtil.setKeepAlive(message, keepsAlive);
        return message;
    }
}
