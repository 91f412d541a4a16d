package io.stageflow.cluster.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.stageflow.cluster.io.PeerDirectory;
import io.stageflow.cluster.io.Transport;
import io.stageflow.cluster.transport.proto.Refusal;
import io.stageflow.core.metrics.Metrics;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The production {@link Transport}. Connections open at the first frame and end with their threads. Owned by the event
 * loop, except where stated.
 */
public final class NettyTransport implements Transport {
    static final int MIN_BULK_FRAME_SIZE_BYTES = 256 << 10;
    private static final int MAX_ACCEPTS_PER_ITERATION = 64;

    private static final Logger LOGGER = LoggerFactory.getLogger(NettyTransport.class);

    /** One connection may hold this fraction of the node's backlog, so that a few paused peers cannot fill it. */
    private static final int CONNECTION_BACKLOG_DIVISOR = 8;

    /** A connection may hold this much even while the node's backlog is full, so that heartbeats pass. */
    private static final int RESERVED_BACKLOG_BYTES = 16 << 10;

    /** Closes a connection with unacknowledged data, before TCP's backoff can outlast a network partition. */
    private static final int TCP_USER_TIMEOUT_MILLIS = 5000;

    private static final long RECONNECT_DELAY_NANOS = Duration.ofMillis(100).toNanos();
    private static final long REJECTION_LOG_INTERVAL_NANOS =
            Duration.ofSeconds(10).toNanos();

    /** The connections to one peer for one class of frame size. There are two only if both nodes connected at once. */
    final class Route {
        final int nodeId;
        final boolean isBulk;
        private @Nullable PeerConnection outbound;
        private @Nullable PeerConnection inbound;
        private long nextConnectNanos = eventLoop.getNanoTime();

        private Route(int nodeId, boolean isBulk) {
            this.nodeId = nodeId;
            this.isBulk = isBulk;
        }

        void removeConnection(PeerConnection connection) {
            if (connection.equals(outbound)) {
                outbound = null;
                nextConnectNanos = eventLoop.getNanoTime() + RECONNECT_DELAY_NANOS;
            } else if (connection.equals(inbound)) {
                inbound = null;
            }
            disconnectCount++;
            if (receiver != null) {
                receiver.onDisconnect(nodeId);
            }
        }

        /**
         * Both nodes prefer the connection that the lower node id opened, so that responses carry TCP's
         * acknowledgments.
         */
        private @Nullable PeerConnection selectConnection() {
            if (inbound != null && (outbound == null || !outbound.isHandshakeComplete() || nodeId < config.nodeId())) {
                return inbound;
            }
            if (outbound == null && eventLoop.getNanoTime() - nextConnectNanos >= 0) {
                outbound = openConnection(nodeId, this);
                nextConnectNanos = eventLoop.getNanoTime() + RECONNECT_DELAY_NANOS;
            }
            return outbound;
        }
    }

    final NettyEventLoop eventLoop;
    final TransportConfig config;
    final long processId = new SecureRandom().nextLong();
    final PeerVerifier verifier = new PeerVerifier(this::probeAddress);
    final Set<PeerConnection> connections = new HashSet<>();
    private final Int2ObjectMap<Route> routes = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<Route> bulkRoutes = new Int2ObjectOpenHashMap<>();
    private final ArrayDeque<PeerConnection> unflushedConnections = new ArrayDeque<>();
    private final EventLoopGroup socketLoops;
    private final AtomicLong backlogBytes = new AtomicLong();
    private @Nullable Receiver receiver;
    private long nextRejectionLogNanos;
    private long sentFrameCount;
    private long sentBytes;
    private long droppedFrameCount;
    private long flushCount;
    private long disconnectCount;
    private long rejectionCount;

