package io.stageflow.cluster.partition;

import io.stageflow.core.graph.KeyValueReader;
import org.jspecify.annotations.Nullable;

/** A partition without entries. */
final class EmptyState implements KeyValueReader {
    @Override
    public byte @Nullable [] get(byte[] entryKey) {
        return null;
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, EntryVisitor visitor) {}
}
