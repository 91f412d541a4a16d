package io.stageflow.core.graph;

/**
 * One element of a partition's output sequence, from the keyed stage {@code stageName}; see
 * {@link KeyedState#emitOutput}.
 */
public record KeyedOutput(long sequence, String key, byte[] value, BodyReference body, String stageName) {
    /** Creates an output for a test of a deferred stage. */
    public KeyedOutput(long sequence, String key, byte[] value, BodyReference body) {
        this(sequence, key, value, body, "");
    }

    public <T> T decodeValue(Codec<T> codec) {
        return Codec.decodeTrusted(codec::decode, value);
    }
}
