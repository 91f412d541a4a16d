package io.stageflow.cluster.deferred;

import io.stageflow.cluster.proto.ProcessRangeRequest;

/**
 * Decides how much of one stage's work the partitions that this node leads may start. Owned by the event loop.
 *
 * <p>Each new output adds to a budget of outputs that run at the priority of accepted work: nothing while the backlog
 * is below half of its cap, and from there a share that rises linearly to one output at the cap. Work beyond the budget
 * runs at low priority, and not at all under overload.
 *
 * <p>The share never exceeds 1, so at the cap the stage runs exactly as fast as outputs arrive. An error in the cap
 * changes where the backlog stops growing, but cannot make it shrink at the expense of intake.
 */
final class DeferralController {
    /** The cap is the smaller of this much worker time and {@link #MAX_INTAKE_NANOS} of intake. */
    private static final double MAX_WORK_NANOS = 60e9;

    private static final double MAX_INTAKE_NANOS = 100e9;
    private static final double INTAKE_TIME_CONSTANT_NANOS = 20e9;
    private static final double OVERLOAD_START_LOAD = 0.5;
    private static final double OVERLOAD_END_LOAD = 0.35;
    private static final double LOAD_SMOOTHING = 0.3;

    /** The cost is a mean over about this many outputs. */
    private static final double COST_WINDOW_COUNT = 200_000;

    /** Starts as 1,000 outputs of 0.1 ms each. */
    private double costSumNanos = 1e8;

    private double outputCount = 1000;
    private double outputsPerNano;
    private double smoothedLoad;
    private boolean isOverloaded;

    /** The backlog divided by its cap, at most 1. */
    private double fillRatio;

    /** Outputs that are due. It is negative after a range that was longer than the budget. */
    private double budgetCount;

    void recordCost(int rangeOutputCount, long costNanos) {
        double decay = 1 - rangeOutputCount / COST_WINDOW_COUNT;
        // A pause of the member that measured the range must not shrink the cap.
        costSumNanos = costSumNanos * decay + Math.min((double) costNanos, 100 * rangeOutputCount * getCostNanos());
        outputCount = outputCount * decay + rangeOutputCount;
    }

    void updateState(long intervalNanos, double sourceLoad, long backlogCount, long newOutputCount) {
        smoothedLoad += LOAD_SMOOTHING * (Math.min(1, sourceLoad) - smoothedLoad);
        isOverloaded = smoothedLoad > (isOverloaded ? OVERLOAD_END_LOAD : OVERLOAD_START_LOAD);
        outputsPerNano += (newOutputCount - outputsPerNano * intervalNanos) / INTAKE_TIME_CONSTANT_NANOS;
        double capCount = Math.min(MAX_WORK_NANOS / getCostNanos(), MAX_INTAKE_NANOS * outputsPerNano);
        fillRatio = Math.min(1, backlogCount / Math.max(RangeScheduler.MIN_RANGE_LENGTH, capCount));
        budgetCount = Math.min((double) backlogCount, budgetCount + Math.max(0, 2 * fillRatio - 1) * newOutputCount);
    }

    boolean isOverloaded() {
        return isOverloaded;
    }

    boolean canStartRange() {
        return budgetCount > 0 || !isOverloaded;
    }

    ProcessRangeRequest.Urgency getUrgency() {
        return budgetCount > 0 ? ProcessRangeRequest.Urgency.CAPPED : ProcessRangeRequest.Urgency.NORMAL;
    }

    /** A negative {@code rangeOutputCount} refunds the part of a range that was not processed. */
    void chargeBudget(ProcessRangeRequest.Urgency urgency, long rangeOutputCount) {
        if (urgency == ProcessRangeRequest.Urgency.CAPPED) {
            budgetCount -= (double) rangeOutputCount;
        }
    }

    /** Returns the fill ratio plus the unspent budget as a share of {@link #MAX_WORK_NANOS}. */
    double getPressure() {
        return fillRatio + Math.max(0, budgetCount) * getCostNanos() / MAX_WORK_NANOS;
    }

    private double getCostNanos() {
        return costSumNanos / outputCount;
    }
}
