package io.stageflow.cluster.deferred;

import java.time.Duration;

/**
 * Decides which outputs of one stage the partitions that this node leads may process. Owned by the event loop.
 *
 * <p>The backlog runs at low priority, and not at all under overload. Once it reaches its cap, later outputs run under
 * overload too, until half of the backlog is gone, and those that wait raise the pressure, which narrows the admission
 * window. The stage then runs exactly as fast as outputs arrive, on bodies that are still cached. An error in the cap
 * changes where the backlog stops growing, but cannot make it shrink at the expense of intake.
 */
final class DeferralController {
    /** The cap is the smaller of this much worker time and {@link #MAX_INTAKE_NANOS} of intake. */
    private static final double MAX_WORK_NANOS = 120e9;

    private static final double MAX_INTAKE_NANOS = 140e9;

    /** The worker time beyond the cap at which the pressure is 2. */
    private static final double MAX_EXCESS_WORK_NANOS = 10e9;

    /**
     * A short range waits this long for more outputs. Merging ranges of 32 messages costs three times as much per
     * message as ranges of 512.
     */
    private static final long RANGE_LINGER_NANOS = Duration.ofSeconds(2).toNanos();
    /** At the cap, older outputs have waited for minutes anyway. */
    private static final long CAPPED_RANGE_LINGER_NANOS = Duration.ofSeconds(6).toNanos();
    /** An output waits for its range to fill, and then for the range to be processed. */
    private static final double NORMAL_WAIT_NANOS = 2e9;

    private static final double MIN_CAP_COUNT = 1000;
    private static final double INTAKE_TIME_CONSTANT_NANOS = 20e9;
    private static final double OVERLOAD_START_LOAD = 0.75;

    /**
     * Above the load that batching alone causes. An old backlog lengthens the batches, and would otherwise stay
     * deferred.
     */
    private static final double OVERLOAD_END_LOAD = 0.65;

    private static final double LOAD_SMOOTHING = 0.3;

    /** The cost is a mean over about this many outputs. */
    private static final double COST_WINDOW_COUNT = 200_000;

    /** Starts as 1,000 outputs of 0.1 ms each. */
    private double costSumNanos = 1e8;

    private double outputCount = 1000;
    private double outputsPerNano;
    private double smoothedLoad;
    private boolean isOverloaded;
    private double pressure;

    /** The backlog when it reached the cap, or 0 below the cap. */
    private long cappedCount;

    /**
     * The unprocessed outputs: all of them, those within the {@link OutputHistory}, and those emitted after the cap was
     * reached.
     */
    record Backlog(long totalCount, long recentCount, long excessCount) {}

    void recordCost(int rangeOutputCount, long costNanos) {
        double decay = 1 - rangeOutputCount / COST_WINDOW_COUNT;
        // A pause of the member that measured the range must not shrink the cap.
        costSumNanos = costSumNanos * decay + Math.min((double) costNanos, 100 * rangeOutputCount * getCostNanos());
        outputCount = outputCount * decay + rangeOutputCount;
    }

    void updateState(long intervalNanos, double sourceLoad, Backlog backlog, long newOutputCount) {
        smoothedLoad += LOAD_SMOOTHING * (Math.min(1, sourceLoad) - smoothedLoad);
        isOverloaded = smoothedLoad > (isOverloaded ? OVERLOAD_END_LOAD : OVERLOAD_START_LOAD);
        outputsPerNano +=
                ((double) newOutputCount - outputsPerNano * (double) intervalNanos) / INTAKE_TIME_CONSTANT_NANOS;
        double capCount =
                Math.max(MIN_CAP_COUNT, Math.min(MAX_WORK_NANOS / getCostNanos(), MAX_INTAKE_NANOS * outputsPerNano));
        double fillRatio = (double) backlog.recentCount() / capCount;
        if (!isAtCap() || backlog.totalCount() < cappedCount / 2) {
            cappedCount = fillRatio >= 1 ? backlog.recentCount() : 0;
        }
        double lateCount = Math.max(0, (double) backlog.excessCount() - NORMAL_WAIT_NANOS * outputsPerNano);
        pressure = isAtCap() ? 1 + lateCount * getCostNanos() / MAX_EXCESS_WORK_NANOS : fillRatio;
    }

    long getRangeLingerNanos() {
        return isAtCap() ? CAPPED_RANGE_LINGER_NANOS : RANGE_LINGER_NANOS;
    }

    boolean isOverloaded() {
        return isOverloaded;
    }

    boolean isAtCap() {
        return cappedCount > 0;
    }

    double getPressure() {
        return pressure;
    }

    private double getCostNanos() {
        return costSumNanos / outputCount;
    }
}
