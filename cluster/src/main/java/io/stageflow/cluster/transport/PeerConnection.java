package io.stageflow.cluster.transport;

import io.netty.channel.Channel;
import io.netty.handler.codec.DecoderException;
import io.stageflow.cluster.io.Transport;
import io.stageflow.cluster.transport.PeerVerifier.ProcessIdentity;
import io.stageflow.cluster.transport.proto.Refusal;
import io.stageflow.cluster.transport.proto.TransportHandshake;
import io.stageflow.core.scheduler.EventLoop;
import java.io.IOException;
import java.net.ProtocolException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One TCP connection, which carries frames in both directions. Owned by the event loop. */
final class PeerConnection implements FrameSocket.Listener {
    private enum State {
        /** Accepted; the peer's handshake has not arrived. */
        AWAITING_HANDSHAKE,
        /** Opened by this node; the peer's handshake has not arrived. */
        AWAITING_REPLY,
        /** Accepted; input waits for the {@link PeerVerifier}. */
        VERIFYING,
        ESTABLISHED,
        /** The peer closes when it has read the reply. Closing first could reset the connection and lose the reply. */
        DISCARDING,
        CLOSED
    }

    private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);

    private final NettyTransport transport;
    private final Channel channel;
    private final FrameSocket socket;
    private final AtomicLong backlogBytes = new AtomicLong();
    private final EventLoop.Timer handshakeTimer;
    private final CompletableFuture<Optional<ProcessIdentity>> answeringProcess = new CompletableFuture<>();

    /** Null on an accepted connection until it is established, and on a probe. */
    private NettyTransport.@Nullable Route route;

    private State state = State.AWAITING_HANDSHAKE;
    private int peerNodeId;
    private long peerProcessId;
    private @Nullable X509Certificate peerCertificate;
    private List<FrameSocket.FrameBatch> unflushedBatches = new ArrayList<>();

    /** Adds itself to the pipeline of {@code channel}. May be called on the thread of that channel. */
    PeerConnection(NettyTransport transport, Channel channel) {
        this.transport = transport;
        this.channel = channel;
        this.handshakeTimer = transport.eventLoop.schedule(HANDSHAKE_TIMEOUT.toNanos(), this::close);
        this.socket = new FrameSocket(transport.eventLoop, channel, this);
        transport.eventLoop.runOnLoop(() -> transport.connections.add(this));
        channel.pipeline().addLast(socket);
    }

    /** Makes this the connecting side. Without {@code route}, the connection closes after the handshake. */
    void startHandshake(int nodeId, NettyTransport.@Nullable Route route) {
        this.route = route;
        peerNodeId = nodeId;
        state = State.AWAITING_REPLY;
        queueHandshake(createHandshake().setIsProbe(route == null).setIsBulk(route != null && route.isBulk));
    }

    /** Returns the process that replied to {@link #startHandshake}, or empty if the connection closed before that. */
    CompletableFuture<Optional<ProcessIdentity>> getAnsweringProcess() {
        return answeringProcess;
    }

    long getBacklogBytes() {
        return backlogBytes.get();
    }

    boolean isHandshakeComplete() {
        return state == State.ESTABLISHED;
    }

    void queueFrame(Transport.Frame frame, int sizeBytes) {
        if (unflushedBatches.isEmpty()) {
            transport.scheduleFlush(this);
        }
        if (unflushedBatches.isEmpty() || !unflushedBatches.getLast().tryAddFrame(frame, sizeBytes)) {
            unflushedBatches.add(new FrameSocket.FrameBatch(frame, sizeBytes));
            addBacklog(unflushedBatches.getLast().capacityBytes);
        }
    }

    void flush() {
        if (channel.isActive() && state != State.CLOSED) {
            List<FrameSocket.FrameBatch> batches = unflushedBatches;
            unflushedBatches = new ArrayList<>();
            socket.writeBatches(batches, capacityBytes -> addBacklog(-capacityBytes));
        }
    }

    void close() {
        state = State.CLOSED;
        channel.close();
    }

    void revokeUnless(IntPredicate isPeerValid) {
        if (state != State.AWAITING_HANDSHAKE && state != State.DISCARDING && !isPeerValid.test(peerNodeId)) {
            revoke();
        }
    }

    void revokeIfSuperseded() {
        if (state == State.ESTABLISHED && transport.verifier.isSuperseded(peerNodeId, peerProcessId)) {
            revoke();
        }
    }

    /** Stops all frames at once. The disconnect is a later task, so that it does not re-enter the caller. */
    private void revoke() {
        state = State.CLOSED;
        transport.eventLoop.execute(this::close);
    }

    @Override
    public void onActive() {
        flush();
    }

    @Override
    public void onFirstFrame(Transport.Frame frame, @Nullable X509Certificate certificate) {
        peerCertificate = certificate;
        try {
            if (state == State.AWAITING_REPLY) {
                receiveReply(TransportHandshake.parseFrom(frame.header()));
            } else if (state == State.AWAITING_HANDSHAKE) {
                receiveHandshake(TransportHandshake.parseFrom(frame.header()));
            }
        } catch (IOException failure) {
            onFailure(failure);
        }
    }

    @Override
    public void onFrame(Transport.Frame frame) {
        if (state == State.ESTABLISHED) {
            transport.deliverFrame(peerNodeId, frame);
        }
    }

    @Override
    public void onFailure(Throwable cause) {
        if (cause instanceof ProtocolException || cause instanceof DecoderException) {
            transport.reportRejection(channel.remoteAddress(), cause);
        } else if (!(cause instanceof IOException)) {
            transport.eventLoop.reportDefect(cause);
        }
        close();
    }

    private void receiveHandshake(TransportHandshake handshake) {
        peerNodeId = handshake.getSenderNodeId();
        peerProcessId = handshake.getProcessId();
        try {
            checkHandshake(handshake);
            state = handshake.getIsProbe() ? State.DISCARDING : State.VERIFYING;
        } catch (ProtocolException mismatch) {
            // The peer finds the same mismatch in the reply, so that both sides log it.
            transport.reportRejection(channel.remoteAddress(), mismatch);
            state = State.DISCARDING;
        }
        if (state == State.DISCARDING) {
            socket.discardInput();
            queueHandshake(createHandshake());
            return;
        }
        var _ = transport
                .verifier
                .verifySender(peerNodeId, getPeerIdentity())
                .thenAccept(
                        refusal -> transport.eventLoop.execute(() -> endVerification(refusal, handshake.getIsBulk())));
    }

    private void endVerification(Optional<Refusal> refusal, boolean isBulk) {
        if (state != State.VERIFYING) {
            return;
        }
        if (refusal.isPresent()) {
            state = State.DISCARDING;
            socket.discardInput();
            queueHandshake(createHandshake().setRefusal(refusal.get()));
            transport.reportRejection(
                    channel.remoteAddress(), new ProtocolException(refusal.get().getReason()));
        } else if (transport.verifier.isSuperseded(peerNodeId, peerProcessId)) {
            revoke();
        } else {
            queueHandshake(createHandshake());
            establish();
            route = transport.adoptConnection(this, peerNodeId, isBulk);
        }
    }

    private void receiveReply(TransportHandshake reply) throws IOException {
        checkHandshake(reply);
        checkField("senderNodeId", reply.getSenderNodeId(), peerNodeId);
        if (reply.hasRefusal()) {
            String reason = "refused by nodeId=%d: %s"
                    .formatted(peerNodeId, escapeText(reply.getRefusal().getReason()));
            transport.reportRefusal(reply.getRefusal().getKind(), reason);
            throw new ProtocolException(reason);
        }
        peerProcessId = reply.getProcessId();
        transport.recordProcess(peerNodeId, getPeerIdentity());
        answeringProcess.complete(Optional.of(getPeerIdentity()));
        if (route == null) {
            revoke();
        } else {
            establish();
        }
    }

    private void establish() {
        handshakeTimer.cancel();
        state = State.ESTABLISHED;
        socket.startReading();
    }

    private ProcessIdentity getPeerIdentity() {
        return new ProcessIdentity(peerProcessId, peerCertificate);
    }

    private void checkHandshake(TransportHandshake handshake) throws ProtocolException {
        ProtocolVersions.selectVersions(transport.verifier.getPeers()).negotiateVersion(handshake);
        checkField("clusterId", handshake.getClusterId(), transport.config.clusterId());
        checkField("targetNodeId", handshake.getTargetNodeId(), transport.config.nodeId());
        if (!transport
                .verifier
                .getPeers()
                .isSameCluster(handshake.hasCreationId() ? handshake.getCreationId() : null)) {
            throw new ProtocolException("nodeId=%d belongs to a cluster that was created separately with clusterId=%s"
                    .formatted(handshake.getSenderNodeId(), transport.config.clusterId()));
        }
    }

    private static void checkField(String name, Object actual, Object expected) throws ProtocolException {
        if (!actual.equals(expected)) {
            throw new ProtocolException(
                    "the peer sent %s=%s, expected %s".formatted(name, escapeText(actual), expected));
        }
    }

    private static String escapeText(Object value) {
        return value.toString().replaceAll("\\p{Cntrl}", "?");
    }

    private TransportHandshake.Builder createHandshake() {
        TransportHandshake.Builder handshake = ProtocolVersions.selectVersions(transport.verifier.getPeers())
                .createHandshake()
                .setClusterId(transport.config.clusterId())
                .setSenderNodeId(transport.config.nodeId())
                .setTargetNodeId(peerNodeId)
                .setProcessId(transport.processId);
        Long creationId = transport.verifier.getPeers().creationId();
        return creationId == null ? handshake : handshake.setCreationId(creationId);
    }

    private void queueHandshake(TransportHandshake.Builder handshake) {
        Transport.Frame frame = new Transport.Frame(handshake.build().toByteArray(), List.of());
        queueFrame(frame, (int) FrameCodec.computeSizeBytes(frame));
    }

    /** Thread-safe. */
    private void addBacklog(long deltaBytes) {
        backlogBytes.addAndGet(deltaBytes);
        transport.addBacklog(deltaBytes);
    }

    @Override
    public void onClose() {
        state = State.CLOSED;
        transport.connections.remove(this);
        answeringProcess.complete(Optional.empty());
        handshakeTimer.cancel();
        unflushedBatches.forEach(batch -> addBacklog(-batch.capacityBytes));
        unflushedBatches.clear();
        if (route != null) {
            route.removeConnection(this);
        }
    }
}
