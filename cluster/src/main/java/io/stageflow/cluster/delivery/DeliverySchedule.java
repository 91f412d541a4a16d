package io.stageflow.cluster.delivery;

import io.stageflow.control.batch.BatchController;
import io.stageflow.core.scheduler.Clock;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Decides when each step of a delivery flushes its batches. Owned by the event loop.
 *
 * <p>In a small cluster, each step flushes at most once per interval, which grows with the cluster and the load. In a
 * larger one, all nodes flush in rounds on the wall clock: writers at the start of a round, and each further step a
 * quarter of a round later. A delivery then waits for one round instead of one interval per step, and its outcome is
 * back before the next round. Relays and leaders flush late batches half a round later, so clock skew costs only
 * latency and requests.
 */
final class DeliverySchedule {
    /** The interval of a saturated node in a small cluster. */
    private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(60).toNanos();
    /** At low load, every interval is shorter by this much. */
    private static final long LOW_LOAD_REDUCTION_NANOS = Duration.ofMillis(45).toNanos();

    private static final int SMALL_CLUSTER_NODE_COUNT = 5;
    private static final long INTERVAL_NANOS_PER_NODE = Duration.ofMillis(16).toNanos();
    private static final long MAX_WRITER_INTERVAL_NANOS = Duration.ofMillis(280).toNanos();
    private static final int MIN_ROUNDS_NODE_COUNT = 12;

    /** A round grows with the node count, and beyond this with its square root, as a node's peers do. */
    private static final long LONG_ROUND_MILLIS = 400;

    private static final long ROUND_INCREMENT_MILLIS = 8;

    private final Clock clock;
    private final boolean isBatchingEnabled;
    private int nodeCount;
    private int minRelayNodeCount = DeliveryForwarder.DEFAULT_MIN_RELAY_NODE_COUNT;
    private double sourceLoad;

    DeliverySchedule(Clock clock, boolean isBatchingEnabled) {
        this.clock = clock;
        this.isBatchingEnabled = isBatchingEnabled;
    }

    void setNodeCount(int nodeCount) {
        this.nodeCount = nodeCount;
    }

    void setMinRelayNodeCount(int minRelayNodeCount) {
        this.minRelayNodeCount = minRelayNodeCount;
    }

    void setSourceLoad(double sourceLoad) {
        this.sourceLoad = sourceLoad;
    }

    boolean usesRelays() {
        return nodeCount >= minRelayNodeCount;
    }

    /**
     * Returns the time until a writer's next flush. Here and below, {@code idleNanos} is the time since the last one.
     */
    long getWriterDelayNanos(long idleNanos) {
        return usesRounds()
                ? getNanosUntilPhase(0, getRoundMillis())
                : getRemainingNanos(getWriterIntervalNanos(), idleNanos);
    }

    /** Returns the time until the next requests to leaders. Without relays, their batches have already lingered. */
    long getRelayDelayNanos() {
        return usesRelays() ? getNanosUntilPhase(getRoundMillis() / 4, getRoundMillis() / 2) : 0;
    }

    /** Returns the time until a leader's next Raft operations. */
    long getLeaderDelayNanos(long idleNanos) {
        return usesRounds()
                ? getNanosUntilPhase(usesRelays() ? 0 : getRoundMillis() / 4, getRoundMillis() / 2)
                : getRemainingNanos(getMaxLeaderNanos(), idleNanos);
    }

    /** Returns how long a batch may linger at a leader. */
    long getMaxLeaderNanos() {
        return usesRounds() ? getMaxRelayNanos() / 2 : getWriterIntervalNanos();
    }

    /** Returns how long a batch may linger at a relay and its leader together. */
    long getMaxRelayNanos() {
        return TimeUnit.MILLISECONDS.toNanos(getRoundMillis());
    }

    /** Returns how much longer than in the smallest cluster a delivery may linger. */
    long getExtraLingerNanos() {
        return (usesRelays() ? 2 * getMaxRelayNanos() : getWriterIntervalNanos() + getMaxLeaderNanos())
                - 2 * MIN_INTERVAL_NANOS;
    }

    private boolean usesRounds() {
        return usesRelays() || nodeCount >= MIN_ROUNDS_NODE_COUNT;
    }

    private long getRoundMillis() {
        if (!usesRelays()) {
            return TimeUnit.NANOSECONDS.toMillis(getWriterIntervalNanos());
        }
        return Math.min(
                ROUND_INCREMENT_MILLIS * nodeCount,
                LONG_ROUND_MILLIS + ROUND_INCREMENT_MILLIS * Math.round(Math.sqrt(nodeCount)));
    }

    /** Grows with the number of peers, which keeps a node's requests per second constant. */
    private long getWriterIntervalNanos() {
        return Math.clamp(
                MIN_INTERVAL_NANOS + (nodeCount - SMALL_CLUSTER_NODE_COUNT) * INTERVAL_NANOS_PER_NODE,
                MIN_INTERVAL_NANOS,
                MAX_WRITER_INTERVAL_NANOS);
    }

    private long getNanosUntilPhase(long phaseMillis, long periodMillis) {
        return isBatchingEnabled
                ? TimeUnit.MILLISECONDS.toNanos(
                        periodMillis - Math.floorMod(clock.getEpochMillis() - phaseMillis, periodMillis))
                : 0;
    }

    private long getRemainingNanos(long maxIntervalNanos, long idleNanos) {
        long intervalNanos = BatchController.scaleInterval(
                maxIntervalNanos - LOW_LOAD_REDUCTION_NANOS, maxIntervalNanos, sourceLoad);
        return isBatchingEnabled ? Math.max(0, intervalNanos - idleNanos) : 0;
    }
}
