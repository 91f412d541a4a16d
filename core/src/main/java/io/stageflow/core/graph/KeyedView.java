package io.stageflow.core.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;

/** The entries of one key of a keyed stage. Valid during one call of the stage. */
public interface KeyedView extends KeyValueReader {
    String getKey();

    /** Returns the value that {@link KeyedState#putValue} stored under {@code name}. */
    default <T> Optional<T> findValue(String name, Codec<T> codec) {
        byte[] bytes = get(name.getBytes(UTF_8));
        try {
            return bytes == null ? Optional.empty() : Optional.of(codec.decode(bytes));
        } catch (IOException failure) {
            throw new UncheckedIOException("codec cannot decode the entry name=" + name, failure);
        }
    }

    /**
     * Returns a number below 2^30 that is 0 at first, and increases each time the key's partition may have lost applied
     * operations. Items are then applied again, possibly in another order, so identifiers that the stage assigned may
     * change.
     */
    default long getLossGeneration() {
        return 0;
    }
}
