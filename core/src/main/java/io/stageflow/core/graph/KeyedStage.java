package io.stageflow.core.graph;

/**
 * A deterministic state machine per key, replicated on three nodes. Each item is applied exactly once to each of its
 * keys, in the order of its {@link SourceSession}.
 *
 * <p>The methods run on the node's event loop: each call does a bounded amount of work (about 1 ms), and its result
 * depends on its arguments alone. An exception from an {@code apply} method is a defect and stops the node.
 */
public interface KeyedStage<I> {
    /** Applies an item. The key refers to {@code body} until the stage calls {@link KeyedState#releaseBody}. */
    void applyItem(KeyedState state, I item, BodyReference body);

    /** Applies a command of {@link KeyedClient#executeCommand} and returns its result. */
    default byte[] applyCommand(KeyedState state, byte[] command) {
        return new byte[0];
    }

    /** Answers a query of {@link KeyedClient#runQuery}. */
    byte[] runQuery(KeyedView state, byte[] query);
}
