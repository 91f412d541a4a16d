package io.stageflow.control.admission;

import static io.stageflow.control.ControlSettings.CUTOFF_GAIN;
import static io.stageflow.control.ControlSettings.INITIAL_WINDOW_SIZE;
import static io.stageflow.control.ControlSettings.LOAD_SMOOTHING;
import static io.stageflow.control.ControlSettings.LOAD_TICK_NANOS;
import static io.stageflow.control.ControlSettings.MAX_BACKLOG_AGE_NANOS;
import static io.stageflow.control.ControlSettings.MIN_WINDOW_SIZE;
import static io.stageflow.control.ControlSettings.QUEUE_VISIT_COUNT;
import static io.stageflow.control.ControlSettings.STARVATION_DELAY_NANOS;
import static io.stageflow.control.ControlSettings.TARGET_LATENCY_NANOS;

import io.stageflow.control.load.NodeLoad;

/**
 * Turns a node's load into one cutoff: a request is admitted if its priority is above it.
 *
 * <p>The window says how much to admit. It is the number of requests in the acceptance loop, from admission until the
 * stateless stages are done, at which their latency meets the target (Little's law). Occupancy is the share of the
 * window that is in use.
 *
 * <p>The cutoff is {@code base + PRIORITY_STEP * occupancy^2}. The second term reacts to each request. The base
 * integrates the occupancy's distance from 1, so it settles one step below the lowest priority that fits. That priority
 * then fills the window, lower ones get nothing, and higher ones may exceed the window in a burst.
 *
 * <p>Owned by the event loop; the getters and {@link #admitPriority} are thread-safe.
 */
public final class AdmissionController {
    /** Under sustained overload, a priority excludes those that are at least this much lower. */
    public static final double PRIORITY_STEP = 0.25;

    public static final double MAX_PRIORITY = 4;

    /** Bounds the effect of one sample, so that a pause of a process does not count as sustained overload. */
    private static final double MAX_ERROR_RATIO = 4;

    private static final double MEMORY_TICK_COUNT = 60e9 / LOAD_TICK_NANOS;

    private volatile double windowSize = INITIAL_WINDOW_SIZE;
    private volatile double baseCutoff;
    private volatile double maxRefusedPriority;

    /** The occupancy of the limits other than the window. */
    private volatile double minOccupancy;

    private double targetLatencyNanos = TARGET_LATENCY_NANOS;

    /** The window of the last overload, which estimates the capacity of an idle node. */
    private double saturatedSize = INITIAL_WINDOW_SIZE;

    private double meanInFlightCount;
    private double recentInFlightCount;
    private double latencySumNanos;
    private double completionCount;

    public int getWindowSize() {
        return (int) windowSize;
    }

    public double getTargetLatencyNanos() {
        return targetLatencyNanos;
    }

    public double computeCutoff(int inFlightCount) {
        double occupancy = Math.max(inFlightCount / windowSize, minOccupancy);
        return baseCutoff + PRIORITY_STEP * occupancy * occupancy;
    }

    /** Returns whether {@code priority} is above the cutoff, and records a refusal. */
    public boolean admitPriority(double priority, int inFlightCount) {
        boolean isAdmitted = priority > computeCutoff(inFlightCount);
        if (!isAdmitted && priority > maxRefusedPriority) {
            maxRefusedPriority = priority; // A lost update delays the base by one tick.
        }
        return isAdmitted;
    }

    /** Whether the window has been full for longer than a burst, so that deferred work must yield. */
    public boolean isOverloaded() {
        return baseCutoff > PRIORITY_STEP / 4;
    }

    /** Records a request that left the acceptance loop {@code latencyNanos} after its body was complete. */
    public void recordCompletion(long latencyNanos) {
        completionCount++;
        latencySumNanos += Math.min((double) latencyNanos, MAX_ERROR_RATIO * targetLatencyNanos);
    }

