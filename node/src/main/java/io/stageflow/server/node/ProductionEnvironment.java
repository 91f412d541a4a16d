package io.stageflow.server.node;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.stageflow.cluster.io.Compression;
import io.stageflow.cluster.io.Disk;
import io.stageflow.cluster.io.DuplicateProcessException;
import io.stageflow.cluster.io.FileDisk;
import io.stageflow.cluster.io.KeyValueStore;
import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.io.RestartRequiredException;
import io.stageflow.cluster.io.RocksDbStore;
import io.stageflow.cluster.io.WriteBackStore;
import io.stageflow.cluster.membership.NodeExcludedException;
import io.stageflow.cluster.transport.NettyEventLoop;
import io.stageflow.cluster.transport.NettyTransport;
import io.stageflow.cluster.transport.TransportConfig;
import io.stageflow.control.load.LoadMonitor;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.scheduler.TaskExecutor;
import io.stageflow.core.scheduler.ThreadPool;
import io.stageflow.core.scheduler.TieredExecutor;
import io.stageflow.server.tls.NodeCredentials;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's real clock, threads, sockets and disk. */
final class ProductionEnvironment implements NodeEnvironment {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProductionEnvironment.class);
    private static final ThreadMXBean THREAD_BEAN = ManagementFactory.getThreadMXBean();
    static final String STORE_DIRECTORY_NAME = "state";

    /** A smaller node serves its peers' sockets on the event loop, which saves two thread hand-offs per frame. */
    private static final int CORES_PER_SOCKET_THREAD = 8;

    private final NodeSettings settings;
    private final Metrics metrics = new Metrics();
    private final LoadMonitor loadMonitor = new LoadMonitor();
    private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
    private final NettyEventLoop eventLoop = new NettyEventLoop("event-loop", loadMonitor::getCycleNanos, this::halt);
    private final TaskExecutor workers =
            new TieredExecutor("worker", Runtime.getRuntime().availableProcessors(), eventLoop);
    private final NettyTransport transport;
    private final FileDisk disk;
    private final KeyValueStore store;
    private boolean isListening;
    private Runnable exclusionHandler = () -> {};

    ProductionEnvironment(NodeSettings settings) throws IOException {
        this.settings = settings;
        eventLoop.execute(NiceValues::raiseEventLoop);
        // RocksDB's lock keeps a second process out of the data directory.
        store = WriteBackStore.create(
                RocksDbStore.open(
                        settings.dataDirectory().resolve(STORE_DIRECTORY_NAME),
                        settings.memoryBudgetBytes() / 4,
                        settings.erasurePeriod()),
                this);
        disk = new FileDisk(settings.dataDirectory());
        disk.registerMetrics(metrics);
        metrics.registerGauge(
                "event_loop_cycle_seconds",
                "Interval between the cycles of the event loop, or 0 if it handles every event at once",
                () -> (double) loadMonitor.getCycleNanos() / 1e9);
        Supplier<NodeCredentials> credentials = settings.credentials();
        transport = new NettyTransport(
                eventLoop,
                createSocketLoops(),
                new TransportConfig(
                        settings.clusterId(),
                        settings.nodeId(),
                        MemoryShare.TRANSPORT.getBytes(this),
                        credentials == null ? null : () -> credentials.get().getTransportTls()),
                metrics);
    }

    private EventLoopGroup createSocketLoops() {
        int threadCount = workers.getThreadCount() / CORES_PER_SOCKET_THREAD;
        return threadCount == 0
                ? eventLoop.getNettyLoop()
                : new MultiThreadIoEventLoopGroup(
                        threadCount, new DefaultThreadFactory("transport"), EpollIoHandler.newFactory());
    }

    /** {@code exclusionHandler} runs on the event loop before a node stops because it was removed or declared lost. */
    void setExclusionHandler(Runnable exclusionHandler) {
        this.exclusionHandler = exclusionHandler;
    }

    /** Starts to accept peers, unless it does already. Blocks, so it must not be called on the event loop. */
    synchronized void listenForPeers() throws IOException {
        if (!isListening) {
            transport.listen(settings.transportAddress());
            isListening = true;
        }
    }

    <T> T callOnEventLoop(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, eventLoop).join();
    }

    @Override
    public int getNodeId() {
        return settings.nodeId();
    }

    @Override
    public NettyEventLoop getEventLoop() {
        return eventLoop;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public TaskExecutor getWorkers() {
        return workers;
    }

    @Override
    public TaskExecutor createBlockingExecutor(String name, int maxThreadCount) {
        return new ThreadPool(name, maxThreadCount, eventLoop);
    }

    @Override
    public TaskExecutor createLowPriorityExecutor(String name) {
        return ThreadPool.createLowPriorityPool(name, 1, eventLoop);
    }

    @Override
    public NettyTransport getTransport() {
        return transport;
    }

    @Override
    public Disk getDisk() {
        return disk;
    }

    @Override
    public KeyValueStore getKeyValueStore() {
        return store;
    }

    @Override
    public long getMemoryBudgetBytes() {
        return settings.memoryBudgetBytes();
    }

    @Override
    public LoadMonitor getLoadMonitor() {
        return loadMonitor;
    }

    @Override
    public long getThreadCpuNanos() {
        return THREAD_BEAN.getCurrentThreadCpuTime();
    }

    @Override
    public Duration getErasurePeriod() {
        return settings.erasurePeriod();
    }

    @Override
    public Metrics getMetrics() {
        return metrics;
    }

    @Override
    public Compression getBodyCompression() {
        return settings.bodyCompression();
    }

    @Override
    public boolean isEnabled(Mechanism mechanism) {
        return !settings.disabledMechanisms().contains(mechanism);
    }

    @Override
    public void halt(Throwable cause) {
        boolean isExcluded = cause instanceof NodeExcludedException;
        boolean isRefused = isExcluded || cause instanceof DuplicateProcessException;
        try {
            LOGGER.error("The node stops: {}", cause.getMessage(), isRefused ? null : cause);
            if (isExcluded) {
                exclusionHandler.run();
            } else if (RestartRequiredException.isResolvedByRestart(cause)) {
                LOGGER.warn("Restarting after a storage failure");
                ProcessRestart.replaceProcess();
            }
        } catch (IOException exception) {
            LOGGER.error("Cannot restart", exception);
        } finally {
            Runtime.getRuntime().halt(isRefused ? NodeProcess.EXCLUDED_EXIT_CODE : NodeProcess.DEFECT_EXIT_CODE);
        }
    }
}
