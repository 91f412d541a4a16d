package io.stageflow.cluster.keyed;

/** This node's keyed stage would compute other results than a partition requires, so the node must not run. */
public final class IncompatibleStageException extends RuntimeException {
    IncompatibleStageException(String message) {
        super(message);
    }
}
