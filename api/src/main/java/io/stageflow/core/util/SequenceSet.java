package io.stageflow.core.util;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A set of sequence numbers, stored as sorted, disjoint, half-open ranges. Not thread-safe. */
public final class SequenceSet {
    /** Strictly increasing; even indexes start a range and odd indexes end one. */
    private long[] bounds = new long[4];

    private int boundCount;

    /** The sequences in {@code [start, end)}. */
    public record Range(long start, long end) {}

    /** Decodes the result of {@link #toDeltas}. */
    public static SequenceSet fromDeltas(List<Long> deltas) {
        SequenceSet set = new SequenceSet();
        set.bounds = new long[deltas.size() + 4];
        long end = 0;
        for (int index = 0; index + 1 < deltas.size(); index += 2) {
            long start = end + deltas.get(index);
            end = start + deltas.get(index + 1);
            set.addRange(start, end);
        }
        return set;
    }

    /** Returns the differences between consecutive range bounds, for a {@code repeated uint64} field. */
    public List<Long> toDeltas() {
        List<Long> deltas = new ArrayList<>(boundCount);
        visitDeltas(boundCount, deltas::add);
        return deltas;
    }

    /** Visits the first {@code maxCount} elements of {@link #toDeltas}, without boxing them. */
    public void visitDeltas(int maxCount, LongConsumer visitor) {
        for (int index = 0; index < Math.min(boundCount, maxCount); index++) {
            visitor.accept(bounds[index] - (index == 0 ? 0 : bounds[index - 1]));
        }
    }

    public void add(long sequence) {
        addRange(sequence, sequence + 1);
    }

    public void addRange(long start, long end) {
        if (start < end && boundCount > 0 && boundCount < bounds.length && start >= bounds[boundCount - 1]) {
            if (start > bounds[boundCount - 1]) {
                bounds[boundCount] = start;
                boundCount += 2;
            }
            bounds[boundCount - 1] = end;
        } else {
            assignRange(start, end, 0);
        }
    }

    public void removeRange(long start, long end) {
        assignRange(start, end, 1);
    }

    /** Takes linear time. */
    public void addAll(SequenceSet other) {
        if (boundCount > 0 && other.boundCount > 0 && other.bounds[0] >= bounds[boundCount - 1]) {
            // A merge would copy this set for each of many ascending parts.
            for (int index = 0; index < other.boundCount; index += 2) {
                addRange(other.bounds[index], other.bounds[index + 1]);
            }
            return;
        }
        long[] ownBounds = bounds;
        int ownCount = boundCount;
        long[] otherBounds = other.bounds;
        int otherCount = other.boundCount;
        bounds = new long[ownCount + otherCount + 4];
        boundCount = 0;
        int ownIndex = 0;
        int otherIndex = 0;
        while (ownIndex < ownCount || otherIndex < otherCount) {
            long lastEnd = boundCount == 0 ? Long.MIN_VALUE : bounds[boundCount - 1];
            if (otherIndex == otherCount || (ownIndex < ownCount && ownBounds[ownIndex] < otherBounds[otherIndex])) {
                addRange(Math.max(lastEnd, ownBounds[ownIndex]), ownBounds[ownIndex + 1]);
                ownIndex += 2;
            } else {
                addRange(Math.max(lastEnd, otherBounds[otherIndex]), otherBounds[otherIndex + 1]);
                otherIndex += 2;
            }
        }
    }

    public boolean contains(long sequence) {
        return countBoundsUpTo(sequence) % 2 == 1;
    }

    /** Returns the lowest sequence that is at least {@code start} and not in this set. */
    public long findNextAbsent(long start) {
        int index = countBoundsUpTo(start);
        return index % 2 == 1 ? bounds[index] : start;
    }

    public boolean isEmpty() {
        return boundCount == 0;
    }

    public int getRangeCount() {
        return boundCount / 2;
    }

    public Range getRange(int index) {
        Objects.checkIndex(index, getRangeCount());
        return new Range(bounds[2 * index], bounds[2 * index + 1]);
    }

    /** Returns the sequences of this set for which {@code other.contains} equals {@code isInOther}, in linear time. */
    SequenceSet selectSequences(SequenceSet other, boolean isInOther) {
        SequenceSet selected = new SequenceSet();
        int otherIndex = 0;
        for (int index = 0; index < boundCount; index += 2) {
            for (long start = bounds[index]; start < bounds[index + 1]; ) {
                while (otherIndex < other.boundCount && other.bounds[otherIndex] <= start) {
                    otherIndex++;
                }
                long end = otherIndex < other.boundCount
                        ? Math.min(bounds[index + 1], other.bounds[otherIndex])
                        : bounds[index + 1];
                if ((otherIndex % 2 == 1) == isInOther) {
                    selected.addRange(start, end);
                }
                start = end;
            }
        }
        return selected;
    }

    public List<Range> listRanges() {
        List<Range> ranges = new ArrayList<>(boundCount / 2);
        for (int index = 0; index < boundCount; index += 2) {
            ranges.add(new Range(bounds[index], bounds[index + 1]));
        }
        return ranges;
    }

    /** Returns a deep copy of the sets of each partition. */
    public static Map<Integer, SequenceSet> copySets(Map<Integer, SequenceSet> sets) {
        Map<Integer, SequenceSet> copy = new TreeMap<>(sets);
        copy.replaceAll((_, sequences) -> sequences.copy());
        return copy;
    }

    public SequenceSet copy() {
        SequenceSet copy = new SequenceSet();
        copy.bounds = bounds.clone();
        copy.boundCount = boundCount;
        return copy;
    }

    /**
     * Replaces the bounds in {@code [start, end]}. A new bound is needed where membership outside the range differs
     * from membership inside, which is where the bound index has the given {@code parity}.
     */
    private void assignRange(long start, long end, int parity) {
        if (start >= end) {
            return;
        }
        int headCount = countBoundsUpTo(start - 1);
        int tailIndex = countBoundsUpTo(end);
        boolean needsStart = headCount % 2 == parity;
        boolean needsEnd = tailIndex % 2 == parity;
        int newTailIndex = headCount + (needsStart ? 1 : 0) + (needsEnd ? 1 : 0);
        if (boundCount + 2 > bounds.length) {
            bounds = Arrays.copyOf(bounds, bounds.length * 2);
        }
        System.arraycopy(bounds, tailIndex, bounds, newTailIndex, boundCount - tailIndex);
        boundCount += newTailIndex - tailIndex;
        if (needsStart) {
            bounds[headCount] = start;
        }
        if (needsEnd) {
            bounds[newTailIndex - 1] = end;
        }
    }

    private int countBoundsUpTo(long sequence) {
        int index = Arrays.binarySearch(bounds, 0, boundCount, sequence);
        return index >= 0 ? index + 1 : -index - 1;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SequenceSet set && Arrays.equals(bounds, 0, boundCount, set.bounds, 0, set.boundCount);
    }

    @Override
    public int hashCode() {
        return listRanges().hashCode();
    }

    @Override
    public String toString() {
        return listRanges().toString();
    }
}
