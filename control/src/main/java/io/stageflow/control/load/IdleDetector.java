package io.stageflow.control.load;

import io.stageflow.control.ControlSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides whether a node is <em>idle</em>: for ten seconds it has stored nothing, has got only routine requests, and
 * has seen no change in itself or a partner. Its periodic tasks then run less often. Heartbeats do not, and a late or
 * changed one is activity, so failures are detected as soon as on a busy node. See {@code journal/idle-nodes.md}. Owned
 * by the event loop, except where noted.
 */
public final class IdleDetector {
    /** The interval of an idle node's maintenance tasks. */
    public static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);

    private static final int MIN_QUIET_TICK_COUNT = 50;

    private final List<Runnable> listeners = new ArrayList<>();
    private int remainingTickCount = MIN_QUIET_TICK_COUNT;
    private volatile boolean isIdle;

    /** Thread-safe. */
    public boolean isIdle() {
        return isIdle;
    }

    /** Calls {@code listener} whenever the node stops being idle, within the call that causes that. */
    public void addActivityListener(Runnable listener) {
        listeners.add(listener);
    }

    public void recordActivity() {
        postponeIdleness(MIN_QUIET_TICK_COUNT);
    }

    /** Notes a late heartbeat or timer. A busy host causes many, and a failure keeps causing them. */
    public void recordDelay() {
        postponeIdleness(ControlSettings.CONDITION_ONSET_TICKS);
    }

    private void postponeIdleness(int tickCount) {
        remainingTickCount = Math.max(remainingTickCount, tickCount);
        if (isIdle) {
            isIdle = false;
            listeners.forEach(Runnable::run);
        }
    }

    /** Called once per heartbeat interval. */
    public void recordTick() {
        if (!isIdle && --remainingTickCount == 0) {
            isIdle = true;
        }
    }
}
