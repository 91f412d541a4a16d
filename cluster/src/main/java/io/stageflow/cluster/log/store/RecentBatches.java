package io.stageflow.cluster.log.store;

import io.stageflow.cluster.io.KeyValueStore;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The index entries that were written last. Most reads follow their append within minutes, and finding a batch in the
 * key-value store takes a seek through all its levels. Thread-safe.
 */
final class RecentBatches {
    /** An estimate of the key, the tree node and the array headers. */
    private static final int ENTRY_OVERHEAD_BYTES = 112;

    private final long capacityBytes;
    private final NavigableMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);
    /** Oldest first. It may still name an entry that was deleted. */
    private final ArrayDeque<byte[]> insertedKeys = new ArrayDeque<>();

    private long valueBytes;

    RecentBatches(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Takes every change of a batch's index entry, after the store has. */
    synchronized void applyMutation(KeyValueStore.Mutation mutation) {
        byte[] value = mutation.value();
        byte[] earlierValue = value == null ? values.remove(mutation.key()) : values.put(mutation.key(), value);
        valueBytes += getSizeBytes(value) - getSizeBytes(earlierValue);
        if (earlierValue == null && value != null) {
            insertedKeys.add(mutation.key());
        }
        while (valueBytes + (long) insertedKeys.size() * ENTRY_OVERHEAD_BYTES > capacityBytes) {
            valueBytes -= getSizeBytes(values.remove(insertedKeys.remove()));
        }
    }

    /** Returns the cached value with the lowest key at or above {@code indexKey}. The store may have a lower one. */
    synchronized byte @Nullable [] findCeilingValue(byte[] indexKey) {
        Map.Entry<byte[], byte[]> entry = values.ceilingEntry(indexKey);
        return entry == null ? null : entry.getValue();
    }

    private static int getSizeBytes(byte @Nullable [] value) {
        return value == null ? 0 : value.length;
    }
}
