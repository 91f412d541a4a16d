package io.stageflow.control.load;

import static io.stageflow.control.ControlSettings.DELIVERY_ROUND_TRIP_COUNT;
import static io.stageflow.control.ControlSettings.LOAD_SMOOTHING;
import static io.stageflow.control.ControlSettings.LOAD_TICK_NANOS;
import static io.stageflow.control.ControlSettings.MAX_ROUND_TRIP_NANOS;
import static io.stageflow.control.ControlSettings.MIN_WINDOW_SIZE;
import static io.stageflow.control.ControlSettings.STARVATION_DELAY_NANOS;
import static io.stageflow.control.ControlSettings.STARVATION_HOLD_NANOS;

import io.stageflow.control.ControlSettings;
import io.stageflow.control.batch.CyclePolicy;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;

/** Publishes one {@link NodeLoad} per tick. Owned by the event loop, except where noted. */
public final class LoadMonitor {
    /** The interval between samples of the CPU utilization. The kernel counts each thread's time in steps of 10 ms. */
    public static final long CPU_SAMPLE_NANOS = 2_000_000_000L;

    private static final int STARVATION_HOLD_TICKS = (int) (STARVATION_HOLD_NANOS / LOAD_TICK_NANOS);

    private static final int OVERLOAD_TICKS = (int) (ControlSettings.LASTING_OVERLOAD_NANOS / LOAD_TICK_NANOS);

    public final StarvationDetector starvation = new StarvationDetector();
    public final IdleDetector idleness = new IdleDetector();
    public final IdleCpuAllowance idleCpuAllowance = new IdleCpuAllowance();

    private final Hysteresis starvedFlag = new Hysteresis(1, STARVATION_HOLD_TICKS, STARVATION_HOLD_TICKS);
    private final Hysteresis lastingOverloadFlag = new Hysteresis(OVERLOAD_TICKS, OVERLOAD_TICKS, OVERLOAD_TICKS);
    private final AtomicLong frontEndDelayNanos = new AtomicLong();
    private volatile NodeLoad load = NodeLoad.IDLE;
    private volatile long roundTripNanos;
    private long logDelayNanos;
    private double cpuUtilization;
    private double totalUtilization;
    private boolean areCyclesEnabled = true;
    private double availableCores = Double.POSITIVE_INFINITY;
    private double sustainedDelayNanos;
    private volatile DoubleSupplier coldness = () -> 0;
    private double relativeColdness;

    /** Thread-safe. */
    public NodeLoad getLoad() {
        return load;
    }

    /** See {@link NodeLoad#cycleNanos}. Thread-safe. */
    public long getCycleNanos() {
        return load.cycleNanos();
    }

    /**
     * Returns the interval between the appends of a busy writer. Senders tolerate a longer one better than a refusal.
     */
    public Duration getAppendInterval() {
        return lastingOverloadFlag.isSet() && getCycleNanos() > 0
                ? ControlSettings.OVERLOAD_APPEND_INTERVAL
                : ControlSettings.APPEND_INTERVAL;
    }

    /** Records whether admission is overloaded, once per tick. */
    public void recordOverload(boolean isOverloaded) {
        lastingOverloadFlag.recordTick(isOverloaded, 1);
    }

    /** Whether the node does only the work that no other node can do. Thread-safe. */
    public boolean isStarved() {
        return starvation.isStarved();
    }

    /** {@code coldness} falls from 1 to 0 while the JIT compiler catches up after a start. Thread-safe. */
    public void setColdnessSource(DoubleSupplier coldness) {
        this.coldness = coldness;
    }

    /** Thread-safe. */
    public double measureColdness() {
        return coldness.getAsDouble();
    }

    /** Returns how much colder this node is than its warmest live partner. It is 0 if all have started together. */
    public double getRelativeColdness() {
        return relativeColdness;
    }

    public void setRelativeColdness(double relativeColdness) {
        this.relativeColdness = relativeColdness;
    }

    /** Returns the expected time of a request on a node with {@code coldness}, divided by that on a warm node. */
    public static double computeSlowdown(double coldness) {
        return 1 + (ControlSettings.COLD_SLOWDOWN - 1) * coldness;
    }

    public void setCyclesEnabled(boolean areCyclesEnabled) {
        this.areCyclesEnabled = areCyclesEnabled;
    }

    /** Records that a timer of a front end's own event loop ran {@code delayNanos} late. Thread-safe. */
    public void recordFrontEndDelay(long delayNanos) {
        frontEndDelayNanos.accumulateAndGet(delayNanos, Math::max);
    }

