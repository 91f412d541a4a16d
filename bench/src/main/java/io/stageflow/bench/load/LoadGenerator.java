package io.stageflow.bench.load;

import io.stageflow.bench.cluster.ClusterFile;
import io.stageflow.bench.history.History;
import io.stageflow.bench.load.SenderConnection.Plan;
import io.stageflow.bench.mix.MessageMix;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Open-loop SMTP load. One thread draws Poisson arrivals at the set rate, whatever the servers do, and assigns each to
 * a random one of the connections that have messages left to send.
 */
public final class LoadGenerator implements AutoCloseable {
    /** The mean time between the messages of one connection. With the rate, it sets the number of connections. */
    private static final double MESSAGE_GAP_SECONDS = 0.1;

    private static final int MAX_SLOT_COUNT = 4_000;
    private static final int MAX_CONNECTION_COUNT = 15_000;
    /** Beyond it a sender stops retrying, which changes nothing for the servers: new messages replace the retries. */
    private static final int MAX_RETRY_COUNT = 20_000;

    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(35);
    private static final long SCHEDULING_INTERVAL_NANOS = 500_000;

    private record Retry(long dueNanos, long contentNumber) {}

    /** Each node has its own limit, so that one which does not answer cannot use up the connections to the others. */
    private record Target(InetSocketAddress address, AtomicInteger connectionCount) {}

    final ClusterFile cluster;
    final Traffic traffic;
    final History history;

    private final LoadStatistics statistics = new LoadStatistics();
    private final DeliveryProbe deliveryProbe;
    private final SplittableRandom random;
    private final List<Target> targets;
    private final @Nullable SenderConnection[] slots = new SenderConnection[MAX_SLOT_COUNT];
    private final Queue<Retry> spamRetries = new LinkedBlockingQueue<>(MAX_RETRY_COUNT);
    private final Queue<Retry> legitimateRetries = new LinkedBlockingQueue<>(MAX_RETRY_COUNT);
    private final Semaphore connectionPermits = new Semaphore(MAX_CONNECTION_COUNT);
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Thread scheduler =
            Thread.ofPlatform().name("load-scheduler").daemon().unstarted(this::scheduleArrivals);
    private final AtomicLong completedCount = new AtomicLong();
    private long nextContentNumber;
    private long remainingCount;
    private int usedSlotCount;
    private volatile double messagesPerSecond;
    private volatile boolean isStopped;
    private volatile boolean samplesDeliveries;

    /** Prepares to send {@code messageCount} different messages. */
    public LoadGenerator(ClusterFile cluster, Traffic traffic, History history, long seed, long messageCount) {
        this.cluster = cluster;
        this.traffic = traffic;
        this.history = history;

        this.deliveryProbe = new DeliveryProbe(cluster, statistics);
        this.targets = traffic.entryNodes().stream()
                .map(node -> new Target(node.getSmtpAddress(), new AtomicInteger()))
                .toList();
        this.random = new SplittableRandom(seed);
        this.nextContentNumber = random.nextLong(Long.MAX_VALUE / 2);
        this.remainingCount = messageCount;
    }

    /** Starts the load, or changes its rate at once. Retries count toward the rate. */
    public void setRate(double newMessagesPerSecond) {
        messagesPerSecond = Math.max(1, newMessagesPerSecond);
        if (scheduler.getState() == Thread.State.NEW) {
            scheduler.start();
        }
    }

    /** Starts measuring delivery latency, which costs the nodes some CPU. */
    public void enableDeliverySampling() {
        samplesDeliveries = true;
    }

    public LoadStatistics getStatistics() {
        return statistics;
    }

    /** Returns the number of accepted messages on connections that have ended. */
    public long getCompletedCount() {
        return completedCount.get();
    }

