package io.stageflow.core.control;

import java.time.Duration;

/**
 * Sizes a writer's admission window: the number of requests between admission and their last delivery.
 *
 * <p>The input is the completions of each {@link #UPDATE_INTERVAL}. By Little's law, {@code completionRate *
 * targetDelay} requests drain within the target delay. The window shrinks to that value when most completions are late,
 * and otherwise only grows to it, so an idle node remembers its capacity. Both directions move to the same fixed point,
 * which does not depend on the window while the node is saturated; that is why the controller does not oscillate. Using
 * the median keeps one slow partition from shrinking the window. Not thread-safe.
 */
public final class AdmissionController {
    public static final Duration UPDATE_INTERVAL = Duration.ofMillis(50);
    public static final int MIN_WINDOW_SIZE = 8;

    static final int INITIAL_WINDOW_SIZE = 256;

    /** A pause makes one group of requests late and lowers the measured rate. Only a standing queue lasts this long. */
    private static final long MIN_LATE_NANOS = Duration.ofMillis(250).toNanos();

    /** The requests in flight with the smallest window, including those of preferred clients beyond it. */
    private static final int MAX_UNQUEUED_COUNT = 2 * MIN_WINDOW_SIZE;

    private static final double DRAINING_LOAD = 0.8;
    private static final double RATE_TIME_CONSTANT_NANOS = 300e6;

    /** Limits how fast the window shrinks, because a smaller window lowers the rate that it is computed from. */
    private static final double SHRINK_TIME_CONSTANT_NANOS = 600e6;

    private static final long BASE_LATENCY_PERIOD_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long MAX_BASE_LATENCY_NANOS = Duration.ofSeconds(5).toNanos();

    private double windowSize = INITIAL_WINDOW_SIZE;
    private double completionsPerNano;
    private double meanReservationCount;
    private long lastUpdateNanos;

    /** For how long most completions of each interval have been late. */
    private long lateNanos;

    private int completionCount;
    private int onTimeCount;
    private int lateCount;

    /** Completions within half the target delay. Each restores one request to a window below its initial size. */
    private int earlyCount;

    /** The latency without queueing: the minimum of one period over requests that ran with the smallest window. */
    private long baseLatencyNanos;

    private long periodMinLatencyNanos = Long.MAX_VALUE;
    private long periodStartNanos;

    /**
     * The period's completions with at most {@link #MAX_UNQUEUED_COUNT} others in flight, less its other completions.
     */
    private long unqueuedBalance;

    private long minTargetDelayNanos;

    public AdmissionController(long nowNanos, Duration minTargetDelay) {
        minTargetDelayNanos = minTargetDelay.toNanos();
        lastUpdateNanos = nowNanos;
        periodStartNanos = nowNanos;
    }

    public int getWindowSize() {
        return (int) windowSize;
    }

    public void setMinTargetDelay(Duration minTargetDelay) {
        minTargetDelayNanos = minTargetDelay.toNanos();
    }

    public long getTargetDelayNanos() {
        return Math.max(minTargetDelayNanos, 3 * baseLatencyNanos);
    }

    /**
     * Records a request that was delivered {@code latencyNanos} after its commit, with {@code inFlightCount} others in
     * the window.
     */
    public void recordCompletion(long latencyNanos, int inFlightCount) {
        completionCount++;
        if (latencyNanos > getTargetDelayNanos()) {
            lateCount++;
        } else {
            onTimeCount++;
            earlyCount += latencyNanos < getTargetDelayNanos() / 2 ? 1 : 0;
        }
        unqueuedBalance += inFlightCount <= MAX_UNQUEUED_COUNT ? 1 : -1;
        if (inFlightCount <= MAX_UNQUEUED_COUNT) {
            periodMinLatencyNanos = Math.min(periodMinLatencyNanos, latencyNanos);
        }
        baseLatencyNanos = Math.min(baseLatencyNanos, latencyNanos);
    }

    /** Records a request that left the window undelivered, because its partition is slow. */
    public void recordEviction() {
        lateCount++;
    }

    /**
     * Ends an interval.
     *
     * @param reservationCount admitted requests that hold the window while their bodies arrive
     * @param serviceTimeNanos the time that a request waits for external services, which is not queueing
     * @param drainNanosPerItem the stages' cost of a request, which bounds the window that light load may restore
     */
    public void updateWindow(
            long nowNanos, int inFlightCount, int reservationCount, long serviceTimeNanos, long drainNanosPerItem) {
        double elapsedNanos = (double) Math.max(1, nowNanos - lastUpdateNanos);
        double weight = 1 - Math.exp(-elapsedNanos / RATE_TIME_CONSTANT_NANOS);
        completionsPerNano += weight * (completionCount / elapsedNanos - completionsPerNano);
        meanReservationCount += weight * (reservationCount - meanReservationCount);
        updateBaseLatency(nowNanos, serviceTimeNanos);

        double drainableCount = completionsPerNano * (double) getTargetDelayNanos();
        lateNanos = lateCount > onTimeCount ? lateNanos + (long) elapsedNanos : onTimeCount > 0 ? 0 : lateNanos;
        // Nodes that share a queue measure the same delay. This term favors the smaller window, so they converge.
        drainableCount += Math.sqrt(drainableCount);
        if (lateCount <= onTimeCount) {
            double maxRecoveredSize =
                    Math.min(INITIAL_WINDOW_SIZE, (double) getTargetDelayNanos() / (double) drainNanosPerItem);
            double recoveredSize =
                    Math.min(maxRecoveredSize, windowSize + (earlyCount == completionCount ? earlyCount : 0));
            double neededSize = drainableCount + Math.min(drainableCount, meanReservationCount);
            windowSize = Math.max(windowSize, Math.max(recoveredSize, neededSize));
        } else if (lateNanos > MIN_LATE_NANOS && inFlightCount + lateCount >= windowSize / 4) {
            // Latency with an almost empty window is not caused by the window.
            // A window that is not full shrinks no faster than it drains. That refuses the traffic of low priority,
            // which has filled it, and nothing else.
            double drainingSize = inFlightCount < 0.9 * windowSize ? inFlightCount / DRAINING_LOAD : 0;
            double minSize =
                    Math.max(MIN_WINDOW_SIZE, windowSize * Math.exp(-elapsedNanos / SHRINK_TIME_CONSTANT_NANOS));
            windowSize = Math.clamp(Math.max(drainableCount, drainingSize), minSize, windowSize);
        }
        lastUpdateNanos = nowNanos;
        completionCount = 0;
        onTimeCount = 0;
        earlyCount = 0;
        lateCount = 0;
    }

    private void updateBaseLatency(long nowNanos, long serviceTimeNanos) {
        if (nowNanos - periodStartNanos >= BASE_LATENCY_PERIOD_NANOS) {
            // A few such requests in a busy period waited in the queues of other nodes.
            if (unqueuedBalance > 0 && periodMinLatencyNanos <= MAX_BASE_LATENCY_NANOS) {
                baseLatencyNanos = periodMinLatencyNanos;
            }
            unqueuedBalance = 0;
            periodMinLatencyNanos = Long.MAX_VALUE;
            periodStartNanos = nowNanos;
        }
        baseLatencyNanos = Math.max(baseLatencyNanos, Math.min(serviceTimeNanos, MAX_BASE_LATENCY_NANOS));
    }
}
