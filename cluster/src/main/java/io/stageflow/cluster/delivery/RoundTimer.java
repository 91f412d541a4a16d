package io.stageflow.cluster.delivery;

import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.control.ControlSettings;
import io.stageflow.control.batch.LingerPolicy;
import io.stageflow.control.peer.PeerHealth;
import io.stageflow.core.scheduler.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Starts a writer's rounds. Owned by the event loop.
 *
 * <p>The requests, Raft operations and fsyncs of a round cost the same for few deliveries as for many. A saturated
 * writer therefore skips a round that would have few. All writers skip the same rounds, the odd ones of the wall clock,
 * so relays and leaders have no work in them either. See {@code journal/linger.md}.
 */
final class RoundTimer {
    /** From this many deliveries, their own cost exceeds that of a round several times. */
    private static final int MAX_SKIPPED_DELIVERY_COUNT = 512;

    /** A relay's memory for the deliveries of two rounds, with their pushed records, per delivery of the first. */
    private static final int BYTES_PER_SKIPPED_DELIVERY = 16 << 10;

    private final NodeEnvironment environment;
    private final EventLoop eventLoop;
    private final PeerHealth health;
    private final LingerPolicy linger;
    private final Runnable flush;
    private final Runnable flushLate;
    private final long maxSkippedCount;
    private int waitingCount;
    private boolean isScheduled;

    /** A skipped round runs {@code flushLate} instead of {@code flush}. */
    RoundTimer(
            NodeEnvironment environment, PeerHealth health, LingerPolicy linger, Runnable flush, Runnable flushLate) {
        this.environment = environment;
        this.eventLoop = environment.getEventLoop();
        this.health = health;
        this.linger = linger;
        this.flush = flush;
        this.flushLate = flushLate;
        this.maxSkippedCount = environment.isEnabled(Mechanism.LONG_ROUNDS)
                ? Math.min(
                        MAX_SKIPPED_DELIVERY_COUNT,
                        MemoryShare.FORWARDED_DELIVERIES.getBytes(environment) / BYTES_PER_SKIPPED_DELIVERY)
                : 0;
    }

    /**
     * Counts a message's deliveries, and returns the time from which they are late. They linger for up to a round here,
     * or two, and normally for less than half of one at the later hops.
     */
    long addDeliveries(int deliveryCount) {
        waitingCount += deliveryCount;
        return eventLoop.getNanoTime() + linger.getMaxDelayNanos() * (maySkipRound() ? 5 : 3) / 2;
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
                eventLoop.schedule(Math.max(0, endNanos - eventLoop.getNanoTime()), this::startRound);
                flushLate.run();
            } else {
                startRound();
            }
        });
    }

    /** A cluster with a shorter round has so few requests that they are cheap. */
    private boolean maySkipRound() {
        return waitingCount < maxSkippedCount
                && linger.getMaxDelayNanos() >= ControlSettings.MAX_ROUND.toNanos()
                && isSaturated();
    }

    /** Cycles pause now and then in an overload, and one writer in a skipped round costs every leader an operation. */
    private boolean isSaturated() {
        return environment.getLoadMonitor().getCycleNanos() > 0 || health.isLocalCpuOverloaded();
    }

    private void startRound() {
        isScheduled = false;
        waitingCount = 0;
        linger.recordFlush(eventLoop.getNanoTime());
        flush.run();
    }
}
