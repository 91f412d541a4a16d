package io.stageflow.bench.mix;

import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Draws recipients: Zipf(0.8) over the mailboxes. 90% of messages have one, the mean is 1.3 and the maximum 100.
 *
 * @param seed also selects which mailboxes are the busy ones
 */
public record Recipients(int mailboxCount, long seed) implements RecipientSource {
    public static final double MEAN_COUNT = 1.3;
    private static final double ZIPF_EXPONENT = 0.8;
    private static final double COUNT_TAIL_EXPONENT = 1.72;
    private static final int MAX_COUNT = 100;

    @Override
    public int[] drawMailboxes(long contentNumber) {
        SplittableRandom random = new SplittableRandom(seed * 31 + contentNumber).split();
        int count = random.nextDouble() < 0.9
                ? 1
                : (int) Math.min(MAX_COUNT, 2 * Math.pow(1 - random.nextDouble(), -1 / COUNT_TAIL_EXPONENT));
        return IntStream.generate(() -> getMailbox(drawRank(random)))
                .distinct()
                .limit(Math.min(count, mailboxCount))
                .toArray();
    }

    /** Whether {@code mailbox} is so far down the tail that a second message to it in one run is improbable. */
    public boolean isRarelyUsed(int mailbox) {
        return Math.floorMod(mailbox - getFirstMailbox(), mailboxCount) > mailboxCount / 8;
    }

    /** Returns the first of {@code count} consecutive mailboxes that are rarely used, or -1 if there are too few. */
    public int findRarelyUsedRange(int count) {
        // The last ranks, or earlier ones if those wrap around.
        int first = getMailbox(mailboxCount - count);
        return count > mailboxCount / 4 ? -1 : Math.min(first, mailboxCount - count);
    }

    /** Rank 0 is the busiest mailbox. */
    public int getMailbox(int rank) {
        return Math.floorMod(rank + getFirstMailbox(), mailboxCount);
    }

    private long getFirstMailbox() {
        return Math.floorMod(seed * 7_368_787, mailboxCount);
    }

    /** Inverts the distribution function of the continuous approximation. */
    private int drawRank(SplittableRandom random) {
        double exponent = 1 - ZIPF_EXPONENT;
        return (int) (Math.pow(
                        random.nextDouble(Math.pow(0.5, exponent), Math.pow(mailboxCount + 0.5, exponent)),
                        1 / exponent)
                - 0.5);
    }
}
