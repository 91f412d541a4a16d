package io.stageflow.core.graph;

import java.util.concurrent.CompletionException;

/**
 * Every remaining copy of a body is on a disk that keeps failing to read it. The bytes may be intact, so the failure is
 * not permanent. But it may never end, so work on many bodies should report this one and continue with the others.
 */
public final class BodyUnreadableException extends UnavailableException {
    public BodyUnreadableException(String message) {
        super(message);
    }

    /** Whether {@code failure}, or its cause if it is a {@link CompletionException}, is of this class. */
    public static boolean isUnreadable(Throwable failure) {
        return (failure instanceof CompletionException ? failure.getCause() : failure)
                instanceof BodyUnreadableException;
    }

    public static boolean isUnreadableOrLost(Throwable failure) {
        return isUnreadable(failure) || isPermanentLoss(failure);
    }
}
