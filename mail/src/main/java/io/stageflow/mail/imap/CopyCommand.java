package io.stageflow.mail.imap;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.mailbox.MailboxClient;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.MailboxStage;
import io.stageflow.mail.mailbox.UidRenumbering;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StoredMessage;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * COPY and MOVE, in batches. A COPY that gets NO has left no copies (RFC 3501 6.4.7). If the session cannot make sure
 * of that, it ends without a tagged reply. Each message of a MOVE is in exactly one folder.
 */
final class CopyCommand {
    private final SelectedFolder folder;
    private final MailboxClient client;
    private final String targetName;
    private final int targetId;
    private final long copyId = ThreadLocalRandom.current().nextLong();

    // As the client sees them.
    private final SequenceSet sourceUids = new SequenceSet();
    private final SequenceSet newUids = new SequenceSet();

    /** The copies that have no PendingCopy, because the partition had an earlier stage version. */
    private final SequenceSet unrecordedUids = new SequenceSet();

    private long targetValidity;
    private long targetUidBase;
    private boolean isTargetRenumbered;

    /** Whether the target has confirmed a PendingCopy of this command. */
    private boolean hasRecord;

    /** Whether the batch that completes the COPY was sent, and has no reply. */
    private boolean mayBeComplete;

    CopyCommand(SelectedFolder folder, String targetName) {
        this.folder = folder;
        this.client = new MailboxClient(folder.client.keyedClient(), folder.client.mailbox());
        this.targetName = targetName;
        this.targetId = client.findFolderId(targetName, MailboxReply.Status.NO_SUCH_TARGET);
    }

    /**
     * Returns the COPYUID code of the messages that are in the target so far, or nothing if they have no valid UIDs.
     */
    String formatResponseCode() {
        return newUids.isEmpty() || isTargetRenumbered
                ? ""
                : "COPYUID " + targetValidity + " " + ImapSyntax.formatSet(sourceUids) + " "
                        + ImapSyntax.formatSet(newUids);
    }

    void moveMessages(SequenceSet uids) {
        MailboxClient.splitBatches(uids)
                .forEach(batch -> sendBatch(folder.createCommand(batch).setMoveToFolderId(targetId)));
    }

    void copyMessages(SequenceSet uids, UserDirectory.Account account, boolean requiresAllMessages) throws IOException {
        try {
            // This ends abandoned commands, and finds most outages while NO is still a certain answer.
            client.readState(targetId);
        } catch (MailboxException rejection) {
            throw rejection.describeAsTarget();
        }
        FolderCommands.checkQuota(client, account, () -> sumSizes(uids));
        try {
            sendCopyBatches(uids, account.quotaBytes(), requiresAllMessages);
        } catch (RuntimeException failure) {
            boolean hasSeveralBatches = SequenceSets.countSequences(uids) > MailboxStage.BATCH_SIZE;
            boolean wasAborted = (hasSeveralBatches || !newUids.isEmpty())
                    && MailboxRetries.retryWhileUnavailable(
                            this::removeCopies, "The COPY failed, and its copies cannot be removed yet");
            if (mayBeComplete && !wasAborted && !(failure instanceof MailboxException)) {
                throw new IOException("[UNAVAILABLE] The COPY has either copied all messages or none", failure);
            }
            boolean isRecordLost = failure instanceof MailboxException rejection
                    ? rejection.getStatus() == MailboxReply.Status.COPY_ABORTED
                    : hasRecord && !wasAborted;
            if (isRecordLost) {
                throw new IOException("[UNAVAILABLE] The COPY stalled, and has copied some messages", failure);
            }
            throw failure;
        }
    }

    private long sumSizes(SequenceSet uids) {
        return MailboxClient.splitBatches(uids)
                .flatMap(batch -> folder.client.readMessages(folder.folderId, batch).getMessagesList().stream())
                .mapToLong(StoredMessage::getSizeBytes)
                .sum();
    }

    private void sendCopyBatches(SequenceSet uids, long quotaBytes, boolean requiresAllMessages) {
        MailboxCommand.CopyBatch.Builder conditions =
                MailboxCommand.CopyBatch.newBuilder().setCopyId(copyId).setRequiresAllMessages(requiresAllMessages);
        for (var batches = MailboxClient.splitBatches(uids).iterator(); batches.hasNext(); ) {
            List<Long> batch = batches.next();
            mayBeComplete = !batches.hasNext();
            MailboxReply reply = sendBatch(folder.createCommand(batch)
                    .setCopyToFolderId(targetId)
                    .setQuotaBytes(quotaBytes)
                    .setCopyBatch(conditions.setIsLast(mayBeComplete)));
            mayBeComplete = false;
            hasRecord = reply.getIsIncomplete();
            conditions.setContinuesRecord(hasRecord);
            if (!reply.getIsIncomplete()) {
                reply.getNewUidsList().forEach(unrecordedUids::add);
            }
            if (requiresAllMessages && reply.getUidsCount() < batch.size()) {
                throw new MailboxException(MailboxReply.Status.MESSAGE_EXPUNGED);
            }
        }
    }

    private MailboxReply sendBatch(MailboxCommand.Builder command) {
        MailboxReply reply = folder.client.executeCommand(command.setRequiredTargetName(targetName));
        isTargetRenumbered |= !newUids.isEmpty() && reply.getNewUidBase() != targetUidBase;
        targetUidBase = reply.getNewUidBase();
        reply.getUidsList().forEach(uid -> sourceUids.add(folder.getClientUid(uid)));
        for (long uid : reply.getNewUidsList()) {
            newUids.add(uid - targetUidBase);
            isTargetRenumbered |= uid - targetUidBase > UidRenumbering.MAX_CLIENT_UID;
        }
        targetValidity = reply.getNewUidValidity();
        return reply;
    }

    /** Returns whether the target had the record of this COPY, which proves that its last batch was not applied. */
    private boolean removeCopies() {
        try {
            new MailboxClient(client.keyedClient(), client.mailbox(), targetValidity)
                    .expungeMessages(targetId, unrecordedUids, /* requiresDeletedFlag= */ false);
            return client.abortCopy(targetId, copyId, /* keepsCopies= */ false);
        } catch (MailboxException _) {
            // The target was deleted, its UIDs are no longer valid, or its stage version keeps no records.
            return false;
        }
    }
}
