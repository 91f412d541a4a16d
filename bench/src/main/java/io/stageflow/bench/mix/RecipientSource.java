package io.stageflow.bench.mix;

/** Chooses the recipients of each attempt. Thread-safe. */
public interface RecipientSource {
    /** Returns no mailbox if nothing is left to send. */
    int[] drawMailboxes(long contentNumber);

    /**
     * Reports the end of an attempt. {@code acceptedMailboxes} is the part of {@code mailboxes} for which the message
     * got its 250.
     */
    default void recordOutcome(int[] mailboxes, int[] acceptedMailboxes) {}
}
