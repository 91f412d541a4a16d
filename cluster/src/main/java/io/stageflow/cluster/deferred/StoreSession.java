package io.stageflow.cluster.deferred;

import io.stageflow.cluster.proto.DeferredTarget;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.ResultCopier;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** A store between its opening and its failure. */
final class StoreSession {
    final DeferredStore store;
    final Map<Integer, SequenceSet> coverage;
    /** By partition, the span of the results that were submitted since its last retraction pass started. */
    final Map<Integer, SequenceSet.Range> addedSpans = new HashMap<>();

    final EarlySequenceTable earlySequences = new EarlySequenceTable();

    /** By partition, a part of the coverage that is known to survive a crash. */
    Map<Integer, SequenceSet> committedCoverage = Map.of();

    long incarnation;
    long version;
    long committedVersion;
    long bytesSinceCommitStart;
    boolean isCommitting;
    boolean isChangingGeneration;

    StoreSession(DeferredStore store) {
        this.store = store;
        this.coverage = new TreeMap<>(store.getCoverage());
    }

    /** Declares that the coverage may have shrunk. None of it counts as committed until the next commit. */
    void startIncarnation(long newIncarnation) {
        incarnation = newIncarnation;
        committedCoverage = Map.of();
        committedVersion = -1;
        earlySequences.clear();
    }

    /**
     * Returns the negative id whose coverage holds a partition's loss generation, so that it is committed with the
     * results. The function is its own inverse.
     */
    static int getMarkerId(int partitionId) {
        return ~partitionId;
    }

    /** Returns those of {@code sequences} that are neither covered nor known to have early results. */
    SequenceSet findMissing(int partitionId, SequenceSet sequences) {
        SequenceSet uncovered =
                SequenceSets.computeDifference(sequences, coverage.getOrDefault(partitionId, new SequenceSet()));
        return SequenceSets.computeDifference(uncovered, earlySequences.selectSequences(partitionId, uncovered));
    }

    ResultCopier requireCopier() {
        ResultCopier copier = store.getCopier();
        if (copier == null) {
            throw new UnavailableException("the store cannot copy results");
        }
        return copier;
    }

    boolean hasGeneration(DeferredTarget target) {
        SequenceSet marker = coverage.get(getMarkerId(target.getPartitionId()));
        return marker == null ? target.getLossGeneration() == 0 : marker.contains(target.getLossGeneration());
    }
}
