package io.stageflow.cluster.io;

import io.stageflow.cluster.io.KeyValueStore.Mutation;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The current values of recently read keys, including absent ones. It evicts by the CLOCK algorithm, because a hit then
 * touches no other entry: most of a lookup's time is processor cache misses. Not thread-safe.
 */
final class EntryCache {
    /** The entry, its node and slots, and the headers of two arrays. */
    private static final int ENTRY_OVERHEAD_BYTES = 96;

    /** Equal to the entries with the same key. */
    static final class Entry implements Comparable<Entry> {
        private final byte[] key;
        private byte @Nullable [] value;
        private boolean isReferenced;

        private Entry(byte[] key) {
            this.key = key;
        }

        /** Returns null for an absent key. */
        byte @Nullable [] getValue() {
            return value;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Entry entry && Arrays.equals(key, entry.key);
        }

        /** A polynomial hash collides on big-endian numbers: {@code {0, 31}} and {@code {1, 0}}. */
        @Override
        public int hashCode() {
            CRC32C checksum = new CRC32C();
            checksum.update(key);
            return (int) checksum.getValue();
        }

        /** Bounds the cost of keys that a client has chosen to collide. */
        @Override
        public int compareTo(Entry other) {
            return Arrays.compare(key, other.key);
        }
    }

    private final Map<Entry, Entry> entries = new HashMap<>();
    private final ArrayDeque<Entry> evictionQueue = new ArrayDeque<>();
    private long sizeBytes;

    @Nullable
    Entry findEntry(byte[] key) {
        Entry entry = entries.get(new Entry(key));
        if (entry != null) {
            entry.isReferenced = true;
        }
        return entry;
    }

    /** Ignores a key that is cached already. */
    void addEntry(byte[] key, byte @Nullable [] value) {
        Entry entry = new Entry(key);
        entry.value = value;
        if (entries.putIfAbsent(entry, entry) == null) {
            evictionQueue.add(entry);
            sizeBytes += computeSizeBytes(entry);
        }
    }

    /** Ignores a key that is not cached. */
    void applyMutation(Mutation mutation) {
        Entry entry = entries.get(new Entry(mutation.key()));
        if (entry != null) {
            sizeBytes -= computeSizeBytes(entry);
            entry.value = mutation.value();
            sizeBytes += computeSizeBytes(entry);
        }
    }

    void evictEntries(long maxSizeBytes) {
        while (sizeBytes > maxSizeBytes) {
            Entry entry = evictionQueue.remove();
            if (entry.isReferenced) {
                entry.isReferenced = false;
                evictionQueue.add(entry);
            } else {
                entries.remove(entry);
                sizeBytes -= computeSizeBytes(entry);
            }
        }
    }

    private static long computeSizeBytes(Entry entry) {
        return ENTRY_OVERHEAD_BYTES + entry.key.length + (entry.value == null ? 0L : entry.value.length);
    }
}
