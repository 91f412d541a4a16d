package io.stageflow.core.graph;

import java.util.concurrent.CompletionException;

/** A temporary failure: the nodes that an operation needs did not answer. A write may or may not have taken effect. */
public class UnavailableException extends RuntimeException {
    public UnavailableException(String message) {
        super(message, null, false, false);
    }

    /** Whether no retry can succeed, because the data no longer exists. */
    public boolean isPermanent() {
        return false;
    }

    /** Whether {@code failure}, or its cause if it is a {@link CompletionException}, is permanent. */
    public static boolean isPermanentLoss(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof UnavailableException unavailable && unavailable.isPermanent();
    }
}
