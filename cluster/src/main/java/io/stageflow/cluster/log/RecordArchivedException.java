package io.stageflow.cluster.log;

import io.stageflow.core.graph.UnavailableException;

/** The nodes have evicted a record, so only the archive can return it. */
public final class RecordArchivedException extends UnavailableException {
    public RecordArchivedException(MessageId messageId) {
        super("messageId=" + messageId + " is in the archive only");
    }
}
