package io.stageflow.control.load;

/** Publishes one {@link NodeLoad} per tick. Owned by the event loop; {@link #getLoad} is thread-safe. */
public final class LoadMonitor {
    public static final long LOAD_TICK_NANOS = 50_000_000;

    private static final long STARVATION_DELAY_NANOS = 80_000_000;
    private static final long STARVATION_HOLD_NANOS = 5_000_000_000L;

    private volatile NodeLoad load = NodeLoad.IDLE;
    private double meanDelayNanos;
    private long starvationNanosLeft;

    public NodeLoad getLoad() {
        return load;
    }

    /** Ends a tick whose timer ran {@code delayNanos} late. */
    public void endTick(long delayNanos) {
        // One pause of the process says nothing about its CPU.
        meanDelayNanos += (Math.min(delayNanos, 4 * STARVATION_DELAY_NANOS) - meanDelayNanos) / 16;
        starvationNanosLeft = meanDelayNanos > (load.isStarved() ? 0.5 : 1) * STARVATION_DELAY_NANOS
                ? STARVATION_HOLD_NANOS
                : Math.max(0, starvationNanosLeft - LOAD_TICK_NANOS - delayNanos);
        load = new NodeLoad((long) meanDelayNanos, 0, 0, 0, 0, starvationNanosLeft > 0);
    }
}
