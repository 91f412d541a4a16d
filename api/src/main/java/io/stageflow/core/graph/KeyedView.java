package io.stageflow.core.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;

/** The entries of one key of a keyed stage. Valid during one call of the stage. */
public interface KeyedView extends KeyValueReader {
    String getKey();

    /** Returns the {@linkplain KeyedStage#getVersion version} whose results this call must give. */
    default int getStageVersion() {
        return 1;
    }

    /**
     * Whether {@link KeyedState#setMark} has set {@code mark} for this key, in any stage. Unlike the lookup of an
     * absent entry, this rarely reads the disk for a key without the mark. {@link KeyDirectory#listMarkedKeys} finds
     * the keys.
     */
    default boolean hasMark(String mark) {
        return false;
    }

    /** Returns the value that {@link KeyedState#putValue} stored under {@code name}. */
    default <T> Optional<T> findValue(String name, Codec<T> codec) {
        byte[] bytes = get(Graph.checkUnicode(name).getBytes(UTF_8));
        try {
            return bytes == null ? Optional.empty() : Optional.of(codec.decode(bytes));
        } catch (IOException failure) {
            throw new UncheckedIOException("codec cannot decode the entry name=" + name, failure);
        }
    }

    /**
     * Returns a number below 2^30 that is 0 at first, and increases each time the key's partition has lost its
     * majority, or is found to have lost applied items. Items are then applied again, possibly in another order, so
     * identifiers that the stage assigned may change.
     */
    default long getLossGeneration() {
        return 0;
    }

    /**
     * Returns a number that increases whenever the loss generation does. It equals that generation until a loss has a
     * {@linkplain #getLossEpochSeconds time}, and increases by one with each such loss.
     */
    default long getLossNumber() {
        return getLossGeneration();
    }

    /**
     * Returns when the loss generation last increased, or 0 if it has not since the cluster reached format version 2.
     * Each loss has a greater value than the previous one, even if a clock is wrong.
     */
    default long getLossEpochSeconds() {
        return 0;
    }

    /**
     * Returns how often the key's partition could not rule out the loss of its latest operations. Usually nothing was
     * lost, and the loss generation stays. A stage that assigns ascending identifiers skips some when this count
     * increases, so that it reuses none in either case.
     */
    default long getReplayCount() {
        return 0;
    }
}
