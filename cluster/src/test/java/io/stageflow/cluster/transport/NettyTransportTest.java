package io.stageflow.cluster.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.stageflow.cluster.io.PeerDirectory;
import io.stageflow.cluster.io.Transport;
import io.stageflow.core.metrics.Metrics;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
@ParameterizedClass(name = "hasSocketThreads={0}")
@ValueSource(booleans = {false, true})
class NettyTransportTest {
    private static final long MAX_BACKLOG_BYTES = 64 << 20;

    @Parameter
    boolean hasSocketThreads;

    private final List<TestNode> nodes = new ArrayList<>();
    private final BlockingQueue<Throwable> defects = new LinkedBlockingQueue<>();

    private final class TestNode implements Transport.Receiver {
        final NettyEventLoop eventLoop = new NettyEventLoop("test-loop", defects::add);
        final EventLoopGroup socketLoops = hasSocketThreads
                ? new MultiThreadIoEventLoopGroup(2, EpollIoHandler.newFactory())
                : eventLoop.getNettyLoop();
        final BlockingQueue<Transport.Frame> frames = new LinkedBlockingQueue<>();
        final BlockingQueue<Integer> disconnectedNodeIds = new LinkedBlockingQueue<>();
        final BlockingQueue<String> refusals = new LinkedBlockingQueue<>();
        final Map<Integer, String> addresses = new HashMap<>();
        final Map<Integer, String> excludedAddresses = new HashMap<>();
        final NettyTransport transport;
        final int port;
        long creationId;
        boolean acceptsEarlierReleases = true;

        TestNode(String clusterId, int nodeId, TransportConfig.@Nullable Tls tls) throws IOException {
            transport = new NettyTransport(
                    eventLoop,
                    socketLoops,
                    new TransportConfig(clusterId, nodeId, MAX_BACKLOG_BYTES, tls == null ? null : () -> tls),
                    new Metrics());
            transport.setReceiver(this);
            port = transport
                    .listen(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
                    .getPort();
            nodes.add(this);
        }

        boolean sendFrame(int nodeId, int peerPort, Transport.Frame frame) {
            setPort(nodeId, peerPort);
            return CompletableFuture.supplyAsync(() -> transport.send(nodeId, frame), eventLoop)
                    .join();
        }

        void close() {
            eventLoop.close();
            socketLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        }

        void setPort(int nodeId, int peerPort) {
            addresses.put(nodeId, "localhost:" + peerPort);
            publishPeers();
        }

        void excludeNode(int nodeId, String address) {
            addresses.remove(nodeId);
            excludedAddresses.put(nodeId, address);
            publishPeers();
        }

        private void publishPeers() {
            PeerDirectory peers = new PeerDirectory(
                    creationId, Map.copyOf(addresses), Map.copyOf(excludedAddresses), acceptsEarlierReleases);
            CompletableFuture.runAsync(() -> transport.setPeers(peers), eventLoop)
                    .join();
        }

        @Override
        public void onExclusion() {
            refusals.add("excluded");
        }

        @Override
        public void onDuplicateProcess(String reason) {
            refusals.add(reason);
        }

        @Override
        public void onFrame(int senderNodeId, Transport.Frame frame) {
            if (frame.header().length == 0) {
                throw new IllegalStateException("empty header");
            }
            frames.add(frame);
        }

        @Override
        public void onDisconnect(int nodeId) {
            disconnectedNodeIds.add(nodeId);
        }
    }

    @AfterEach
    void closeNodes() {
        nodes.forEach(node -> node.close());
        assertThat(defects).isEmpty();
    }

