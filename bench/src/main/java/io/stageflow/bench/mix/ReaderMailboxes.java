package io.stageflow.bench.mix;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The mailboxes that {@code provider-day} reads, and the recipients that fill them. Their sizes are log-normal with a
 * median of 2,000 messages, and one in 500 has 100,000. Thread-safe.
 */
public final class ReaderMailboxes implements RecipientSource {
    private static final int MEDIAN_MESSAGE_COUNT = 2_000;
    private static final double SIGMA = 0.7;
    private static final int LARGE_MESSAGE_COUNT = 100_000;
    private static final int MAILBOXES_PER_LARGE_MAILBOX = 500;
    private static final int MAX_RECIPIENT_COUNT = 100;

    private final int firstMailbox;
    private final int[] messageCounts;

    /** The messages that are neither accepted nor in an attempt. */
    private final int[] unsentCounts;

    private long missingCount;
    private int nextIndex;

    public ReaderMailboxes(int firstMailbox, int mailboxCount, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        this.firstMailbox = firstMailbox;
        this.messageCounts = IntStream.rangeClosed(1, mailboxCount)
                .map(number -> number % MAILBOXES_PER_LARGE_MAILBOX == 0
                        ? LARGE_MESSAGE_COUNT
                        : (int) (MEDIAN_MESSAGE_COUNT * Math.exp(SIGMA * random.nextGaussian())))
                .toArray();
        this.unsentCounts = messageCounts.clone();
        this.missingCount = Arrays.stream(messageCounts).asLongStream().sum();
    }

    public int drawMailbox(SplittableRandom random) {
        return firstMailbox + random.nextInt(messageCounts.length);
    }

    public int getMessageCount(int mailbox) {
        return messageCounts[mailbox - firstMailbox];
    }

    /** Returns the deliveries that have yet to be accepted. */
    public synchronized long getMissingCount() {
        return missingCount;
    }

    /** Returns the recipients that the next message of the fill would have. */
    public synchronized int countRecipients() {
        return (int) Math.min(
                MAX_RECIPIENT_COUNT,
                Arrays.stream(unsentCounts).filter(count -> count > 0).count());
    }

    @Override
    public synchronized int[] drawMailboxes(long contentNumber) {
        int[] mailboxes = new int[countRecipients()];
        for (int length = 0; length < mailboxes.length; nextIndex = (nextIndex + 1) % unsentCounts.length) {
            if (unsentCounts[nextIndex] > 0) {
                unsentCounts[nextIndex]--;
                mailboxes[length++] = firstMailbox + nextIndex;
            }
        }
        return mailboxes;
    }

    @Override
    public synchronized void recordOutcome(int[] mailboxes, int[] acceptedMailboxes) {
        Arrays.stream(mailboxes).forEach(mailbox -> unsentCounts[mailbox - firstMailbox]++);
        Arrays.stream(acceptedMailboxes).forEach(mailbox -> unsentCounts[mailbox - firstMailbox]--);
        missingCount -= acceptedMailboxes.length;
    }
}
