package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.mail.MailGraph;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.events.MailEventLog;
import io.stageflow.mail.net.IpRange;
import io.stageflow.mail.net.ProxyProtocol;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.search.IndexedMailSearch;
import io.stageflow.mail.search.MailSearch;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves the mailboxes of the mail graph over IMAP, or their scripts over ManageSieve. {@link #start} and
 * {@link #close} block.
 */
public final class ImapServer implements AutoCloseable {
    private static final String TOO_MANY_CONNECTIONS_TEXT = "[UNAVAILABLE] Too many connections";
    private static final int MAX_ACCEPTS_PER_ITERATION = 16;
    private static final int MAX_READ_BYTES = 32 * 1024;

    /**
     * Otherwise each stalled client holds megabytes of the kernel's TCP memory, whose exhaustion stalls every socket.
     */
    private static final long MAX_UNSENT_BYTES = 256 * 1024;

    /** Refused connections count toward no limit, and each may take 10 s for its handshake. */
    private static final int MAX_TLS_REFUSAL_COUNT = 32;

    private final Semaphore tlsRefusalPermits = new Semaphore(MAX_TLS_REFUSAL_COUNT);
    private final ImapContext context;
    private final ImapResources resources;
    private final EventLoopGroup eventLoops;
    /** The listening socket and all connections. */
    private final ChannelGroup channels;

    private volatile InetSocketAddress localAddress;

    /**
     * Creates the server. {@code eventLoops} use epoll. STARTTLS is offered while {@code tlsContext} returns a context.
     */
    public ImapServer(
            ImapSettings settings,
            ImapResources resources,
            LoginThrottle loginThrottle,
            MailEventLog events,
            EventLoopGroup eventLoops,
            GraphRuntime<Envelope> runtime,
            UserDirectory directory,
            Supplier<@Nullable SslContext> tlsContext,
            Metrics metrics) {
        MailSearch search = new IndexedMailSearch(
                runtime.getDeferredClient(MailGraph.INDEX_STAGE), CachingBody.wrapReader(runtime.getBodyReader()));
        this.context = new ImapContext(settings, runtime, directory, tlsContext, search, loginThrottle, events);
        this.resources = resources;
        this.eventLoops = eventLoops;
        this.channels = new DefaultChannelGroup(eventLoops.next(), true);
        this.localAddress = settings.listenAddress();
        String[] labels = {"listener", !isImap() ? "managesieve" : settings.usesImplicitTls() ? "imaps" : "imap"};
        metrics.registerGauge("imap_open_connections", "Open IMAP connections", this::getConnectionCount, labels);
    }

    public void start() throws IOException {
        if (context.settings().usesImplicitTls() && context.tlsContext().get() == null) {
            throw new IOException("IMAP with implicit TLS needs a certificate");
        }
        ChannelFuture bound = new ServerBootstrap()
                .group(eventLoops)
                .channel(EpollServerSocketChannel.class)
                // By default, an epoll listener accepts one connection per iteration, which may take a slow node a
                // second.
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator()
                                .respectMaybeMoreData(false)
                                .maxMessagesPerRead(MAX_ACCEPTS_PER_ITERATION))
                .childOption(
                        ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(64, 2048, MAX_READ_BYTES))
                .childOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES)
                .childOption(ChannelOption.AUTO_READ, false)
                .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        admitConnection(channel);
                    }
                })
                .bind(localAddress)
                .awaitUninterruptibly();
        if (!bound.isSuccess()) {
            throw new BindException("cannot listen for %s on %s: %s"
                    .formatted(
                            isImap() ? "IMAP" : "ManageSieve",
                            NetUtil.toSocketAddressString(localAddress),
                            bound.cause().getMessage()));
        }
        channels.add(bound.channel());
        localAddress = (InetSocketAddress) bound.channel().localAddress();
    }

    public InetSocketAddress getLocalAddress() {
        return localAddress;
    }

    /** Ends each session with BYE. A running command has {@code TERMINATION_TIMEOUT_SECONDS} to finish. */
    @Override
    public void close() {
        for (Channel channel : channels) {
            ImapConnection connection = channel.pipeline().get(ImapConnection.class);
            if (connection == null) {
                channel.close();
            } else {
                connection.terminateSession("[UNAVAILABLE] The server is shutting down");
            }
        }
        channels.newCloseFuture().awaitUninterruptibly(ImapConnection.TERMINATION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        channels.close().awaitUninterruptibly();
    }

    int getConnectionCount() {
        return Math.max(0, channels.size() - 1);
    }

    private void admitConnection(SocketChannel channel) {
        if (context.runtime().getSource().isCpuStarved()) {
            refuseConnection(channel, /* mayStartTls= */ false, ImapSession.STARVED_TEXT);
            return;
        }
        ConnectionLease lease = new ConnectionLease(resources.connections);
        channel.closeFuture().addListener(_ -> lease.close());
        InetAddress peerAddress = channel.remoteAddress().getAddress();
        channels.add(channel);
        IpRange peer = IpRange.fromAddress(peerAddress);
        if (!IpRange.isInAnyRange(context.settings().loadBalancers(), peer.high(), peer.low())) {
            admitClient(channel, lease, peerAddress);
        } else if (lease.assignOwner(ImapResources.formatAddressOwner(peerAddress))) {
            ProxyProtocol.readHeader(channel, clientAddress -> admitClient(channel, lease, clientAddress));
        } else {
            refuseConnection(channel, /* mayStartTls= */ false, TOO_MANY_CONNECTIONS_TEXT);
        }
    }

    private void admitClient(SocketChannel channel, ConnectionLease lease, InetAddress address) {
        if (lease.assignOwner(ImapResources.formatAddressOwner(address))) {
            startSession(channel, lease, address);
        } else {
            refuseConnection(channel, /* mayStartTls= */ true, TOO_MANY_CONNECTIONS_TEXT);
        }
    }

    /** A client of implicit TLS can read the response only after a handshake. Without one, it gets no response. */
    private void refuseConnection(SocketChannel channel, boolean mayStartTls, String text) {
        if (context.settings().usesImplicitTls()) {
            if (!mayStartTls || !tlsRefusalPermits.tryAcquire()) {
                channel.close();
                return;
            }
            channel.closeFuture().addListener(_ -> tlsRefusalPermits.release());
            channel.pipeline()
                    .addLast(
                            Objects.requireNonNull(context.tlsContext().get()).newHandler(channel.alloc()),
                            new ChannelInboundHandlerAdapter() {
                                @Override
                                public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
                                    channel.close();
                                }
                            });
        }
        String response = isImap() ? "* BYE " + text + "\r\n" : ManageSieveSyntax.convertResponse("BYE " + text);
        channel.writeAndFlush(Unpooled.copiedBuffer(response, UTF_8)).addListener(ChannelFutureListener.CLOSE);
    }

    private void startSession(SocketChannel channel, ConnectionLease lease, InetAddress clientAddress) {
        ImapConnection connection = new ImapConnection(channel, clientAddress, resources, lease);
        channel.pipeline().addLast(connection);
        Thread.ofVirtual()
                .name("imap-session")
                .start(isImap() ? new ImapSession(context, connection) : new ManageSieveSession(context, connection));
    }

    private boolean isImap() {
        return context.settings().protocol() == ImapSettings.Protocol.IMAP;
    }
}
