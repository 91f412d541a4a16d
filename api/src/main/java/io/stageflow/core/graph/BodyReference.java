package io.stageflow.core.graph;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The location of a body that was durable on two machines. It stays valid across node replacement and compaction.
 * Applications store {@code encoded} and do not interpret it.
 */
public record BodyReference(byte[] encoded) {
    /** The body of an emitted item. It has no bytes and needs no release. */
    public static final BodyReference EMPTY = new BodyReference(new byte[0]);

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof BodyReference reference && Arrays.equals(encoded, reference.encoded);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(encoded);
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(encoded);
    }
}
