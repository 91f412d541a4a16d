package io.stageflow.cluster.log;

import io.stageflow.core.graph.UnavailableException;

/** Each member of a record's pair lacks an intact copy or has been declared lost. */
public final class RecordLostException extends UnavailableException {
    RecordLostException(String message) {
        super(message);
    }
}
