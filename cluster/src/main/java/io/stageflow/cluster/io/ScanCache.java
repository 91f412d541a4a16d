package io.stageflow.cluster.io;

import static io.stageflow.cluster.io.RocksDbStore.FILTERED_PREFIX_BYTES;

import io.stageflow.cluster.io.KeyValueStore.Mutation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The complete contents of recently scanned key ranges, which writes keep current. A range lies within one filtered
 * prefix, so a write finds its ranges with one hash lookup. Not thread-safe.
 */
final class ScanCache {
    private static final int MAX_RANGE_BYTES = 32 * 1024;
    private static final int MAX_RANGES_PER_PREFIX = 8;
    private static final int RANGE_OVERHEAD_BYTES = 256;

    /** The filtered prefix of a key. */
    private record Prefix(long first, long second, long third) implements Comparable<Prefix> {
        private static final Comparator<Prefix> ORDER = Comparator.comparingLong(Prefix::first)
                .thenComparingLong(Prefix::second)
                .thenComparingLong(Prefix::third);

        /** Bounds the cost of keys that a client has chosen to collide. */
        @Override
        public int compareTo(Prefix other) {
            return ORDER.compare(this, other);
        }
    }

    /** The entries in {@code [startKey, endKey)}. */
    static final class Range {
        private final byte[] startKey;
        private final byte[] endKey;
        private final NavigableMap<byte[], Mutation> entries = new TreeMap<>(Arrays::compareUnsigned);
        private long sizeBytes;
        private boolean isComplete;

        Range(byte[] startKey, byte[] endKey) {
            this.startKey = startKey;
            this.endKey = endKey;
            sizeBytes = (long) RANGE_OVERHEAD_BYTES + startKey.length + endKey.length;
            isComplete = Arrays.mismatch(startKey, endKey) >= FILTERED_PREFIX_BYTES;
        }

        void applyMutation(Mutation mutation) {
            if (!isComplete) {
                return;
            }
            Mutation replaced =
                    mutation.value() == null ? entries.remove(mutation.key()) : entries.put(mutation.key(), mutation);
            sizeBytes += mutation.value() == null ? 0 : WriteBackStore.computeSizeBytes(mutation);
            sizeBytes -= replaced == null ? 0 : WriteBackStore.computeSizeBytes(replaced);
            isComplete = sizeBytes <= MAX_RANGE_BYTES;
        }

        void markIncomplete() {
            isComplete = false;
        }

        private boolean containsKey(byte[] key) {
            return Arrays.compareUnsigned(startKey, key) <= 0 && Arrays.compareUnsigned(key, endKey) < 0;
        }
    }

    /** The prefixes, and the ranges of each, are in the order of their last scans. */
    private final LinkedHashMap<Prefix, List<Range>> rangesByPrefix = new LinkedHashMap<>();

    private long sizeBytes;

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the entries in the non-empty range {@code [startKey, endKey)}, or null if they are not cached. */
    @Nullable
    List<Mutation> findEntries(byte[] startKey, byte[] endKey) {
        List<Range> ranges = listRanges(startKey);
        for (Range range : ranges) {
            if (range.containsKey(startKey) && Arrays.compareUnsigned(endKey, range.endKey) <= 0) {
                markUsed(ranges, range);
                // A copy constructor would traverse the entries twice, because a view must count them.
                List<Mutation> entries = new ArrayList<>();
                for (Mutation entry : range.entries.subMap(startKey, endKey).values()) {
                    entries.add(entry);
                }
                return entries;
            }
        }
        return null;
    }

    /** Returns null unless a range contains {@code key}. The value of an absent key is null. */
    @Nullable
    Mutation findEntry(byte[] key) {
        for (Range range : listRanges(key)) {
            if (range.containsKey(key)) {
                return range.entries.getOrDefault(key, new Mutation(key, null));
            }
        }
        return null;
    }

    /** Ignores a range that is incomplete, too large, or spans several prefixes. */
    void addRange(Range range) {
        if (range.isComplete) {
            List<Range> ranges = new ArrayList<>(listRanges(range.startKey));
            markUsed(ranges, range);
            sizeBytes += range.sizeBytes - (ranges.size() > MAX_RANGES_PER_PREFIX ? ranges.removeFirst().sizeBytes : 0);
        }
    }

    void applyMutation(Mutation mutation) {
        List<Range> ranges = listRanges(mutation.key());
        for (int index = ranges.size() - 1; index >= 0; index--) {
            Range range = ranges.get(index);
            if (range.containsKey(mutation.key())) {
                sizeBytes -= range.sizeBytes;
                range.applyMutation(mutation);
                if (range.isComplete) {
                    sizeBytes += range.sizeBytes;
                } else if (ranges.size() > 1) {
                    ranges.remove(index);
                } else {
                    rangesByPrefix.remove(readPrefix(range.startKey));
                }
            }
        }
    }

    void evictRanges(long maxSizeBytes) {
        while (sizeBytes > maxSizeBytes) {
            rangesByPrefix.pollFirstEntry().getValue().forEach(range -> sizeBytes -= range.sizeBytes);
        }
    }

    private void markUsed(List<Range> ranges, Range range) {
        ranges.remove(range);
        ranges.add(range);
        rangesByPrefix.putLast(readPrefix(range.startKey), ranges);
    }

    private List<Range> listRanges(byte[] key) {
        return key.length < FILTERED_PREFIX_BYTES ? List.of() : rangesByPrefix.getOrDefault(readPrefix(key), List.of());
    }

    private static Prefix readPrefix(byte[] key) {
        ByteBuffer bytes = ByteBuffer.wrap(key, 0, FILTERED_PREFIX_BYTES);
        return new Prefix(bytes.getLong(), bytes.getLong(), bytes.getLong());
    }
}
