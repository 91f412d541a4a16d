package io.stageflow.cluster.deferred;

import static io.stageflow.control.ControlSettings.LOAD_SMOOTHING;
import static io.stageflow.control.ControlSettings.MAX_DEFERRED_WORK_NANOS;
import static io.stageflow.control.ControlSettings.MIN_LOW_PRIORITY_DEFERRAL_NANOS;

import java.time.Duration;

/**
 * Decides which outputs of one stage the partitions that this node leads may process. Owned by the event loop.
 *
 * <p>The backlog runs at low priority, and not at all under overload. Once it reaches its cap, later outputs run under
 * overload too, until half of the backlog is gone, and those that wait raise the pressure, which narrows the admission
 * window in proportion. The stage then runs exactly as fast as outputs arrive, on bodies that are still cached. An
 * error in the cap changes where the backlog stops growing, but cannot make it shrink at the expense of intake.
 *
 * <p>While only requests of low priority are refused, the backlog approaches the cap at a fixed pace. They would
 * otherwise use up the deferral that ordinary requests need later.
 */
final class DeferralController {
    /** The CPU time beyond the cap at which the pressure is 2. */
    private static final double MAX_EXCESS_WORK_NANOS = MAX_DEFERRED_WORK_NANOS / 2.0;

    /**
     * A short range waits this long for more outputs. Merging ranges of 32 messages costs three times as much per
     * message as ranges of 512.
     */
    private static final long RANGE_LINGER_NANOS = Duration.ofSeconds(2).toNanos();
    /** At the cap, older outputs have waited for minutes anyway. */
    private static final long CAPPED_RANGE_LINGER_NANOS = Duration.ofSeconds(6).toNanos();

    /** Just below the priority of ordinary requests. */
    private static final double MAX_LOW_PRIORITY = 0.9;

    /** A paced backlog grows in steps of this share of the cap, each of which leaves one gap in the coverage. */
    private static final double PACING_STEP = 0.02;

    private static final double MIN_CAP_COUNT = 1000;
    private static final double CPU_SHARE_SMOOTHING = 0.02;

    /** The cost is a mean over about this many outputs. */
    private static final double COST_WINDOW_COUNT = 2000;

    /**
     * Under overload, one partition assigns its ranges whenever the backlog has grown by this share of the cap. The
     * outputs of an overload can cost several times as much as earlier ones.
     */
    private static final double SAMPLE_INTERVAL_SHARE = 0.2;

    /** Starts as 1,000 outputs of 0.1 ms each. */
    private double costSumNanos = 1e8;

    private double outputCount = 1000;

    /** The share of its cores that the node gets when it is saturated. It is below 1 under a CPU quota. */
    private double cpuShare = 1;

    private long lastTickNanos;
    private long lastCpuNanos;
    private boolean isOverloaded;
    private double meanRefusedPriority;
    private double pacedFillRatio;
    private boolean isAheadOfPace;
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

    void advanceTime(long nowNanos, long cpuNanosPerCore) {
        if (isOverloaded) {
            cpuShare += CPU_SHARE_SMOOTHING
                    * ((double) (cpuNanosPerCore - lastCpuNanos) / (double) (nowNanos - lastTickNanos) - cpuShare);
        }
        pacedFillRatio += isOverloaded ? (double) (nowNanos - lastTickNanos) / MIN_LOW_PRIORITY_DEFERRAL_NANOS : 0;
        lastTickNanos = nowNanos;
        lastCpuNanos = cpuNanosPerCore;
    }

    void updateState(double refusedPriority, Backlog backlog) {
        isOverloaded = refusedPriority > 0;
        meanRefusedPriority += LOAD_SMOOTHING * (refusedPriority - meanRefusedPriority);
        double capCount = Math.max(MIN_CAP_COUNT, cpuShare * MAX_DEFERRED_WORK_NANOS / getCostNanos());
        isSampling = backlog.totalCount() - sampledBacklogCount >= SAMPLE_INTERVAL_SHARE * capCount;
        if (isSampling || !isOverloaded) {
            sampledBacklogCount = backlog.totalCount();
        }
        double fillRatio = (double) backlog.recentCount() / capCount;
        double deferredRatio = (double) (backlog.recentCount() - backlog.excessCount()) / capCount;
        if (!isOverloaded || meanRefusedPriority > MAX_LOW_PRIORITY) {
            pacedFillRatio = fillRatio + 2 * PACING_STEP;
        }
        // A new cost estimate shifts the ratios, and must not stop the pace or skip ahead.
        pacedFillRatio = Math.clamp(pacedFillRatio, deferredRatio - 2 * PACING_STEP, deferredRatio + 2 * PACING_STEP);
        isAheadOfPace = deferredRatio > pacedFillRatio - (isAheadOfPace ? PACING_STEP : 0);
        if (cappedCount == 0 || backlog.totalCount() < cappedCount / 2) {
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
        return cappedCount > 0 || isAheadOfPace;
    }

    double getPressure() {
        return pressure;
    }

    private double getCostNanos() {
        return costSumNanos / outputCount;
    }
}
