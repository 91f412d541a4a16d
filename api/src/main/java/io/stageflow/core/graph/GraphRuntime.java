package io.stageflow.core.graph;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** What the protocol front ends of an application use on one node. Thread-safe. */
public interface GraphRuntime<I> {
    /** Returns the graph's main source. */
    Source<I> getSource();

    /** Returns the source that was added with {@code sourceName} and {@code codec}. All sources share admission. */
    <T> Source<T> getSource(String sourceName, Codec<T> codec);

    /** Returns the client of the graph's first keyed stage. */
    KeyedClient getKeyedClient();

    KeyedClient getKeyedClient(String stageName);

    BodyReader getBodyReader();

    /** Returns the feed that all keyed stages share. */
    default ChangeFeed getChangeFeed() {
        throw new UnsupportedOperationException("this runtime has no change feed");
    }

    DeferredClient getDeferredClient(String stageName);

    /**
     * Runs the stateless stage {@code stageName} on a stored body, on the fastest node, and returns its output or its
     * fallback. The output follows no edge. The call waits while the stage is unavailable, until the caller completes
     * or cancels the future. Admission does not count it, so the caller bounds its concurrent calls.
     */
    <S, O> CompletableFuture<O> callStage(String stageName, S input, BodyReference body);

    /**
     * Calls {@code listener} with the input and output of the stateless stage {@code stageName}, for the requests that
     * this node received and for its other calls. It runs on the event loop, at most once for each, and not for
     * fallbacks.
     */
    <S, O> void addOutputListener(String stageName, BiConsumer<S, O> listener);

    /**
     * Gossips advisory state: about once a second, the result of {@code producer} (at most 64 KiB; empty for none) goes
     * to the {@code consumer} of each partner node. Delivery is unreliable. Both run on the event loop. Each pair has
     * its own {@code name}.
     */
    void shareState(String name, Supplier<byte[]> producer, Consumer<byte[]> consumer);
}
