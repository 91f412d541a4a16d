package io.stageflow.core.graph;

/** Access to the results of a deferred stage from any node. Thread-safe. */
public interface DeferredClient {}
