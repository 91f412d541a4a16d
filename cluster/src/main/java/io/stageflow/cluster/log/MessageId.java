package io.stageflow.cluster.log;

import io.stageflow.core.graph.BodyReference;
import org.jspecify.annotations.Nullable;

/** The cluster-wide id of a record. Sequences start at 1. */
public record MessageId(StreamId streamId, long sequence) {
    /** Parses the result of {@link #toString}. */
    public static MessageId parseText(String text) {
        if (!text.matches("\\d+-\\d+-\\d+")) {
            throw new IllegalArgumentException("expected NODE-EPOCH-SEQUENCE, three numbers");
        }
        String[] fields = text.split("-", -1);
        return new MessageId(
                new StreamId(Integer.parseInt(fields[0]), Long.parseLong(fields[1])), Long.parseLong(fields[2]));
    }

    public static MessageId fromReference(BodyReference reference) {
        return RecordLocation.decode(reference.encoded()).messageId();
    }

    // The generated methods of nested records are chains of method handles, which are slow until C2 inlines them.
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof MessageId id && sequence == id.sequence && streamId.equals(id.streamId);
    }

    @Override
    public int hashCode() {
        return 31 * streamId.hashCode() + Long.hashCode(sequence);
    }

    @Override
    public String toString() {
        return streamId + "-" + sequence;
    }
}
