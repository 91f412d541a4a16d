package io.stageflow.core.graph;

/**
 * A commit failed before its request was sent to any disk, so it will never be applied and the front end may report a
 * temporary refusal. Its session accepts no further request.
 */
public final class RequestNotStoredException extends UnavailableException {
    public RequestNotStoredException(String message) {
        super(message);
    }
}
