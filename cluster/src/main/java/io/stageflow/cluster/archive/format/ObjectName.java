package io.stageflow.cluster.archive.format;

import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The name of an object within the directory of its block. */
public sealed interface ObjectName {
    Pattern PATTERN = Pattern.compile("(\\d{1,18})-([0-9a-f]{16})(?:\\.pack|-(\\d{1,5})\\.index)");

    long generation();

    /** An object with encrypted records. */
    record Pack(long generation, long nonce) implements ObjectName {
        @Override
        public String toString() {
            return generation + "-" + HexFormat.of().toHexDigits(nonce) + ".pack";
        }
    }

    /** An object with the slots of the block's first {@code slotCount} sequences. */
    record Index(long generation, long nonce, int slotCount) implements ObjectName {
        @Override
        public String toString() {
            return generation + "-" + HexFormat.of().toHexDigits(nonce) + "-" + slotCount + ".index";
        }
    }

    /** Returns nothing for a name that the archive does not create. */
    static Optional<ObjectName> parseName(String name) {
        Matcher matcher = PATTERN.matcher(name);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        long generation = Long.parseLong(matcher.group(1));
        long nonce = HexFormat.fromHexDigitsToLong(matcher.group(2));
        return Optional.of(
                matcher.group(3) == null
                        ? new Pack(generation, nonce)
                        : new Index(generation, nonce, Integer.parseInt(matcher.group(3))));
    }
}
