package io.stageflow.bench.mix;

import java.util.SplittableRandom;
import java.util.function.LongSupplier;

/** The populations of senders. Each has its own /24 networks in 127.0.0.0/8. Thread-safe. */
public enum SenderKind {
    /** A few providers, each with one network. */
    LARGE(256, 20, 16),
    /** The long tail of small legitimate senders, with Zipf frequencies. */
    SMALL(512, 2_000, 1),
    /** Legitimate senders without a history. */
    NEW(4_096, 20_000, 250),
    KNOWN_SPAM(2_560, 1_250, 8),
    NEW_SPAM(24_576, 40_000, 250);

    private static final double SPAM_RETRY_PROBABILITY = 0.05;

    private final int firstNetwork;
    private final int networkCount;
    private final int hostCount;

    SenderKind(int firstNetwork, int networkCount, int hostCount) {
        this.firstNetwork = firstNetwork;
        this.networkCount = networkCount;
        this.hostCount = hostCount;
    }

    public boolean isSpam() {
        return this == KNOWN_SPAM || this == NEW_SPAM;
    }

    public double getRetryProbability() {
        return isSpam() ? SPAM_RETRY_PROBABILITY : 1;
    }

    static SenderKind drawKind(SplittableRandom random, boolean isSpam) {
        if (isSpam) {
            return random.nextInt(3) == 0 ? NEW_SPAM : KNOWN_SPAM;
        }
        return random.nextBoolean() ? LARGE : random.nextInt(5) == 0 ? NEW : SMALL;
    }

    /** Returns the low 24 bits of an address. For a new sender, {@code serialNumbers} enumerates all addresses. */
    int drawAddress(SplittableRandom random, LongSupplier serialNumbers) {
        int addressCount = networkCount * hostCount;
        int index = switch (this) {
            case LARGE, KNOWN_SPAM -> random.nextInt(addressCount);
            case SMALL -> (int) Math.pow(addressCount + 1, random.nextDouble()) - 1;
            case NEW, NEW_SPAM -> Math.floorMod(serialNumbers.getAsLong(), addressCount);
        };
        return ((firstNetwork + index % networkCount) << Byte.SIZE) + 1 + index / networkCount;
    }

    /** A large sender repeats a message from any address of its network. */
    int drawRetryAddress(SplittableRandom random, int address) {
        return this == LARGE ? (address & ~0xff) + 1 + random.nextInt(hostCount) : address;
    }
}
