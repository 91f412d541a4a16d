package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.KeyedView;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.proto.BulkFlagChange;
import io.stageflow.mail.proto.FlagSet;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StoredMessage;
import java.util.List;
import java.util.function.LongBinaryOperator;

/** Changes the flags of one batch of messages. The caller saves {@code writer}. */
record FlagChange(
        KeyedView state,
        FolderWriter writer,
        List<StoredMessage> messages,
        MailboxCommand command,
        MailboxReply.Builder reply) {
    /** {@code operator} gets a message's mask and that of {@code flags}. */
    void applyFlags(FlagSet flags, LongBinaryOperator operator) {
        long keywordMask = writer.defineKeywords(flags.getKeywordsList());
        if (command.hasBulk()) {
            applyInBulk(flags.getFlagMask(), keywordMask, operator);
            return;
        }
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

    /** Reads and writes no message record. */
    private void applyInBulk(int givenFlagMask, long givenKeywordMask, LongBinaryOperator operator) {
        CommandConditions.requireVersion4(state);
        SequenceSet uids = SequenceSets.computeIntersection(
                SequenceSet.fromDeltas(command.getBulk().getUidsList()),
                SequenceSets.createRange(1, writer.folder.getLastUid() + 1));
        BulkFlagChange.Listing listing = command.getBulk().getListing();
        FlagLister lister = new FlagLister(state, writer);
        reply.setFlagListing(lister.listFlags(
                writer.removeExpungedUids(uids),
                /* includesModSequences= */ true,
                (uid, oldFlagMask, oldKeywordMask) -> {
                    int flagMask = (int) operator.applyAsLong(oldFlagMask, givenFlagMask);
                    long keywordMask = operator.applyAsLong(oldKeywordMask, givenKeywordMask);
                    if (flagMask == oldFlagMask && keywordMask == oldKeywordMask) {
                        return listing == BulkFlagChange.Listing.ALL;
                    }
                    writer.overrideFlags(uid, oldFlagMask, oldKeywordMask, flagMask, keywordMask);
                    lister.replaceFlags(uid, flagMask, keywordMask);
                    if (reply.getUidsCount() == 0) {
                        reply.addUids(uid);
                    }
                    return listing != BulkFlagChange.Listing.NONE;
                }));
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
