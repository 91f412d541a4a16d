package io.stageflow.cluster.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Maps keys to partitions. The hash function is part of the stored format.
 *
 * <p>A cluster starts with {@code rootCount} equal hash ranges. When the range count doubles from N, the upper half of
 * range R becomes range R + N. A partition has the id of its range.
 *
 * @param count {@code rootCount} times a power of two
 * @param pendingIds the partitions of the last doubling whose keys are still with their parents, in ascending order
 */
public record Partitioning(int rootCount, int count, SortedSet<Integer> pendingIds) {
    public Partitioning(int rootCount, int count, Collection<Integer> pendingIds) {
        this(rootCount, count, Collections.unmodifiableSortedSet(new TreeSet<>(pendingIds)));
    }

    public int findPartitionId(String key) {
        return findOwnerId(findRangeId(key, count));
    }

    /** Returns the range of {@code key} among {@code rangeCount} ranges. All maps of a cluster give the same result. */
    public int findRangeId(String key, int rangeCount) {
        CRC32C checksum = new CRC32C();
        checksum.update(key.getBytes(UTF_8));
        long hash = checksum.getValue() * 0x9E3779B97F4A7C15L;
        // The low word of the product is the position within the root range. Each doubling uses its next bit.
        long splitBits = Long.reverse(hash * rootCount) & (rangeCount / rootCount - 1);
        return (int) (Math.unsignedMultiplyHigh(hash, rootCount) + rootCount * splitBits);
    }

    /** Returns the partitions that have the keys of one of {@code rangeCount} ranges. */
    public List<Integer> listOwnerIds(int rangeId, int rangeCount) {
        return IntStream.iterate(rangeId % count, id -> id < count, id -> id + rangeCount)
                .map(this::findOwnerId)
                .distinct()
                .boxed()
                .toList();
    }

    /** Returns N if the keys of the partition are one of N ranges, or 0 if it is pending. */
    public int getRangeCount(int partitionId) {
        if (pendingIds.contains(partitionId)) {
            return 0;
        }
        return pendingIds.contains(partitionId + count / 2) ? count / 2 : count;
    }

    /** Returns the partition from which {@code childId}, which is no root, was split. */
    public int getParentId(int childId) {
        return childId - rootCount * Integer.highestOneBit(childId / rootCount);
    }

    private int findOwnerId(int rangeId) {
        return !pendingIds.isEmpty() && pendingIds.contains(rangeId) ? getParentId(rangeId) : rangeId;
    }
}
