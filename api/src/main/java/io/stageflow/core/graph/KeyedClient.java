package io.stageflow.core.graph;

import java.util.concurrent.CompletableFuture;

/**
 * Access to one keyed stage, for any key and from any node. Thread-safe. Futures complete on the node's event loop, and
 * fail with {@link UnavailableException} while the key's partition has no majority.
 */
public interface KeyedClient {
    /**
     * Runs {@link KeyedStage#applyCommand}: exactly once if the future succeeds, at most once if it fails. A failed
     * command takes effect before every command and query that starts after the failure, or never.
     */
    CompletableFuture<byte[]> executeCommand(String key, byte[] command);

    default <A, R> CompletableFuture<R> executeCommand(String key, KeyedCall.Command<A, R> command, A argument) {
        return executeCommand(key, CallEncoding.encodeCall(command, argument))
                .thenApply(result -> CallEncoding.decodeResult(command, result));
    }

    /** Runs {@link KeyedStage#runQuery} as a linearizable read. */
    CompletableFuture<byte[]> runQuery(String key, byte[] query);

    default <A, R> CompletableFuture<R> runQuery(String key, KeyedCall.Query<A, R> query, A argument) {
        return runQuery(key, CallEncoding.encodeCall(query, argument))
                .thenApply(result -> CallEncoding.decodeResult(query, result));
    }

    /**
     * Runs either {@code query} or {@code command}, with one request. The partition's leader runs the command if
     * {@link KeyedStage#needsCommand} says so. That is a hint, so the caller must accept both results. A repeated
     * request can also apply the command after the query's result has arrived.
     */
    default CompletableFuture<byte[]> runQueryOrCommand(String key, byte[] query, byte[] command) {
        return runQuery(key, query);
    }

    /**
     * Announces that a command for {@code key} will probably follow within seconds. A node that has not contacted the
     * key's partition for a minute does so now, which saves that command a round trip.
     */
    default void prepareCommand(String key) {}

    /**
     * Whether a rolling upgrade of the cluster is unfinished, so that partitions keep their
     * {@linkplain KeyedStage#getVersion version}. Afterwards, each switches within seconds if all its members run.
     */
    default boolean isUpgradePending() {
        return false;
    }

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

    /**
     * Like {@link #awaitChange}, but it completes spuriously only after a fault or half an hour, so a long wait costs
     * almost no CPU. A change still completes it within 30 seconds of any fault.
     */
    default CompletableFuture<Void> watchKey(String key, byte[] query, byte[] knownResult) {
        return awaitChange(key, query, knownResult);
    }
}