    /** Sets the age of the oldest batch that did not fit into the message log's current write, or 0. */
    public void setLogDelay(long delayNanos) {
        logDelayNanos = delayNanos;
    }

    /** Returns the value of {@link #setRoundTrip}, up to {@code MAX_ROUND_TRIP_NANOS}. Thread-safe. */
    public long getRoundTripNanos() {
        return roundTripNanos;
    }

    /** Sets the shortest round trip to a partner, without the waits for event loops. */
    public void setRoundTrip(long nanos) {
        roundTripNanos = Math.min(nanos, MAX_ROUND_TRIP_NANOS);
    }

    /** Returns the part of a delivery's age that the network does not explain. Thread-safe. */
    public long subtractDeliveryRoundTrips(long ageNanos) {
        return Math.max(0, ageNanos - DELIVERY_ROUND_TRIP_COUNT * roundTripNanos);
    }

    /** Returns the mean of {@link #recordAvailableCores}, or infinity before its first call. */
    public double getAvailableCores() {
        return availableCores;
    }

    /** Records the CPU that the node's quota, its affinity and other processes have left it since the last call. */
    public void recordAvailableCores(double cores) {
        availableCores =
                Double.isInfinite(availableCores) ? cores : availableCores + LOAD_SMOOTHING * (cores - availableCores);
    }

    /** Records {@link NodeLoad#cpuUtilization}, and the same with deferred work, once per {@link #CPU_SAMPLE_NANOS}. */
    public void recordCpuUtilization(double cpuUtilization, double totalUtilization) {
        this.cpuUtilization = cpuUtilization;
        idleCpuAllowance.endSample(1 - totalUtilization);
        // Cycles lower this value, so single samples would make their interval oscillate.
        this.totalUtilization = (this.totalUtilization + totalUtilization) / 2;
    }

    /**
     * Ends a tick whose timer ran {@code timerDelayNanos} late, with {@code inFlightCount} admitted requests. The other
     * parameters are current values of {@link NodeLoad}.
     */
    public NodeLoad endTick(
            long timerDelayNanos, int inFlightCount, long stageDelayNanos, long backlogAgeNanos, double memoryShare) {
        sustainedDelayNanos += LOAD_SMOOTHING / 2 * (limitSample(timerDelayNanos) - sustainedDelayNanos);
        // A delay that the node's own requests cause is overload, which admission removes.
        boolean isStarved = load.isStarved()
                ? Math.min(sustainedDelayNanos, (double) timerDelayNanos) > STARVATION_DELAY_NANOS / 2.0
                : sustainedDelayNanos > STARVATION_DELAY_NANOS && inFlightCount <= 2 * MIN_WINDOW_SIZE;
        starvedFlag.recordTick(isStarved, 1);
        boolean lacksCpu = starvedFlag.isSet() || isStarved();
        NodeLoad previous = load;
        load = new NodeLoad(
                addSample(
                        previous.eventLoopDelayNanos(),
                        limitSample(Math.max(timerDelayNanos, frontEndDelayNanos.getAndSet(0)))),
                addSample(previous.logDelayNanos(), (double) logDelayNanos),
                addSample(previous.stageDelayNanos(), (double) stageDelayNanos),
                subtractDeliveryRoundTrips(backlogAgeNanos),
                memoryShare,
                cpuUtilization,
                lacksCpu,
                // A starved loop is late for every event, so its batches are large without a sleep.
                lacksCpu || !areCyclesEnabled ? 0 : computeCycleNanos());
        return load;
    }

    /** A task waits for half a cycle, and then for the CPU. The second wait therefore shortens an extended cycle. */
    private long computeCycleNanos() {
        long maxNanos = ControlSettings.MAX_CYCLE_NANOS;
        if (lastingOverloadFlag.isSet()) {
            maxNanos = Math.clamp(
                    2 * (ControlSettings.OVERLOAD_TASK_WAIT_NANOS - (long) sustainedDelayNanos),
                    maxNanos,
                    ControlSettings.MAX_OVERLOAD_CYCLE_NANOS);
        }
        return CyclePolicy.computeIntervalNanos(cpuUtilization, totalUtilization)
                * maxNanos
                / ControlSettings.MAX_CYCLE_NANOS;
    }

    private static long addSample(long meanNanos, double sampleNanos) {
        return (long) (meanNanos + LOAD_SMOOTHING * (sampleNanos - (double) meanNanos));
    }

    /** One pause of the process is not a standing queue, however long it is. */
    private static double limitSample(long delayNanos) {
        return (double) Math.min(delayNanos, 4 * STARVATION_DELAY_NANOS);
    }
}
