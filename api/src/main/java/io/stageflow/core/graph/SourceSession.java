package io.stageflow.core.graph;

/**
 * An ordering key: its requests are acknowledged, and applied to each key, in the order of their commits. One thread at
 * a time uses a session and its uploads.
 */
public interface SourceSession<I> {
    /** The largest effective {@code maxLoad}. */
    double MAX_LOAD = 4;

    /**
     * Admits one request if {@link Source#getLoad} is below {@code maxLoad}. Callers express priority through
     * {@code maxLoad}: 1 for ordinary requests, up to {@link #MAX_LOAD} for preferred ones. {@code declaredSizeBytes}
     * is 0 if the size is unknown.
     */
    Admission<I> admitRequest(long declaredSizeBytes, double maxLoad);
}
