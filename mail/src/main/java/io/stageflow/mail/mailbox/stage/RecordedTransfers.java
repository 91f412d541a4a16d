package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.proto.FolderStateOrBuilder;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.TransferState;

/**
 * A COPY or MOVE of any size, or a RENAME of INBOX, as one atomic command. One call checks and records it, and no later
 * batch can fail. Until the last one, both folders accept new messages and answer every other request with
 * {@code TRANSFER_UNFINISHED}. That request's client then applies the batches, so no client sees a part of them, even
 * if the session that sent the command has ended. A mailbox has one unfinished transfer at a time.
 */
record RecordedTransfers(KeyedState state, long epochSeconds) {
    private static final byte[] STATE_KEY = MailboxLayout.TRANSFER.createKey(0, 0);
    private static final byte[] UIDS_KEY = MailboxLayout.TRANSFER.createKey(0, 1);

    static TransferState readTransfer(KeyedView state) {
        CommandConditions.requireVersion4(state);
        return Codec.decodeTrusted(TransferState::parseFrom, state.get(STATE_KEY));
    }

    static void requireNoTransfer(FolderStateOrBuilder folder) {
        if (folder.getHasTransfer()) {
            throw new MailboxException(MailboxReply.Status.TRANSFER_UNFINISHED);
        }
    }

    /** The caller saves {@code source}. */
    void startTransfer(FolderWriter source, MailboxCommand command, MailboxReply.Builder reply) {
        TransferState previous = readTransfer(state);
        if (previous.getNextUid() != 0) {
            throw new MailboxException(MailboxReply.Status.TRANSFER_UNFINISHED);
        }
        MailboxCommand.Transfer request = command.getStartTransfer();
        MailboxReply.Builder snapshot = MailboxReply.newBuilder().setState(source.folder);
        source.readSnapshot(snapshot);
        SequenceSet uids = FolderUids.collectExistingUids(snapshot.build());
        int targetId = request.getTargetFolderId();
        if (targetId == 0) {
            targetId = createTarget(command.getRequiredTargetName());
        } else {
            SequenceSet requestedUids = SequenceSet.fromDeltas(request.getSourceUidsList());
            uids = SequenceSets.computeIntersection(uids, requestedUids);
            if (request.getRequiresAllMessages() && !uids.equals(requestedUids)) {
                throw new MailboxException(MailboxReply.Status.MESSAGE_EXPUNGED);
            }
            CommandConditions.requireName(
                    state, targetId, command.getRequiredTargetName(), MailboxReply.Status.NO_SUCH_TARGET);
            MailboxUsage.checkQuota(state, command, request.getSizeBytes());
        }
        FolderWriter target = source.openTarget(targetId);
        target.defineKeywords(request.getKeywordsList());
        reply.addAllUids(uids.toDeltas());
        if (!uids.isEmpty()) {
            state.put(
                    UIDS_KEY,
                    MailboxCommand.Transfer.newBuilder()
                            .addAllSourceUids(reply.getUidsList())
                            .build()
                            .toByteArray());
            source.folder.setHasTransfer(true);
            target.folder.setHasTransfer(true);
        }
        if (targetId != source.folderId) {
            target.saveFolder();
        }
        saveTransfer(
                TransferState.newBuilder()
                        .setTransferId(request.getTransferId())
                        .setNumber(previous.getNumber() + 1)
                        .setSourceFolderId(source.folderId)
                        .setTargetFolderId(targetId)
                        .setIsMove(request.getIsMove())
                        .setNextUid(getFirstUid(uids)),
                reply);
    }

    private int createTarget(String name) {
        CatalogStore.migrateHeader(state);
        new CatalogWriter(state, epochSeconds).createFolder(name, 0);
        return Folders.findFolder(CatalogStore.readFolder(state, name), name)
                .orElseThrow()
                .getFolderId();
    }

    void continueTransfer(MailboxReply.Builder reply) {
        TransferState.Builder transfer = readTransfer(state).toBuilder();
        if (transfer.getNextUid() == 0) {
            reply.setTransfer(transfer);
            return;
        }
        SequenceSet uids =
                SequenceSet.fromDeltas(Codec.decodeTrusted(MailboxCommand.Transfer::parseFrom, state.get(UIDS_KEY))
                        .getSourceUidsList());
        uids.removeRange(0, transfer.getNextUid());
        var batch = FolderUids.splitBatches(uids).iterator().next();
        uids.removeRange(0, batch.getLast() + 1);
        FolderWriter source = FolderWriter.openFolder(
                state, transfer.getSourceFolderId(), MailboxReply.Status.NO_SUCH_FOLDER, epochSeconds);
        FolderWriter target = source.openTarget(transfer.getTargetFolderId());
        SequenceSet newUids = SequenceSet.fromDeltas(transfer.getNewUidsList());
        new MessageCopies(state)
                .transferRecordedBatch(source, target, source.messageTable.readBatch(batch), transfer.getIsMove())
                .forEach(newUids::add);
        if (uids.isEmpty()) {
            state.delete(UIDS_KEY);
            source.folder.clearHasTransfer();
            target.folder.clearHasTransfer();
        }
        if (target.folderId != source.folderId) {
            target.saveFolder();
        }
        source.saveFolder();
        saveTransfer(
                transfer.setNextUid(getFirstUid(uids))
                        .clearNewUids()
                        .addAllNewUids(newUids.toDeltas())
                        .setNewUidValidity(target.uidValidity.getValue())
                        .setNewUidBase(target.folder.getUidBase()),
                reply);
    }

    private static long getFirstUid(SequenceSet uids) {
        return uids.isEmpty() ? 0 : uids.getRange(0).start();
    }

    private void saveTransfer(TransferState.Builder transfer, MailboxReply.Builder reply) {
        state.put(STATE_KEY, reply.setTransfer(transfer).getTransfer().toByteArray());
    }
}
