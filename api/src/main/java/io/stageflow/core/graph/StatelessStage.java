package io.stageflow.core.graph;

import java.util.function.Function;

/** A stage that runs on any node, possibly more than once for one item. Worker threads call it concurrently. */
public interface StatelessStage<I, O> {
    O processItem(I input, Body body) throws Exception;

    /**
     * Returns the output for an item on which {@link #processItem} failed or hung repeatedly. Must not fail or block.
     */
    O createFallback(I input);

    /** Whether {@link #processItem} waits for an external service, and therefore needs threads of its own. */
    default boolean isBlocking() {
        return false;
    }

    /**
     * Whether the external services of this stage answer. While they do not, {@link #processItem} throws
     * {@link UnavailableException}, which moves the item to another node and does not count as a failed attempt. A call
     * during which a service stopped throws {@link ServiceCrashException}.
     */
    default boolean isAvailable() {
        return true;
    }

    /** Returns a stage that neither reads the body nor blocks. */
    static <I, O> StatelessStage<I, O> of(Function<I, O> function, Function<I, O> fallback) {
        return new StatelessStage<>() {
            @Override
            public O processItem(I input, Body body) {
                return function.apply(input);
            }

            @Override
            public O createFallback(I input) {
                return fallback.apply(input);
            }
        };
    }
}
