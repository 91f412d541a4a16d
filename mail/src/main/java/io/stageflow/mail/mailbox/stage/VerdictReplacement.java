package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.MailboxVersions;
import io.stageflow.mail.mailbox.StoredMessages;
import io.stageflow.mail.mime.FallbackVerdict;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.search.IndexOutputs;
import java.util.List;

/**
 * Replaces the fallback verdict of a message in Junk. The bytes of a UID never change, so the message gets a new UID
 * and a new output sequence, which takes over the body.
 */
final class VerdictReplacement {
    private VerdictReplacement() {}

    /** Has no effect on a message with a copy, or on a harmless one that a user has flagged or moved here. */
    static void replaceVerdict(
            KeyedState state, FolderWriter junk, List<StoredMessage> messages, MailboxCommand.Verdict verdict) {
        if (!MailboxVersions.hasVersion4(state) || junk.folderId != Folders.JUNK.getFolderId()) {
            throw new MailboxException(MailboxReply.Status.UNSUPPORTED);
        }
        MessageCopies copies = new MessageCopies(state);
        for (StoredMessage message : messages) {
            boolean isAsDelivered = message.getChangeNumber() == 0
                    && MailboxLayout.DELIVERY.hasKey(junk.messageTable.findEntryKey(message.getUid()));
            if (!FallbackVerdict.isFallback(message.getHeaderPrefix())
                    || copies.hasOtherCopy(message)
                    || !(verdict.getIsJunk() || isAsDelivered)) {
                continue;
            }
            if (isAsDelivered && !verdict.getIsUnsafe() && FilterQueue.needsFilter(state)) {
                // No script has seen the message.
                FilterQueue.addDelivery(
                        state, createDelivery(message, verdict), StoredMessages.getBodyReference(message));
            } else {
                FolderWriter target = verdict.getIsJunk() ? junk : junk.openTarget(Folders.INBOX.getFolderId());
                target.deliverMessage(emitReplacement(state, message, verdict));
                if (!verdict.getIsJunk()) {
                    target.saveFolder();
                }
            }
            junk.removeMessage(message);
            MailboxChanges.recordExpunge(state, junk, List.of(message.getUid()));
            copies.retractOutput(message);
        }
    }

    private static Delivery createDelivery(StoredMessage message, MailboxCommand.Verdict verdict) {
        return Delivery.newBuilder()
                .setIsJunk(verdict.getIsJunk())
                .setHeaderPrefix(verdict.getHeaderPrefix())
                .setReceivedEpochMillis(message.getReceivedEpochSeconds() * 1000)
                .setBodySizeBytes(
                        message.getSizeBytes() - message.getHeaderPrefix().size())
                .addAllAttachmentOffsets(verdict.getAttachmentOffsetsList())
                .setHeaderExcerpt(verdict.getHeaderExcerpt())
                .build();
    }

    private static StoredMessage emitReplacement(
            KeyedState state, StoredMessage message, MailboxCommand.Verdict verdict) {
        Delivery delivery = createDelivery(message, verdict);
        BodyReference body = StoredMessages.getBodyReference(message);
        return Deliveries.createMessage(delivery, body, state.emitOutput(IndexOutputs.encodeStored(delivery), body))
                .setFlagMask(message.getFlagMask())
                .setKeywordMask(message.getKeywordMask())
                .build();
    }
}
