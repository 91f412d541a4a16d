package io.stageflow.core.graph;

import java.util.List;

/**
 * A stateless stage between two calls of one keyed stage, for work that depends on a key's state but is too slow for
 * the keyed stage, or needs the body. It gets the items of {@link KeyedState#emitFeedback}, and the keyed stage applies
 * each output exactly once, to the same key and in the order of emission. That call must not emit feedback again.
 */
public interface FeedbackStage<T> extends StatelessStage<T, T> {
    /**
     * What an item need not store.
     *
     * @param queryResult the keyed stage's answer to {@link #createQuery} for {@code key}, at some time after the
     *     emission
     * @param requestKeys the distinct keys of the request to which the item's body belongs, in the order of its commit
     * @param requestInput the encoded input of that request. Both are empty for an empty body.
     */
    record Context(String key, byte[] queryResult, List<String> requestKeys, byte[] requestInput) {}

    /** Returns the query whose result {@link #completeItem} gets. Items wait until their key answers it. */
    byte[] createQuery();

    /** Returns the input of {@link #processItem}. Runs on the event loop, and must not block. */
    T completeItem(T item, Context context);
}
