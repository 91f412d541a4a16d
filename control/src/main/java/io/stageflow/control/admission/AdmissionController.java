package io.stageflow.control.admission;

import static io.stageflow.control.ControlSettings.APPEND_INTERVAL;
import static io.stageflow.control.ControlSettings.CUTOFF_GAIN;
import static io.stageflow.control.ControlSettings.CYCLES_PER_REQUEST;
import static io.stageflow.control.ControlSettings.INITIAL_WINDOW_SIZE;
import static io.stageflow.control.ControlSettings.LOAD_SMOOTHING;
import static io.stageflow.control.ControlSettings.LOAD_TICK_NANOS;
import static io.stageflow.control.ControlSettings.MAX_BACKLOG_AGE_NANOS;
import static io.stageflow.control.ControlSettings.MAX_NETWORK_DELAY_NANOS;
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
 * <p>The cutoff is {@code base + PRIORITY_STEP * occupancy^2}. The second term reacts to each request. Under overload,
 * the base is one step below the highest priority that does not fit. That priority then fills the window, lower ones
 * get nothing, and higher ones may exceed the window in a burst.
 *
 * <p>Owned by the event loop; the getters and {@link #admitPriority} are thread-safe.
 */
public final class AdmissionController {
    /** Under sustained overload, a priority excludes those that are at least this much lower. */
    public static final double PRIORITY_STEP = 0.25;

    public static final double MAX_PRIORITY = 4;

    /** Bounds the effect of one sample, so that a pause of a process does not count as sustained overload. */
    private static final double MAX_ERROR_RATIO = 4;

    /** A window beyond its initial size must drain in this multiple of the target, at the recent completion rate. */
    private static final double MAX_DRAIN_RATIO = 50;

    /** The completion rate is a mean over this many ticks, so it is too low at the start of a burst. */
    private static final int RATE_TICK_COUNT = (int) (1 / LOAD_SMOOTHING);

    /** So many requests may be in flight at any completion rate. */
    private static final int MIN_DRAINING_COUNT = 4;

    private static final double DEFERRED_PRESSURE_GAIN = 5;
    private static final double MEMORY_TICK_COUNT = 60e9 / LOAD_TICK_NANOS;

    private volatile double windowSize = INITIAL_WINDOW_SIZE;
    private volatile double baseCutoff;
    private volatile double maxRefusedPriority;

    /** The occupancy of the limits other than the window. */
    private volatile double minOccupancy;

    private double targetLatencyNanos = TARGET_LATENCY_NANOS;

    /** At most twice the window of the last overload. It returns to the initial size within minutes. */
    private double idleSize = INITIAL_WINDOW_SIZE;

    private boolean isStartingSlowly;
    private double meanInFlightCount;
    private double recentInFlightCount;
    private double recentRefusedPriority;
    private double unexplainedNanos;
    private double maxNetworkNanos = MAX_NETWORK_DELAY_NANOS;
    private long appendIntervalNanos = APPEND_INTERVAL.toNanos();
    private double slowdown = 1;
    private long idleCpuAllowanceNanos;
    private double storeSumNanos;
    private double latencySumNanos;
    private double completionCount;
    private double slowDrainableCount;
    private int committedCount;
    private double serviceOccupancy;
    private int slowDrainTickCount;

    public int getWindowSize() {
        return (int) windowSize;
    }

    public double getTargetLatencyNanos() {
        return targetLatencyNanos;
    }

    public double computeCutoff(int inFlightCount) {
        double size = windowSize;
        // Random arrivals often exceed a small window by half, so its excess counts as that of a larger one.
        double scale = inFlightCount > size ? Math.max(size, INITIAL_WINDOW_SIZE / 2.0) : size;
        double occupancy = Math.max(1 + (inFlightCount - size) / scale, minOccupancy);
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

    /** Sets the round trip of heartbeats. That of an append, which is larger, may exceed it by a quarter. */
    public void setRoundTrip(long roundTripNanos) {
        maxNetworkNanos = Math.max(MAX_NETWORK_DELAY_NANOS, 1.25 * (double) roundTripNanos);
    }

    /** Sets the interval between appends. What exceeds {@code APPEND_INTERVAL} extends the target. */
    public void setAppendInterval(long intervalNanos) {
        appendIntervalNanos = intervalNanos;
    }

    /**
     * Continues with the smallest window. Until an overload, each prompt request restores a part of the initial one.
     */
    public void startSlowly() {
        isStartingSlowly = true;
        idleSize = MIN_WINDOW_SIZE;
        windowSize = MIN_WINDOW_SIZE;
    }

    /**
     * Sets the factor by which uncompiled code delays a request, and extends the target by it. A smaller window would
     * not remove that delay, and would prolong it, because the JIT compiler selects methods by their calls.
     */
    public void setSlowdown(double slowdown) {
        this.slowdown = slowdown;
    }

    /** Extends the target. See {@link io.stageflow.control.load.IdleCpuAllowance}. */
    public void setIdleCpuAllowance(long allowanceNanos) {
        idleCpuAllowanceNanos = allowanceNanos;
    }

    /** Sets the requests in flight whose body is complete. The others may never complete. */
    public void setCommittedCount(int committedCount) {
        this.committedCount = committedCount;
    }

    /**
     * Sets the expected wait for an external service, divided by the tolerable one. Latency shows a slow service too
     * late, since it is known only when a request ends, and the target grows with the service's time.
     */
    public void setServiceOccupancy(double serviceOccupancy) {
        this.serviceOccupancy = serviceOccupancy;
    }

    /** Records a request that was stored in {@code storeNanos}, and left the window after {@code latencyNanos}. */
    public void recordCompletion(long storeNanos, long latencyNanos) {
        completionCount++;
        isStartingSlowly &= !isOverloaded();
        if (isStartingSlowly && (double) latencyNanos < targetLatencyNanos) {
            idleSize = Math.min(INITIAL_WINDOW_SIZE, idleSize + 2);
        }
        storeSumNanos += Math.min((double) storeNanos, MAX_ERROR_RATIO * targetLatencyNanos);
        latencySumNanos += Math.min((double) latencyNanos, MAX_ERROR_RATIO * targetLatencyNanos);
    }

    /**
     * Ends a tick.
     *
     * @param blockingNanos the time that a request waits for external services, which is not queueing
     * @param deferredPressure 0 while the deferred stages may wait or keep up, and 1 when admission must stop for them
     */
    public void endTick(NodeLoad load, int inFlightCount, long blockingNanos, double deferredPressure) {
        targetLatencyNanos = computeTargetNanos(load, blockingNanos, deferredPressure);
        double latencyPressure = latencySumNanos / (completionCount + 1) / targetLatencyNanos;
        meanInFlightCount += LOAD_SMOOTHING * (inFlightCount - meanInFlightCount);
        // The first half of MAX_BACKLOG_AGE_NANOS is for deliberate linger.
        double backlogPressure = 2.0 * (double) load.backlogAgeNanos() / MAX_BACKLOG_AGE_NANOS - 1;
        double loopPressure = 2.0 * (double) load.eventLoopDelayNanos() / STARVATION_DELAY_NANOS;
        double fittingSize = computeFittingSize(Math.max(Math.max(latencyPressure, loopPressure), backlogPressure));
        // Even the smallest window can be too much for a starved node, for delivery or for a deferred stage.
        double starvedOccupancy = isOverloaded() ? loopPressure : 0;
        minOccupancy = Math.max(
                Math.max(starvedOccupancy, 2 * load.memoryShare()), Math.max(backlogPressure, deferredPressure));
        minOccupancy = Math.max(Math.max(minOccupancy, serviceOccupancy), updateDrainOccupancy(latencyPressure));
        moveCutoff(fittingSize, inFlightCount);
        latencySumNanos *= 1 - LOAD_SMOOTHING;
        storeSumNanos *= 1 - LOAD_SMOOTHING;
        completionCount *= 1 - LOAD_SMOOTHING;
    }

    /**
     * The part of the time to store a request that the node's own queues and linger do not explain is network time,
     * which a smaller window would not remove. It extends the target, and up to triples the queue that the target
     * allows, because a longer round trip makes arrivals less regular. A longer queue makes batches cheaper, so the
     * target also grows by up to half with the priority that is being refused.
     */
    private double computeTargetNanos(NodeLoad load, long blockingNanos, double deferredPressure) {
        long sleepNanos = CYCLES_PER_REQUEST * load.cycleNanos() + appendIntervalNanos - APPEND_INTERVAL.toNanos();
        long queueDelayNanos = QUEUE_VISIT_COUNT * load.eventLoopDelayNanos()
                + load.logDelayNanos()
                + APPEND_INTERVAL.toNanos()
                + sleepNanos;
        unexplainedNanos += LOAD_SMOOTHING
                / 4
                * (storeSumNanos / (completionCount + 1) - (double) queueDelayNanos - unexplainedNanos);
        double networkNanos = Math.clamp(unexplainedNanos, 0, maxNetworkNanos);
        double queueNanos = TARGET_LATENCY_NANOS * (slowdown + Math.min(1, baseCutoff) / 2)
                + (double) idleCpuAllowanceNanos
                + Math.min(networkNanos, 2.0 * TARGET_LATENCY_NANOS);
        // Halving the queue leaves a deferred stage all the CPU that it can use. A shorter one would leave it idle.
        return queueNanos * Math.max(0.5, 1 - DEFERRED_PRESSURE_GAIN * deferredPressure)
                + networkNanos
                + (double) sleepNanos
                + 2.0 * (double) blockingNanos;
    }

    /**
     * Returns the window at which {@code pressure} would be 1. Under saturation that does not depend on the current
     * window, which therefore does not oscillate. Below saturation it includes capacity for a burst.
     */
    private double computeFittingSize(double pressure) {
        double loadedSize = Math.max(MIN_WINDOW_SIZE, meanInFlightCount / Math.max(pressure, 0.5));
        idleSize += isOverloaded() && pressure > 1
                ? LOAD_SMOOTHING * (Math.min(2 * loadedSize, INITIAL_WINDOW_SIZE) - idleSize)
                : (INITIAL_WINDOW_SIZE - idleSize) / MEMORY_TICK_COUNT;
        double drainableCount = computeDrainableCount();
        double retainedSize = pressure < 1 ? Math.min(windowSize, 2 * meanInFlightCount) : 0;
        double size = Math.max(Math.max(loadedSize, retainedSize), (1 - pressure) * Math.max(idleSize, drainableCount));
        // Without completions the pressure is 0, and each admitted request would enlarge the window.
        return Math.min(
                size, Math.max(isStartingSlowly ? idleSize : INITIAL_WINDOW_SIZE, MAX_DRAIN_RATIO * drainableCount));
    }

    /**
     * A burst may exceed the smallest window several times, which is a minute of work for a tiny node. Returns the
     * committed requests divided by those that drain in {@code MAX_DRAIN_RATIO} targets, once that has stayed above 1
     * for a second since a late completion. Otherwise returns 0.
     */
    private double updateDrainOccupancy(double latencyPressure) {
        // The mean of a few ticks would jump with each completion of such a node.
        slowDrainableCount += LOAD_SMOOTHING / 4 * (computeDrainableCount() - slowDrainableCount);
        double occupancy = committedCount / Math.max(MIN_DRAINING_COUNT, MAX_DRAIN_RATIO * slowDrainableCount);
        boolean isSlow = occupancy > 1 && (latencyPressure > 1 || slowDrainTickCount > 0);
        slowDrainTickCount = isSlow ? Math.min(slowDrainTickCount + 1, 2 * RATE_TICK_COUNT) : 0;
        return slowDrainTickCount == 2 * RATE_TICK_COUNT ? occupancy : 0;
    }

    /** Returns the requests that complete within the target latency, at the recent completion rate. */
    private double computeDrainableCount() {
        return completionCount * LOAD_SMOOTHING / LOAD_TICK_NANOS * targetLatencyNanos;
    }

    private void moveCutoff(double fittingSize, int inFlightCount) {
        double trend = inFlightCount - recentInFlightCount;
        recentInFlightCount += 2 * LOAD_SMOOTHING * trend;
        double refusedPriority = maxRefusedPriority;
        maxRefusedPriority = 0;
        recentRefusedPriority = Math.max(refusedPriority, recentRefusedPriority - CUTOFF_GAIN);
        double occupancy = Math.max(inFlightCount / fittingSize, minOccupancy);
        // The window shrinks no faster than it drains, or a queue of low priority would exclude the higher ones.
        double drainingSize = Math.max(fittingSize, (1 - LOAD_SMOOTHING) * inFlightCount);
        double base = baseCutoff;
        double size = windowSize;
        if (occupancy > 1) {
            // While the queue drains, the cutoff is high enough.
            if (trend > -1 && refusedPriority - PRIORITY_STEP > base) {
                base = refusedPriority - PRIORITY_STEP;
                // Only the first queue of an overload enlarges the window, or each priority would add its burst to it.
                size = isOverloaded() ? size : drainingSize;
            } else if (trend > -1) {
                base += CUTOFF_GAIN * Math.min(1, occupancy - 1);
            }
            size = Math.min(size, drainingSize);
        } else {
            base = Math.min(base, Math.max(recentRefusedPriority - PRIORITY_STEP, PRIORITY_STEP / 2));
            base -= trend < 1 ? CUTOFF_GAIN * Math.min(MAX_ERROR_RATIO, 1 / occupancy - 1) : 0;
            size -= LOAD_SMOOTHING * occupancy * Math.max(0, size - fittingSize);
        }
        baseCutoff = Math.clamp(base, 0, MAX_PRIORITY - PRIORITY_STEP);
        windowSize = size + 2 * LOAD_SMOOTHING * Math.max(0, fittingSize - size);
    }
}
