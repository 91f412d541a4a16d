package io.stageflow.control.peer;

import static io.stageflow.control.ControlSettings.CONDITION_HOLD_TICKS;
import static io.stageflow.control.ControlSettings.CONDITION_ONSET_TICKS;

/**
 * A flag that is set once its cause has persisted, and cleared a hold time after the cause has ended. Shedding work
 * removes the cause, so the hold time doubles whenever the cause returns soon. Not thread-safe.
 */
final class Hysteresis {
    private final int maxHoldTicks;
    private int causeTicks;
    private int holdTicks;
    /** Negative after the hold time. */
    private int remainingTicks;

    Hysteresis(int maxHoldTicks) {
        this.maxHoldTicks = maxHoldTicks;
        this.remainingTicks = -maxHoldTicks;
    }

    /** A tick with the cause counts {@code weight} times toward the onset. */
    void recordTick(boolean hasCause, int weight) {
        causeTicks = hasCause ? Math.min(causeTicks + weight, CONDITION_ONSET_TICKS) : 0;
        remainingTicks = Math.max(remainingTicks - 1, -maxHoldTicks);
        if (isCausePersistent()) {
            if (!isSet()) {
                holdTicks =
                        remainingTicks == -maxHoldTicks ? CONDITION_HOLD_TICKS : Math.min(2 * holdTicks, maxHoldTicks);
            }
            remainingTicks = holdTicks;
        }
    }

    boolean isCausePersistent() {
        return causeTicks == CONDITION_ONSET_TICKS;
    }

    boolean isSet() {
        return remainingTicks > 0;
    }
}
