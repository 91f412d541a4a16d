package io.stageflow.control.load;

import io.stageflow.control.ControlSettings;

/**
 * Extends the admission target of a node that refuses requests although it has idle CPU time. Its work then arrives in
 * bursts, after appends, garbage collections and periods of a CPU quota, and a longer queue bridges the gaps.
 *
 * <p>Each sample of the CPU moves the extension by at most a quarter of its range, so it follows a lasting state and
 * not the onset of a surge. A saturated CPU takes it back. A sample with more refusals than completions removes it,
 * because a queue of low priority would then exclude higher ones when the CPU slows down. Not thread-safe. See
 * journal/idle-cpu.md.
 */
public final class IdleCpuAllowance {
    /** The extension grows above this share of idle time, and shrinks below it. */
    private static final double TARGET_IDLE_SHARE = 0.02;

    /** The change per sample and unit of idle share. */
    private static final double GAIN_NANOS = 500e6;

    private static final double MAX_STEP_NANOS = ControlSettings.MAX_IDLE_CPU_ALLOWANCE_NANOS / 4.0;

    /** The decrease per sample without an overload, which removes all of it in 100 s. */
    private static final double DECAY_NANOS = ControlSettings.MAX_IDLE_CPU_ALLOWANCE_NANOS / 50.0;

    private double allowanceNanos;
    private long refusalSurplus;
    private boolean wasOverloadedInSample;
    private boolean wasOverloadedInPreviousSample;

    public long getAllowanceNanos() {
        return (long) allowanceNanos;
    }

    /** Records one tick of admission, with the requests that it refused and completed. */
    public void recordTick(boolean isOverloaded, long refusalCount, long completionCount) {
        wasOverloadedInSample |= isOverloaded;
        refusalSurplus += refusalCount - completionCount;
    }

    /** Ends a sample of the CPU. The first one of an overload does not count, since its idle time came before. */
    void endSample(double idleShare) {
        double stepNanos = wasOverloadedInSample && wasOverloadedInPreviousSample
                ? Math.min(MAX_STEP_NANOS, GAIN_NANOS * (idleShare - TARGET_IDLE_SHARE))
                : -DECAY_NANOS;
        allowanceNanos = refusalSurplus > 0
                ? 0
                : Math.clamp(allowanceNanos + stepNanos, 0, ControlSettings.MAX_IDLE_CPU_ALLOWANCE_NANOS);
        refusalSurplus = 0;
        wasOverloadedInPreviousSample = wasOverloadedInSample;
        wasOverloadedInSample = false;
    }
}
