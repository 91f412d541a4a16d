package io.stageflow.mail.smtp;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyedStage;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.testing.InMemoryRuntime;
import io.stageflow.core.testing.InMemorySource;
import io.stageflow.mail.TestCertificate;
import io.stageflow.mail.directory.SyntheticDirectory;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.events.MailEventLog;
import io.stageflow.mail.net.IpRange;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.score.ScoreStage;
import io.stageflow.mail.score.SignatureSet;
import io.stageflow.mail.score.SpamModel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A running server on an ephemeral port, in front of an in-memory graph. */
public final class SmtpFixture implements AutoCloseable {
    static final SmtpSettings SETTINGS = createSettings(
            new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), SmtpSettings.DEFAULT_MAX_MESSAGE_SIZE_BYTES);
    static final UserDirectory DIRECTORY = new SyntheticDirectory("example.test", 2000, "secret");

    final InMemoryRuntime<Envelope> runtime = createRuntime();
    final InMemorySource<Envelope> source = runtime.getSource();
    final SmtpServer server;
    final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(2, EpollIoHandler.newFactory());

    SmtpFixture(SmtpSettings settings, UserDirectory directory) throws IOException {
        server = new SmtpServer(
                settings,
                eventLoops,
                runtime,
                directory,
                new MailEventLog(Path.of("target", "events")),
                TestCertificate::getServerContext,
                new Metrics());
        try {
            server.start();
        } catch (IOException failure) {
            close();
            throw failure;
        }
    }

    static SmtpSettings createSettings(InetSocketAddress listenAddress, long maxMessageSizeBytes) {
        return new SmtpSettings(
                listenAddress,
                "mx.example.test",
                maxMessageSizeBytes,
                SmtpSettings.DEFAULT_MAX_CONNECTION_COUNT,
                List.of(),
                List.of());
    }

    static SmtpSettings createSettings(List<IpRange> trustedRelays, EdgeSettings edge) {
        return new SmtpSettings(
                SETTINGS.listenAddress(),
                SETTINGS.hostname(),
                20_000,
                SETTINGS.maxConnectionCount(),
                trustedRelays,
                List.of(),
                edge);
    }

    /** Returns the verdict fields of each stored message. */
    List<String> listVerdicts() throws IOException {
        ScoreStage stage = new ScoreStage(SpamModel.loadDefault(), SignatureSet.loadFiles(List.of()));
        List<String> verdicts = new ArrayList<>();
        for (var request : runtime.listRequests()) {
            Delivery delivery = stage.processItem(request.input(), Body.wrap(request.body()));
            verdicts.add((delivery.getIsJunk() ? "Junk\n" : "INBOX\n")
                    + delivery.getHeaderPrefix().toStringUtf8());
        }
        return verdicts;
    }

    /** Returns the client's address and HELO name of each stored message. */
    List<String> listClients() {
        return runtime.listRequests().stream()
                .map(request ->
                        IpRange.fromBytes(request.input().getClientAddress().toByteArray()) + " "
                                + request.input().getHeloName())
                .toList();
    }

    public static InMemoryRuntime<Envelope> createRuntime() {
        return new InMemoryRuntime<>(Graph.fromSource("receive", Codec.of(Envelope::toByteArray, Envelope::parseFrom))
                .addKeyedStage("discard", new KeyedStage<Envelope>() {
                    @Override
                    public void applyItem(KeyedState state, Envelope item, BodyReference body) {}

                    @Override
                    public byte[] runQuery(KeyedView state, byte[] query) {
                        return query;
                    }
                }));
    }

    int getPort() {
        return server.getLocalAddress().getPort();
    }

    TestSmtpClient connectFrom(String sourceAddress) throws IOException {
        return new TestSmtpClient(server.getLocalAddress(), sourceAddress);
    }

    /** Returns a client that has completed EHLO. */
    TestSmtpClient openSession() throws IOException {
        return connectFrom("127.0.0.1").sendText("EHLO client.test\r\n").expectCodes(220, 250);
    }

    List<String> listMessages() {
        return listMessages(runtime);
    }

    /** Returns the stored messages without their three trace header lines, one character per byte. */
    static List<String> listMessages(InMemoryRuntime<Envelope> runtime) {
        return runtime.listRequests().stream()
                .map(request -> new String(request.body(), StandardCharsets.ISO_8859_1).split("\r\n", 4)[3])
                .toList();
    }

    @Override
    public void close() {
        server.close();
        eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
