package io.stageflow.cluster.log.replicated;

/** The result of reading a whole body. */
public enum BodyStatus {
    READABLE,
    RECLAIMED,
    /** A part has no readable copy although it was not reclaimed. */
    LOST
}