    @Test
    void deliversFramesOfEverySizeAndAnswersWithoutAnAddress() throws Exception {
        TestNode first = new TestNode("cluster", 0, null);
        TestNode second = new TestNode("cluster", 1, null);
        for (int sizeBytes : new int[] {0, 1, 4090, 100_000, 20 << 20}) {
            Transport.Frame frame = createFrame(sizeBytes);
            assertThat(first.sendFrame(1, second.port, frame)).isTrue();
            assertSameContent(second.frames.take(), frame);
            second.eventLoop.execute(() -> second.transport.send(0, frame));
            assertSameContent(first.frames.take(), frame);
        }
    }

    @Test
    void rejectsAnotherClusterAndAnotherNodeId() throws Exception {
        TestNode sender = new TestNode("cluster", 0, null);
        TestNode otherCluster = new TestNode("other", 1, null);
        TestNode otherNode = new TestNode("cluster", 7, null);
        sender.sendFrame(1, otherCluster.port, createFrame(1));
        assertThat(sender.disconnectedNodeIds.take()).isEqualTo(1);
        sender.sendFrame(2, otherNode.port, createFrame(1));
        assertThat(sender.disconnectedNodeIds.take()).isEqualTo(2);
        assertThat(otherCluster.frames).isEmpty();
        assertThat(otherNode.frames).isEmpty();
    }

    @Test
    void repeatsTheHandshakeOnceEarlierReleasesAreRefused() throws Exception {
        TestNode sender = new TestNode("cluster", 0, null);
        TestNode receiver = new TestNode("cluster", 1, null);
        sender.sendFrame(1, receiver.port, createFrame(1));
        receiver.frames.take();

        sender.acceptsEarlierReleases = false;
        sender.publishPeers();

        assertThat(sender.disconnectedNodeIds.take()).isEqualTo(1);
    }

