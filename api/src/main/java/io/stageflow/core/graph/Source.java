package io.stageflow.core.graph;

import org.jspecify.annotations.Nullable;

/** The entry of a graph on one node: admission control, then storage on two machines. Thread-safe. */
public interface Source<I> {
    /**
     * Returns the cutoff: the priority that a request must exceed now. It is 0 on an idle node, and infinite while
     * nothing can be admitted.
     */
    double getLoad();

    /**
     * Returns whether {@code priority} is above the cutoff, for a front end that refuses clients before their first
     * request. Does not allocate, so an accept loop can call it for every connection.
     */
    default boolean admitPriority(double priority) {
        return priority > getLoad();
    }

    /** Returns the number of concurrent requests that saturates the node. */
    int getWindowSize();

    /** Whether the node's CPU is so busy that a front end should collect its events into batches. Thread-safe. */
    default boolean isCpuBusy() {
        return false;
    }

    /**
     * Whether the node has only the CPU for the work that no other node can do. It admits nothing, and a front end
     * should refuse its clients as cheaply as it can. Thread-safe.
     */
    default boolean isCpuStarved() {
        return false;
    }

    /** Whether the node is starved and that work is late, so that even refusals should pause. Thread-safe. */
    default boolean mustYieldCpu() {
        return false;
    }

    /**
     * Returns why a new request for {@code key} is refused, or counts it against the share of the key and returns null.
     */
    @Nullable
    OverloadReason checkKey(String key);

    /**
     * Like {@link #checkKey(String)}, which assumes priority 1. The further {@code priority} is above that and above
     * the cutoff, the later the key's partition may be.
     */
    default @Nullable OverloadReason checkKey(String key, double priority) {
        return checkKey(key);
    }

    /** Opens an ordering key, such as one client connection. A session needs no closing. */
    SourceSession<I> openSession();
}
