package io.stageflow.core.graph;

import java.util.concurrent.CompletableFuture;

/**
 * Access to the state of any key from any node. Thread-safe. Futures complete on the node's event loop, and fail with
 * {@link UnavailableException} while the key's partition has no majority.
 */
public interface KeyedClient {
    /** Runs {@link KeyedStage#applyCommand}: exactly once if the future succeeds, at most once if it fails. */
    CompletableFuture<byte[]> executeCommand(String key, byte[] command);

    /** Runs {@link KeyedStage#runQuery} as a linearizable read. */
    CompletableFuture<byte[]> runQuery(String key, byte[] query);

    /**
     * Like {@link #runQuery}, but the result may lack recent writes. It is much cheaper on a node that has a replica.
     */
    default CompletableFuture<byte[]> runStaleQuery(String key, byte[] query) {
        return runQuery(key, query);
    }

    /**
     * Completes when the result of {@code query} may differ from {@code knownResult}. It also completes spuriously, at
     * least every 30 seconds, and never fails; the caller runs its query again. A caller that stops waiting cancels the
     * future.
     */
    CompletableFuture<Void> awaitChange(String key, byte[] query, byte[] knownResult);
}