    /** {@code socketLoops} run the system calls, TLS and framing. They may be the thread of {@code eventLoop}. */
    public NettyTransport(
            NettyEventLoop eventLoop, EventLoopGroup socketLoops, TransportConfig config, Metrics metrics) {
        this.socketLoops = socketLoops;
        this.eventLoop = eventLoop;
        this.config = config;
        this.nextRejectionLogNanos = eventLoop.getNanoTime();
        metrics.registerGauge("transport_backlog_bytes", "Buffers of unsent frames", backlogBytes::doubleValue);
        metrics.registerCounter("transport_sent_frames", "Frames queued for peers", () -> (double) sentFrameCount);
        metrics.registerCounter("transport_sent_bytes", "Bytes queued for peers", () -> (double) sentBytes);
        metrics.registerCounter("transport_dropped_frames", "Frames for a full backlog or an unreachable peer", () ->
                (double) droppedFrameCount);
        metrics.registerCounter(
                "transport_flushes", "Batches of frames written to a socket", () -> (double) flushCount);
        metrics.registerCounter(
                "transport_disconnects", "Connections that were refused or closed", () -> (double) disconnectCount);
        metrics.registerCounter(
                "transport_rejected_connections", "Connections with a wrong handshake, certificate or frame", () ->
                        (double) rejectionCount);
    }

