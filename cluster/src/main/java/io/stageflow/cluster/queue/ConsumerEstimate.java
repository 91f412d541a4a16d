package io.stageflow.cluster.queue;

import io.stageflow.cluster.execution.proto.ConsumerReport;
import io.stageflow.control.peer.LatencyEstimate;

/** What a producer knows about one consumer of a distributed queue. Owned by the event loop. */
final class ConsumerEstimate {
    /** A measured delay halves in this time, so that an unused consumer is tried again. */
    private static final double DELAY_HALF_LIFE_NANOS = 2e9;

    private static final double DELAY_SAMPLE_WEIGHT = 0.5;
    private static final double FAILURE_DELAY_NANOS = 1e9;

    final int nodeId;
    ConsumerReport report = ConsumerReport.getDefaultInstance();

    /** The items that {@link #report} does not account for. */
    int outstandingCount;

    /** By how much completions took longer than the consumer reported: the network, pauses and failures. */
    private final LatencyEstimate delay = new LatencyEstimate(DELAY_HALF_LIFE_NANOS, DELAY_SAMPLE_WEIGHT);

    ConsumerEstimate(int nodeId) {
        this.nodeId = nodeId;
    }

    boolean hasCredit() {
        return outstandingCount < report.getCredits();
    }

    double getCompletionNanos(long nowNanos) {
        return delay.getNanos(nowNanos)
                + (double) (report.getCompletionNanos() + outstandingCount * report.getDrainNanosPerItem());
    }

    void recordCompletion(long latencyNanos, long nowNanos) {
        delay.recordSample((double) Math.max(0, latencyNanos - report.getCompletionNanos()), nowNanos);
    }

    /** Keeps a consumer that fails quickly from looking fast. */
    void recordFailure(long nowNanos) {
        delay.setNanos(FAILURE_DELAY_NANOS, nowNanos);
    }
}
