package io.stageflow.core.graph;

import org.jspecify.annotations.Nullable;

/** The entry of a graph on one node: admission control, then storage on two machines. Thread-safe. */
public interface Source<I> {
    /**
     * Returns the work in flight divided by the admission window, or infinity while nothing can be admitted. At 1 the
     * node is saturated. Does not allocate, so an accept loop can call it for every connection.
     */
    double getLoad();

    /**
     * Returns the number of requests at which the load is 1. A front end divides the clients that it has greeted, but
     * that have not asked for admission yet, by this number to anticipate their load.
     */
    int getWindowSize();

    /**
     * Reports that a front end refused a client because of load, which defers the deferred stages. Does not allocate.
     */
    default void reportRefusal() {}

    /** Whether other nodes need most of this node's CPU, so that a front end should spend little even on refusals. */
    default boolean isCpuStarved() {
        return false;
    }

    /**
     * Returns why a new request for {@code key} is refused, or counts it against the share of the key and returns null.
     */
    @Nullable
    OverloadReason checkKey(String key);

    /** Opens an ordering key, such as one client connection. A session needs no closing. */
    SourceSession<I> openSession();
}
