package io.stageflow.control.load;

/**
 * A flag that is set once its cause has persisted, and cleared a hold time after the cause has ended. Shedding work
 * removes the cause, so the hold time doubles whenever the cause returns soon. Not thread-safe.
 */
public final class Hysteresis {
    private final int onsetTicks;
    private final int minHoldTicks;
    private final int maxHoldTicks;
    private int causeTicks;
    private int holdTicks;
    /** Negative after the hold time. */
    private int remainingTicks;

    public Hysteresis(int onsetTicks, int minHoldTicks, int maxHoldTicks) {
        this.onsetTicks = onsetTicks;
        this.minHoldTicks = minHoldTicks;
        this.maxHoldTicks = maxHoldTicks;
        this.remainingTicks = -maxHoldTicks;
    }

    /** A tick with the cause counts {@code weight} times toward the onset. */
    public void recordTick(boolean hasCause, int weight) {
        causeTicks = hasCause ? Math.min(causeTicks + weight, onsetTicks) : 0;
        remainingTicks = Math.max(remainingTicks - 1, -maxHoldTicks);
        if (isCausePersistent()) {
            if (!isSet()) {
                holdTicks = remainingTicks == -maxHoldTicks ? minHoldTicks : Math.min(2 * holdTicks, maxHoldTicks);
            }
            remainingTicks = holdTicks;
        }
    }

    public boolean isCausePersistent() {
        return causeTicks == onsetTicks;
    }

    public boolean isSet() {
        return remainingTicks > 0;
    }
}
