package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.raft.proto.FollowerLimits;
import io.stageflow.control.ControlSettings;

/**
 * Limits the share of a congested node's event loop that its followers use. The node measures its time per byte of
 * entries, and its heartbeats ask the leaders for a rate per group. An integral controller raises that rate when some
 * groups need less, and lowers it when a commit needs this node, whose leader then ignores it, or while the event loop
 * stays behind. Owned by the event loop.
 */
public final class FollowerBudget {
    private static final double EVENT_LOOP_SHARE = 0.4;
    private static final double CONGESTED_LOOP_DELAY_NANOS = ControlSettings.STARVATION_DELAY_NANOS;
    /** Averages over about 5 s, because under a CPU quota only a few messages meet a stall. */
    private static final double DECAY_PER_TICK = 0.98;

    private static final double GAIN_PER_NANOSECOND = 1e-9;
    private static final double MIN_GROUP_WEIGHT = 0.02;
    private static final double RECOVERY_SPEEDUP = 3;

    /** A later tick ends a pause, which says nothing about the CPU. */
    private static final long MAX_TICK_NANOS = 5_000_000_000L;

    private static final double MIN_SPEED_GROWTH_PER_TICK = 1.002;
    private static final double MAX_BATCH_NANOS = 300e6;

    /** The throttle removes the delay, so only lifting it shows whether the node has recovered. */
    private static final long THROTTLE_HOLD_NANOS = 30_000_000_000L;

    private long holdNanosLeft;
    private boolean isCongested;
    private long tickHandlingNanos;
    private double handlingNanos;
    private double handledBytes;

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
     * {@code tickNanos} is the time since the last tick. A slow node is congested while its {@code loopDelayNanos} is
     * high, and then for a hold time or until it is much faster.
     */
    public void onTick(long tickNanos, long loopDelayNanos, boolean isNodeSlow, int replicaCount) {
        if (tickNanos > MAX_TICK_NANOS) {
            tickHandlingNanos = 0;
            return;
        }
        handlingNanos += (double) tickHandlingNanos;
        double speed = Math.min(1, handledBytes / Math.max(1, handlingNanos));
        double usage = Math.max(
                (double) tickHandlingNanos / (double) tickNanos / EVENT_LOOP_SHARE,
                (double) (tickNanos - RaftContext.TICK_INTERVAL.toNanos()) / CONGESTED_LOOP_DELAY_NANOS);
        int groupCount = Math.max(1, replicaCount);
        minSpeed = (isNodeSlow || holdNanosLeft > 0) && minSpeed > 0
                ? Math.min(minSpeed * MIN_SPEED_GROWTH_PER_TICK, speed)
                : speed;
        groupWeight = isCongested
                ? Math.clamp(
                        groupWeight * Math.exp(GAIN_PER_NANOSECOND * (double) tickNanos * (1 - usage)),
                        MIN_GROUP_WEIGHT,
                        groupCount)
                : 1;
        boolean isBehind = isNodeSlow && (double) loopDelayNanos > CONGESTED_LOOP_DELAY_NANOS;
        holdNanosLeft =
                isBehind || (isCongested && isNodeSlow) ? THROTTLE_HOLD_NANOS : Math.max(0, holdNanosLeft - tickNanos);
        isCongested = isBehind || (isCongested && holdNanosLeft > 0 && speed < RECOVERY_SPEEDUP * minSpeed);
        bytesPerSecond = 1 + (long) (1e9 * EVENT_LOOP_SHARE * speed * groupWeight / groupCount);
        maxBatchSizeBytes = 1 + (int) (MAX_BATCH_NANOS * speed);
        handledBytes *= DECAY_PER_TICK;
        handlingNanos *= DECAY_PER_TICK;
        tickHandlingNanos = 0;
    }

    /** Returns the limits for the leaders, which are the default instance unless this node is congested. */
    public FollowerLimits getLimits() {
        return isCongested
                ? FollowerLimits.newBuilder()
                        .setBytesPerSecond(bytesPerSecond)
                        .setMaxBatchSizeBytes(maxBatchSizeBytes)
                        .build()
                : FollowerLimits.getDefaultInstance();
    }
}
