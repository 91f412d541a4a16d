package io.stageflow.core.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

/** The mutable entries of one key of a keyed stage. Valid during one call of the stage. */
public interface KeyedState extends KeyedView, KeyValueTransaction {
    /**
     * Appends to the partition's output sequence, which the deferred stages follow. Returns the output's sequence
     * number; these start at 1 and have no gaps within a partition.
     */
    long emitOutput(byte[] value, BodyReference body);

    /**
     * Declares that this key no longer refers to {@code body}. The body is reclaimed once all its keys have released
     * it, and the deferred stages have processed the outputs of this call and of all earlier ones.
     */
    void releaseBody(BodyReference body);

    default <T> void putValue(String name, Codec<T> codec, T value) {
        put(name.getBytes(UTF_8), codec.encode(value));
    }
}
