package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.proto.FlagSet;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StoredMessage;
import java.util.List;
import java.util.function.LongBinaryOperator;

/** Changes the flags of one batch of messages. The caller saves {@code writer}. */
record FlagChange(
        FolderWriter writer, List<StoredMessage> messages, MailboxCommand command, MailboxReply.Builder reply) {
    /** {@code operator} gets a message's mask and that of {@code flags}. */
    void applyFlags(FlagSet flags, LongBinaryOperator operator) {
        long keywordMask = writer.defineKeywords(flags.getKeywordsList());
        // An expunged message fails the condition too.
        SequenceSet modifiedUids = new SequenceSet();
        if (command.hasUnchangedSince() && writer.modSequences.isEnabled) {
            command.getUidsList().forEach(modifiedUids::add);
        }
        for (StoredMessage message : messages) {
            StoredMessage changed = message;
            if (!command.hasUnchangedSince()
                    || writer.modSequences.getValue(message.getUid()) <= command.getUnchangedSince()) {
                modifiedUids.removeRange(message.getUid(), message.getUid() + 1);
                changed = writer.setFlags(
                        message,
                        (int) operator.applyAsLong(message.getFlagMask(), flags.getFlagMask()),
                        operator.applyAsLong(message.getKeywordMask(), keywordMask),
                        command.getIsFromImport());
            }
            reply.addMessages(describeMessage(changed));
            if (!changed.equals(message)) {
                reply.addUids(message.getUid());
            }
        }
        reply.addAllModifiedUids(modifiedUids.toDeltas());
    }

    /** Each replica stores the reply, so from stage version 4 it has only what a client needs to report flags. */
    private StoredMessage.Builder describeMessage(StoredMessage message) {
        if (!writer.modSequences.isEnabled) {
            return message.toBuilder().clearHeaderExcerpt();
        }
        return StoredMessage.newBuilder()
                .setUid(message.getUid())
                .setFlagMask(message.getFlagMask())
                .setKeywordMask(message.getKeywordMask())
                .setChangeNumber(message.getChangeNumber())
                .setModSequence(writer.modSequences.getValue(message.getUid()));
    }
}
