package io.stageflow.control.load;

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
    private int quietTickCount;
    private volatile boolean isIdle;

    /** Thread-safe. */
    public boolean isIdle() {
        return isIdle;
    }

    /** Calls {@code listener} whenever the node stops being idle, within the call of {@link #recordActivity}. */
    public void addActivityListener(Runnable listener) {
        listeners.add(listener);
    }

    public void recordActivity() {
        quietTickCount = 0;
        if (isIdle) {
            isIdle = false;
            listeners.forEach(Runnable::run);
        }
    }

    /** Called once per heartbeat interval. */
    public void recordTick() {
        if (!isIdle && ++quietTickCount >= MIN_QUIET_TICK_COUNT) {
            isIdle = true;
        }
    }
}
