package io.stageflow.mail.mailbox;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.search.MailSearch;
import java.time.Duration;

/** Derives values from the record of a message. */
public final class StoredMessages {
    /** The first header line of a message that was delivered without a verdict. */
    public static final String FALLBACK_STATUS_LINE = "X-Spam-Status: Unknown, scoring failed\r\n";

    private static final ByteString FALLBACK_PREFIX = ByteString.copyFromUtf8(FALLBACK_STATUS_LINE);

    private StoredMessages() {}

    public static boolean isFallbackVerdict(ByteString headerPrefix) {
        return headerPrefix.startsWith(FALLBACK_PREFIX);
    }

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
