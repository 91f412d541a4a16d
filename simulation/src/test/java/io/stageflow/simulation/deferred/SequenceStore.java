package io.stageflow.simulation.deferred;

import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.util.SequenceSet;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A store of partition 0 that records which sequences have a result. It commits after every few updates. */
final class SequenceStore implements DeferredStore {
    final SequenceSet resultSequences = new SequenceSet();
    boolean isDamaged;
    Runnable onQuery = () -> {};
    private final SequenceSet coverage = new SequenceSet();
    private long retractionCursor = Long.MAX_VALUE;
    private int uncommittedCount;
    private @Nullable SequenceStore lastCommit;

    /** Opens the last commit of {@code previous}. */
    SequenceStore(@Nullable SequenceStore previous) {
        if (previous != null && previous.lastCommit != null && !previous.isDamaged) {
            lastCommit = previous.lastCommit;
            copyState(previous.lastCommit);
        }
    }

    private void copyState(SequenceStore source) {
        resultSequences.addAll(source.resultSequences);
        coverage.addAll(source.coverage);
        retractionCursor = source.retractionCursor;
    }

    @Override
    public Map<Integer, SequenceSet> getCoverage() {
        return Map.of(0, coverage.copy());
    }

    @Override
    public void addResults(int partitionId, SequenceSet.Range sequences, List<DeferredStore.Result> results) {
        results.stream()
                .filter(result -> !coverage.contains(result.sequence()))
                .forEach(result -> resultSequences.add(result.sequence()));
        coverage.addRange(sequences.start(), sequences.end());
        uncommittedCount++;
    }

    @Override
    public boolean addEarlyResults(int partitionId, SequenceSet sequences, List<DeferredStore.Result> results) {
        resultSequences.addAll(sequences);
        uncommittedCount++;
        return true;
    }

    @Override
    public void removeResults(int partitionId, List<DeferredStore.Retraction> retractions) {
        retractions.forEach(
                retraction -> resultSequences.removeRange(retraction.sequence(), retraction.sequence() + 1));
        uncommittedCount++;
    }

    @Override
    public long getRetractionCursor(int partitionId) {
        return retractionCursor;
    }

    @Override
    public void setRetractionCursor(int partitionId, long sequence) {
        retractionCursor = sequence;
    }

    @Override
    public void removePartition(int partitionId) {
        resultSequences.removeRange(1, Long.MAX_VALUE);
        coverage.removeRange(1, Long.MAX_VALUE);
        retractionCursor = Long.MAX_VALUE;
    }

    @Override
    public boolean isCommitNeeded() {
        return uncommittedCount >= 5 || isDamaged;
    }

    @Override
    public void commit() throws IOException {
        requireIntact();
        lastCommit = new SequenceStore(null);
        lastCommit.copyState(this);
        uncommittedCount = 0;
    }

    @Override
    public DeferredStore.Answer runQuery(int partitionId, String key, byte[] query) throws IOException {
        requireIntact();
        onQuery.run();
        return new DeferredStore.Answer(coverage.copy(), new byte[0]);
    }

    private void requireIntact() throws IOException {
        if (isDamaged) {
            throw new IOException("the store is damaged");
        }
    }

    @Override
    public void close() {}
}
