package io.stageflow.core.graph;

import io.stageflow.control.ControlSettings;
import io.stageflow.control.admission.AdmissionController;

/**
 * An ordering key: its requests are acknowledged, and applied to each key, in the order of their commits. One thread at
 * a time uses a session and its uploads.
 */
public interface SourceSession<I> {
    /** The largest effective {@code priority}. */
    double MAX_LOAD = AdmissionController.MAX_PRIORITY;

    /** Under sustained overload, a priority excludes those that are at least this much lower. */
    double PRIORITY_STEP = AdmissionController.PRIORITY_STEP;

    /**
     * For work beyond a client's share, which gets only the capacity that all others leave. It also waits for the
     * further keys of recent requests, which take their time after the request has left the window.
     */
    double EXCESS_PRIORITY = ControlSettings.EXCESS_PRIORITY;

    /** Returns the cost of a request with {@code keyCount} keys, as a multiple of one with a single key. */
    static double computeCost(int keyCount) {
        return 1 + (keyCount - 1) * ControlSettings.FURTHER_KEY_COST;
    }

    /**
     * Admits one request if {@code priority} is above {@link Source#getLoad}. Use 0.5 for bulk work, 1 for ordinary
     * requests, and up to {@link #MAX_LOAD} for preferred ones. {@code declaredSizeBytes} is 0 if the size is unknown.
     */
    Admission<I> admitRequest(long declaredSizeBytes, double priority);

    /**
     * Counts a client that has been greeted as load until its next {@link #admitRequest}, for half a second at most. A
     * front end that refuses connections would otherwise accept all those of a burst.
     */
    default void setRequestExpected(boolean isExpected) {}
}
