package io.stageflow.control.batch;

import io.stageflow.control.ControlSettings;

/**
 * Times the cycles of one event loop, whose thread owns it. In a cycle, a loop polls its sockets, runs all tasks, and
 * writes once to each peer. Nothing wakes it until the next one.
 *
 * <p>A cycle trades latency for CPU, so it needs a saturated CPU, most of which goes to work that cannot be deferred.
 * Idle time shortens the interval. journal/cycles.md.
 */
public final class CyclePolicy {
    private long startNanos;
    private long sleepEndNanos;
    private long suspensionEndNanos;

    public CyclePolicy(long nowNanos) {
        startNanos = nowNanos;
        sleepEndNanos = nowNanos;
        suspensionEndNanos = nowNanos;
    }

    /**
     * Returns the interval between two cycles, or 0 if the loop must handle every event at once. Only
     * {@code totalUtilization} includes deferred work.
     */
    public static long computeIntervalNanos(double cpuUtilization, double totalUtilization) {
        double level = Math.min(
                computeLevel(
                        cpuUtilization, ControlSettings.MIN_CYCLE_UTILIZATION, ControlSettings.MAX_CYCLE_UTILIZATION),
                computeLevel(
                        totalUtilization,
                        ControlSettings.MIN_CYCLE_TOTAL_UTILIZATION,
                        ControlSettings.MAX_CYCLE_TOTAL_UTILIZATION));
        return (long) (level * ControlSettings.MAX_CYCLE_NANOS);
    }

    private static double computeLevel(double value, double minValue, double maxValue) {
        return Math.clamp((value - minValue) / (maxValue - minValue), 0, 1);
    }

    /** Returns how long the loop sleeps before its next cycle. It does not sleep after a cycle that took longer. */
    public long planCycle(long nowNanos, long intervalNanos) {
        long sleepNanos = nowNanos - suspensionEndNanos < 0 ? 0 : Math.max(0, startNanos + intervalNanos - nowNanos);
        startNanos = nowNanos + sleepNanos;
        if (sleepNanos > 0) {
            sleepEndNanos = startNanos;
        }
        return sleepNanos;
    }

    /** Prevents sleeps for the length of the longest interval. */
    public void suspendCycles(long nowNanos) {
        suspensionEndNanos = nowNanos + ControlSettings.MAX_CYCLE_NANOS;
    }

    /** Returns the time since {@code dueNanos}, or since the planned end of the last sleep if that is later. */
    public long measureDelayNanos(long dueNanos, long nowNanos) {
        return Math.max(0, Math.min(nowNanos - dueNanos, nowNanos - sleepEndNanos));
    }
}
