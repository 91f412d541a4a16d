package io.stageflow.core.graph;

/** A stage that follows a keyed stage's output sequence from disk, at low priority. */
public interface DeferredStage {}
