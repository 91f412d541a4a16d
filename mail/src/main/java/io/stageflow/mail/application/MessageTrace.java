package io.stageflow.mail.application;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster stores about one message.
 *
 * @param storedOnNodeIds the nodes whose message log lists it
 * @param waitsFor why it is undelivered, or null
 * @param silentNodeIds the nodes that did not answer, and may hold further copies
 */
public record MessageTrace(
        String queueId,
        int receivingNodeId,
        @Nullable Receipt receipt,
        List<Integer> storedOnNodeIds,
        @Nullable String waitsFor,
        List<MailboxState> mailboxes,
        List<Integer> silentNodeIds) {
    /** The SMTP transaction. An appended or imported message has none. */
    public record Receipt(
            String time,
            String clientAddress,
            String heloName,
            String sender,
            List<String> recipients,
            long sizeBytes) {}

    /** The copies in one mailbox, or why they are unknown. */
    public record MailboxState(
            String mailbox, List<Copy> copies, @Nullable String error) {}

    /** One copy; {@code verdict} is the header lines that scoring added. */
    public record Copy(String folder, long uid, List<String> verdict, boolean indexed) {}
}
