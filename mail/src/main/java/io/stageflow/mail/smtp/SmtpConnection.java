package io.stageflow.mail.smtp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.stageflow.core.graph.RequestNotStoredException;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.util.HalfClosure;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.sender.SenderAdmission;
import io.stageflow.mail.sender.WaitingMessages;
import java.io.IOException;
import java.net.InetAddress;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects an {@link SmtpSession} to its channel: buffers input and replies, suspends the session while it waits, and
 * enforces timeouts. The replies to a pipelined command group leave in one write. Owned by the channel's event loop.
 */
final class SmtpConnection extends ChannelInboundHandlerAdapter {
    /** RFC 5321 4.5.3.2.7. */
    static final int IDLE_TIMEOUT_SECONDS = 300;

    /** Postfix keeps an unused connection for this long. */
    static final int SHUTDOWN_IDLE_SECONDS = 2;

    private static final Logger LOGGER = LoggerFactory.getLogger(SmtpConnection.class);
    private static final int READ_AHEAD_BYTES = 8 * 1024;
    /** When a client shuts down its output, Netty reads the whole socket buffer despite backpressure. */
    private static final int MAX_INPUT_BYTES = 1024 * 1024;

    /** SO_RCVBUF, which Linux doubles. A full socket buffer and the read-ahead must fit in {@link #MAX_INPUT_BYTES}. */
    static final int RECEIVE_BUFFER_BYTES = MAX_INPUT_BYTES * 3 / 8;

    private enum State {
        READY,
        AWAITING_RESULT,
        AWAITING_CAPACITY,
        COMMITTING,
        CLOSED
    }

    private final SessionContext context;
    private final Channel channel;
    private final SessionClient client;
    private final SmtpSession session;
    private ByteBuf input = Unpooled.EMPTY_BUFFER;
    private @Nullable ByteBuf replies;
    private State state = State.READY;
    private boolean isProcessing;
    /** Set by a commit or a temporary refusal, after which a well-behaved client may pause. */
    private boolean mayPause;

    private boolean isInputShutDown;
    private boolean isShutdownRequested;
    private boolean isLastTransaction;
    private boolean closesWhenIdle;
    private int idleSeconds;
    private double stalledSeconds;
    private long contentBytesSinceCheck;

    SmtpConnection(
            SessionContext context,
            Channel channel,
            InetAddress clientAddress,
            SenderAdmission.Permit permit,
            SourceSession<Envelope> sourceSession,
            WaitingMessages waitingMessages) {
        this.context = context;
        this.channel = channel;
        this.client = new SessionClient(context, clientAddress, permit);
        this.session = new SmtpSession(context, this, client, sourceSession, waitingMessages);
    }

    @Override
    public void handlerAdded(ChannelHandlerContext handlerContext) {
        context.metrics().acceptedConnections.increment();
        session.sendGreeting();
        flushReplies();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext handlerContext) {
        state = State.CLOSED;
        session.closeSession();
        client.getPermit().releaseConnection();
        replaceInput(Unpooled.EMPTY_BUFFER);
    }

    @Override
    public void channelRead(ChannelHandlerContext handlerContext, Object message) {
        idleSeconds = 0;
        input = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(channel.alloc(), input, (ByteBuf) message);
        processInput();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext handlerContext) {
        processInput();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext handlerContext, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            HalfClosure.keepRegistered(channel);
            isInputShutDown = true;
            processInput();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable failure) {
        closeAfterFailure(failure);
    }

    void sendReply(Reply reply) {
        context.metrics().countReply(reply);
        mayPause |= reply.isTemporaryRefusal();
        if (reply == Reply.UNKNOWN_RECIPIENT || reply == Reply.UNKNOWN_COMMAND || reply == Reply.NEED_HELO) {
            client.getPermit().recordFailedCommand();
        }
        if (reply == Reply.OVERLOADED || reply == Reply.MAILBOX_FLOODED) {
            stalledSeconds = 0; // The server, not the client, prevented the content.
        }
        sendText(reply.getLine());
    }

    void sendText(String text) {
        if (replies == null) {
            replies = channel.alloc().ioBuffer();
        }
        ByteBufUtil.writeAscii(replies, text);
    }

    void closeWithReply(Reply reply) {

        sendReply(reply);
        closeChannel();
    }

    void startTls(SslContext tlsContext) {
        // RFC 3207 4.2: plaintext that was pipelined behind STARTTLS must not run inside the TLS session.
        input.skipBytes(input.readableBytes());
        sendReply(Reply.READY_FOR_TLS);
        flushReplies();
        context.metrics().tlsHandshakes.increment();
        SslHandler handler = tlsContext.newHandler(channel.alloc());
        handler.setHandshakeTimeoutMillis(0); // checkTimeouts covers the handshake without a timer per connection.
        channel.pipeline().addFirst(handler);
    }

    void recordContent(int sizeBytes) {
        contentBytesSinceCheck += sizeBytes;
        context.metrics().receivedBytes.add(sizeBytes);
    }

    /** Handles no input until {@code future} completes. */
    <T> void awaitResult(CompletableFuture<T> future, Consumer<T> onSuccess, Runnable onFailure) {
        awaitFuture(State.AWAITING_RESULT, future, onSuccess, onFailure);
    }

    /** Handles no input until the upload has capacity for more content. */
    void awaitCapacity(CompletableFuture<Void> future, Runnable onSuccess, Runnable onFailure) {
        awaitFuture(State.AWAITING_CAPACITY, future, _ -> onSuccess.run(), onFailure);
    }

