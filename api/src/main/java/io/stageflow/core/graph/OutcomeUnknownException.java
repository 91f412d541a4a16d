package io.stageflow.core.graph;

/**
 * A request is stored, but its idempotency key has not been checked, so it may be applied or dropped. A repetition with
 * the same idempotency key gets the outcome. The session remains usable.
 */
public final class OutcomeUnknownException extends UnavailableException {
    public OutcomeUnknownException(String message) {
        super(message);
    }
}
