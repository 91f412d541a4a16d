package io.stageflow.control.admission;

import java.time.Duration;
import java.util.Arrays;

/**
 * Estimates the part of a request's latency that a smaller admission window would not remove, such as the delay of a
 * congested network. Not thread-safe.
 *
 * <p>The estimate is the median latency of a period in which the window was nearly empty. A delay above the target
 * shrinks the window that far by itself. A full window would hide the end of the delay, so periodic probes lower the
 * estimate until that lowers the completion rate.
 */
final class BaseLatencyEstimator {
    /** The requests in flight with the smallest window, including those of preferred clients beyond it. */
    private static final int MAX_UNQUEUED_COUNT = 2 * AdmissionController.MIN_WINDOW_SIZE;

    /** A larger rise must last, because the onset of a surge also delays the requests that preceded it. */
    private static final double MAX_IMMEDIATE_RISE = 1.25;

    private static final long MIN_RISE_NANOS = Duration.ofSeconds(5).toNanos();

    /** The requests that one stall delays in the smallest window are fewer than half of these. */
    private static final int SAMPLE_COUNT = 3 * MAX_UNQUEUED_COUNT;

    private static final long MIN_PERIOD_NANOS = Duration.ofMillis(500).toNanos();
    private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(15).toNanos();
    private static final int PROBE_ROUND_TRIP_COUNT = 10;
    private static final double PROBE_ESTIMATE_SHARE = 0.4;
    private static final double MIN_PROBE_RATE_SHARE = 0.85;
    private static final double RATE_SMOOTHING = 0.1;

    /** The period's latest samples, as a ring buffer. */
    private final long[] latenciesNanos = new long[SAMPLE_COUNT];

    private int unqueuedCount;
    private int completionCount;
    private long periodStartNanos;
    private long estimateNanos;
    private long riseStartNanos;
    private double meanCompletionsPerNano;

    /** The end of the probe, or of the interval before the next one. */
    private long phaseEndNanos;

    private boolean isProbing;

    BaseLatencyEstimator(long nowNanos) {
        periodStartNanos = nowNanos;
        phaseEndNanos = nowNanos;
        riseStartNanos = nowNanos;
    }

    long getNanos() {
        return isProbing ? (long) (PROBE_ESTIMATE_SHARE * (double) estimateNanos) : estimateNanos;
    }

    /**
     * Records a request that started with {@code inFlightCount} others in the window. The stages need
     * {@code stageQueueNanos} for those.
     */
    void recordCompletion(long latencyNanos, int inFlightCount, long stageQueueNanos) {
        boolean isUnqueued = inFlightCount <= MAX_UNQUEUED_COUNT;
        unqueuedCount += isUnqueued ? 1 : 0;
        latenciesNanos[completionCount++ % SAMPLE_COUNT] =
                isUnqueued ? Math.max(0, latencyNanos - stageQueueNanos) : latencyNanos;
    }

    /** Ends the period if it is long enough. */
    void updateEstimate(long nowNanos) {
        if (nowNanos - periodStartNanos < MIN_PERIOD_NANOS || completionCount < SAMPLE_COUNT) {
            return;
        }

        double completionsPerNano = completionCount / (double) (nowNanos - periodStartNanos);
        if (!isProbing) {
            meanCompletionsPerNano += RATE_SMOOTHING * (completionsPerNano - meanCompletionsPerNano);
        }
        Arrays.sort(latenciesNanos);
        long medianNanos = latenciesNanos[SAMPLE_COUNT / 2];
        // A few unqueued requests in a busy period waited in the queues of other nodes.
        boolean isUnqueued = 2 * unqueuedCount > completionCount;
        if (!isUnqueued || medianNanos <= MAX_IMMEDIATE_RISE * (double) estimateNanos) {
            riseStartNanos = nowNanos;
        }
        if (isUnqueued) {
            estimateNanos = riseStartNanos == nowNanos || nowNanos - riseStartNanos >= MIN_RISE_NANOS
                    ? medianNanos
                    : estimateNanos;
            scheduleProbe(nowNanos);

        } else if (isProbing && completionsPerNano < MIN_PROBE_RATE_SHARE * meanCompletionsPerNano) {
            // The rate also falls for other reasons, and a lower latency still shows that the delay has fallen.
            estimateNanos = Math.min(estimateNanos, medianNanos);
            scheduleProbe(nowNanos);
        } else if (nowNanos - phaseEndNanos >= 0) {
            estimateNanos = getNanos();
            isProbing = true;
            phaseEndNanos = nowNanos + PROBE_ROUND_TRIP_COUNT * estimateNanos;
        }
        unqueuedCount = 0;
        completionCount = 0;
        periodStartNanos = nowNanos;
    }

    private void scheduleProbe(long nowNanos) {
        isProbing = false;
        phaseEndNanos = nowNanos + PROBE_INTERVAL_NANOS;
    }
}
