package io.stageflow.core.graph;

/** Why a source refuses a request. Every reason is temporary. */
public enum OverloadReason {
    /** The node is starting or stopping, or no replica pair is reachable. */
    NOT_READY,
    /** The admission window is full. */
    WINDOW_FULL,
    /** The memory for bodies in flight is exhausted. */
    MEMORY_FULL,
    /** No replica pair has free space. */
    STORAGE_FULL,
    /** A stage's external service is unavailable. */
    STAGE_UNAVAILABLE,
    /** The key's partition makes no progress or has used its share of the window. */
    PARTITION_BEHIND,
    /** The key receives more than its share, or its feedback is behind. */
    KEY_FLOODED
}
