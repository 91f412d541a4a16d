package io.stageflow.cluster.deferred;

import static io.stageflow.control.ControlSettings.MAX_DEFERRED_WORK_NANOS;

import java.time.Duration;

/**
 * Decides which outputs of one stage the partitions that this node leads may process. Owned by the event loop.
 *
 * <p>The backlog runs at low priority, and not at all under overload. Once it reaches its cap, later outputs run under
 * overload too, until half of the backlog is gone, and those that wait raise the pressure, which narrows the admission
 * window in proportion. The stage then runs exactly as fast as outputs arrive, on bodies that are still cached. An
 * error in the cap changes where the backlog stops growing, but cannot make it shrink at the expense of intake.
 */
final class DeferralController {
    /** The CPU time beyond the cap at which the pressure is 2. */
    private static final double MAX_EXCESS_WORK_NANOS = MAX_DEFERRED_WORK_NANOS / 10.0;

    /**
     * A short range waits this long for more outputs. Merging ranges of 32 messages costs three times as much per
     * message as ranges of 512.
     */
    private static final long RANGE_LINGER_NANOS = Duration.ofSeconds(2).toNanos();
    /** At the cap, older outputs have waited for minutes anyway. */
    private static final long CAPPED_RANGE_LINGER_NANOS = Duration.ofSeconds(6).toNanos();

    private static final double MIN_CAP_COUNT = 1000;
    private static final double CPU_SHARE_SMOOTHING = 0.02;

    /** The cost is a mean over about this many outputs. */
    private static final double COST_WINDOW_COUNT = 5000;

    /**
     * Under overload, one partition assigns its ranges whenever the backlog has grown by this many outputs. The outputs
     * of an overload can cost several times as much as earlier ones.
     */
    private static final long SAMPLE_INTERVAL_COUNT = 50_000;

    /** Starts as 1,000 outputs of 0.1 ms each. */
    private double costSumNanos = 1e8;

    private double outputCount = 1000;

    /** The share of its cores that the node gets when it is saturated. It is below 1 under a CPU quota. */
    private double cpuShare = 1;

    private long lastTickNanos;
    private long lastCpuNanos;
    private boolean isOverloaded;
    private boolean isSampling;
    private long sampledBacklogCount;
    private double pressure;

    /** The backlog when it reached the cap, or 0 below the cap. */
    private long cappedCount;

    /**
     * The unprocessed outputs: all of them, those within the {@link OutputHistory}, and those emitted after the cap was
     * reached.
     */
    record Backlog(long totalCount, long recentCount, long excessCount) {}

    void recordCost(int rangeOutputCount, long costNanos) {
        double decay = Math.exp(-rangeOutputCount / COST_WINDOW_COUNT);
        // A pause of the member that measured the range must not shrink the cap.
        costSumNanos = costSumNanos * decay + Math.min((double) costNanos, 100 * rangeOutputCount * getCostNanos());
        outputCount = outputCount * decay + rangeOutputCount;
    }

    void recordCpuTime(long nowNanos, long cpuNanosPerCore) {
        if (isOverloaded) {
            cpuShare += CPU_SHARE_SMOOTHING
                    * ((double) (cpuNanosPerCore - lastCpuNanos) / (double) (nowNanos - lastTickNanos) - cpuShare);
        }
        lastTickNanos = nowNanos;
        lastCpuNanos = cpuNanosPerCore;
    }

    void updateState(boolean isOverloaded, Backlog backlog) {
        this.isOverloaded = isOverloaded;
        isSampling = backlog.totalCount() >= sampledBacklogCount + SAMPLE_INTERVAL_COUNT;
        if (isSampling || !isOverloaded) {
            sampledBacklogCount = backlog.totalCount();
        }
        double fillRatio = (double) backlog.recentCount()
                / Math.max(MIN_CAP_COUNT, cpuShare * MAX_DEFERRED_WORK_NANOS / getCostNanos());
        if (!isAtCap() || backlog.totalCount() < cappedCount / 2) {
            cappedCount = fillRatio >= 1 ? backlog.recentCount() : 0;
        }
        pressure = isAtCap() ? 1 + (double) backlog.excessCount() * getCostNanos() / MAX_EXCESS_WORK_NANOS : fillRatio;
    }

    long getRangeLingerNanos() {
        return isAtCap() ? CAPPED_RANGE_LINGER_NANOS : RANGE_LINGER_NANOS;
    }

    boolean isOverloaded() {
        return isOverloaded && !isSampling;
    }

    void endSample() {
        isSampling = false;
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