    /**
     * Ends a tick.
     *
     * @param blockingNanos the time that a request waits for external services, which is not queueing
     * @param deferredPressure 0 while the deferred stages may wait or keep up, and 1 when admission must stop for them
     */
    public void endTick(NodeLoad load, int inFlightCount, long blockingNanos, double deferredPressure) {
        targetLatencyNanos = (double) (TARGET_LATENCY_NANOS + 2 * blockingNanos);
        meanInFlightCount += LOAD_SMOOTHING * (inFlightCount - meanInFlightCount);
        // The first half of MAX_BACKLOG_AGE_NANOS is for deliberate linger.
        double backlogPressure = 2.0 * (double) load.backlogAgeNanos() / MAX_BACKLOG_AGE_NANOS - 1;
        double loopPressure = 2.0 * (double) load.eventLoopDelayNanos() / STARVATION_DELAY_NANOS;
        double fittingSize = computeFittingSize(
                Math.max(Math.max(computeLatencyPressure(load), loopPressure), backlogPressure) + deferredPressure);
        // Even the smallest window can be too much for a starved node, for delivery or for a deferred stage.
        double starvedOccupancy = isOverloaded() ? loopPressure : 0;
        minOccupancy = Math.max(
                Math.max(starvedOccupancy, 2 * load.memoryShare()), Math.max(backlogPressure, deferredPressure));
        resizeWindow(fittingSize, inFlightCount);
        moveBase(Math.max(inFlightCount / fittingSize, minOccupancy), inFlightCount);
        latencySumNanos *= 1 - LOAD_SMOOTHING;
        completionCount *= 1 - LOAD_SMOOTHING;
    }

    /**
     * A request waits for the event loop about {@code QUEUE_VISIT_COUNT} times. The rest of its latency is network time
     * or linger, which a smaller window would not remove, so it extends the target.
     */
    private double computeLatencyPressure(NodeLoad load) {
        double queueDelayNanos = (double)
                (QUEUE_VISIT_COUNT * load.eventLoopDelayNanos() + load.logDelayNanos() + load.stageDelayNanos());
        double latencyNanos = latencySumNanos / (completionCount + 1);
        return latencyNanos / (targetLatencyNanos + Math.max(0, latencyNanos - queueDelayNanos));
    }

    /**
     * Returns the window at which {@code pressure} would be 1. Under saturation that does not depend on the current
     * window, which therefore does not oscillate. Below saturation it includes capacity for a burst.
     */
    private double computeFittingSize(double pressure) {
        double loadedSize = Math.max(MIN_WINDOW_SIZE, meanInFlightCount / Math.max(pressure, 0.5));
        saturatedSize += isOverloaded() && pressure > 1
                ? LOAD_SMOOTHING * (loadedSize - saturatedSize)
                : (INITIAL_WINDOW_SIZE - saturatedSize) / MEMORY_TICK_COUNT;
        double drainableCount = completionCount * LOAD_SMOOTHING / LOAD_TICK_NANOS * targetLatencyNanos;
        return Math.max(loadedSize, (1 - pressure) * Math.max(saturatedSize, drainableCount));
    }

    /**
     * The base rises quickly until it excludes the priorities that are already being refused. Otherwise it holds while
     * the queue moves toward its target, and approaches the next priority slowly.
     */
    private void moveBase(double occupancy, int inFlightCount) {
        double trend = inFlightCount - recentInFlightCount;
        recentInFlightCount += 2 * LOAD_SMOOTHING * trend;
        double ratio = Math.clamp(occupancy, 1 / MAX_ERROR_RATIO, MAX_ERROR_RATIO);
        double excludingRise = maxRefusedPriority + PRIORITY_STEP / 2 - computeCutoff(inFlightCount);
        maxRefusedPriority = 0;
        double change = Math.clamp(
                CUTOFF_GAIN * (ratio - 1 / ratio),
                trend < 1 ? -MAX_PRIORITY : 0,
                Math.max(excludingRise, trend > -1 ? CUTOFF_GAIN : 0));
        double previousBase = baseCutoff;
        baseCutoff = Math.clamp(previousBase + change, 0, MAX_PRIORITY - PRIORITY_STEP);
    }

    /**
     * The window shrinks no faster than it drains, or a queue of low priority would exclude the higher ones. One that
     * is almost empty does not cause the pressure, and shrinks slowly.
     */
    private void resizeWindow(double fittingSize, int inFlightCount) {
        double size = windowSize;
        double change = Math.max(fittingSize, Math.min(size, inFlightCount)) - size;
        windowSize = size + change * (change > 0 ? 2 * LOAD_SMOOTHING : Math.min(1, Math.pow(inFlightCount / size, 2)));
    }
}
