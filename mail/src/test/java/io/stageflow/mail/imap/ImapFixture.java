package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategy;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.handler.ssl.SslContext;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.testing.InMemoryRuntime;
import io.stageflow.mail.MailGraph;
import io.stageflow.mail.TestCertificate;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.events.MailEventLog;
import io.stageflow.mail.mailbox.InterceptingClient;
import io.stageflow.mail.mailbox.stage.MailboxStage;
import io.stageflow.mail.mime.HeaderExcerpt;
import io.stageflow.mail.mime.MimeExtractor;
import io.stageflow.mail.net.IpRange;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.search.IndexStage;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** An IMAP server on the real mailbox and index stages, in one process. */
final class ImapFixture implements AutoCloseable {
    static final String USER = "user1@example.test";
    static final String PASSWORD = "secret";

    final InMemoryRuntime<Envelope> runtime;
    /** The server's requests to mailboxes. */
    final InterceptingClient requests;

    final AtomicLong clockOffsetNanos = new AtomicLong();
    final ImapResources resources =
            new ImapResources(200, 12 << 20, () -> 1, () -> System.nanoTime() + clockOffsetNanos.get(), new Metrics());
    volatile SslContext tlsContext;
    volatile long quotaBytes;
    /** Each iteration of the event loop takes one permit. */
    final Semaphore iterationPermits = new Semaphore(Integer.MAX_VALUE);

