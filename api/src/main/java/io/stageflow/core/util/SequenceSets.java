package io.stageflow.core.util;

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
        return left.selectSequences(right, false);
    }

    public static SequenceSet computeIntersection(SequenceSet left, SequenceSet right) {
        return left.selectSequences(right, true);
    }

    public static long countSequences(SequenceSet set) {
        long count = 0;
        for (SequenceSet.Range range : set.listRanges()) {
            count += range.end() - range.start();
        }
        return count;
    }
}
