package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.raft.proto.SpeedReport;

/**
 * Limits the share of a congested node's event loop that its followers use. The node measures its time per byte of
 * entries, and its heartbeats ask the leaders for a rate per group. An integral controller raises that rate when some
 * groups need less, and lowers it when a commit needs this node, whose leader then ignores it, or while the event loop
 * stays behind. Owned by the event loop.
 */
public final class FollowerBudget {
    private static final double EVENT_LOOP_SHARE = 0.4;
    private static final double CONGESTED_LOOP_DELAY_NANOS = 80e6;
    /** Averages over about 5 s, because under a CPU quota only a few messages meet a stall. */
    private static final double DECAY_PER_TICK = 0.98;

    private static final double GAIN_PER_NANOSECOND = 1e-9;
    private static final double MIN_GROUP_WEIGHT = 0.02;
    private static final double RECOVERY_SPEEDUP = 3;

    /** A later tick ends a pause, which says nothing about the CPU. */
    private static final long MAX_TICK_NANOS = 5_000_000_000L;

    private static final double MIN_SPEED_GROWTH_PER_TICK = 1.002;
    private static final double MAX_BATCH_NANOS = 300e6;

    /** Shedding work removes the delay, so only taking work again shows whether the node has recovered. */
    private static final long STARVATION_HOLD_NANOS = 5_000_000_000L;

    private static final long LATE_TICK_NANOS = 400_000_000;

    private boolean isTickLate;
    private long starvationNanosLeft;
    private double meanLoopDelayNanos;
    private long tickHandlingNanos;
    private double handlingNanos;
    private double handledBytes;
    private boolean isCongested;
    /** The lowest bytes per nanosecond since the node became slow. It drifts upward, so an outlier expires. */
    private double minSpeed;
    /** A group's rate as a multiple of an equal share. */
    private double groupWeight;

    private long bytesPerSecond;
    private int maxBatchSizeBytes;

    public void recordMessages(int sizeBytes, long durationNanos) {
        handledBytes += sizeBytes;
        tickHandlingNanos += durationNanos;
    }

    /**
     * {@code tickNanos} is the time since the last tick. Congestion ends when the node is no longer slow, or much
     * faster.
     */
    public void onTick(long tickNanos, boolean isNodeSlow, int replicaCount) {
        isTickLate = tickNanos > LATE_TICK_NANOS;
        if (tickNanos > MAX_TICK_NANOS) {
            tickHandlingNanos = 0;
            return;
        }
        meanLoopDelayNanos += ((double) (tickNanos - RaftContext.TICK_INTERVAL.toNanos()) - meanLoopDelayNanos) / 4;
        handlingNanos += (double) tickHandlingNanos;
        double speed = Math.min(1, handledBytes / Math.max(1, handlingNanos));
        double usage = Math.max(
                (double) tickHandlingNanos / (double) tickNanos / EVENT_LOOP_SHARE,
                meanLoopDelayNanos / CONGESTED_LOOP_DELAY_NANOS);
        int groupCount = Math.max(1, replicaCount);
        minSpeed = isNodeSlow && minSpeed > 0 ? Math.min(minSpeed * MIN_SPEED_GROWTH_PER_TICK, speed) : speed;
        groupWeight = isCongested
                ? Math.clamp(
                        groupWeight * Math.exp(GAIN_PER_NANOSECOND * (double) tickNanos * (1 - usage)),
                        MIN_GROUP_WEIGHT,
                        groupCount)
                : 1;
        isCongested = isNodeSlow
                && (meanLoopDelayNanos > CONGESTED_LOOP_DELAY_NANOS
                        || (isCongested && speed < RECOVERY_SPEEDUP * minSpeed));
        starvationNanosLeft = meanLoopDelayNanos > CONGESTED_LOOP_DELAY_NANOS / 2
                ? STARVATION_HOLD_NANOS
                : starvationNanosLeft - tickNanos;
        bytesPerSecond = 1 + (long) (1e9 * EVENT_LOOP_SHARE * speed * groupWeight / groupCount);
        maxBatchSizeBytes = 1 + (int) (MAX_BATCH_NANOS * speed);
        handledBytes *= DECAY_PER_TICK;
        handlingNanos *= DECAY_PER_TICK;
        tickHandlingNanos = 0;
    }

    /** See {@link Membership#isPartnerCpuStarved}. */
    public boolean isStarved() {
        return isCongested && starvationNanosLeft > 0;
    }

    public boolean isCongested() {
        return isCongested;
    }

    public SpeedReport.Builder addLimits(SpeedReport.Builder report) {
        report.setIsEventLoopLate(isTickLate);
        return isCongested
                ? report.setBudgetBytesPerSecond(bytesPerSecond).setMaxBatchSizeBytes(maxBatchSizeBytes)
                : report;
    }
}
