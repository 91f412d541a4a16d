package io.stageflow.core.graph;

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
     * {@link UnavailableException}, which moves the item to another node and does not count as a failed attempt.
     */
    default boolean isAvailable() {
        return true;
    }
}
