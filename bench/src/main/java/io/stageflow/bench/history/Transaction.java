package io.stageflow.bench.history;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a sender saw of one SMTP transaction. A retry is a new transaction.
 *
 * @param id increases along each connection
 * @param mailboxes every mailbox named in RCPT
 * @param acceptedMailboxes those whose RCPT got 250
 * @param checksum the CRC32C of the message, which starts with its Message-ID header
 */
public record Transaction(
        long id,
        long connectionId,
        Outcome outcome,
        int[] mailboxes,
        int[] acceptedMailboxes,
        int sizeBytes,
        int checksum,
        @Nullable String bodyWord) {
    /** The promise that the reply makes. */
    public enum Outcome {
        /** Exactly once in each accepted mailbox. */
        ACCEPTED,
        /** In no mailbox. */
        REFUSED,
        /** The body was sent and no reply came: at most once in each accepted mailbox. */
        UNANSWERED
    }

    boolean mayBeIn(int mailbox) {
        return outcome != Outcome.REFUSED && IntStream.of(acceptedMailboxes).anyMatch(accepted -> accepted == mailbox);
    }
}
