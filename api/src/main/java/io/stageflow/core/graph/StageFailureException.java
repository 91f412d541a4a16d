package io.stageflow.core.graph;

/** The keyed stage threw an exception for a command or query. The call changed nothing. */
public final class StageFailureException extends RuntimeException {
    public StageFailureException(String message) {
        super(message);
    }
}
