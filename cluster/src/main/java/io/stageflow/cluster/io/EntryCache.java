package io.stageflow.cluster.io;

import io.stageflow.cluster.io.KeyValueStore.Mutation;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The current values of recently read keys, including absent ones. It evicts by the CLOCK algorithm, because a hit then
 * touches no other entry: most of a lookup's time is processor cache misses. Not thread-safe.
 */
final class EntryCache {
    /** The entry, its slots, and the headers of two arrays. */
    private static final int ENTRY_OVERHEAD_BYTES = 96;

    /** Secret, so that a client cannot choose keys whose slots are adjacent. It affects no result. */
    private static final int HASH_MULTIPLIER = new SecureRandom().nextInt() | 1;

    static final class Entry {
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
    }

    /** A key is not cached while another with its hash is. A lookup of an uncached key then reads no entry. */
    private final Int2ObjectMap<Entry> entriesByHash = new Int2ObjectOpenHashMap<>();

    private final ArrayDeque<Entry> evictionQueue = new ArrayDeque<>();
    private long sizeBytes;

    @Nullable
    Entry findEntry(byte[] key) {
        Entry entry = lookUpEntry(key);
        if (entry != null) {
            entry.isReferenced = true;
        }
        return entry;
    }

    /** Ignores a key that is cached already. */
    void addEntry(byte[] key, byte @Nullable [] value) {
        Entry entry = new Entry(key);
        entry.value = value;
        if (entriesByHash.putIfAbsent(computeHash(key), entry) == null) {
            evictionQueue.add(entry);
            sizeBytes += computeSizeBytes(entry);
        }
    }

    /** Ignores a key that is not cached. */
    void applyMutation(Mutation mutation) {
        Entry entry = lookUpEntry(mutation.key());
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
                entriesByHash.remove(computeHash(entry.key));
                sizeBytes -= computeSizeBytes(entry);
            }
        }
    }

    private @Nullable Entry lookUpEntry(byte[] key) {
        Entry entry = entriesByHash.get(computeHash(key));
        return entry != null && Arrays.equals(entry.key, key) ? entry : null;
    }

    /** A polynomial hash collides on big-endian numbers: {@code {0, 31}} and {@code {1, 0}}. */
    private static int computeHash(byte[] key) {
        CRC32C checksum = new CRC32C();
        checksum.update(key);
        return (int) checksum.getValue() * HASH_MULTIPLIER;
    }

    private static long computeSizeBytes(Entry entry) {
        return ENTRY_OVERHEAD_BYTES + entry.key.length + (entry.value == null ? 0L : entry.value.length);
    }
}
