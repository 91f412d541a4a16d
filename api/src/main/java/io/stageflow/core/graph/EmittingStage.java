package io.stageflow.core.graph;

/**
 * A keyed stage that feeds further stages. An emitted item is committed with the call's writes. The next keyed stages
 * apply it exactly once, and the items from one key to another keep their order.
 */
public interface EmittingStage<I, O> extends KeyedStage<I> {
    Codec<O> getOutputCodec();

    /** Passes {@code item} to this stage's successors, with the key {@code key} and an empty body. */
    default void emitItem(KeyedState state, String key, O item) {
        state.emitEncodedItem(
                Graph.checkKeyLength(key), Graph.checkItemSize(getOutputCodec().encode(item)));
    }
}
