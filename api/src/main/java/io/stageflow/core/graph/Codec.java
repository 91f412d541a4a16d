package io.stageflow.core.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Converts the items of one edge to and from bytes. Encoded items are stored, so every later version must decode them.
 */
public interface Codec<T> {
    /** Strings in UTF-8. */
    Codec<String> TEXT = of(text -> text.getBytes(UTF_8), bytes -> new String(bytes, UTF_8));

    byte[] encode(T item);

    T decode(byte[] bytes) throws IOException;

    /** A decoding function, such as the {@code parseFrom} of a Protocol Buffers message. */
    interface Decoder<T> {
        T decode(byte[] bytes) throws IOException;
    }

    /** Decodes checksummed bytes that this cluster encoded, so a failure is a defect. Null counts as no bytes. */
    static <T> T decodeTrusted(Decoder<T> decoder, byte @Nullable [] bytes) {
        try {
            return decoder.decode(bytes == null ? new byte[0] : bytes);
        } catch (IOException exception) {
            throw new IllegalStateException("a value that this cluster encoded is malformed", exception);
        }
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
