package io.stageflow.core.util;

import java.util.List;

/** Set algebra on {@link SequenceSet}. No method modifies its arguments. */
public final class SequenceSets {
    private SequenceSets() {}

    /** Returns the sequences in {@code [start, end)}. */
    public static SequenceSet createRange(long start, long end) {
        SequenceSet set = new SequenceSet();
        set.addRange(start, end);
        return set;
    }

    public static SequenceSet computeDifference(SequenceSet left, SequenceSet right) {
        // Appending in order is linear; removing ranges from a copy would shift its tail each time.
        SequenceSet difference = new SequenceSet();
        List<SequenceSet.Range> removed = right.listRanges();
        int index = 0;
        for (SequenceSet.Range range : left.listRanges()) {
            for (long start = range.start(); start < range.end(); ) {
                while (index < removed.size() && removed.get(index).end() <= start) {
                    index++;
                }
                boolean hasNext = index < removed.size();
                difference.addRange(
                        start,
                        hasNext ? Math.min(range.end(), removed.get(index).start()) : range.end());
                start = hasNext ? removed.get(index).end() : range.end();
            }
        }
        return difference;
    }

    public static SequenceSet computeIntersection(SequenceSet left, SequenceSet right) {
        return computeDifference(left, computeDifference(left, right));
    }

    public static long countSequences(SequenceSet set) {
        return set.listRanges().stream()
                .mapToLong(range -> range.end() - range.start())
                .sum();
    }
}
