package io.stageflow.mail.smtp;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.unix.Socket;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.graph.Source;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.events.MailEventLog;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.sender.DnsBlocklists;
import io.stageflow.mail.sender.SenderAdmission;
import io.stageflow.mail.sender.SenderRegistry;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Receives mail over SMTP and commits it to the source of the mail graph. Thread-safe; {@link #start} and
 * {@link #close} block, and must not run on one of the server's event loops.
 */
public final class SmtpServer implements AutoCloseable {
    private record Listener(
            IoEventLoop acceptLoop, Acceptor acceptor, IoEventLoop eventLoop, ConnectionGroup connections) {}

    private static final int LISTEN_BACKLOG = 4096;
    private static final int DRAIN_TIMEOUT_SECONDS = 10;

    /** A sender that gets 421 and knows no other address defers the rest of its mail by minutes. */
    private static final int SESSION_TIMEOUT_SECONDS = 20;

    private final EventLoopGroup eventLoops;
    private final SessionContext context;
    private final Source<Envelope> source;
    private final SenderRegistry senders;
    private volatile List<Listener> listeners = List.of();
    private volatile InetSocketAddress localAddress;
    private volatile @Nullable InetSocketAddress lmtpAddress;

    /** {@code eventLoops} use epoll. STARTTLS is offered while {@code tlsContext} returns a context. */
    public SmtpServer(
            SmtpSettings settings,
            EventLoopGroup eventLoops,
            GraphRuntime<Envelope> runtime,
            UserDirectory directory,
            MailEventLog events,
            Supplier<@Nullable SslContext> tlsContext,
            Metrics metrics) {
        this.eventLoops = eventLoops;
        this.source = runtime.getSource();
        this.senders = new SenderRegistry(settings.trustedRelays(), InstantSource.system());
        SenderAdmission admission =
                new SenderAdmission(senders, source, settings.maxConnectionCount(), System::nanoTime);
        this.context =
                SessionContext.createContext(settings, admission, runtime, directory, events, tlsContext, metrics);
        this.localAddress = settings.listenAddress();
        this.lmtpAddress = settings.edge().lmtpAddress();
        if (settings.edge().hasBlocklists()) {
            senders.setBlocklists(new DnsBlocklists(settings.edge().blocklists(), metrics));
        }
        senders.attachRuntime(runtime);
        if (settings.edge().scansBeforeReply()) {
            senders.recordRejections(runtime);
        }
        admission.registerMetrics(metrics);
        metrics.registerGauge(
                "smtp_sender_histories", "Addresses and networks with a reputation", senders::getHistoryCount);
        metrics.registerGauge("smtp_open_connections", "Open SMTP connections", admission::getConnectionCount);
        metrics.registerGauge("smtp_weight_percent", "Weight for a load balancer", this::getWeightPercent);
    }

    /** Opens one listening socket and accept thread per event loop; the kernel spreads connections over them. */
    public synchronized void start() throws IOException {
        localAddress = openListeners(localAddress, /* isLmtp= */ false);
        InetSocketAddress configuredAddress = lmtpAddress;
        if (configuredAddress != null) {
            lmtpAddress = openListeners(configuredAddress, /* isLmtp= */ true);
        }
    }

    /** Returns {@code address} with the port that was bound. */
    private InetSocketAddress openListeners(InetSocketAddress address, boolean isLmtp) throws IOException {
        List<Listener> openedListeners = new ArrayList<>(listeners);
        InetSocketAddress boundAddress = address;
        boolean isFirst = true;
        for (EventExecutor executor : eventLoops) {
            IoEventLoop eventLoop = (IoEventLoop) executor;
            Socket socket = openSocket(boundAddress, isFirst, isLmtp ? "LMTP" : "SMTP");
            boundAddress = socket.localAddress();
            isFirst = false;
            ConnectionGroup connections = new ConnectionGroup(eventLoop, context.copyForListener(isLmtp));
            IoEventLoop acceptLoop = new MultiThreadIoEventLoopGroup(
                            1, new DefaultThreadFactory("smtp-accept"), EpollIoHandler.newFactory())
                    .next();
            Acceptor acceptor = new Acceptor(acceptLoop, socket, connections, context.metrics(), source);
            openedListeners.add(new Listener(acceptLoop, acceptor, eventLoop, connections));
            listeners = List.copyOf(openedListeners);
            acceptor.startAccepting();
        }
        return boundAddress;
    }

    public SenderRegistry getSenders() {
        return senders;
    }

    public InetSocketAddress getLocalAddress() {
        return localAddress;
    }

    public @Nullable InetSocketAddress getLmtpAddress() {
        return lmtpAddress;
    }

    /** Returns 100 while the accept loops keep up, less while connections wait for them, and 1 on a starved node. */
    public int getWeightPercent() {
        if (source.isCpuStarved()) {
            return 1;
        }
        double weight = listeners.stream()
                .collect(Collectors.groupingBy(
                        listener -> listener.connections().isLmtp(),
                        Collectors.averagingDouble(
                                listener -> listener.acceptor().getWeight())))
                .values()
                .stream()
                .mapToDouble(Double::doubleValue)
                .min()
                .orElse(0);
        return Math.clamp(Math.round(100 * weight), 1, 100);
    }

    /** Like {@link #close}, but first lets the open sessions end, and then the transactions in progress. */
    public synchronized void closeGracefully() {
        listeners.forEach(SmtpServer::closeListener);
        closeConnections(SmtpConnection::requestShutdownWhenIdle, SESSION_TIMEOUT_SECONDS);
        closeConnections(SmtpConnection::requestShutdownAfterTransaction, DRAIN_TIMEOUT_SECONDS);
        close();
    }

    /** Stops accepting, answers the commits in progress, and closes every connection with 421. */
    @Override
    public synchronized void close() {
        listeners.forEach(SmtpServer::closeListener);
        closeConnections(SmtpConnection::requestShutdown, DRAIN_TIMEOUT_SECONDS);
        listeners = List.of();
    }

    private void closeConnections(Consumer<SmtpConnection> action, int timeoutSeconds) {
        CompletableFuture.allOf(listeners.stream()
                        .map(listener -> CompletableFuture.completedFuture(listener.connections())
                                .thenComposeAsync(group -> group.closeConnections(action), listener.eventLoop()))
                        .toArray(CompletableFuture<?>[]::new))
                .completeOnTimeout(null, timeoutSeconds, TimeUnit.SECONDS)
                .join();
    }

    private static void closeListener(Listener listener) {
        if (listener.acceptLoop().isShuttingDown()) {
            return;
        }
        listener.acceptLoop()
                .submit(() -> {
                    listener.acceptor().close();
                    return listener;
                })
                .syncUninterruptibly();
        listener.acceptLoop()
                .shutdownGracefully(0, DRAIN_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .syncUninterruptibly();
    }

    private static Socket openSocket(InetSocketAddress address, boolean isFirst, String protocol) throws IOException {
        Socket socket = Socket.newSocketStream();
        try {
            socket.setReuseAddress(true);
            socket.setReceiveBufferSize(SmtpConnection.RECEIVE_BUFFER_BYTES);
            // The first socket binds without SO_REUSEPORT, so that a port in use by another server is an error.
            socket.setReusePort(!isFirst);
            socket.bind(address);
            socket.setReusePort(true);
            socket.listen(LISTEN_BACKLOG);
        } catch (IOException failure) {
            socket.close();
            throw new BindException("cannot listen for %s on %s: %s"
                    .formatted(protocol, NetUtil.toSocketAddressString(address), failure.getMessage()));
        }
        return socket;
    }
}
