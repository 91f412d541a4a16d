package io.stageflow.cluster.deferred;

import io.stageflow.cluster.proto.ProcessRangeRequest;
import java.time.Duration;

/**
 * Decides how much of one stage's work the partitions that this node leads may start. Owned by the event loop.
 *
 * <p>Without overload there is no limit, and the work runs at low priority. Under overload it is deferred until the
 * backlog is half of its cap, which is {@link #CAP_NANOS} of worker time at the measured cost per output. From there to
 * the cap, the stage's share of worker time rises linearly from 0 to 1, at the priority of accepted work. That is a
 * proportional controller on an integrator with a time constant of 30 s, so the backlog settles without oscillation
 * where the share matches the intake.
 */
final class DeferralController {
    static final long CAP_NANOS = Duration.ofSeconds(60).toNanos();
    /** Ends deferral when intake is too low to fill the cap, as when the overload is not one of CPU time. */
    static final long MAX_AGE_NANOS = Duration.ofSeconds(150).toNanos();

    private static final double OVERLOAD_START_LOAD = 0.5;
    private static final double OVERLOAD_END_LOAD = 0.35;
    private static final double LOAD_SMOOTHING = 0.3;
    /** The cost is a mean over about this many outputs. A shorter window would move the cap faster than the backlog. */
    private static final double COST_WINDOW_COUNT = 200_000;

    /** Starts as 1,000 outputs of 0.1 ms each. */
    private double costSumNanos = 1e8;

    private double outputCount = 1000;
    private double smoothedLoad;
    private boolean isOverloaded;
    /**
     * Whether an old backlog below the cap runs at low priority. Age must not raise the share: it keeps growing for
     * minutes after the share is sufficient.
     */
    private boolean usesIdleTime;

    private double pressure;
    private double budgetNanos;

    void recordCost(int rangeOutputCount, long costNanos) {
        double decay = 1 - rangeOutputCount / COST_WINDOW_COUNT;
        // A pause of the member that measured the range must not shrink the cap.
        costSumNanos = costSumNanos * decay + Math.min((double) costNanos, 100 * rangeOutputCount * getCostNanos());
        outputCount = outputCount * decay + rangeOutputCount;
    }

    void updateState(long intervalNanos, double sourceLoad, long backlogCount, long backlogAgeNanos) {
        smoothedLoad += LOAD_SMOOTHING * (Math.min(1, sourceLoad) - smoothedLoad);
        isOverloaded = smoothedLoad > (isOverloaded ? OVERLOAD_END_LOAD : OVERLOAD_START_LOAD);
        pressure = backlogCount * getCostNanos() / CAP_NANOS;
        double share = Math.clamp(2 * pressure - 1, 0, 1);
        usesIdleTime = share == 0 && backlogAgeNanos > MAX_AGE_NANOS;
        budgetNanos = !isOverloaded || share == 1 || usesIdleTime
                ? Double.POSITIVE_INFINITY
                : Math.min(budgetNanos, 0) + share * intervalNanos;
    }

    boolean isOverloaded() {
        return isOverloaded;
    }

    boolean hasBudget() {
        return budgetNanos > 0;
    }

    void consumeBudget(long rangeOutputCount) {
        budgetNanos -= rangeOutputCount * getCostNanos();
    }

    ProcessRangeRequest.Urgency getUrgency() {
        return (isOverloaded && !usesIdleTime) || pressure > 0.5
                ? ProcessRangeRequest.Urgency.CAPPED
                : ProcessRangeRequest.Urgency.NORMAL;
    }

    double getPressure() {
        return pressure;
    }

    private double getCostNanos() {
        return costSumNanos / outputCount;
    }
}
