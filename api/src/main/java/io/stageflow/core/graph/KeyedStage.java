package io.stageflow.core.graph;

import java.util.List;

/**
 * A deterministic state machine per key, replicated on three nodes. Each item is applied exactly once to each of its
 * keys, in the order of its {@link SourceSession}.
 *
 * <p>The methods may run on the node's event loop: each call does a bounded amount of work (about 1 ms), and its result
 * depends on its arguments alone. A call that throws changes nothing. Its item is kept for an operator to retry, and
 * later items of the key proceed; its command or query fails with {@link StageFailureException}.
 */
public interface KeyedStage<I> {
    /** Applies an item. The key refers to {@code body} until the stage calls {@link KeyedState#releaseBody}. */
    void applyItem(KeyedState state, I item, BodyReference body);

    /** Applies a command of {@link KeyedClient#executeCommand} and returns its result. */
    default byte[] applyCommand(KeyedState state, byte[] command) {
        return listCalls().isEmpty() ? new byte[0] : CallEncoding.runCall(listCalls(), state, command, true);
    }

    /** Answers a query of {@link KeyedClient#runQuery}. */
    default byte[] runQuery(KeyedView state, byte[] query) {
        return CallEncoding.runCall(listCalls(), state, query, false);
    }

    /**
     * Whether {@link KeyedClient#runQueryOrCommand} should run the command instead of {@code query}. It runs on the
     * event loop, and {@code state} may lack the latest operations.
     */
    default boolean needsCommand(KeyedView state, byte[] query) {
        return false;
    }

    /**
     * Whether calls may overlap, which is safe unless the stage or its codec changes its own fields. A node with
     * several cores then runs its partitions in parallel, outside the event loop.
     */
    default boolean isThreadSafe() {
        return false;
    }

    /** Returns the typed calls that {@link #applyCommand} and {@link #runQuery} serve, unless they are overridden. */
    default List<KeyedCall<?, ?>> listCalls() {
        return List.of();
    }

    /**
     * Returns the version of this code. Every change needs a higher one, or the node refuses to start. A partition
     * switches to it at one position of its log, once all its replicas have the code. Until then the {@code apply}
     * methods must give exactly the results of the version that {@link KeyedView#getStageVersion} returns.
     */
    default int getVersion() {
        return 1;
    }

    /** Returns the lowest version whose results this code still gives. */
    default int getOldestVersion() {
        return getVersion();
    }

    /**
     * Returns the settings on which results depend, in any fixed form. A change counts as a change of the code. If the
     * result is empty, the immutable values in the stage's final fields are compared instead.
     */
    default String describeParameters() {
        return "";
    }
}
