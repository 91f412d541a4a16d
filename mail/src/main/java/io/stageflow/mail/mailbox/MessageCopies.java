package io.stageflow.mail.mailbox;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.search.IndexOutputs;
import java.nio.ByteBuffer;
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
        List<StoredMessage> copies = messages.stream()
                .map(message -> message.toBuilder()
                        .clearUid()
                        .clearAppendId()
                        .clearChangeNumber()
                        .clearSourceUid()
                        .setKeywordMask(
                                target.defineKeywords(Keywords.listKeywords(source.folder, message.getKeywordMask())))
                        .build())
                .toList();
        reply.setNewUidValidity(target.getUidValidity());
        messages.forEach(message -> reply.addUids(message.getUid()));
        copies.forEach(copy -> reply.addNewUids(target.addMessage(copy)));
        if (targetId != source.folderId) {
            target.saveFolder();
        }
        messages.forEach(isMove ? source::removeMessage : message -> changeCopyCount(message, 1));
    }

    void expungeMessage(FolderWriter writer, StoredMessage message) {
        writer.removeMessage(message);
        changeCopyCount(message, -1);
    }

    private void changeCopyCount(StoredMessage message, int difference) {
        byte[] entryKey = MailboxLayout.COPIES.createKey(0, message.getSequence());
        byte[] value = state.get(entryKey);
        int additionalCount = (value == null ? 0 : ByteBuffer.wrap(value).getInt()) + difference;
        if (additionalCount > 0) {
            state.put(
                    entryKey,
                    ByteBuffer.allocate(Integer.BYTES).putInt(additionalCount).array());
        } else if (additionalCount == 0) {
            state.delete(entryKey);
        } else {
            byte[] retraction = IndexOutputs.encodeExpunged(message.getSequence());
            if (state.getStageVersion() == 1) {
                state.emitOutput(retraction, MailboxStage.getBodyReference(message));
            } else {
                state.emitOutput(retraction, BodyReference.EMPTY);
                state.deleteOutput(message.getSequence());
            }
            state.releaseBody(MailboxStage.getBodyReference(message));
        }
    }
}
