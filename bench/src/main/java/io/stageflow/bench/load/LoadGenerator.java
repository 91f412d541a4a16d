package io.stageflow.bench.load;

import io.netty.channel.EventLoopGroup;
import io.stageflow.bench.client.ClientLoops;
import io.stageflow.bench.cluster.ClusterFile;
import io.stageflow.bench.history.History;
import io.stageflow.bench.history.Transaction;
import io.stageflow.bench.load.LoadStatistics.Counter;
import io.stageflow.bench.mix.MessageMix;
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
    /** Separate from the senders' loops, whose lag would otherwise count as IMAP latency. */
    final EventLoopGroup imapLoops;

    private final List<Target> targets;
    private final LoadStatistics statistics = new LoadStatistics();
    private final AtomicLong nextSampleNanos = new AtomicLong(System.nanoTime());
    private final EventLoopGroup loops;
    private final MailReaders readers;
    private final List<ArrivalSchedule> schedules = new ArrayList<>();
    private final ExecutorService probeThreads = Executors.newVirtualThreadPerTaskExecutor();
    private final LongAdder completedCount = new LongAdder();
    private volatile Set<Integer> faultyNodeIds = Set.of();
    private volatile List<Target> reachableTargets;
    private volatile ClusterFile reachableCluster;
    private volatile RecipientSource recipientSource;
    private volatile boolean isStopped;
    private volatile double samplesPerSecond;

    /** Prepares to send {@code messageCount} different messages. */
    public LoadGenerator(
            ClusterFile cluster,
            Traffic traffic,
            History history,
            ClientLoops clientLoops,
            long seed,
            long messageCount) {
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
        this.reachableTargets = targets;
        this.reachableCluster = cluster;
        int loopCount = Math.min(MAX_LOOP_COUNT, Runtime.getRuntime().availableProcessors());
        this.loops = clientLoops.createGroup("load", loopCount);
        this.imapLoops = clientLoops.createGroup("readers", Math.ceilDiv(loopCount, 4));
        SplittableRandom random = new SplittableRandom(seed);
        long firstNumber = random.nextLong(Long.MAX_VALUE / 2);
        long count = Math.min(messageCount, MAX_MESSAGE_COUNT);
        for (int index = 0; index < loopCount; index++) {
            schedules.add(new ArrivalSchedule(
                    this,
                    loops.next(),
                    random.split(),
                    new ConnectionPlanner(
                            traffic.mix(),
                            random.split(),
                            firstNumber + count * index / loopCount,
                            firstNumber + count * (index + 1) / loopCount,
                            count < MAX_MESSAGE_COUNT)));
        }
        this.readers = new MailReaders(this, random.split());
    }

    /** Starts the load, or changes its rate at once. Retries count toward the rate. */
    public void setRate(double messagesPerSecond) {
        schedules.forEach(schedule -> schedule.loop.execute(
                () -> schedule.setRate(Math.max(1, traffic.rateShare() * messagesPerSecond) / schedules.size())));
    }

    /** Sets the rate, and starts as many IMAP sessions as belong to it. An overload adds no sessions. */
    public void setOrdinaryRate(double messagesPerSecond) {
        setRate(messagesPerSecond);
        readers.setMessageRate(traffic.rateShare() * messagesPerSecond);
    }

    /** Starts the sessions of {@code workload} that belong to {@code messagesPerSecond}. */
    public void setReaders(ReaderWorkload workload, double messagesPerSecond) {
        readers.setWorkload(workload);
        readers.setMessageRate(traffic.rateShare() * messagesPerSecond);
    }

    /** Starts measuring delivery latency, which costs the nodes some CPU. */
    public void enableDeliverySampling(int maxSamplesPerSecond) {
        samplesPerSecond = traffic.rateShare() * maxSamplesPerSecond;
    }

    /** The statistics of healthy nodes leave out {@code nodeIds}. Senders still choose any node. */
    public void setFaultyNodes(List<Integer> nodeIds) {
        faultyNodeIds = Set.copyOf(nodeIds);
    }

    /** New connections of senders and readers avoid {@code nodeIds}, as behind a load balancer. */
    public void setUnreachableNodes(List<Integer> nodeIds) {
        reachableTargets = targets.stream()
                .filter(target -> !nodeIds.contains(target.nodeId()))
                .toList();
        reachableCluster = cluster.withoutNodes(nodeIds);
    }

    Target selectTarget(SplittableRandom random) {
        List<Target> candidates = reachableTargets;
        return candidates.get(random.nextInt(candidates.size()));
    }

    ClusterFile.Node selectImapNode(SplittableRandom random) {
        return reachableCluster.selectNode(random.nextInt());
    }

    /** Returns no node once the generator is closed. */
    public Set<Integer> getFaultyNodeIds() {
        return isStopped ? Set.of() : faultyNodeIds;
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
        readers.close();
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
        var _ = imapLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
    }

    boolean isStopped() {
        return isStopped;
    }

    boolean isHealthy(int nodeId) {
        return !faultyNodeIds.contains(nodeId);
    }

    void countOutcome(Counter outcome, boolean isNodeHealthy) {
        statistics.addCount(outcome, 1);
        if (isNodeHealthy) {
            statistics.addCount(
                    outcome == Counter.UNANSWERED ? Counter.HEALTHY_UNANSWERED : Counter.HEALTHY_ANSWERED, 1);
        }
    }

    void completeMessage(MessageMix.Sender sender, Transaction transaction) {
        completedCount.increment();
        int mailbox = transaction.acceptedMailboxes()[0];
        if (!sender.isSpam()) {
            traffic.senderHistory().recordAcceptance(sender);
            readers.recordDelivery(mailbox);
        }
        if (samplesPerSecond > 0 && !isStopped && traffic.recipients().isRarelyUsed(mailbox) && claimSample()) {
            DeliveryProbe probe =
                    new DeliveryProbe(reachableCluster, imapLoops, mailbox, history.formatMessageId(transaction.id()));
            probeThreads.execute(() -> {
                statistics.recordDelivery(probe.measureDelivery());
                String result = probe.describeTimeout();
                if (result != null) {
                    System.out.println("A sampled delivery timed out: mailbox=user" + mailbox + " lastPoll=" + result);
                    history.requireCheck(transaction, mailbox);
                }
            });
        }
    }

    private boolean claimSample() {
        long dueNanos = nextSampleNanos.get();
        long nowNanos = System.nanoTime();
        return nowNanos >= dueNanos
                && nextSampleNanos.compareAndSet(dueNanos, nowNanos + (long) (1e9 / samplesPerSecond));
    }
}
