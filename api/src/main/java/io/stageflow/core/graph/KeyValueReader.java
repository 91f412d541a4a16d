package io.stageflow.core.graph;

import org.jspecify.annotations.Nullable;

/** Read access to entries that are sorted by the unsigned bytes of their keys. */
public interface KeyValueReader {
    byte @Nullable [] get(byte[] entryKey);

    /** Visits the entries in {@code [startKey, endKey)} in ascending order, until {@code visitor} returns false. */
    void scan(byte[] startKey, byte[] endKey, EntryVisitor visitor);

    /** Receives the entries of a scan. It must not write to the store. */
    interface EntryVisitor {
        boolean visitEntry(byte[] entryKey, byte[] value);
    }
}
