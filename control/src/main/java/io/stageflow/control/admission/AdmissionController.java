package io.stageflow.control.admission;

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

    private static final double DRAINING_LOAD = 0.8;
    private static final double RATE_TIME_CONSTANT_NANOS = 300e6;

    /** Limits how fast the window shrinks, because a smaller window lowers the rate that it is computed from. */
    private static final double SHRINK_TIME_CONSTANT_NANOS = 600e6;

    private static final double RECENT_SIZE_TIME_CONSTANT_NANOS = 30e9;
    private static final long MAX_TARGET_DELAY_NANOS = Duration.ofSeconds(15).toNanos();

    private double windowSize = INITIAL_WINDOW_SIZE;
    private double completionsPerNano;
    private double meanReservationCount;
    private long lastUpdateNanos;

    /** For how long most completions of each interval have been late. */
    private long lateNanos;

    private int completionCount;
    private int onTimeCount;
    private int lateCount;

    private double latencySumNanos;

    /** The largest recent window, up to which completions before the target delay restore it. */
    private double recentWindowSize;

    private final BaseLatencyEstimator baseLatency;
    private long serviceTimeNanos;
    private long drainNanosPerItem;
    private long minTargetDelayNanos;

    public AdmissionController(long nowNanos, Duration minTargetDelay) {
        minTargetDelayNanos = minTargetDelay.toNanos();
        lastUpdateNanos = nowNanos;
        baseLatency = new BaseLatencyEstimator(nowNanos);
    }

    public int getWindowSize() {
        return (int) windowSize;
    }

    public void setMinTargetDelay(Duration minTargetDelay) {
        minTargetDelayNanos = minTargetDelay.toNanos();
    }

    public long getTargetDelayNanos() {
        return Math.clamp(
                Math.max(2 * baseLatency.getNanos(), 3 * serviceTimeNanos),
                minTargetDelayNanos,
                MAX_TARGET_DELAY_NANOS);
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
        }
        latencySumNanos += (double) latencyNanos;
        baseLatency.recordCompletion(latencyNanos, inFlightCount, inFlightCount * drainNanosPerItem);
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
        this.serviceTimeNanos = serviceTimeNanos;
        this.drainNanosPerItem = drainNanosPerItem;
        baseLatency.updateEstimate(nowNanos);

        double drainableCount = completionsPerNano * (double) getTargetDelayNanos();
        lateNanos = lateCount > onTimeCount ? lateNanos + (long) elapsedNanos : onTimeCount > 0 ? 0 : lateNanos;
        // Nodes that share a queue measure the same delay. This term favors the smaller window, so they converge.
        drainableCount += Math.sqrt(drainableCount);
        if (lateCount <= onTimeCount) {

            double neededSize = drainableCount + Math.min(drainableCount, meanReservationCount);
            windowSize = Math.max(windowSize, Math.max(computeRestoredSize(), neededSize));
            recentWindowSize = Math.max(recentWindowSize, neededSize);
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
        lateCount = 0;
        latencySumNanos = 0;
        recentWindowSize *= Math.exp(-elapsedNanos / RECENT_SIZE_TIME_CONSTANT_NANOS);
    }

    /**
     * Within one round trip, scales the window by the ratio of the target delay to the latency, but at most doubles it.
     * The completion rate alone cannot restore a window after a stall, because clients of low priority never fill it.
     */
    private double computeRestoredSize() {
        double targetNanos = (double) getTargetDelayNanos();
        double maxSize =
                Math.max(recentWindowSize, Math.min(INITIAL_WINDOW_SIZE, targetNanos / (double) drainNanosPerItem));
        double growthPerCompletion = Math.clamp(targetNanos * completionCount / (latencySumNanos + 1) - 1, 0, 1);
        return Math.min(maxSize, windowSize + completionCount * growthPerCompletion);
    }
}
