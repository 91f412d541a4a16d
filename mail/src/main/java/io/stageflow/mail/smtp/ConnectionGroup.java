package io.stageflow.mail.smtp;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.epoll.EpollSocketChannel;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.mail.net.IpRange;
import io.stageflow.mail.net.ProxyProtocol;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.sender.SenderAdmission;
import io.stageflow.mail.sender.WaitingMessages;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * The connections of one event loop: turns admitted sockets into channels, and runs their timeouts and shutdown. Only
 * {@link #handleSocket} runs on the accept thread.
 */
final class ConnectionGroup implements Acceptor.SocketHandler {
    /** Most messages arrive in one read. Few reads per event keep a large message from delaying other connections. */
    private static final RecvByteBufAllocator RECEIVE_BUFFERS =
            new FixedRecvByteBufAllocator(64 * 1024).maxMessagesPerRead(4);

    private static final int MAX_UNIDENTIFIED_CHANNEL_COUNT = 2048;

    private final EventLoop eventLoop;
    private final SessionContext context;
    private final SenderAdmission admission;
    private final WaitingMessages waitingMessages;
    private final Set<SmtpConnection> connections = new HashSet<>();
    private final Future<?> timeoutCheck;
    private final CompletableFuture<Void> drained = new CompletableFuture<>();
    /** Connections from a load balancer whose PROXY header has not arrived. */
    private final AtomicInteger unidentifiedChannelCount = new AtomicInteger();

    private boolean isClosing;

    ConnectionGroup(EventLoop eventLoop, SessionContext context) {
        this.eventLoop = eventLoop;
        this.context = context;
        this.waitingMessages = new WaitingMessages(context.source(), System::nanoTime, (delayNanos, task) -> {
            var _ = eventLoop.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
        });
        this.admission = context.admission();
        this.timeoutCheck = eventLoop.scheduleWithFixedDelay(
                () -> List.copyOf(connections).forEach(SmtpConnection::checkTimeouts), 1, 1, TimeUnit.SECONDS);
    }

    boolean isLmtp() {
        return context.isLmtp();
    }

    @Override
    public boolean handleSocket(int descriptor, long addressHigh, long addressLow) {
        if (context.source().isCpuStarved()) {
            // The sender's history and the event log would cost a third more.
            countRefusal(SocketRefuser.BUSY).refuseSocket(descriptor);
            return false;
        }
        if (IpRange.isInAnyRange(context.settings().loadBalancers(), addressHigh, addressLow)) {
            return handleProxiedSocket(descriptor, addressHigh, addressLow);
        }
        SenderAdmission.Decision decision = admission.admitConnection(addressHigh, addressLow);
        if (!(decision instanceof SenderAdmission.Permit permit)) {
            countRefusal(decision, addressHigh, addressLow).refuseSocket(descriptor);
            return false;
        }
        // The client counts as load while it waits for the event loop.
        SourceSession<Envelope> sourceSession = openSourceSession();
        eventLoop.execute(() -> openSocket(descriptor, permit, sourceSession));
        return true;
    }

    private SourceSession<Envelope> openSourceSession() {
        SourceSession<Envelope> sourceSession = context.source().openSession();
        sourceSession.setRequestExpected(true);
        return sourceSession;
    }

    private void openSocket(int descriptor, SenderAdmission.Permit permit, SourceSession<Envelope> sourceSession) {
        EpollSocketChannel channel = registerChannel(descriptor);
        InetSocketAddress peer = channel.remoteAddress();
        if (peer == null || !channel.isRegistered()) {
            // The client reset the connection while it was in the listen backlog.
            sourceSession.setRequestExpected(false);
            permit.releaseConnection();
            channel.close();
        } else {
            openConnection(channel, peer.getAddress(), permit, sourceSession);
        }
    }

    /** Applies {@code action} to each connection, and returns a future that completes when all are closed. */
    CompletableFuture<Void> closeConnections(Consumer<SmtpConnection> action) {
        isClosing = true;
        List.copyOf(connections).forEach(action);
        checkDrained();
        return drained;
    }

    private boolean handleProxiedSocket(int descriptor, long addressHigh, long addressLow) {
        if (unidentifiedChannelCount.get() >= MAX_UNIDENTIFIED_CHANNEL_COUNT) {
            countRefusal(SenderAdmission.Refusal.BUSY, addressHigh, addressLow).refuseSocket(descriptor);
            return false;
        }
        unidentifiedChannelCount.incrementAndGet();
        eventLoop.execute(() -> readProxyHeader(registerChannel(descriptor)));
        return true;
    }

    private void readProxyHeader(Channel channel) {
        ChannelFutureListener closeListener = _ -> unidentifiedChannelCount.decrementAndGet();
        channel.closeFuture().addListener(closeListener);
        ProxyProtocol.readHeader(channel, clientAddress -> {
            channel.closeFuture().removeListener(closeListener);
            unidentifiedChannelCount.decrementAndGet();
            admitProxiedClient(channel, clientAddress);
        });
    }

    private void admitProxiedClient(Channel channel, InetAddress clientAddress) {
        IpRange address = IpRange.fromAddress(clientAddress);
        SenderAdmission.Decision decision =
                isClosing ? SenderAdmission.Refusal.BUSY : admission.admitConnection(address.high(), address.low());
        if (decision instanceof SenderAdmission.Permit permit) {
            openConnection(channel, clientAddress, permit, openSourceSession());
        } else {
            channel.writeAndFlush(ByteBufUtil.writeAscii(
                    channel.alloc(),
                    countRefusal(decision, address.high(), address.low())
                            .getReply()
                            .getLine()));
            channel.close();
        }
    }

    private SocketRefuser countRefusal(SenderAdmission.Decision decision, long addressHigh, long addressLow) {
        SocketRefuser refuser =
                decision == SenderAdmission.Refusal.BLOCKED ? SocketRefuser.BLOCKED : SocketRefuser.BUSY;
        context.events()
                .recordRefusedConnection(
                        addressHigh, addressLow, refuser.getReply().getLine());
        return countRefusal(refuser);
    }

    private SocketRefuser countRefusal(SocketRefuser refuser) {
        context.metrics().countReply(refuser.getReply());
        context.metrics().refusedAttempts.increment();
        return refuser;
    }

    private EpollSocketChannel registerChannel(int descriptor) {
        EpollSocketChannel channel = new EpollSocketChannel(descriptor);
        channel.config().setAllowHalfClosure(true).setRecvByteBufAllocator(RECEIVE_BUFFERS);
        eventLoop.register(channel);
        return channel;
    }

    private void openConnection(
            Channel channel,
            InetAddress clientAddress,
            SenderAdmission.Permit permit,
            SourceSession<Envelope> sourceSession) {
        SmtpConnection connection =
                new SmtpConnection(context, channel, clientAddress, permit, sourceSession, waitingMessages);
        connections.add(connection);
        channel.pipeline().addLast("smtp", connection);
        channel.closeFuture().addListener(_ -> {
            connections.remove(connection);
            checkDrained();
        });
    }

    private void checkDrained() {
        if (connections.isEmpty() && isClosing) {
            timeoutCheck.cancel(false);
            drained.complete(null);
        }
    }
}
