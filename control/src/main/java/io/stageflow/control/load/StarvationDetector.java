package io.stageflow.control.load;

import static io.stageflow.control.ControlSettings.STARVATION_DELAY_NANOS;
import static io.stageflow.control.ControlSettings.STARVATION_HOLD_NANOS;

/**
 * Decides whether a node is <em>starved</em>: its event loop is late, and it can get far less CPU than its partners. An
 * overload, a slow disk or one pause therefore starves nobody. Thread-safe, because the event loop of a node that has
 * just lost its CPU may take seconds to reach its next timer.
 *
 * <p>A starved node sheds work, which removes the delay. Starvation therefore ends only when the CPU is back, or when
 * the node has kept up with the remaining work, on half of its quota, for a hold time.
 */
public final class StarvationDetector {
    private static final double ONSET_CORE_RATIO = 0.25;
    private static final double END_CORE_RATIO = 0.5;
    private static final double BUSY_UTILIZATION = 0.5;

    /** Two heartbeat intervals. */
    private static final long MAX_TICK_GAP_NANOS = 400_000_000;

    /** A measured shortage must last this long. A busy host takes a node's CPU for shorter times. */
    private static final long ONSET_NANOS = 550_000_000;

    /** A CPU quota alone delays an event loop by a few of its periods. */
    private static final long BEHIND_DELAY_NANOS = 300_000_000;

    /** A measurement that is skewed by a burst of CPU time does not end starvation. */
    private static final long RECOVERY_NANOS = 1_000_000_000;

    private volatile boolean isStarved;
    private volatile boolean isBacklogged;
    private double availableCores;
    private double runShare = 1;
    private double quotaUtilization;
    private double expectedCores;
    private long loopDelayNanos;
    private long lastTickNanos;
    private boolean isWaitingForCpu;
    private boolean hasCause;
    private long causeStartNanos;
    private long lastBusyNanos;
    private long lastShortageNanos;

    public boolean isStarved() {
        return isStarved;
    }

    public boolean isBacklogged() {
        return isBacklogged;
    }

    /** Sets whether the node's replicas are seconds behind with applying their entries. */
    public void setBacklogged(boolean isBacklogged) {
        this.isBacklogged = isBacklogged;
    }

    /** Returns the last measurement, or 0 if there is none. */
    public synchronized double getAvailableCores() {
        return runShare * availableCores;
    }

    /**
     * Records the CPU that the node could get, and the used share of its quota, which is 0 without one. On a host
     * without idle time a node can only tell what it got, so the share of that would keep a node starved that needs
     * little.
     */
    public synchronized void recordCpu(double availableCores, double quotaUtilization) {
        this.availableCores = availableCores;
        this.quotaUtilization = quotaUtilization;
    }

    /**
     * Called by the event loop once per heartbeat interval. {@code expectedCores} is what a typical partner can get,
     * scaled to this node's weight, or 0 if that is unknown.
     */
    public synchronized void recordTick(long nowNanos, long loopDelayNanos, double expectedCores) {
        this.loopDelayNanos = loopDelayNanos;
        this.expectedCores = expectedCores;
        lastTickNanos = nowNanos;
        evaluate(nowNanos);
    }

    /**
     * Sets whether the event loop has recently spent most of its time waiting for a CPU. On a host without idle time, a
     * node that is paused or blocked also seems to get little.
     */
    public synchronized void setWaitingForCpu(boolean isWaitingForCpu) {
        this.isWaitingForCpu = isWaitingForCpu;
    }

    /**
     * Records the share of a recent interval in which the process was not paused. The CPU is idle during a pause, so it
     * counts as available in {@link #recordCpu}.
     */
    public synchronized void recordRunShare(double runShare) {
        this.runShare = runShare;
    }

    /** Whether the last {@link #recordRunShare} was low enough to prolong starvation. */
    public synchronized boolean isMostlyPaused() {
        return runShare < END_CORE_RATIO;
    }

    /** A quota that is too small needs no second measurement. */
    public synchronized void recordQuota(long nowNanos, double quotaCores) {
        if (isLoopLate(nowNanos) && quotaCores < ONSET_CORE_RATIO * expectedCores) {
            isStarved = true;
            availableCores = quotaCores;
            evaluate(nowNanos);
        }
    }

    /** Whether a new measurement of the CPU could start starvation. */
    public synchronized boolean isLoopLate(long nowNanos) {
        return expectedCores > 0
                && (loopDelayNanos > STARVATION_DELAY_NANOS || nowNanos - lastTickNanos > MAX_TICK_GAP_NANOS);
    }

    /** Whether the event loop is later than a small CPU quota alone makes it. */
    public synchronized boolean isLoopBehind(long nowNanos) {
        return loopDelayNanos > BEHIND_DELAY_NANOS || nowNanos - lastTickNanos > MAX_TICK_GAP_NANOS;
    }

    public synchronized void evaluate(long nowNanos) {
        boolean isLate = isLoopLate(nowNanos);
        double cores = getAvailableCores();
        if (cores > 0 && cores < END_CORE_RATIO * expectedCores) {
            lastShortageNanos = nowNanos;
        }
        if (isLate || isBacklogged || isMostlyPaused() || quotaUtilization > BUSY_UTILIZATION) {
            lastBusyNanos = nowNanos;
        }
        boolean hadCause = hasCause;
        hasCause = isLate
                && (isWaitingForCpu || runShare < ONSET_CORE_RATIO)
                && cores > 0
                && cores < ONSET_CORE_RATIO * expectedCores;
        causeStartNanos = hadCause ? causeStartNanos : nowNanos;
        isStarved = isStarved
                ? nowNanos - lastShortageNanos < RECOVERY_NANOS && nowNanos - lastBusyNanos < STARVATION_HOLD_NANOS
                : hasCause && nowNanos - causeStartNanos >= ONSET_NANOS;
    }
}
