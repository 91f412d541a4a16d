package io.stageflow.bench.load;

import io.stageflow.bench.cluster.ClusterFile;
import io.stageflow.bench.history.History;
import io.stageflow.bench.load.SenderConnection.Plan;
import io.stageflow.bench.mix.MessageMix;
import io.stageflow.bench.mix.Recipients;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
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
    /** Beyond it a sender gives up, which changes nothing for the servers: new messages take the place of retries. */
    private static final int MAX_RETRY_COUNT = 20_000;

    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(35);
    private static final long SCHEDULING_INTERVAL_NANOS = 500_000;

    private record Retry(long dueNanos, Plan plan) {}

    final ClusterFile cluster;
    final MessageMix mix;
    final History history;
    final Recipients recipients;
    private final LoadStatistics statistics = new LoadStatistics();
    private final DeliveryProbe deliveryProbe;
    private final SplittableRandom random;
    private final List<InetSocketAddress> targets;
    private final @Nullable SenderConnection[] slots = new SenderConnection[MAX_SLOT_COUNT];
    private final Queue<Retry> retries = new LinkedBlockingQueue<>(MAX_RETRY_COUNT);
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
    public LoadGenerator(ClusterFile cluster, MessageMix mix, History history, long seed, long messageCount) {
        this.cluster = cluster;
        this.mix = mix;
        this.history = history;
        this.recipients = new Recipients(cluster.mailboxCount(), seed);
        this.deliveryProbe = new DeliveryProbe(cluster, statistics);
        this.targets =
                cluster.nodes().stream().map(ClusterFile.Node::getSmtpAddress).toList();
        // Generators that share a history send different messages.
        this.nextContentNumber = history.allocateId() << 24;
        this.random = new SplittableRandom(seed + nextContentNumber);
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
        if (!deferredNumbers.isEmpty()) {
            retries.offer(
                    new Retry(System.nanoTime() + RETRY_DELAY.toNanos(), new Plan(plan.sender(), deferredNumbers)));
        }
        connectionPermits.release();
    }

    void sampleDelivery(int mailbox) {
        if (samplesDeliveries && !isStopped && recipients.isRarelyUsed(mailbox) && deliveryProbe.claimSample()) {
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
        boolean isNew = connection == null;
        if (connection == null) {
            Plan plan = takePlan(arrivalNanos);
            if (plan == null) {
                return;
            }
            connection = new SenderConnection(this, plan, targets.get(random.nextInt(targets.size())));
        }
        statistics.addCount(LoadStatistics.Counter.OFFERED, 1);
        if (isNew && !connectionPermits.tryAcquire()) {
            statistics.addCount(LoadStatistics.Counter.NOT_OFFERED, 1);
            return;
        }
        slots[slot] = connection.assignArrival(arrivalNanos) ? connection : null;
        if (isNew) {
            threads.execute(connection);
        }
    }

    private @Nullable Plan takePlan(long nowNanos) {
        Retry retry = retries.peek();
        if (retry != null && retry.dueNanos() <= nowNanos) {
            return retries.remove().plan();
        }
        if (remainingCount == 0) {
            return null;
        }
        MessageMix.Sender sender = mix.drawSender(random);
        // The last messages of a finite run still spread over all connections.
        long count = Math.min(sender.messageCount(), Math.ceilDiv(remainingCount, usedSlotCount));
        remainingCount -= count;
        nextContentNumber += count;
        return new Plan(
                sender,
                LongStream.range(nextContentNumber - count, nextContentNumber)
                        .boxed()
                        .toList());
    }

    private void resizeSlots(int slotCount) {
        for (int slot = slotCount; slot < usedSlotCount; slot++) {
            Optional.ofNullable(slots[slot]).ifPresent(SenderConnection::endArrivals);
            slots[slot] = null;
        }
        usedSlotCount = slotCount;
    }
}
