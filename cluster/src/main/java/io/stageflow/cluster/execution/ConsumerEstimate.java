package io.stageflow.cluster.execution;

import io.stageflow.cluster.execution.proto.ConsumerReport;

/** What a producer knows about one consumer of a distributed queue. Owned by the event loop. */
final class ConsumerEstimate {
    /** A measured delay halves in this time, so that an unused consumer is tried again. */
    private static final double DELAY_HALF_LIFE_NANOS = 2e9;

    private static final double FAILURE_DELAY_NANOS = 1e9;

    final int nodeId;
    ConsumerReport report = ConsumerReport.getDefaultInstance();

    /** The items that {@link #report} does not account for. */
    int outstandingCount;

    /** By how much completions took longer than the consumer reported: the network, pauses and failures. */
    private double delayNanos;

    private long delayMeasuredNanos;

    ConsumerEstimate(int nodeId, long nowNanos) {
        this.nodeId = nodeId;
        this.delayMeasuredNanos = nowNanos;
    }

    boolean hasCredit() {
        return outstandingCount < report.getCredits();
    }

    double getCompletionNanos(long nowNanos) {
        return getDelayNanos(nowNanos)
                + (double) (report.getCompletionNanos() + outstandingCount * report.getDrainNanosPerItem());
    }

    void recordCompletion(long latencyNanos, long nowNanos) {
        setDelay(
                (getDelayNanos(nowNanos) + (double) Math.max(0, latencyNanos - report.getCompletionNanos())) / 2,
                nowNanos);
    }

    /** Keeps a consumer that fails quickly from looking fast. */
    void recordFailure(long nowNanos) {
        setDelay(FAILURE_DELAY_NANOS, nowNanos);
    }

    private double getDelayNanos(long nowNanos) {
        return delayNanos == 0
                ? 0
                : delayNanos * Math.pow(0.5, (double) (nowNanos - delayMeasuredNanos) / DELAY_HALF_LIFE_NANOS);
    }

    private void setDelay(double newDelayNanos, long nowNanos) {
        delayNanos = newDelayNanos;
        delayMeasuredNanos = nowNanos;
    }
}
