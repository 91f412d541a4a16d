package io.stageflow.cluster.log;

import io.stageflow.core.graph.UnavailableException;

/** Each member of a record's pair lacks an intact copy or has been declared lost. */
public final class RecordLostException extends UnavailableException {
    /**
     * Whether a member has discarded this copy. After a partition has lost two members, its keys can refer to such a
     * copy.
     */
    public final boolean isDiscarded;

    public RecordLostException(String message, boolean isDiscarded) {
        super(message);
        this.isDiscarded = isDiscarded;
    }

    @Override
    public boolean isPermanent() {
        return true;
    }
}
