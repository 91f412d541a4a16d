package io.stageflow.cluster.deferred;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;

/**
 * The uncovered outputs for which a store has early results. It may forget some, which only repeats work. It changes on
 * the event loop and only between the store's updates, so an update may read it.
 */
final class EarlySequenceTable {
    /** At 16 bytes per range, this bounds the table to 4 MiB. */
    private static final int MAX_RANGE_COUNT = 1 << 18;

    private final Map<Integer, SequenceSet> sequencesByPartition = new TreeMap<>();

    boolean hasSequences(int partitionId) {
        return sequencesByPartition.containsKey(partitionId);
    }

    /** Returns those of {@code sequences} that have early results. */
    SequenceSet selectSequences(int partitionId, SequenceSet sequences) {
        return SequenceSets.computeIntersection(
                sequences, sequencesByPartition.getOrDefault(partitionId, new SequenceSet()));
    }

    void addSequences(int partitionId, SequenceSet sequences) {
        if (sequences.isEmpty()) {
            return;
        }
        sequencesByPartition
                .computeIfAbsent(partitionId, _ -> new SequenceSet())
                .addAll(sequences);
        Collection<SequenceSet> sets = sequencesByPartition.values();
        if (sets.stream().mapToInt(SequenceSet::getRangeCount).sum() > MAX_RANGE_COUNT) {
            sets.remove(Collections.max(sets, Comparator.comparingInt(SequenceSet::getRangeCount)));
        }
    }

    void removeRange(int partitionId, SequenceSet.Range range) {
        sequencesByPartition.computeIfPresent(partitionId, (_, sequences) -> {
            sequences.removeRange(range.start(), range.end());
            return sequences.isEmpty() ? null : sequences;
        });
    }

    void clear() {
        sequencesByPartition.clear();
    }
}
