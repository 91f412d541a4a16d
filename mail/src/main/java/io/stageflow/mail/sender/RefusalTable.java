package io.stageflow.mail.sender;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;

/**
 * When senders without a history were first refused, for about a million of them in 4 MiB. Its caller synchronizes
 * access.
 *
 * <p>A key maps to a bucket of one cache line, in which a new entry replaces the oldest. An entry is one int: a
 * fingerprint of the key (17 bits), whether its network is suspected (1), and the time in units of 4 s (14).
 */
final class RefusalTable {
    /** What one gossip message carries. It adds an eighth as many keys of suspected networks. */
    private static final int MAX_UNSHARED_KEY_COUNT = 2500;

    private static final int ENTRY_COUNT = 1 << 20;
    private static final int BUCKET_SIZE = 16;
    private static final int SECONDS_PER_UNIT = 4;
    private static final int SUSPECTED_BIT = 1 << 14;
    private static final int TIME_MASK = SUSPECTED_BIT - 1;
    private static final int FINGERPRINT_MASK = ~(SUSPECTED_BIT | TIME_MASK);
    private static final int MAX_AGE_SECONDS = 2 * 3600;

    /** An entry of a suspected network is replaced like another that is this many times older. */
    private static final int SUSPECTED_AGE_FACTOR = 8;

    /** A bucket with this many recent entries of unsuspected networks passes no further one on. */
    private static final int MAX_FORWARDING_ENTRY_COUNT = BUCKET_SIZE * 7 / 8;

    private final int[] entries = new int[ENTRY_COUNT];
    private final LongArrayFIFOQueue unsharedKeys = new LongArrayFIFOQueue();
    private final LongArrayFIFOQueue unsharedSuspectedKeys = new LongArrayFIFOQueue();

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads that fill the cache.
    private int prefetchedBits;

    /** Returns the time since the first refusal of {@code key}, or 0 if none is known. */
    int getWaitSeconds(long key, long epochSecond) {
        long hash = HashCommon.murmurHash3(key);
        int entry = entries[findIndex(hash, epochSecond)];
        return isMatch(entry, hash, epochSecond) ? getAgeSeconds(entry, epochSecond) : 0;
    }

    /**
     * Records a refusal. A first one is passed on, after this node's own, so it spreads beyond the partners, unless the
     * table would then forget recent entries of its kind. Those of suspected networks yield to the others.
     */
    void recordRefusal(long key, boolean isSuspected, boolean isLocal, long epochSecond) {
        long hash = HashCommon.murmurHash3(key);
        int index = findIndex(hash, epochSecond);
        if (isMatch(entries[index], hash, epochSecond)) {
            return;
        }
        boolean hasCapacity = isSuspected
                ? getRecentBit(entries[index], epochSecond) == 0
                : countRecentUnsuspectedEntries(hash, epochSecond) < MAX_FORWARDING_ENTRY_COUNT;
        entries[index] = getFingerprint(hash)
                | (isSuspected ? SUSPECTED_BIT : 0)
                | ((int) (epochSecond / SECONDS_PER_UNIT) & TIME_MASK);
        LongArrayFIFOQueue keys = isSuspected ? unsharedSuspectedKeys : unsharedKeys;
        if (isLocal) {
            keys.enqueueFirst(key);
        } else if (hasCapacity) {
            keys.enqueue(key);
        }
        if (keys.size() > (isSuspected ? MAX_UNSHARED_KEY_COUNT / 8 : MAX_UNSHARED_KEY_COUNT)) {
            keys.dequeueLastLong();
        }
    }

    /** Records the {@code keyCount} refusals of a partner's gossip. */
    void recordSharedRefusals(IntToLongFunction keys, int keyCount, boolean isSuspected, long epochSecond) {
        // Each key misses the processor's cache. The misses overlap only in a loop in which no branch depends on them.
        for (int index = 0; index < keyCount; index++) {
            prefetchKey(keys.applyAsLong(index));
        }

        for (int index = 0; index < keyCount; index++) {
            recordRefusal(keys.applyAsLong(index), isSuspected, /* isLocal= */ false, epochSecond);
        }
    }

