package io.stageflow.cluster.raft;

/**
 * This node's state machine would compute other results than a group requires. It prevents the node's start, or
 * suspends the replica of a running node.
 */
public final class IncompatibleCodeException extends RuntimeException {
    public IncompatibleCodeException(String message) {
        super(message);
    }
}
