package io.stageflow.cluster.log;

import io.stageflow.core.graph.BodyReference;

/** The cluster-wide id of a record. Sequences start at 1. */
public record MessageId(StreamId streamId, long sequence) {
    public static MessageId fromReference(BodyReference reference) {
        return RecordLocation.decode(reference.encoded()).messageId();
    }

    @Override
    public String toString() {
        return streamId + "-" + sequence;
    }
}
