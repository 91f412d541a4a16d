package io.stageflow.core.control;

import java.time.Duration;
import java.util.Arrays;

/**
 * Estimates the part of a request's latency that a smaller admission window would not remove, such as the delay of a
 * congested network. Not thread-safe.
 *
 * <p>The measurement is the median latency of a period in which the window was nearly empty. A delay above the target
 * shrinks the window that far by itself. A full window hides the end of the delay, so the estimate then decays, and
 * returns to the measurement if that lowers the completion rate.
 */
final class BaseLatencyEstimator {
    /** The requests in flight with the smallest window, including those of preferred clients beyond it. */
    private static final int MAX_UNQUEUED_COUNT = 2 * AdmissionController.MIN_WINDOW_SIZE;
    /** The requests that one stall delays in such a window are fewer than half of a period's. */
    private static final int MIN_PERIOD_COMPLETION_COUNT = 3 * MAX_UNQUEUED_COUNT;

    private static final long MIN_PERIOD_NANOS = Duration.ofMillis(500).toNanos();
    private static final double DECAY_TIME_CONSTANT_NANOS = 30e9;
    private static final double MIN_RATE_SHARE = 0.8;
    private static final double RATE_SMOOTHING = 0.1;

    /** The period's latest samples, as a ring buffer. */
    private final long[] unqueuedLatenciesNanos = new long[MIN_PERIOD_COMPLETION_COUNT];

    private int unqueuedCount;
    private int completionCount;
    private long periodStartNanos;
    private long measuredNanos;
    private long estimateNanos;
    private double meanCompletionsPerNano;

    BaseLatencyEstimator(long nowNanos) {
        periodStartNanos = nowNanos;
    }

    long getNanos() {
        return estimateNanos;
    }

    /** Records a request that started with {@code inFlightCount} others in the window. */
    void recordCompletion(long latencyNanos, int inFlightCount) {
        completionCount++;
        if (inFlightCount <= MAX_UNQUEUED_COUNT) {
            unqueuedLatenciesNanos[unqueuedCount++ % unqueuedLatenciesNanos.length] = latencyNanos;
        }
    }

    /**
     * Ends the period if it is long enough. An estimate that has decayed below {@code negligibleNanos} is never
     * restored.
     */
    void updateEstimate(long nowNanos, long negligibleNanos) {
        long elapsedNanos = nowNanos - periodStartNanos;
        if (elapsedNanos < MIN_PERIOD_NANOS || completionCount < MIN_PERIOD_COMPLETION_COUNT) {
            return;
        }
        double completionsPerNano = (double) completionCount / (double) elapsedNanos;
        // A few unqueued requests in a busy period waited in the queues of other nodes.
        if (2 * unqueuedCount > completionCount) {
            int sampleCount = Math.min(unqueuedCount, unqueuedLatenciesNanos.length);
            Arrays.sort(unqueuedLatenciesNanos, 0, sampleCount);
            measuredNanos = unqueuedLatenciesNanos[sampleCount / 2];
            estimateNanos = measuredNanos;
            meanCompletionsPerNano = completionsPerNano;
        } else if (estimateNanos > negligibleNanos
                && 3 * estimateNanos < 2 * measuredNanos
                && completionsPerNano < MIN_RATE_SHARE * meanCompletionsPerNano) {
            estimateNanos = measuredNanos;
        } else {
            estimateNanos =
                    (long) ((double) estimateNanos * Math.exp((double) -elapsedNanos / DECAY_TIME_CONSTANT_NANOS));
        }
        meanCompletionsPerNano += RATE_SMOOTHING * (completionsPerNano - meanCompletionsPerNano);
        unqueuedCount = 0;
        completionCount = 0;
        periodStartNanos = nowNanos;
    }
}
