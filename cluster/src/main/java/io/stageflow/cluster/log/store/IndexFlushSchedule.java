package io.stageflow.cluster.log.store;

import io.stageflow.cluster.io.KeyValueStore;

/**
 * Bounds the segment bytes that the next start must index again. The Raft log flushes the same store, and its flushes
 * count: each further one would leave a small file to compact. Owned by the event loop.
 */
final class IndexFlushSchedule {
    /** With messages of up to about 75 KB, the Raft log flushes first. */
    static final long INTERVAL_BYTES = 1L << 30;

    private final KeyValueStore store;
    private long observedFlushCount;
    private long unflushedBytes;

    IndexFlushSchedule(KeyValueStore store) {
        this.store = store;
    }

    /** Counts segment bytes that were just indexed, and returns true if the caller must flush the store. */
    boolean addIndexedBytes(long sizeBytes) {
        long flushCount = store.getFlushCount();
        unflushedBytes = sizeBytes + (flushCount == observedFlushCount ? unflushedBytes : 0);
        observedFlushCount = flushCount;
        if (unflushedBytes < INTERVAL_BYTES) {
            return false;
        }
        unflushedBytes = 0;
        return true;
    }
}
