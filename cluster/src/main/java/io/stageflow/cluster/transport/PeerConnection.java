package io.stageflow.cluster.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.stageflow.cluster.io.Transport;
import io.stageflow.cluster.transport.proto.TransportHandshake;
import io.stageflow.core.scheduler.EventLoop;
import java.io.IOException;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One TCP connection, which carries frames in both directions. Owned by the event loop. */
final class PeerConnection extends ChannelInboundHandlerAdapter {
    private static final int PROTOCOL_VERSION = 4;
    private static final int MIN_BUFFER_SIZE_BYTES = 4096;
    private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);

    private final NettyTransport transport;
    private final Channel channel;
    private final FrameCodec codec = new FrameCodec();
    private final ArrayDeque<ByteBuf> unflushedBuffers = new ArrayDeque<>();
    private final EventLoop.Timer handshakeTimer;

    /** Null on an accepted connection until its handshake arrives. */
    private NettyTransport.@Nullable Route route;

    private boolean isHandshakeComplete;
    private long backlogBytes;

    PeerConnection(NettyTransport transport, Channel channel, NettyTransport.@Nullable Route route) {
        this.transport = transport;
        this.channel = channel;
        this.route = route;
        this.handshakeTimer = transport.eventLoop.schedule(HANDSHAKE_TIMEOUT.toNanos(), this::close);
        if (route != null) {
            queueHandshake(route.nodeId, route.isBulk);
        }
        channel.closeFuture().addListener(_ -> transport.eventLoop.runTask(this::onClose));
    }

    long getBacklogBytes() {
        return backlogBytes;
    }

    boolean isHandshakeComplete() {
        return isHandshakeComplete;
    }

    void queueFrame(Transport.Frame frame, int sizeBytes) {
        if (unflushedBuffers.isEmpty()) {
            transport.scheduleFlush(this);
        }
        if (unflushedBuffers.isEmpty() || unflushedBuffers.getLast().writableBytes() < sizeBytes) {
            unflushedBuffers.add(channel.alloc().directBuffer(Math.max(sizeBytes, MIN_BUFFER_SIZE_BYTES)));
            addBacklog(unflushedBuffers.getLast().capacity());
        }
        FrameCodec.encodeFrame(frame, unflushedBuffers.getLast());
    }

    void flush() {
        if (!channel.isActive()) {
            return;
        }
        while (!unflushedBuffers.isEmpty()) {
            ByteBuf buffer = unflushedBuffers.remove();
            int capacityBytes = buffer.capacity();
            channel.write(buffer).addListener(_ -> addBacklog(-capacityBytes));
        }
        channel.flush();
    }

    void close() {
        channel.close();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        flush();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
        ByteBuf source = (ByteBuf) message;
        try {
            Transport.Frame frame;
            while (channel.isOpen() && (frame = codec.decodeFrame(source)) != null) {
                if (isHandshakeComplete) {
                    transport.deliverFrame(Objects.requireNonNull(route).nodeId, frame);
                } else {
                    completeHandshake(TransportHandshake.parseFrom(frame.header()));
                }
            }
        } finally {
            source.release();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof ProtocolException || cause instanceof DecoderException) {
            transport.reportRejection(channel.remoteAddress(), cause);
        } else if (!(cause instanceof IOException)) {
            transport.eventLoop.reportDefect(cause);
        }
        close();
    }

    private void completeHandshake(TransportHandshake handshake) throws ProtocolException {
        if (route == null) {
            // The reply precedes the check, so that both sides can log a mismatch.
            queueHandshake(handshake.getSenderNodeId(), handshake.getIsBulk());
            flush();
        }
        checkField("protocolVersion", handshake.getProtocolVersion(), PROTOCOL_VERSION);
        checkField("clusterId", handshake.getClusterId(), transport.config.clusterId());
        checkField("targetNodeId", handshake.getTargetNodeId(), transport.config.nodeId());
        if (route != null) {
            checkField("senderNodeId", handshake.getSenderNodeId(), route.nodeId);
        } else if (channel.isOpen()) {
            route = transport.adoptConnection(this, handshake.getSenderNodeId(), handshake.getIsBulk());
        }
        handshakeTimer.cancel();
        isHandshakeComplete = true;
    }

    private static void checkField(String name, Object actual, Object expected) throws ProtocolException {
        if (!actual.equals(expected)) {
            throw new ProtocolException("the peer sent %s=%s, expected %s"
                    .formatted(name, actual.toString().replaceAll("\\p{Cntrl}", "?"), expected));
        }
    }

    private void queueHandshake(int targetNodeId, boolean isBulk) {
        TransportHandshake handshake = TransportHandshake.newBuilder()
                .setProtocolVersion(PROTOCOL_VERSION)
                .setClusterId(transport.config.clusterId())
                .setSenderNodeId(transport.config.nodeId())
                .setTargetNodeId(targetNodeId)
                .setIsBulk(isBulk)
                .build();
        Transport.Frame frame = new Transport.Frame(handshake.toByteArray(), List.of());
        queueFrame(frame, (int) FrameCodec.computeSizeBytes(frame));
    }

    private void addBacklog(long deltaBytes) {
        backlogBytes += deltaBytes;
        transport.addBacklog(deltaBytes);
    }

    private void onClose() {
        handshakeTimer.cancel();
        while (!unflushedBuffers.isEmpty()) {
            addBacklog(-unflushedBuffers.element().capacity());
            unflushedBuffers.remove().release();
        }
        if (route != null) {
            route.removeConnection(this);
        }
    }
}
