package io.stageflow.mail.mailbox.client;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.FolderStateOrBuilder;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StateQuery;

/**
 * Keeps the UIDs that clients see within 32 bits. Stored UIDs have 64 bits, because a delivery cannot be refused, and
 * clients see them minus the folder's {@code uid_base}. Whoever reads an exhausted folder first raises that base and
 * the UIDVALIDITY. Each step may be repeated, or run by several clients at once.
 */
final class UidRenumbering {

    private UidRenumbering() {}

    static boolean isExhausted(FolderStateOrBuilder folder) {
        return folder.getLastUid() - folder.getUidBase() > FolderUids.MAX_CLIENT_UID;
    }

    /** Runs the next step. Returns false if the partition's stage version cannot renumber. */
    static boolean advanceRenumbering(MailboxClient reader, int folderId) {
        MailboxReply snapshot =
                reader.sendQuery(StateQuery.newBuilder().setFolderId(folderId).setSnapshot(true));
        try {
            if (isExhausted(snapshot.getState())) {
                runStep(
                        new MailboxClient(reader.keyedClient(), reader.mailbox(), snapshot.getUidValidity()),
                        folderId,
                        snapshot);
            }
            return true;
        } catch (MailboxException rejection) {
            return switch (rejection.getStatus()) {
                case UNSUPPORTED -> false;
                // Another client has completed the renumbering.
                case UID_VALIDITY_CHANGED -> true;
                default -> throw rejection;
            };
        }
    }

    private static void runStep(MailboxClient client, int folderId, MailboxReply snapshot) {
        FolderState folder = snapshot.getState();
        SequenceSet uids = FolderUids.collectExistingUids(snapshot);
        MailboxCommand.Builder command = MailboxCommand.newBuilder().setFolderId(folderId);
        if (folder.getNextUidBase() == 0) {
            long unusedUid =
                    uids.isEmpty() ? folder.getLastUid() : uids.getRange(0).start() - 1;
            // If the messages span over half of the range, they all move behind the last UID, which closes their gaps.
            boolean leavesRoom = folder.getLastUid() - unusedUid <= FolderUids.MAX_CLIENT_UID / 2;
            client.executeCommand(command.setPrepareUidBase(leavesRoom ? unusedUid : folder.getLastUid()));
            return;
        }
        FolderUids.splitBatches(SequenceSets.computeIntersection(
                        uids, SequenceSets.createRange(1, folder.getNextUidBase() + 1)))
                .forEach(batch ->
                        client.executeCommand(command.clone().addAllUids(batch).setMoveToFolderId(folderId)));
        client.executeCommand(command.setCommitUidBase(folder.getNextUidBase()));
    }
}
