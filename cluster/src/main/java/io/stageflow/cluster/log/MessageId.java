package io.stageflow.cluster.log;

/** The cluster-wide id of a record. Sequences start at 1. */
public record MessageId(StreamId streamId, long sequence) {
    @Override
    public String toString() {
        return streamId + "-" + sequence;
    }
}