    /** Ends the arrivals and waits for the transactions in progress, so that the history is complete. */
    @Override
    public void close() throws InterruptedException {
        isStopped = true;
        scheduler.join();
        resizeSlots(0);
        boolean haveConnectionsEnded =
                connectionPermits.tryAcquire(MAX_CONNECTION_COUNT, STOP_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        threads.shutdown();
        if (!haveConnectionsEnded || !threads.awaitTermination(STOP_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
            threads.shutdownNow();
        }
        threads.close();
    }

    boolean isStopped() {
        return isStopped;
    }

    void completePlan(Plan plan, List<Long> deferredNumbers) {
        completedCount.addAndGet(plan.contentNumbers().size() - (long) deferredNumbers.size());
        long dueNanos = System.nanoTime() + RETRY_DELAY.toNanos();
        deferredNumbers.forEach(contentNumber -> getRetries(plan.sender()).offer(new Retry(dueNanos, contentNumber)));
        connectionPermits.release();
    }

    void sampleDelivery(int mailbox) {
        if (samplesDeliveries
                && !isStopped
                && traffic.recipients().isRarelyUsed(mailbox)
                && deliveryProbe.claimSample()) {
            long acceptedNanos = System.nanoTime();
            threads.execute(() -> deliveryProbe.measureDelivery(mailbox, acceptedNanos));
        }
    }

    private void scheduleArrivals() {
        long arrivalNanos = System.nanoTime();
        while (!isStopped) {
            if (arrivalNanos > System.nanoTime()) {
                LockSupport.parkNanos(SCHEDULING_INTERVAL_NANOS);
            } else {
                resizeSlots(Math.clamp((long) (messagesPerSecond * MESSAGE_GAP_SECONDS), 1, MAX_SLOT_COUNT));
                assignArrival(random.nextInt(usedSlotCount), arrivalNanos);
                arrivalNanos += (long) (random.nextExponential() * 1e9 / messagesPerSecond);
            }
        }
    }

    private void assignArrival(int slot, long arrivalNanos) {
        SenderConnection connection = slots[slot];
        if (connection != null) {
            slots[slot] = connection.assignArrival(arrivalNanos) ? connection : null;
        } else {
            Plan plan = takePlan(arrivalNanos);
            if (plan == null) {
                return;
            }
            slots[slot] = openConnection(plan, arrivalNanos);
        }
        statistics.addCount(LoadStatistics.Counter.OFFERED, 1);
    }

    /** Returns the new connection if it takes further arrivals. */
    private @Nullable SenderConnection openConnection(Plan plan, long arrivalNanos) {
        Target target = targets.get(random.nextInt(targets.size()));
        if (target.connectionCount().get() >= MAX_CONNECTION_COUNT / targets.size()
                || !connectionPermits.tryAcquire()) {
            statistics.addCount(LoadStatistics.Counter.UNANSWERED, 1);
            return null;
        }
        SenderConnection connection = new SenderConnection(this, plan, target.address());
        boolean takesArrivals = connection.assignArrival(arrivalNanos);
        target.connectionCount().incrementAndGet();
        threads.execute(() -> {
            connection.run();
            target.connectionCount().decrementAndGet();
        });
        return takesArrivals ? connection : null;
    }

    /** The mix decides every connection, and retries only fill it, so refusals do not change the offered mix. */
    private @Nullable Plan takePlan(long nowNanos) {
        MessageMix.Sender sender = traffic.mix().drawSender(random);
        Queue<Retry> retries = getRetries(sender);
        List<Long> contentNumbers = new ArrayList<>();
        while (contentNumbers.size() < sender.messageCount()
                && !retries.isEmpty()
                && retries.element().dueNanos() <= nowNanos) {
            contentNumbers.add(retries.remove().contentNumber());
        }
        // The last messages of a finite run still spread over all connections.
        long newCount =
                Math.min(sender.messageCount() - contentNumbers.size(), Math.ceilDiv(remainingCount, usedSlotCount));
        LongStream.range(nextContentNumber, nextContentNumber + newCount).forEach(contentNumbers::add);
        remainingCount -= newCount;
        nextContentNumber += newCount;
        return contentNumbers.isEmpty() ? null : new Plan(sender, contentNumbers);
    }

    private Queue<Retry> getRetries(MessageMix.Sender sender) {
        return sender.isSpam() ? spamRetries : legitimateRetries;
    }

    private void resizeSlots(int slotCount) {
        for (int slot = slotCount; slot < usedSlotCount; slot++) {
            Optional.ofNullable(slots[slot]).ifPresent(SenderConnection::endArrivals);
            slots[slot] = null;
        }
        usedSlotCount = slotCount;
    }
}
