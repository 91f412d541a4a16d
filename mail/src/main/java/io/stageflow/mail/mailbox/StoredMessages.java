package io.stageflow.mail.mailbox;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.search.MailSearch;
import java.time.Duration;

/** Derives values from the record of a message. */
public final class StoredMessages {
    private StoredMessages() {}

    public static BodyReference getBodyReference(StoredMessage message) {
        return new BodyReference(message.getBodyReference().toByteArray());
    }

    /** Returns the day in the message's own time zone, as INTERNALDATE shows it. */
    public static long getReceivedEpochDay(StoredMessage message) {
        return Math.floorDiv(
                message.getReceivedEpochSeconds() + message.getUtcOffsetSeconds(),
                Duration.ofDays(1).toSeconds());
    }

    public static MailSearch.Candidate createSearchCandidate(StoredMessage message) {
        return new MailSearch.Candidate(
                message.getSequence(),
                getBodyReference(message),
                message.getHeaderPrefix().toByteArray(),
                message.getSizeBytes(),
                message.getAttachmentOffsetsList());
    }

    /** Returns the only message of an upload. */
    public static StoredMessage.Builder getUploadedMessage(MailboxCommand.Builder command) {
        return (command.hasAppend()
                        ? command.getAppendBuilder()
                        : command.getImportMessagesBuilder().getMessagesBuilder(0))
                .getMessageBuilder();
    }
}
