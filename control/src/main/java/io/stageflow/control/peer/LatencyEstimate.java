package io.stageflow.control.peer;

/**
 * A smoothed latency that decays while there are no samples, so that an avoided node is tried again and regains its
 * share once it has recovered. Not thread-safe.
 */
public final class LatencyEstimate {
    private static final double DEFAULT_HALF_LIFE_NANOS = 1e9;
    private static final double DEFAULT_SAMPLE_WEIGHT = 0.3;
    private static final double FAILURE_NANOS = 1e9;

    private final double halfLifeNanos;
    private final double sampleWeight;
    private double latencyNanos;
    private long measuredNanos;

    public LatencyEstimate() {
        this(DEFAULT_HALF_LIFE_NANOS, DEFAULT_SAMPLE_WEIGHT);
    }

    public LatencyEstimate(double halfLifeNanos, double sampleWeight) {
        this.halfLifeNanos = halfLifeNanos;
        this.sampleWeight = sampleWeight;
    }

    public double getNanos(long nowNanos) {
        return latencyNanos == 0
                ? 0
                : latencyNanos * Math.pow(0.5, (double) (nowNanos - measuredNanos) / halfLifeNanos);
    }

    public void recordSample(double sampleNanos, long nowNanos) {
        setNanos((1 - sampleWeight) * getNanos(nowNanos) + sampleWeight * sampleNanos, nowNanos);
    }

    public void setNanos(double newLatencyNanos, long nowNanos) {
        latencyNanos = newLatencyNanos;
        measuredNanos = nowNanos;
    }

    /** Keeps a node that fails quickly from looking fast. */
    public void recordFailure(long nowNanos) {
        recordSample(FAILURE_NANOS, nowNanos);
    }
}
