package io.stageflow.bench.load;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.stageflow.bench.cluster.ClusterFile;
import io.stageflow.bench.history.History;
import io.stageflow.bench.load.LoadStatistics.Counter;
import io.stageflow.bench.mix.RecipientSource;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** Open-loop SMTP load, divided evenly among one {@link ArrivalSchedule} per processor. Thread-safe. */
public final class LoadGenerator implements AutoCloseable {
    private static final int MAX_LOOP_COUNT = 16;
    private static final int MAX_CONNECTION_COUNT = 15_000;
    private static final int MIN_CONNECTION_COUNT_PER_NODE = 500;
    private static final long MAX_MESSAGE_COUNT = 1L << 40;
    private static final Duration PROBE_STOP_TIMEOUT = Duration.ofSeconds(35);

    /** Each node has its own limit, so that one which does not answer cannot use up the connections to the others. */
    record Target(int nodeId, InetSocketAddress address, AtomicInteger connectionCount, int maxConnectionCount) {}

    final ClusterFile cluster;
    final Traffic traffic;
    final History history;
    final List<Target> targets;
    private final LoadStatistics statistics = new LoadStatistics();
    private final AtomicLong nextSampleNanos = new AtomicLong(System.nanoTime());
    private final EventLoopGroup loops;
    private final List<ArrivalSchedule> schedules = new ArrayList<>();
    private final ExecutorService probeThreads = Executors.newVirtualThreadPerTaskExecutor();
    private final LongAdder completedCount = new LongAdder();
    private volatile Set<Integer> faultyNodeIds = Set.of();
    private volatile RecipientSource recipientSource;
    private volatile boolean isStopped;
    private volatile int samplesPerSecond;

    /** Prepares to send {@code messageCount} different messages. */
    public LoadGenerator(ClusterFile cluster, Traffic traffic, History history, long seed, long messageCount) {
        this.cluster = cluster;
        this.traffic = traffic;
        this.history = history;
        this.recipientSource = traffic.recipients();
        int maxConnectionCount = Math.max(
                MIN_CONNECTION_COUNT_PER_NODE,
                MAX_CONNECTION_COUNT / traffic.entryNodes().size());
        this.targets = traffic.entryNodes().stream()
                .map(node -> new Target(node.id(), node.getSmtpAddress(), new AtomicInteger(), maxConnectionCount))
                .toList();
        int loopCount = Math.min(MAX_LOOP_COUNT, Runtime.getRuntime().availableProcessors());
        this.loops = new MultiThreadIoEventLoopGroup(
                loopCount, new DefaultThreadFactory("load", true), EpollIoHandler.newFactory());
        SplittableRandom random = new SplittableRandom(seed);
        long firstNumber = random.nextLong(Long.MAX_VALUE / 2);
        long count = Math.min(messageCount, MAX_MESSAGE_COUNT);
        for (int index = 0; index < loopCount; index++) {
            schedules.add(new ArrivalSchedule(
                    this,
                    loops.next(),
                    random.split(),
                    firstNumber + count * index / loopCount,
                    firstNumber + count * (index + 1) / loopCount));
        }
    }

    /** Starts the load, or changes its rate at once. Retries count toward the rate. */
    public void setRate(double messagesPerSecond) {
        schedules.forEach(schedule ->
                schedule.loop.execute(() -> schedule.setRate(Math.max(1, messagesPerSecond) / schedules.size())));
    }

    /** Starts measuring delivery latency, which costs the nodes some CPU. */
    public void enableDeliverySampling(int maxSamplesPerSecond) {
        samplesPerSecond = maxSamplesPerSecond;
    }

    /**
     * While {@code nodeIds} is not empty, the statistics also cover the other nodes alone. Senders still choose any
     * node.
     */
    public void setFaultyNodes(List<Integer> nodeIds) {
        faultyNodeIds = Set.copyOf(nodeIds);
    }

    /** Replaces the traffic's recipients. Call it before the load starts. */
    public void setRecipientSource(RecipientSource source) {
        recipientSource = source;
    }

    RecipientSource getRecipientSource() {
        return recipientSource;
    }

    public LoadStatistics getStatistics() {
        return statistics;
    }

    /** Returns the number of accepted messages. */
    public long getCompletedCount() {
        return completedCount.sum();
    }

    /** Ends the arrivals and waits for the transactions in progress, so that the history is complete. */
    @Override
    public void close() throws InterruptedException {
        isStopped = true;
        schedules.forEach(schedule -> schedule.loop.execute(schedule::stop));
        for (ArrivalSchedule schedule : schedules) {
            schedule.awaitTermination();
        }
        var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
        probeThreads.shutdown();
        if (!probeThreads.awaitTermination(PROBE_STOP_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
            probeThreads.shutdownNow();
        }
        probeThreads.close();
    }

    boolean isStopped() {
        return isStopped;
    }

    /** Whether a fault is in progress on nodes other than {@code target}. */
    boolean isBesideFault(Target target) {
        Set<Integer> nodeIds = faultyNodeIds;
        return !nodeIds.isEmpty() && !nodeIds.contains(target.nodeId());
    }

    void countOutcome(Target target, Counter outcome) {
        statistics.addCount(outcome, 1);
        if (outcome == Counter.UNANSWERED && isBesideFault(target)) {
            statistics.addCount(Counter.OTHER_NODES_UNANSWERED, 1);
        }
    }

    void completeMessage(int mailbox, long transactionId) {
        completedCount.increment();
        if (samplesPerSecond > 0 && !isStopped && traffic.recipients().isRarelyUsed(mailbox) && claimSample()) {
            DeliveryProbe probe = new DeliveryProbe(cluster, mailbox, history.formatMessageId(transactionId));
            probeThreads.execute(() -> statistics.recordDelivery(probe.measureDelivery()));
        }
    }

    private boolean claimSample() {
        long dueNanos = nextSampleNanos.get();
        long nowNanos = System.nanoTime();
        return nowNanos >= dueNanos
                && nextSampleNanos.compareAndSet(dueNanos, nowNanos + 1_000_000_000L / samplesPerSecond);
    }
}
