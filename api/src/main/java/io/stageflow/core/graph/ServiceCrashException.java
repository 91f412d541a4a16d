package io.stageflow.core.graph;

/** The external service of a stateless stage stopped while it processed an item, which may be the cause. */
public final class ServiceCrashException extends UnavailableException {
    public ServiceCrashException(String message) {
        super(message);
    }
}
