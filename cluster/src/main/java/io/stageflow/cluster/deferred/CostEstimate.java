package io.stageflow.cluster.deferred;

/** The mean CPU time per unit of work, over about the last {@code windowSize} units. Not thread-safe. */
final class CostEstimate {
    /** Bounds one sample, so that a pause of the process during a blocking stage does not count as a cost. */
    private static final double MAX_SAMPLE_RATIO = 100;

    private final double windowSize;
    private double sumNanos;
    private double unitCount;

    /** {@code initialNanos} has the weight of a tenth of the window. */
    CostEstimate(double windowSize, double initialNanos) {
        this.windowSize = windowSize;
        unitCount = windowSize / 10;
        sumNanos = unitCount * initialNanos;
    }

    void recordCost(long sampleUnitCount, long costNanos) {
        double decay = Math.exp((double) -sampleUnitCount / windowSize);
        double maxNanos = MAX_SAMPLE_RATIO * (double) sampleUnitCount * (getNanosPerUnit() + 1);
        sumNanos = sumNanos * decay + Math.min((double) costNanos, maxNanos);
        unitCount = unitCount * decay + (double) sampleUnitCount;
    }

    double getNanosPerUnit() {
        return sumNanos / unitCount;
    }
}
