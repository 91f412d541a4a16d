package io.stageflow.core.graph;

/** Both copies of a body answered that they do not hold it, as they do after all its keys have released it. */
public final class BodyReclaimedException extends UnavailableException {
    public BodyReclaimedException(String message) {
        super(message);
    }

    @Override
    public boolean isPermanent() {
        return true;
    }
}