    /**
     * Accepts peers on {@code address} and returns the bound address. Blocks, so it must be called from another thread.
     * Frames that arrive before {@link #setReceiver} are dropped.
     */
    public InetSocketAddress listen(InetSocketAddress address) throws IOException {
        ChannelFuture binding = createServerBootstrap(socketLoops)
                .childHandler(new ChannelInitializer<EpollSocketChannel>() {
                    @Override
                    protected void initChannel(EpollSocketChannel channel) {
                        configureSocket(channel);
                        if (config.tls() != null) {
                            channel.pipeline()
                                    .addLast(config.tls().get().serverContext().newHandler(channel.alloc()));
                        }
                        var _ = new PeerConnection(NettyTransport.this, channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "Cannot listen for peers on address=" + address + ": "
                            + binding.cause().getMessage(),
                    binding.cause());
        }
        return (InetSocketAddress) binding.channel().localAddress();
    }

    /** Without the allocator option, an epoll listener accepts one connection per iteration of its event loop. */
    public static ServerBootstrap createServerBootstrap(EventLoopGroup eventLoops) {
        return new ServerBootstrap()
                .group(eventLoops)
                .channel(EpollServerSocketChannel.class)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator()
                                .respectMaybeMoreData(false)
                                .maxMessagesPerRead(MAX_ACCEPTS_PER_ITERATION));
    }

    /** Parses {@code host:port} without resolving the host. */
    public static InetSocketAddress parseAddress(String address) {
        if (!address.matches("(\\[[0-9A-Fa-f:.]+]|[\\w.-]+):[0-9]{1,5}")) {
            throw new IllegalArgumentException("expected host:port, with an IPv6 address in brackets");
        }
        int separatorIndex = address.lastIndexOf(':');
        return InetSocketAddress.createUnresolved(
                address.substring(0, separatorIndex), Integer.parseInt(address.substring(separatorIndex + 1)));
    }

    @Override
    public void setReceiver(Receiver receiver) {
        this.receiver = receiver;
    }

    @Override
    public void setPeers(PeerDirectory peers) {
        PeerDirectory previous = verifier.getPeers();
        verifier.setPeers(peers);
        connections.forEach(connection -> connection.revokeUnless(nodeId -> peers.keepsMember(previous, nodeId)));
    }

    @Override
    public boolean send(int nodeId, Frame frame) {
        long sizeBytes = FrameCodec.computeSizeBytes(frame);
        if (sizeBytes > FrameCodec.MAX_FRAME_SIZE_BYTES) {
            throw new IllegalArgumentException("frame has sizeBytes=%d, above the limit of %d"
                    .formatted(sizeBytes, FrameCodec.MAX_FRAME_SIZE_BYTES));
        }
        PeerConnection connection =
                getRoute(nodeId, sizeBytes >= MIN_BULK_FRAME_SIZE_BYTES).selectConnection();
        if (connection == null || !hasCapacity(connection, sizeBytes)) {
            droppedFrameCount++;
            return false;
        }
        connection.queueFrame(frame, (int) sizeBytes);
        sentFrameCount++;
        sentBytes += sizeBytes;
        return true;
    }

    void deliverFrame(int senderNodeId, Frame frame) {
        if (receiver != null) {
            receiver.onFrame(senderNodeId, frame);
        }
    }

    /** Thread-safe. */
    void addBacklog(long deltaBytes) {
        backlogBytes.addAndGet(deltaBytes);
    }

    void scheduleFlush(PeerConnection connection) {
        if (unflushedConnections.isEmpty()) {
            eventLoop.executeAfterIteration(this::flushConnections);
        }
        unflushedConnections.add(connection);
    }

    /** Registers an accepted connection. An earlier one from the same peer is dead, or the peer would have used it. */
    Route adoptConnection(PeerConnection connection, int nodeId, boolean isBulk) {
        Route route = getRoute(nodeId, isBulk);
        PeerConnection previousConnection = route.inbound;
        route.inbound = connection;
        if (previousConnection != null) {
            previousConnection.close();
        }
        return route;
    }

    /** Records who answered at the address of {@code nodeId}, and ends the connections of its predecessor. */
    void recordProcess(int nodeId, PeerVerifier.ProcessIdentity process) {
        if (verifier.recordProcess(nodeId, process)) {
            connections.forEach(PeerConnection::revokeIfSuperseded);
        }
    }

    void reportRefusal(Refusal.Kind kind, String reason) {
        if (receiver != null && kind == Refusal.Kind.EXCLUDED_NODE) {
            receiver.onExclusion();
        } else if (receiver != null && kind == Refusal.Kind.DUPLICATE_PROCESS) {
            receiver.onDuplicateProcess(reason);
        }
    }

    void reportRejection(SocketAddress remoteAddress, Throwable cause) {
        rejectionCount++;
        if (eventLoop.getNanoTime() - nextRejectionLogNanos >= 0) {
            nextRejectionLogNanos = eventLoop.getNanoTime() + REJECTION_LOG_INTERVAL_NANOS;
            LOGGER.warn("Closed the connection with address={}: {}", remoteAddress, cause.getMessage());
        }
    }

    /** A bound may be exceeded by one frame, so that no frame is too large to be sent. */
    private boolean hasCapacity(PeerConnection connection, long sizeBytes) {
        return connection.getBacklogBytes() + sizeBytes <= RESERVED_BACKLOG_BYTES
                || (backlogBytes.get() < config.maxBacklogBytes()
                        && connection.getBacklogBytes() < config.maxBacklogBytes() / CONNECTION_BACKLOG_DIVISOR);
    }

    private Route getRoute(int nodeId, boolean isBulk) {
        return (isBulk ? bulkRoutes : routes).computeIfAbsent(nodeId, _ -> new Route(nodeId, isBulk));
    }

    private void flushConnections() {
        while (!unflushedConnections.isEmpty()) {
            flushCount++;
            unflushedConnections.remove().flush();
        }
    }

    private CompletableFuture<Optional<PeerVerifier.ProcessIdentity>> probeAddress(int nodeId) {
        PeerConnection probe = openConnection(nodeId, null);
        return probe == null ? CompletableFuture.completedFuture(Optional.empty()) : probe.getAnsweringProcess();
    }

    /**
     * Without {@code route}, the connection is a probe. Returns null if the node has no address, or the process has no
     * file descriptor left.
     */
    private @Nullable PeerConnection openConnection(int nodeId, @Nullable Route route) {
        String addressText = verifier.getPeers().addresses().get(nodeId);
        if (addressText == null) {
            return null;
        }
        InetSocketAddress address = parseAddress(addressText);
        EpollSocketChannel channel;
        try {
            channel = new EpollSocketChannel();
        } catch (ChannelException exception) {
            reportRejection(address, exception);
            return null;
        }
        configureSocket(channel);
        if (config.tls() != null) {
            channel.pipeline()
                    .addLast(config.tls()
                            .get()
                            .clientContext()
                            .newHandler(channel.alloc(), address.getHostString(), address.getPort()));
        }
        PeerConnection connection = new PeerConnection(this, channel);
        connection.startHandshake(nodeId, route);
        socketLoops.register(channel);
        // Name resolution blocks, so it must not run on the event loop.
        Thread.ofVirtual()
                .name("peer-resolver")
                .start(() -> channel.connect(new InetSocketAddress(address.getHostString(), address.getPort()))
                        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE));
        return connection;
    }

    private static void configureSocket(EpollSocketChannel channel) {
        channel.config()
                .setTcpNoDelay(true)
                .setKeepAlive(true)
                .setTcpUserTimeout(TCP_USER_TIMEOUT_MILLIS)
                .setConnectTimeoutMillis(TCP_USER_TIMEOUT_MILLIS)
                .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(64 << 10, 64 << 10, 256 << 10));
    }
}
