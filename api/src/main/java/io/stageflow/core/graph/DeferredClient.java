package io.stageflow.core.graph;

import io.stageflow.core.util.SequenceSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Access to the results of a deferred stage from any node. Thread-safe. Futures complete on the event loop. */
public interface DeferredClient {
    /**
     * Runs {@link DeferredStore#runQuery} on the members of the partition of {@code key}. Completes as soon as the
     * answers cover every sequence up to {@code lastSequence}, or no further answer is worth waiting for. The caller
     * computes whatever the answers do not cover. Fails with {@link UnavailableException} only if the members are too
     * busy to answer, because computing all their results again would add to that load.
     */
    CompletableFuture<List<DeferredStore.Answer>> runQuery(String key, byte[] query, long lastSequence);

    /**
     * Runs {@link BatchedDeferredStage#querySummaries} on the node that has the summaries of the unprocessed
     * {@code outputs} of {@code key}, which saves reading their bodies. The answer covers those that have one, and
     * nothing after a failure. Never fails.
     */
    default CompletableFuture<DeferredStore.Answer> querySummaries(
            String key, byte[] query, List<KeyedOutput> outputs) {
        return CompletableFuture.completedFuture(DeferredStore.Answer.createEmpty());
    }

    /**
     * Offers the stores the {@code results} that a caller of {@link #runQuery} has computed for the uncovered outputs
     * {@code sequences}, so that neither a later query nor the stage repeats that work. They may be lost.
     *
     * @param partition that of an answer which the caller got before it read the outputs
     */
    default void storeEarlyResults(
            DeferredStore.Partition partition, SequenceSet sequences, List<DeferredStore.Result> results) {}

    /**
     * Discards this node's results, which the cluster then computes again at low priority, or copies if the store has a
     * {@link ResultCopier}. Queries use the second copy meanwhile, so rebuild one node at a time.
     */
    CompletableFuture<Void> rebuildLocalStore();
}
