package io.stageflow.core.control;

/**
 * A smoothed latency that decays while there are no samples, so that an avoided node is tried again and regains its
 * share once it has recovered. Not thread-safe.
 */
public final class LatencyEstimate {
    private static final double HALF_LIFE_NANOS = 1e9;
    private static final double SAMPLE_WEIGHT = 0.3;
    private static final double FAILURE_NANOS = 1e9;

    private double latencyNanos;
    private long measuredNanos;

    public double getNanos(long nowNanos) {
        return latencyNanos == 0
                ? 0
                : latencyNanos * Math.pow(0.5, (double) (nowNanos - measuredNanos) / HALF_LIFE_NANOS);
    }

    public void recordSample(double sampleNanos, long nowNanos) {
        latencyNanos = (1 - SAMPLE_WEIGHT) * getNanos(nowNanos) + SAMPLE_WEIGHT * sampleNanos;
        measuredNanos = nowNanos;
    }

    /** Keeps a node that fails quickly from looking fast. */
    public void recordFailure(long nowNanos) {
        recordSample(FAILURE_NANOS, nowNanos);
    }
}