    private final EventLoopGroup eventLoops =
            new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory(0, () -> (pollEvents, hasTasks) -> {
                iterationPermits.acquire();
                return hasTasks ? pollEvents.get() : SelectStrategy.SELECT;
            }));
    final ImapServer server;
    private final LoginThrottle loginThrottle;
    private final UserDirectory directory;
    private final List<Client> clients = new ArrayList<>();

    ImapFixture(Path indexDirectory, IpRange... loadBalancers) throws IOException {
        this(indexDirectory, false, List.of(loadBalancers));
    }

    ImapFixture(Path indexDirectory, boolean usesImplicitTls, List<IpRange> loadBalancers) throws IOException {
        this(indexDirectory, usesImplicitTls, loadBalancers, '/');
    }

    ImapFixture(Path indexDirectory, boolean usesImplicitTls, List<IpRange> loadBalancers, char delimiter)
            throws IOException {
        this(indexDirectory, usesImplicitTls, loadBalancers, delimiter, null);
    }

    ImapFixture(Path indexDirectory, UserDirectory users) throws IOException {
        this(indexDirectory, false, List.of(), '/', users);
    }

    ImapFixture(
            Path indexDirectory,
            boolean usesImplicitTls,
            List<IpRange> loadBalancers,
            char delimiter,
            @Nullable UserDirectory users)
            throws IOException {
        if (usesImplicitTls) {
            tlsContext = TestCertificate.getServerContext();
        }
        runtime = new InMemoryRuntime<>(MailGraph.createGraph(
                new StatelessStage<>() {
                    @Override
                    public Delivery processItem(Envelope envelope, Body body) throws IOException {
                        HeaderExcerpt excerpt = new HeaderExcerpt();
                        return createFallback(envelope).toBuilder()
                                .addAllAttachmentOffsets(MimeExtractor.extractMessage(body, excerpt))
                                .setHeaderExcerpt(ByteString.copyFrom(excerpt.toByteArray()))
                                .build();
                    }

                    @Override
                    public Delivery createFallback(Envelope envelope) {
                        return Delivery.newBuilder()
                                .setHeaderPrefix(ByteString.copyFromUtf8("X-A: 1\r\n"))
                                .setBodySizeBytes(envelope.getBodySizeBytes())
                                .build();
                    }
                },
                new MailboxStage(),
                new IndexStage(indexDirectory, 8 << 20)));
        requests = new InterceptingClient(runtime.getKeyedClient());
        loginThrottle = new LoginThrottle(runtime, System::nanoTime);
        directory = users != null
                ? users
                : new UserDirectory() {
                    @Override
                    public CompletableFuture<List<UserDirectory.Account>> resolveRecipient(String address) {
                        throw new UnsupportedOperationException();
                    }

                    @Override
                    public CompletableFuture<Optional<UserDirectory.Account>> authenticate(
                            String userName, String password) {
                        return CompletableFuture.completedFuture(
                                Optional.of(new UserDirectory.Account(userName, quotaBytes))
                                        .filter(_ -> password.equals(PASSWORD)));
                    }
                };
        server = new ImapServer(
                new ImapSettings(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        1 << 20,
                        usesImplicitTls,
                        loadBalancers,
                        delimiter),
                resources,
                loginThrottle,
                new MailEventLog(Path.of("target", "events")),
                eventLoops,
                createInterceptedRuntime(),
                directory,
                () -> tlsContext,
                new Metrics());
        server.start();
    }

    /** Starts a ManageSieve listener that shares the limits of the IMAP one. */
    ImapServer startManageSieve(ImapSettings.Protocol protocol) throws IOException {
        ImapServer listener = new ImapServer(
                new ImapSettings(
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                        1,
                        false,
                        List.of(),
                        '/',
                        protocol,
                        LoginMethods.PASSWORD_ONLY),
                resources,
                loginThrottle,
                new MailEventLog(Path.of("target", "events")),
                eventLoops,
                runtime,
                directory,
                () -> tlsContext,
                new Metrics());
        listener.start();
        return listener;
    }

    @SuppressWarnings("unchecked") // The proxy implements the interface for the runtime's own type argument.
    GraphRuntime<Envelope> createInterceptedRuntime() {
        return (GraphRuntime<Envelope>) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {GraphRuntime.class},
                (_, method, arguments) ->
                        method.getName().equals("getKeyedClient") ? requests : method.invoke(runtime, arguments));
    }

    static CompletableFuture<byte[]> createUnavailableReply() {
        return CompletableFuture.failedFuture(new UnavailableException("the request timed out"));
    }

    /** Applies {@code command} with a time that is {@code offsetSeconds} ahead of the clock, and returns the reply. */
    byte[] executeAtOffset(long offsetSeconds, MailboxCommand.Builder command) {
        command.setEpochSeconds(Instant.now().getEpochSecond() + offsetSeconds);
        return runtime.getKeyedClient()
                .executeCommand(USER, command.build().toByteArray())
                .join();
    }

    int getPort() {
        return server.getLocalAddress().getPort();
    }

    void deliverMessage(String message) {
        byte[] bytes = message.replace("\n", "\r\n").getBytes(ISO_8859_1);
        runtime.submitRequest(
                List.of(USER),
                Envelope.newBuilder().setBodySizeBytes(bytes.length).build(),
                bytes);
    }

    int getConnectionCount() {
        return server.getConnectionCount();
    }

    Client openClient() throws IOException {
        clients.add(new Client(new Socket(InetAddress.getLoopbackAddress(), getPort())));
        return clients.getLast();
    }

    Client connectClient(String... initialLines) throws IOException {
        openClient();
        for (String line : initialLines) {
            clients.getLast().sendLine(line);
        }
        clients.getLast().readUntil("* OK");
        return clients.getLast();
    }

    Client selectInbox() throws IOException {
        Client client = connectClient();
        client.runCommand("LOGIN " + USER + " " + PASSWORD);
        client.runCommand("SELECT inbox");
        return client;
    }

    @Override
    public void close() throws IOException {
        for (Client client : clients) {
            client.socket.close();
        }
        server.close();
        eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        runtime.getDeferredClient(MailGraph.INDEX_STAGE).close();
    }

    /** A raw client. In its commands and responses, LF stands for CRLF. */
    static final class Client {
        private final Socket socket;
        private final BufferedReader reader;

        Client(Socket socket) throws IOException {
            this.socket = socket;
            socket.setSoTimeout(30_000);
            this.reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
        }

        void sendLine(String line) throws IOException {
            socket.getOutputStream().write((line + "\n").replace("\n", "\r\n").getBytes(ISO_8859_1));
        }

        void shutDownOutput() throws IOException {
            socket.shutdownOutput();
        }

        /** Returns the lines up to and including the first one that starts with {@code prefix}. */
        String readUntil(String prefix) throws IOException {
            StringBuilder text = new StringBuilder();
            String line;
            do {
                line = reader.readLine();
                assertThat(line).as("line after %s", text).isNotNull();
                text.append(line).append('\n');
            } while (!line.startsWith(prefix));
            return text.toString();
        }

        String tryCommand(String command) throws IOException {
            sendLine("tag " + command);
            return readUntil("tag ");
        }

        /** Returns the untagged responses of a command that must succeed. */
        String runCommand(String command) throws IOException {
            String response = tryCommand(command);
            assertThat(response).as(command).contains("tag OK");
            return response.substring(0, response.lastIndexOf("tag OK"));
        }
    }
}
