package io.stageflow.core.graph;

/** The entries of one key of a keyed stage. Valid during one call of the stage. */
public interface KeyedView extends KeyValueReader {
    String getKey();
}
