package io.stageflow.cluster.io;

/** The cause with which a process halts when it learns that it is not the one at its node's address (I13). */
public final class DuplicateProcessException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DuplicateProcessException(String reason) {
        super(reason);
    }
}
