package io.stageflow.bench.load;

import io.netty.channel.EventLoop;
import io.stageflow.bench.load.LoadStatistics.Counter;
import io.stageflow.bench.load.SenderConnection.Plan;
import io.stageflow.bench.mix.MessageMix;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's share of the load. It draws Poisson arrivals, whatever the servers do, and assigns each to a random
 * slot. A slot holds a connection until each of its messages has had an arrival, even if it was refused.
 */
final class ArrivalSchedule {
    /** The mean time between the messages of one connection. With the rate, it sets the number of slots. */
    private static final double MESSAGE_GAP_SECONDS = 0.1;
    /** Beyond it a sender stops retrying, which changes nothing for the servers: new messages replace the retries. */
    private static final int MAX_RETRY_COUNT = 20_000;

    private static final long RETRY_DELAY_NANOS = Duration.ofSeconds(1).toNanos();
    private static final long MIN_TICK_NANOS = 2_000_000;
    private static final long MAX_TICK_NANOS = 20_000_000;
    /** A loop that is behind its schedule still has to serve its sockets. */
    private static final int MAX_ARRIVALS_PER_TICK = 256;

    private record Retry(long dueNanos, long contentNumber) {}

    final EventLoop loop;
    private final LoadGenerator generator;
    private final SplittableRandom random;
    private final List<@Nullable SenderConnection> slots = new ArrayList<>();
    private final Set<SenderConnection> openConnections = new HashSet<>();
    private final Queue<Retry> spamRetries = new ArrayDeque<>();
    private final Queue<Retry> legitimateRetries = new ArrayDeque<>();
    private final CountDownLatch termination = new CountDownLatch(1);
    private final long endContentNumber;
    private long nextContentNumber;
    private double messagesPerSecond;
    private long arrivalNanos;
    private boolean isStopped;

    ArrivalSchedule(
            LoadGenerator generator,
            EventLoop loop,
            SplittableRandom random,
            long firstContentNumber,
            long endContentNumber) {
        this.generator = generator;
        this.loop = loop;
        this.random = random;
        this.nextContentNumber = firstContentNumber;
        this.endContentNumber = endContentNumber;
    }

    /**
     * A lower rate keeps open connections first. Refused ones end, because they would otherwise absorb arrivals of the
     * new rate for up to 100 s.
     */
    void setRate(double newMessagesPerSecond) {
        boolean isFirstRate = messagesPerSecond == 0;
        messagesPerSecond = newMessagesPerSecond;
        for (int slot = slots.size() - 1; slot >= 0; slot--) {
            SenderConnection connection = slots.get(slot);
            if (connection == null || connection.hasFailed()) {
                Optional.ofNullable(connection).ifPresent(SenderConnection::endArrivals);
                slots.remove(slot);
            }
        }
        resizeSlots((int) Math.max(1, messagesPerSecond * MESSAGE_GAP_SECONDS));

        arrivalNanos = isFirstRate ? System.nanoTime() : Math.min(arrivalNanos, System.nanoTime());
        if (isFirstRate) {
            var _ = loop.scheduleWithFixedDelay(this::checkTimeouts, 1, 1, TimeUnit.SECONDS);
            assignDueArrivals();
        }
    }

    void stop() {
        isStopped = true;
        resizeSlots(0);
        signalIfTerminated();
    }

    /** Thread-safe. The wait is bounded, because each reply has a timeout. */
    void awaitTermination() throws InterruptedException {
        termination.await();
    }

    void addConnection(SenderConnection connection) {
        openConnections.add(connection);
    }

    void removeConnection(SenderConnection connection) {
        openConnections.remove(connection);
        signalIfTerminated();
    }

    void addRetry(MessageMix.Sender sender, long contentNumber) {
        Queue<Retry> retries = getRetries(sender);
        if (retries.size() < MAX_RETRY_COUNT) {
            retries.add(new Retry(System.nanoTime() + RETRY_DELAY_NANOS, contentNumber));
        }
    }

    private void signalIfTerminated() {
        if (isStopped && openConnections.isEmpty()) {
            termination.countDown();
        }
    }

    private void checkTimeouts() {
        long nowNanos = System.nanoTime();
        List.copyOf(openConnections).forEach(connection -> connection.checkTimeout(nowNanos));
    }

    private void assignDueArrivals() {
        if (isStopped) {
            return;
        }
        long nowNanos = System.nanoTime();
        for (int count = 0; count < MAX_ARRIVALS_PER_TICK && arrivalNanos <= nowNanos; count++) {
            assignArrival(random.nextInt(slots.size()));
            arrivalNanos += (long) (random.nextExponential() * 1e9 / messagesPerSecond);
        }
        long delayNanos =
                arrivalNanos <= nowNanos ? 0 : Math.clamp(arrivalNanos - nowNanos, MIN_TICK_NANOS, MAX_TICK_NANOS);
        var _ = loop.schedule(this::assignDueArrivals, delayNanos, TimeUnit.NANOSECONDS);
    }

    private void assignArrival(int slot) {
        SenderConnection connection = slots.get(slot);
        if (connection == null) {
            Plan plan = takePlan();
            if (plan.contentNumbers().isEmpty()) {
                return;
            }
            connection = openConnection(plan);
        }
        generator.getStatistics().addCount(Counter.OFFERED, 1);
        generator.getStatistics().recordSince(LoadStatistics.Latency.GENERATOR_LAG, arrivalNanos);
        slots.set(slot, connection != null && connection.assignArrival(arrivalNanos) ? connection : null);
    }

    private @Nullable SenderConnection openConnection(Plan plan) {
        LoadGenerator.Target target = generator.targets.get(random.nextInt(generator.targets.size()));
        if (target.connectionCount().get() >= target.maxConnectionCount()) {
            generator.countOutcome(target, Counter.UNANSWERED);
            return null;
        }
        SenderConnection connection = new SenderConnection(generator, this, plan, target);
        connection.connect();
        return connection;
    }

    /** The mix decides every connection, and retries only fill it, so refusals do not change the offered mix. */
    private Plan takePlan() {
        MessageMix.Sender sender = generator.traffic.mix().drawSender(random);
        Queue<Retry> retries = getRetries(sender);
        LongList contentNumbers = new LongArrayList(sender.messageCount());
        while (contentNumbers.size() < sender.messageCount()
                && !retries.isEmpty()
                && retries.element().dueNanos() <= arrivalNanos) {
            contentNumbers.add(retries.remove().contentNumber());
        }
        // The last messages of a finite run still spread over all connections.
        long newCount = Math.min(
                sender.messageCount() - contentNumbers.size(),
                Math.ceilDiv(endContentNumber - nextContentNumber, slots.size()));
        for (long count = 0; count < newCount; count++) {
            contentNumbers.add(nextContentNumber++);
        }
        return new Plan(sender, contentNumbers);
    }

    private Queue<Retry> getRetries(MessageMix.Sender sender) {
        return sender.isSpam() ? spamRetries : legitimateRetries;
    }

    private void resizeSlots(int slotCount) {
        while (slots.size() > slotCount) {
            Optional.ofNullable(slots.removeLast()).ifPresent(SenderConnection::endArrivals);
        }
        while (slots.size() < slotCount) {
            slots.add(null);
        }
    }
}
