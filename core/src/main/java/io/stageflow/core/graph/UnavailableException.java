package io.stageflow.core.graph;

/** A temporary failure: the nodes that an operation needs did not answer. A write may or may not have taken effect. */
public class UnavailableException extends RuntimeException {
    public UnavailableException(String message) {
        super(message, null, false, false);
    }

    /** Whether no retry can succeed, because the data no longer exists. */
    public boolean isPermanent() {
        return false;
    }
}
