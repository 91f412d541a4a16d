package io.stageflow.cluster.delivery;

import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.RoutedBatch;
import io.stageflow.control.ControlSettings;
import io.stageflow.control.batch.LingerPolicy;
import io.stageflow.control.peer.PeerHealth;
import io.stageflow.core.scheduler.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Starts a writer's rounds. Owned by the event loop.
 *
 * <p>The requests, Raft operations and fsyncs of a round cost the same for few deliveries as for many. A saturated
 * writer therefore skips a round that would have few. All writers skip the same rounds, the odd ones of the wall clock,
 * so relays and leaders have no work in them either. While the hops follow their {@link LongRoundSchedule}, an
 * unsaturated writer skips them too. See {@code journal/linger.md}.
 */
final class RoundTimer {
    /** From this many deliveries, their own cost exceeds that of a round several times. */
    private static final int MAX_SKIPPED_DELIVERY_COUNT = 512;

    /** With relays, a round has dozens of requests at each of two hops, and costs twice as much. */
    private static final int MAX_SKIPPED_RELAYED_DELIVERY_COUNT = 2 * MAX_SKIPPED_DELIVERY_COUNT;

    /** A relay's memory for the deliveries of two rounds, with their pushed records, per delivery of the first. */
    private static final int BYTES_PER_SKIPPED_DELIVERY = 16 << 10;

    private final NodeEnvironment environment;
    private final EventLoop eventLoop;
    private final DeliveryForwarder forwarder;
    private final PeerHealth health;
    private final LingerPolicy linger;
    private final Consumer<RoutedBatch.Pace> flush;
    private final Runnable flushLate;
    private final long maxSkippedCount;
    private int waitingCount;
    private boolean isScheduled;

    /** A skipped round runs {@code flushLate} instead of {@code flush}. */
    RoundTimer(
            NodeEnvironment environment,
            DeliveryForwarder forwarder,
            Consumer<RoutedBatch.Pace> flush,
            Runnable flushLate) {
        this.environment = environment;
        this.eventLoop = environment.getEventLoop();
        this.forwarder = forwarder;
        this.health = forwarder.membership.getPeerHealth();
        this.linger = forwarder.writerLinger;
        this.flush = flush;
        this.flushLate = flushLate;
        this.maxSkippedCount = environment.isEnabled(Mechanism.LONG_ROUNDS)
                ? MemoryShare.FORWARDED_DELIVERIES.getBytes(environment) / BYTES_PER_SKIPPED_DELIVERY
                : 0;
    }

    /**
     * Counts a message's deliveries, and returns the time from which they are late. They linger for up to a round here,
     * and normally for less than half of one at the later hops. A long round doubles both.
     */
    long addDeliveries(int deliveryCount) {
        waitingCount += deliveryCount;
        return eventLoop.getNanoTime()
                + linger.getMaxDelayNanos() * (maySkipRound() || forwarder.hasLongRounds() ? 6 : 3) / 2;
    }

    void requestRound() {
        if (isScheduled) {
            return;
        }
        isScheduled = true;
        long epochMillis = eventLoop.getEpochMillis();
        long delayNanos = linger.getDelayNanos(eventLoop.getNanoTime(), epochMillis);
        boolean isOdd =
                delayNanos > 0 && epochMillis / TimeUnit.NANOSECONDS.toMillis(linger.getMaxDelayNanos()) % 2 == 0;
        long endNanos = eventLoop.getNanoTime() + delayNanos + linger.getMaxDelayNanos();
        eventLoop.schedule(delayNanos, () -> {
            if (isOdd && maySkipRound()) {
                linger.recordFlush(eventLoop.getNanoTime());
                eventLoop.schedule(
                        Math.max(0, endNanos - eventLoop.getNanoTime()), () -> startRound(/* isLong= */ true));
                flushLate.run();
            } else {
                startRound(/* isLong= */ delayNanos > 0 && maySkipRound());
            }
        });
    }

    /** A cluster with a shorter round has so few requests that they are cheap. */
    private boolean maySkipRound() {
        return waitingCount < maxSkippedCount
                && waitingCount
                        < (forwarder.hasRelays() ? MAX_SKIPPED_RELAYED_DELIVERY_COUNT : MAX_SKIPPED_DELIVERY_COUNT)
                && linger.getMaxDelayNanos() >= ControlSettings.MAX_ROUND.toNanos()
                && (isSaturated() || forwarder.hasLongRounds());
    }

    /** Cycles pause now and then in an overload, and one writer in a skipped round costs every leader an operation. */
    private boolean isSaturated() {
        return environment.getLoadMonitor().getCycleNanos() > 0 || health.isLocalCpuOverloaded();
    }

    private void startRound(boolean isLong) {
        isScheduled = false;
        waitingCount = 0;
        linger.recordFlush(eventLoop.getNanoTime());
        // A writer that only follows the majority is no part of it, or long rounds would never end.
        flush.accept(
                isLong && isSaturated() && forwarder.hasRelays()
                        ? RoutedBatch.Pace.LONG_ROUNDS
                        : RoutedBatch.Pace.EVERY_ROUND);
    }
}