    /**
     * Replies 250, {@code replyCount} times, when {@code commit} succeeds. A failure ends the connection, without a
     * reply if the message may be on a disk (I3).
     */
    void awaitCommit(CompletableFuture<String> commit, int replyCount) {
        stalledSeconds = 0;
        mayPause = true;
        awaitFuture(
                State.COMMITTING,
                commit,
                queueId -> {
                    context.metrics().acceptedMessages.increment();
                    sendText(("250 2.0.0 Queued as " + queueId + "\r\n").repeat(replyCount));
                },
                () -> {
                    if (commit.exceptionNow() instanceof RequestNotStoredException) {
                        sendReply(Reply.NOT_READY);
                        sendText(Reply.NOT_READY.getLine().repeat(replyCount - 1));
                        closeWithReply(Reply.CONNECTION_SHED);
                    } else {
                        context.metrics().unansweredMessages.increment();
                        closeChannel();
                    }
                });
    }

    /** Closes the connection with 421, after the reply to a commit in progress. */
    void requestShutdown() {
        isShutdownRequested = true;
        processInput();
    }

    /** Closes the connection with 421 once its client pauses between transactions. */
    void requestShutdownWhenIdle() {
        closesWhenIdle = true;
    }

    /** Replies 421 to the first command outside a transaction. */
    void requestShutdownAfterTransaction() {
        isLastTransaction = true;
    }

    /** Runs once a second. Counting calls instead of time keeps a pause of the process from expiring connections. */
    void checkTimeouts() {
        idleSeconds++;
        if (closesWhenIdle && idleSeconds > SHUTDOWN_IDLE_SECONDS && isBetweenTransactions()) {
            requestShutdown();
            return;
        }
        if (state == State.READY) {
            stalledSeconds = Math.max(
                    0,
                    stalledSeconds
                            + 1
                            - (double) contentBytesSinceCheck
                                    / client.getPermit().getMinContentBytesPerSecond());
        } else if (state == State.AWAITING_CAPACITY && idleSeconds > 1) {
            client.getPermit().reportMemoryPressure();
        }
        contentBytesSinceCheck = 0;
        boolean isStalled =
                state == State.READY && stalledSeconds > client.getPermit().getStallTimeoutSeconds();
        if (isStalled && !mayPause) {
            client.getPermit().reportMisuse();
        }
        if (isStalled || idleSeconds > IDLE_TIMEOUT_SECONDS) {
            if (state != State.COMMITTING) {
                sendReply(Reply.TIMEOUT);
            }
            closeChannel();
        }
    }

    private boolean isBetweenTransactions() {
        return state == State.READY && !session.hasTransaction();
    }

    private <T> void awaitFuture(
            State waitingState, CompletableFuture<T> future, Consumer<T> onSuccess, Runnable onFailure) {
        if (!future.isDone()) {
            state = waitingState;
            future.whenComplete((_, _) -> channel.eventLoop()
                    .execute(() -> resumeSession(() -> awaitFuture(waitingState, future, onSuccess, onFailure))));
        } else if (future.isCompletedExceptionally()) {
            onFailure.run();
        } else {
            onSuccess.accept(future.join());
        }
    }

    private void resumeSession(Runnable continuation) {
        if (state == State.CLOSED) {
            return;
        }
        state = State.READY;
        idleSeconds = 0;
        try {
            continuation.run();
            processInput();
        } catch (RuntimeException failure) {
            closeAfterFailure(failure);
        }
    }

    private void processInput() {
        // A flush can change the channel's writability, which calls this method again.
        if (isProcessing) {
            return;
        }
        isProcessing = true;
        isShutdownRequested |= isLastTransaction && input.isReadable() && isBetweenTransactions();
        if ((isShutdownRequested || context.source().isCpuStarved())
                && state != State.COMMITTING
                && state != State.CLOSED) {
            closeWithReply(isShutdownRequested ? Reply.SHUTTING_DOWN : Reply.CONNECTION_SHED);
        }
        boolean needsInput = false;
        while (state == State.READY && channel.isWritable() && !needsInput) {
            needsInput = !session.consumeInput(input);
        }
        if ((isInputShutDown && needsInput && state == State.READY) || input.readableBytes() > MAX_INPUT_BYTES) {
            closeChannel();
        }
        if (!input.isReadable() || state == State.CLOSED) {
            replaceInput(Unpooled.EMPTY_BUFFER);
        } else if (input.readableBytes() < input.capacity() / 4) {
            // A few pipelined commands must not retain a whole receive buffer.
            replaceInput(input.copy());
        }
        // A read after the end of the input would close the channel before the last replies.
        channel.config().setAutoRead(!isInputShutDown && input.readableBytes() < READ_AHEAD_BYTES);
        isProcessing = false;
        flushReplies();
    }

    private void replaceInput(ByteBuf replacement) {
        input.release();
        input = replacement;
    }

    private void flushReplies() {
        ByteBuf buffer = replies;
        if (buffer != null) {
            replies = null;
            channel.writeAndFlush(buffer, channel.voidPromise());
        }
    }

    private void closeAfterFailure(Throwable failure) {
        // Resets and TLS errors are the client's, and too frequent to log.
        if (!(failure instanceof IOException || failure.getCause() instanceof IOException)) {
            LOGGER.warn("Closing an SMTP connection after an unexpected failure", failure);
        }
        closeChannel();
    }

    private void closeChannel() {
        state = State.CLOSED;
        flushReplies();
        channel.close();
    }
}