    @Test
    void closesConnectionOfAnotherProtocol() throws Exception {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), new TestNode("cluster", 0, null).port)) {
            socket.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8));
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void reportsDisconnectAndReconnectsToRestartedPeer() throws Exception {
        TestNode sender = new TestNode("cluster", 0, null);
        TestNode peer = new TestNode("cluster", 1, null);
        sender.sendFrame(1, peer.port, createFrame(1));
        peer.frames.take();
        peer.close();
        assertThat(sender.disconnectedNodeIds.take()).isEqualTo(1);
        TestNode restartedPeer = new TestNode("cluster", 1, null);
        Transport.Frame receivedFrame;
        do {
            sender.sendFrame(1, restartedPeer.port, createFrame(1));
            receivedFrame = restartedPeer.frames.poll(20, TimeUnit.MILLISECONDS);
        } while (receivedFrame == null);
        assertSameContent(receivedFrame, createFrame(1));
    }

    @Test
    void boundsBulkBacklogOfPeerThatDoesNotReadAndStillTakesSmallFrames() throws Exception {
        TestNode sender = new TestNode("cluster", 0, null);
        try (ServerSocket peer = new ServerSocket(0, 2, InetAddress.getLoopbackAddress())) {
            Transport.Frame frame = createFrame(1 << 20);
            long acceptedBytes = 0;
            while (sender.sendFrame(1, peer.getLocalPort(), frame)) {
                acceptedBytes += 1 << 20;
                assertThat(acceptedBytes).isLessThan(MAX_BACKLOG_BYTES);
            }
            assertThat(sender.sendFrame(1, peer.getLocalPort(), createFrame(100)))
                    .isTrue();
        }
    }

    @Test
    void stalledEventLoopStopsReadingAndThenGetsEveryFrameInOrder() throws Exception {
        TestNode sender = new TestNode("cluster", 0, null);
        TestNode receiver = new TestNode("cluster", 1, null);
        sender.sendFrame(1, receiver.port, createFrame(1));
        receiver.frames.take();
        CompletableFuture<Void> stallEnd = new CompletableFuture<>();
        receiver.eventLoop.execute(stallEnd::join);
        int firstSizeBytes = 100_000;
        int frameCount = 0;
        try {
            while (sender.sendFrame(1, receiver.port, createFrame(firstSizeBytes + frameCount))) {
                frameCount++;
                assertThat((long) frameCount * firstSizeBytes).isLessThan(MAX_BACKLOG_BYTES);
            }
        } finally {
            stallEnd.complete(null);
        }
        for (int index = 0; index < frameCount; index++) {
            assertSameContent(receiver.frames.take(), createFrame(firstSizeBytes + index));
        }
    }

    @Test
    void reportsExceptionOfReceiverAsDefect() throws Exception {
        new TestNode("cluster", 0, null)
                .sendFrame(1, new TestNode("cluster", 1, null).port, new Transport.Frame(new byte[0], List.of()));
        assertThat(defects.take()).hasMessage("empty header");
    }

    @Test
    void decodesFrameThatArrivesOneByteAtATime() throws Exception {
        Transport.Frame frame = createFrame(300);
        ByteBuf encoded = Unpooled.buffer();
        FrameCodec.encodeFrame(frame, encoded);
        FrameCodec codec = new FrameCodec();
        while (encoded.readableBytes() > 1) {
            assertThat(codec.decodeFrame(encoded.readSlice(1))).isNull();
        }
        assertSameContent(Objects.requireNonNull(codec.decodeFrame(encoded)), frame);
    }

    @Test
    void mutualTlsAdmitsOnlyCertificatesOfTheClusterAuthority() throws Exception {
        X509Bundle authority = createAuthority();
        TestNode server = new TestNode("cluster", 0, createTls(authority, authority));
        TestNode untrustedNode = new TestNode("cluster", 2, createTls(createAuthority(), authority));
        untrustedNode.sendFrame(0, server.port, createFrame(1));
        assertThat(untrustedNode.disconnectedNodeIds.take()).isZero();
        Transport.Frame frame = createFrame(100_000);
        new TestNode("cluster", 1, createTls(authority, authority)).sendFrame(0, server.port, frame);
        assertSameContent(server.frames.take(), frame);
    }

    @Test
    void refusesACloneAndKeepsTheProcessAtTheAddress() throws Exception {
        TestNode receiver = new TestNode("cluster", 1, null);
        TestNode original = new TestNode("cluster", 0, null);
        TestNode clone = new TestNode("cluster", 0, null);
        receiver.setPort(0, original.port);
        Transport.Frame frame = createFrame(200_000);
        original.sendFrame(1, receiver.port, frame);
        assertSameContent(receiver.frames.take(), frame);

        clone.sendFrame(1, receiver.port, createFrame(1));
        assertThat(clone.refusals.take())
                .contains("another process runs as nodeId=0 at address=localhost:" + original.port);
        receiver.sendFrame(0, original.port, frame);
        assertSameContent(original.frames.take(), frame);
        assertThat(receiver.frames).isEmpty();
        assertThat(receiver.disconnectedNodeIds).isEmpty();
    }

    @Test
    void refusesACloneWhileTheOriginalIsDown() throws Exception {
        TestNode receiver = new TestNode("cluster", 1, null);
        TestNode original = new TestNode("cluster", 0, null);
        TestNode clone = new TestNode("cluster", 0, null);
        receiver.setPort(0, original.port);
        original.close();
        assertFrameRefused(clone, receiver);
        assertThat(clone.refusals).isEmpty();
    }

    @Test
    void closesTheOpenConnectionOfANodeThatIsExcludedOrMoved() throws Exception {
        TestNode receiver = new TestNode("cluster", 1, null);
        TestNode excludedNode = new TestNode("cluster", 0, null);
        TestNode movedNode = new TestNode("cluster", 2, null);
        for (TestNode sender : List.of(excludedNode, movedNode)) {
            receiver.setPort(sender.transport.config.nodeId(), sender.port);
            sender.sendFrame(1, receiver.port, createFrame(1));
            receiver.frames.take();
        }
        receiver.excludeNode(0, "");
        receiver.setPort(2, new TestNode("cluster", 2, null).port);
        assertThat(awaitRefusal(excludedNode, receiver)).isEqualTo("excluded");
        assertThat(awaitRefusal(movedNode, receiver)).contains("another process runs as nodeId=2");
        assertThat(receiver.frames).isEmpty();
    }

    @Test
    void refusesAClusterThatWasCreatedSeparately() throws Exception {
        TestNode receiver = new TestNode("cluster", 1, null);
        TestNode sender = new TestNode("cluster", 0, null);
        receiver.setPort(0, sender.port);
        sender.creationId = 7;
        assertFrameRefused(sender, receiver);
    }

    @Test
    void refusesTheCertificateOfARemovedHostUnderEveryNodeId() throws Exception {
        X509Bundle authority = createAuthority();
        TransportConfig.Tls removedTls = createTls(authority, authority, "localhost", "removed.test");
        TestNode receiver = new TestNode("cluster", 1, createTls(authority, authority));
        TestNode member = new TestNode("cluster", 2, createTls(authority, authority));
        receiver.setPort(2, member.port);
        receiver.excludeNode(0, "Removed.Test:7400");
        for (int nodeId : new int[] {0, 2, 3}) {
            assertFrameRefused(new TestNode("cluster", nodeId, removedTls), receiver);
        }
        member.sendFrame(1, receiver.port, createFrame(100_000));
        assertSameContent(receiver.frames.take(), createFrame(100_000));
    }

    private static void assertFrameRefused(TestNode sender, TestNode receiver) throws InterruptedException {
        sender.sendFrame(1, receiver.port, createFrame(1));
        assertThat(sender.disconnectedNodeIds.take()).isEqualTo(1);
        assertThat(receiver.frames).isEmpty();
    }

    /** Waits until the connection closes, and then reconnects until {@code receiver} states its reason. */
    private static String awaitRefusal(TestNode sender, TestNode receiver) throws InterruptedException {
        assertThat(sender.disconnectedNodeIds.take()).isEqualTo(1);
        String refusal;
        do {
            sender.sendFrame(1, receiver.port, createFrame(1));
            refusal = sender.refusals.poll(20, TimeUnit.MILLISECONDS);
        } while (refusal == null);
        return refusal;
    }

    private static X509Bundle createAuthority() throws Exception {
        return new CertificateBuilder()
                .subject("CN=authority")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
    }

    private static TransportConfig.Tls createTls(X509Bundle issuer, X509Bundle trusted) throws Exception {
        return createTls(issuer, trusted, "localhost", "member.test");
    }

    private static TransportConfig.Tls createTls(X509Bundle issuer, X509Bundle trusted, String... hosts)
            throws Exception {
        CertificateBuilder builder = new CertificateBuilder().subject("CN=node");
        List.of(hosts).forEach(builder::addSanDnsName);
        X509Bundle identity = builder.buildIssuedBy(issuer);
        return new TransportConfig.Tls(
                SslContextBuilder.forServer(identity.toKeyManagerFactory())
                        .trustManager(trusted.getCertificate())
                        .clientAuth(ClientAuth.REQUIRE)
                        .build(),
                SslContextBuilder.forClient()
                        .keyManager(identity.toKeyManagerFactory())
                        .trustManager(trusted.getCertificate())
                        .build());
    }

    private static Transport.Frame createFrame(int attachmentSizeBytes) {
        byte[] attachment = new byte[attachmentSizeBytes];
        new SplittableRandom(attachmentSizeBytes).nextBytes(attachment);
        return new Transport.Frame(new byte[] {1, 2, 3}, List.of(attachment, new byte[0]));
    }

    private static void assertSameContent(Transport.Frame actual, Transport.Frame expected) {
        assertThat(actual.header()).isEqualTo(expected.header());
        assertThat(Arrays.deepEquals(
                        actual.attachments().toArray(), expected.attachments().toArray()))
                .isTrue();
    }
}
