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
    private static final double MIN_RATE_SHARE = 0.85;
    private static final double RATE_SMOOTHING = 0.2;
    private static final double MIN_GROWTH_RATIO = 1.1;

    /** The rate also falls for other reasons, so each return to the measurement keeps only this share of it. */
    private static final double RETAINED_SHARE = 0.9;

    /** More requests do not queue either while the stages are idle but for this share of the time. */
    private static final double MAX_IDLE_STAGE_UTILIZATION = 0.015;

    /** Bounds the queue in front of a bottleneck that is not a stage. */
    private static final int MAX_IDLE_STAGE_COUNT = AdmissionController.INITIAL_WINDOW_SIZE / 2;

    /** The period's latest samples, as a ring buffer. */
    private final long[] unqueuedLatenciesNanos = new long[MIN_PERIOD_COMPLETION_COUNT];

    private int unqueuedCount;
    private int completionCount;
    private long periodStartNanos;
    private long measuredNanos;
    private long estimateNanos;
    private double meanCompletionsPerNano;

    /** The highest mean since the estimate last equalled the measurement. */
    private double maxCompletionsPerNano;

    BaseLatencyEstimator(long nowNanos) {
        periodStartNanos = nowNanos;
    }

    long getNanos() {
        return estimateNanos;
    }

    /**
     * Records a request that started with {@code inFlightCount} others in the window, whose stages take
     * {@code stageQueueNanos}, or 0 if that is unknown.
     */
    void recordCompletion(long latencyNanos, int inFlightCount, long stageQueueNanos) {
        completionCount++;
        boolean areStagesIdle =
                stageQueueNanos > 0 && stageQueueNanos < MAX_IDLE_STAGE_UTILIZATION * (double) latencyNanos;
        if (inFlightCount <= (areStagesIdle ? MAX_IDLE_STAGE_COUNT : MAX_UNQUEUED_COUNT)) {
            unqueuedLatenciesNanos[unqueuedCount++ % unqueuedLatenciesNanos.length] = latencyNanos - stageQueueNanos;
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
            maxCompletionsPerNano = 0;
        } else if (estimateNanos > negligibleNanos && completionsPerNano < MIN_RATE_SHARE * maxCompletionsPerNano) {
            estimateNanos = Math.max(estimateNanos, measuredNanos);
            measuredNanos = (long) (RETAINED_SHARE * (double) measuredNanos);
            maxCompletionsPerNano = 0;
        } else if (completionsPerNano < MIN_GROWTH_RATIO * maxCompletionsPerNano) {
            estimateNanos =
                    (long) ((double) estimateNanos * Math.exp((double) -elapsedNanos / DECAY_TIME_CONSTANT_NANOS));
        }
        meanCompletionsPerNano += RATE_SMOOTHING * (completionsPerNano - meanCompletionsPerNano);
        maxCompletionsPerNano = Math.max(maxCompletionsPerNano, meanCompletionsPerNano);
        unqueuedCount = 0;
        completionCount = 0;
        periodStartNanos = nowNanos;
    }
}
