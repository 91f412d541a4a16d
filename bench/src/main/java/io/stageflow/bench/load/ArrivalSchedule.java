package io.stageflow.bench.load;

import io.netty.channel.EventLoop;
import io.stageflow.bench.load.ConnectionPlanner.Plan;
import io.stageflow.bench.load.LoadStatistics.Counter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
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

    private static final long MIN_TICK_NANOS = 2_000_000;
    private static final long MAX_TICK_NANOS = 20_000_000;
    /** A loop that is behind its schedule still has to serve its sockets. */
    private static final int MAX_ARRIVALS_PER_TICK = 256;

    final EventLoop loop;
    final ConnectionPlanner planner;
    private final LoadGenerator generator;
    private final SplittableRandom random;
    private final List<@Nullable SenderConnection> slots = new ArrayList<>();
    private final Set<SenderConnection> openConnections = new HashSet<>();

    private final CountDownLatch termination = new CountDownLatch(1);

    private double messagesPerSecond;
    private long arrivalNanos;
    private boolean isStopped;

    ArrivalSchedule(LoadGenerator generator, EventLoop loop, SplittableRandom random, ConnectionPlanner planner) {
        this.generator = generator;
        this.loop = loop;
        this.random = random;
        this.planner = planner;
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
            Plan plan = planner.takePlan(arrivalNanos, slots.size());
            if (plan.attempts().isEmpty()) {
                return;
            }
            connection = openConnection(plan);
        }
        generator.getStatistics().addCount(Counter.OFFERED, 1);
        generator.getStatistics().recordSince(LoadStatistics.Latency.GENERATOR_LAG, arrivalNanos);
        slots.set(slot, connection != null && connection.assignArrival(arrivalNanos) ? connection : null);
    }

    private @Nullable SenderConnection openConnection(Plan plan) {
        LoadGenerator.Target target = generator.selectTarget(random);
        if (target.connectionCount().get() >= target.maxConnectionCount()) {
            generator.countOutcome(Counter.UNANSWERED, generator.isHealthy(target.nodeId()));
            return null;
        }
        SenderConnection connection = new SenderConnection(generator, this, plan, target);
        connection.connect();
        return connection;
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
