package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.mail.mailbox.Keywords;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.StoredMessages;
import io.stageflow.mail.proto.MailboxChange;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.search.IndexOutputs;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Copies, moves and expunges messages during one call of the stage, and counts the copies that share a body (I5). */
record MessageCopies(KeyedState state) {
    /** Runs a COPY or a MOVE of one batch. The caller saves {@code source}. */
    void transferMessages(
            FolderWriter source, List<StoredMessage> messages, MailboxCommand command, MailboxReply.Builder reply) {
        boolean isMove = command.hasMoveToFolderId();
        int targetId = isMove ? command.getMoveToFolderId() : command.getCopyToFolderId();
        CommandConditions.requireName(
                state, targetId, command.getRequiredTargetName(), MailboxReply.Status.NO_SUCH_TARGET);
        FolderWriter target = source.openTarget(targetId);
        boolean isCopyBatch = command.hasCopyBatch() && CommandConditions.isInEffect(state);
        if (isCopyBatch) {
            checkCopyBatch(target, messages, command);
        }
        boolean keepsSourceUids = command.getIsFromImport() && ImportRecords.isInEffect(state);
        List<StoredMessage> copies = messages.stream()
                .map(message -> createCopy(
                                message,
                                target.defineKeywords(Keywords.listKeywords(source.folder, message.getKeywordMask())))
                        .setSourceUid(keepsSourceUids ? message.getSourceUid() : 0)
                        .build())
                .toList();
        messages.forEach(message -> reply.addUids(message.getUid()));
        copies.forEach(copy -> reply.addNewUids(target.addMessage(copy)));
        reply.setNewUidValidity(target.uidValidity.getValue()).setNewUidBase(target.folder.getUidBase());
        if (isCopyBatch) {
            new PendingCopies(target.folder).recordBatch(command.getCopyBatch(), reply.getNewUidsList());
        }
        if (targetId != source.folderId) {
            target.saveFolder();
        }
        messages.forEach(isMove ? source::removeMessage : message -> changeCopyCount(message, 1));
        MailboxChanges.recordTransfer(
                state,
                createChange(isMove).setIsFromImport(command.getIsFromImport()),
                source,
                messages,
                target,
                reply.getNewUidsList());
    }

    /**
     * Returns the new UIDs, and cannot fail. Like an appended message, a copy lacks a keyword for which the target has
     * had no room since the check. The caller saves both folders.
     */
    List<Long> transferRecordedBatch(
            FolderWriter source, FolderWriter target, List<StoredMessage> messages, boolean isMove) {
        List<Long> newUids = new ArrayList<>();
        for (StoredMessage message : messages) {
            long keywordMask =
                    target.defineFittingKeywords(Keywords.listKeywords(source.folder, message.getKeywordMask()));
            newUids.add(target.addMessage(createCopy(message, keywordMask).build()));
        }
        messages.forEach(isMove ? source::removeMessage : message -> changeCopyCount(message, 1));
        MailboxChanges.recordTransfer(state, createChange(isMove), source, messages, target, newUids);
        return newUids;
    }

    private static MailboxChange.Builder createChange(boolean isMove) {
        return MailboxChange.newBuilder().setKind(isMove ? MailboxChange.Kind.MOVE : MailboxChange.Kind.COPY);
    }

    private static StoredMessage.Builder createCopy(StoredMessage message, long keywordMask) {
        return message.toBuilder()
                .clearUid()
                .clearAppendId()
                .clearChangeNumber()
                .clearSourceUid()
                .setKeywordMask(keywordMask);
    }

    private void checkCopyBatch(FolderWriter target, List<StoredMessage> messages, MailboxCommand command) {
        if (new PendingCopies(target.folder).isAborted(command.getCopyBatch().getCopyId())) {
            throw new MailboxException(MailboxReply.Status.COPY_ABORTED);
        }
        if (command.getCopyBatch().getRequiresAllMessages() && messages.size() < command.getUidsCount()) {
            throw new MailboxException(MailboxReply.Status.MESSAGE_EXPUNGED);
        }
        MailboxUsage.checkQuota(
                state,
                command,
                messages.stream().mapToLong(StoredMessage::getSizeBytes).sum());
    }

    void abortCopy(FolderWriter target, MailboxCommand.CopyAbort abort, MailboxReply.Builder reply) {
        if (!CommandConditions.isInEffect(state)) {
            throw new MailboxException(MailboxReply.Status.UNSUPPORTED);
        }
        PendingCopies pendingCopies = new PendingCopies(target.folder);
        if (abort.getKeepsCopies() && !pendingCopies.isAborted(abort.getCopyId())) {
            pendingCopies.removeCopy(abort.getCopyId());
        } else {
            List<Long> batch = pendingCopies.takeAbortedBatch(abort.getCopyId(), reply);
            expungeMessages(target, target.messageTable.readBatch(batch));
        }
    }

    private static byte[] createCountKey(StoredMessage message) {
        return MailboxLayout.COPIES.createKey(0, message.getSequence());
    }

    void expungeMessages(FolderWriter writer, List<StoredMessage> messages) {
        for (StoredMessage message : messages) {
            writer.removeMessage(message);
            changeCopyCount(message, -1);
        }
        MailboxChanges.recordExpunge(
                state, writer, messages.stream().map(StoredMessage::getUid).toList());
    }

    boolean hasOtherCopy(StoredMessage message) {
        return state.get(createCountKey(message)) != null;
    }

    /** Frees the output and the index entry of a message that no folder has. */
    void retractOutput(StoredMessage message) {
        byte[] retraction = IndexOutputs.encodeExpunged(message.getSequence());
        if (state.getStageVersion() == 1) {
            state.emitOutput(retraction, StoredMessages.getBodyReference(message));
        } else {
            state.emitOutput(retraction, BodyReference.EMPTY);
            state.deleteOutput(message.getSequence());
        }
    }

    /** Releases the body once the message has no copy. */
    void changeCopyCount(StoredMessage message, int difference) {
        byte[] entryKey = createCountKey(message);
        byte[] value = state.get(entryKey);
        int additionalCount = (value == null ? 0 : ByteBuffer.wrap(value).getInt()) + difference;
        if (additionalCount > 0) {
            state.put(
                    entryKey,
                    ByteBuffer.allocate(Integer.BYTES).putInt(additionalCount).array());
        } else if (additionalCount == 0) {
            state.delete(entryKey);
        } else {
            retractOutput(message);
            state.releaseBody(StoredMessages.getBodyReference(message));
        }
    }
}
