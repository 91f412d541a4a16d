package io.stageflow.core.graph;

import java.io.IOException;
import java.util.function.Function;

/**
 * Converts the items of one edge to and from bytes. Encoded items are stored, so every later version must decode them.
 */
public interface Codec<T> {
    byte[] encode(T item);

    T decode(byte[] bytes) throws IOException;

    /** A decoding function, such as the {@code parseFrom} of a Protocol Buffers message. */
    interface Decoder<T> {
        T decode(byte[] bytes) throws IOException;
    }

    static <T> Codec<T> of(Function<T, byte[]> encoder, Decoder<T> decoder) {
        return new Codec<>() {
            @Override
            public byte[] encode(T item) {
                return encoder.apply(item);
            }

            @Override
            public T decode(byte[] bytes) throws IOException {
                return decoder.decode(bytes);
            }
        };
    }
}