    /** Loads the bucket of {@code key} into the processor's cache. */
    void prefetchKey(long key) {
        int bucketIndex = getBucketIndex(HashCommon.murmurHash3(key));
        prefetchedBits |= entries[bucketIndex] | entries[bucketIndex + BUCKET_SIZE - 1];
    }

    /** Removes the keys that partners have not seen, and passes them to {@code consumer}. */
    void takeUnsharedKeys(boolean isSuspected, LongConsumer consumer) {
        LongArrayFIFOQueue keys = isSuspected ? unsharedSuspectedKeys : unsharedKeys;
        while (!keys.isEmpty()) {
            consumer.accept(keys.dequeueLong());
        }
    }

    /** Returns the index of the entry for {@code hash}, or else of the entry that it would replace. */
    private int findIndex(long hash, long epochSecond) {
        int startIndex = getBucketIndex(hash);
        int fingerprint = getFingerprint(hash);
        for (int index = startIndex; index < startIndex + BUCKET_SIZE; index++) {
            int entry = entries[index];
            if (entry == 0 || (entry & FINGERPRINT_MASK) == fingerprint) {
                return index;
            }
        }
        return findOldestIndex(startIndex, epochSecond);
    }

    /** Returns the first of the oldest entries of a full bucket. A branch on each age would often be mispredicted. */
    private int findOldestIndex(int startIndex, long epochSecond) {
        int maxRank = 0;
        for (int offset = 0; offset < BUCKET_SIZE; offset++) {
            int entry = entries[startIndex + offset];
            int age = getAgeSeconds(entry, epochSecond) * (1 + getSuspectedBit(entry) * (SUSPECTED_AGE_FACTOR - 1));
            maxRank = Math.max(maxRank, age * BUCKET_SIZE + (BUCKET_SIZE - 1 - offset));
        }
        return startIndex + (BUCKET_SIZE - 1 - maxRank % BUCKET_SIZE);
    }

    private int countRecentUnsuspectedEntries(long hash, long epochSecond) {
        int startIndex = getBucketIndex(hash);
        int count = 0;
        for (int index = startIndex; index < startIndex + BUCKET_SIZE; index++) {
            count += (1 - getSuspectedBit(entries[index])) & getRecentBit(entries[index], epochSecond);
        }
        return count;
    }

    private static int getSuspectedBit(int entry) {
        return Integer.bitCount(entry & SUSPECTED_BIT);
    }

    /** Returns 1 if {@code entry} is not empty and is younger than the minimum retention, without a branch. */
    private static int getRecentBit(int entry, long epochSecond) {
        return ((entry | -entry) & (getAgeSeconds(entry, epochSecond) - SenderRegistry.MIN_RETENTION_SECONDS)) >>> 31;
    }

    private static int getBucketIndex(long hash) {
        return (int) (hash >>> Integer.SIZE) & (ENTRY_COUNT - BUCKET_SIZE);
    }

    private static boolean isMatch(int entry, long hash, long epochSecond) {
        return (entry & FINGERPRINT_MASK) == getFingerprint(hash)
                && getAgeSeconds(entry, epochSecond) < MAX_AGE_SECONDS;
    }

    /** Never 0, which marks an empty entry. */
    private static int getFingerprint(long hash) {
        int fingerprint = (int) hash & FINGERPRINT_MASK;
        return fingerprint == 0 ? FINGERPRINT_MASK : fingerprint;
    }

    private static int getAgeSeconds(int entry, long epochSecond) {
        return (((int) (epochSecond / SECONDS_PER_UNIT) - entry) & TIME_MASK) * SECONDS_PER_UNIT;
    }
}
