package io.stageflow.core.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The mutable entries of one key of a keyed stage. Valid during one call of the stage. */
public interface KeyedState extends KeyedView, KeyValueTransaction {
    /**
     * Appends to the partition's output sequence, which the deferred stages follow. Returns the output's sequence
     * number; these start at 1 and have no gaps within a partition.
     */
    long emitOutput(byte[] value, BodyReference body);

    default <T> long emitOutput(Codec<T> codec, T value, BodyReference body) {
        return emitOutput(codec.encode(value), body);
    }

    /**
     * Lets the runtime free the output {@code sequence} of an earlier call for this key. A deferred stage that has not
     * processed it may never get it. Has no effect on any other sequence.
     */
    default void deleteOutput(long sequence) {}

    /** The untyped part of {@link EmittingStage#emitItem}. */
    default void emitEncodedItem(String key, byte[] item) {
        throw new UnsupportedOperationException("this state belongs to no graph");
    }

    /**
     * Passes {@code item}, encoded by this stage's input codec, to its {@link FeedbackStage}. The item takes over this
     * key's reference to {@code body}, and returns it to {@link KeyedStage#applyItem}.
     */
    default void emitFeedback(byte[] item, BodyReference body) {
        throw new UnsupportedOperationException("this state belongs to no graph");
    }

    /** Whether the {@link ChangeFeed} is started. The same on all replicas, and free of cost. */
    default boolean isRecordingChanges() {
        return false;
    }

    /**
     * Adds {@code change} to the {@link ChangeFeed} if that is started, atomically with the writes of this call. It may
     * have the size of an item.
     */
    default void recordChange(byte[] change) {}

    /** Sets or clears a {@linkplain #hasMark mark} of this key. */
    default void setMark(String mark, boolean isSet) {
        throw new UnsupportedOperationException("this state belongs to no graph");
    }

    /**
     * Sets the result of the request from which this call's item descends; see {@link Upload#commitTracked}. The first
     * result counts. The call has no effect if the request awaits none.
     */
    default <T> void setResult(Codec<T> codec, T result) {}

    /**
     * Declares that this key no longer refers to {@code body}. The body is reclaimed once every item that got it has
     * released it, and the deferred stages have processed the outputs of this call and of all earlier ones.
     */
    void releaseBody(BodyReference body);

    default <T> void putValue(String name, Codec<T> codec, T value) {
        put(Graph.checkUnicode(name).getBytes(UTF_8), codec.encode(value));
    }
}
