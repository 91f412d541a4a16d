package io.stageflow.mail.imap;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.Keywords;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StoredMessage;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;

/**
 * COPY and MOVE. One batch is one command of the stage, and several are a {@link RecordedTransfer}.
 *
 * <p>At stage version 3, the session sends the batches. A COPY that gets NO has then left no copies (RFC 3501 6.4.7),
 * and a copy that a client may have seen stays. If the session cannot make sure of both, it ends without a tagged
 * reply.
 */
final class CopyCommand {
    private static final String INTERRUPTION_TEXT = "The COPY was interrupted, and may have copied messages";
    private static final String MOVE_INTERRUPTION_TEXT = "The MOVE may have moved some messages";

    /** Their deltas take less than the 1 MiB of a replicated operation. */
    private static final int MAX_RANGE_COUNT = 150_000;

    private final SelectedFolder folder;
    private final MailboxClient client;
    private final String targetName;
    private final int targetId;
    private final long copyId = ThreadLocalRandom.current().nextLong();

    // As the client sees them.
    private final SequenceSet sourceUids = new SequenceSet();
    private final SequenceSet newUids = new SequenceSet();

    private long targetValidity;
    private long targetUidBase;
    private boolean isTargetRenumbered;

    /** Whether a batch without a reply may have assigned UIDs. */
    private boolean hasUnknownUids;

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
        return newUids.isEmpty() || isTargetRenumbered || hasUnknownUids
                ? ""
                : "COPYUID " + targetValidity + " " + ImapSyntax.formatSet(sourceUids) + " "
                        + ImapSyntax.formatSet(newUids);
    }

    /** A refusal follows a COPYUID with every moved message. If that is unknown, the session ends without a reply. */
    void moveMessages(SequenceSet uids) throws IOException {
        if (runRecordedTransfer(uids, MailboxCommand.Transfer.newBuilder().setIsMove(true), 0)) {
            return;
        }
        try {
            moveBatches(uids);
        } catch (MailboxException rejection) {
            if (hasUnknownUids) {
                throw new IOException(MOVE_INTERRUPTION_TEXT, rejection);
            }
            throw rejection;
        }
    }

    /** A repeated batch moves nothing twice, so a MOVE of several batches waits for an unavailable partition. */
    private void moveBatches(SequenceSet uids) throws IOException {
        boolean hasSeveralBatches = SequenceSets.countSequences(uids) > FolderUids.BATCH_SIZE;
        for (var batches = FolderUids.splitBatches(uids).iterator(); batches.hasNext(); ) {
            MailboxCommand.Builder command =
                    folder.createCommand(batches.next()).setMoveToFolderId(targetId);
            try {
                sendBatch(command);
            } catch (CompletionException failure) {
                if (!hasSeveralBatches) {
                    throw failure;
                }
                boolean hadUnknownUids = hasUnknownUids;
                hasUnknownUids = true;
                MailboxReply reply =
                        MailboxRetries.retryWhileUnavailable(() -> sendBatch(command), MOVE_INTERRUPTION_TEXT);
                hasUnknownUids = hadUnknownUids || reply.getUidsCount() < command.getUidsCount();
            }
        }
    }

    void copyMessages(SequenceSet uids, UserDirectory.Account account, boolean requiresAllMessages) throws IOException {
        if (runRecordedTransfer(
                uids,
                MailboxCommand.Transfer.newBuilder().setRequiresAllMessages(requiresAllMessages),
                account.quotaBytes())) {
            return;
        }
        // These checks find most failures, including outages, while NO is still a certain answer.
        SequenceSet expungedUids = folder.readUnreportedExpunges();
        if (requiresAllMessages
                && !SequenceSets.computeIntersection(uids, expungedUids).isEmpty()) {
            throw new MailboxException(MailboxReply.Status.MESSAGE_EXPUNGED);
        }
        FolderCommands.checkQuota(client, account, () -> sumSizes(uids));
        MailboxCommand.CopyBatch.Builder batch =
                MailboxCommand.CopyBatch.newBuilder().setCopyId(copyId).setRequiresAllMessages(requiresAllMessages);
        for (var batches = FolderUids.splitBatches(uids).iterator(); batches.hasNext(); ) {
            MailboxCommand.Builder command = folder.createCommand(batches.next())
                    .setCopyToFolderId(targetId)
                    .setQuotaBytes(account.quotaBytes())
                    .setCopyBatch(batch.setIsLast(!batches.hasNext()));
            try {
                sendCopyBatch(command);
            } catch (RuntimeException failure) {
                recoverBatch(command, failure);
            }
            batch.setIndex(batch.getIndex() + 1);
        }
    }

    /** Returns false, and changes nothing, if {@code uids} fit in one batch or the stage version is below 4. */
    private boolean runRecordedTransfer(SequenceSet uids, MailboxCommand.Transfer.Builder request, long quotaBytes)
            throws IOException {
        Optional<RecordedTransfer> transfer = SequenceSets.countSequences(uids) > FolderUids.BATCH_SIZE
                ? RecordedTransfer.prepareTransfer(folder.client)
                : Optional.empty();
        if (transfer.isEmpty()) {
            return false;
        }
        if (uids.getRangeCount() > MAX_RANGE_COUNT) {
            throw ImapException.createNo(
                    "[LIMIT] The UIDs of the messages form more than %d separate ranges".formatted(MAX_RANGE_COUNT));
        }
        addRequirements(request, uids, quotaBytes != 0);
        transfer.get()
                .runCommand(folder.createCommand(List.of())
                        .setRequiredTargetName(targetName)
                        .setQuotaBytes(quotaBytes)
                        .setStartTransfer(request.setTargetFolderId(targetId).addAllSourceUids(uids.toDeltas())))
                .ifPresent(result -> {
                    targetValidity = result.transfer().getNewUidValidity();
                    targetUidBase = result.transfer().getNewUidBase();
                    FolderUids.splitBatches(result.sourceUids()).forEach(batch -> addUids(batch, List.of()));
                    FolderUids.splitBatches(
                                    SequenceSet.fromDeltas(result.transfer().getNewUidsList()))
                            .forEach(batch -> addUids(List.of(), batch));
                });
        return true;
    }

    /** Adds the keywords and the size of the messages, which no single call can read, if a limit may apply. */
    private void addRequirements(MailboxCommand.Transfer.Builder request, SequenceSet uids, boolean needsSize) {
        if (!needsSize && countKeywords(folder.folderId) + countKeywords(targetId) <= Keywords.MAX_COUNT) {
            return;
        }
        Set<String> keywords = new LinkedHashSet<>();
        for (var batches = FolderUids.splitBatches(uids).iterator(); batches.hasNext(); ) {
            MailboxReply reply = folder.client.readMessages(folder.folderId, batches.next());
            for (StoredMessage message : reply.getMessagesList()) {
                keywords.addAll(Keywords.listKeywords(reply.getState(), message.getKeywordMask()));
                request.setSizeBytes(request.getSizeBytes() + message.getSizeBytes());
            }
        }
        request.addAllKeywords(keywords);
    }

    private int countKeywords(int folderId) {
        try {
            return client.peekState(folderId).getState().getKeywordsCount();
        } catch (MailboxException rejection) {
            // The command will report which of its folders is deleted.
            if (rejection.getStatus() != MailboxReply.Status.NO_SUCH_FOLDER) {
                throw rejection;
            }
            return 0;
        }
    }

    /** Throws {@code failure} if the COPY can be undone. Otherwise it completes the batch, or ends the session. */
    private void recoverBatch(MailboxCommand.Builder command, RuntimeException failure) throws IOException {
        MailboxCommand.CopyBatch batch = command.getCopyBatch();
        if (failure instanceof MailboxException && newUids.isEmpty() && !hasUnknownUids) {
            throw failure;
        }
        boolean hasSeveralBatches = batch.getIndex() > 0 || !batch.getIsLast();
        if (hasSeveralBatches && MailboxRetries.retryWhileUnavailable(this::removeCopies, INTERRUPTION_TEXT)) {
            throw failure;
        }
        if (!hasSeveralBatches || !(failure instanceof CompletionException) || !completeBatch(command)) {
            throw new IOException("[UNAVAILABLE] " + INTERRUPTION_TEXT, failure);
        }
    }

    /** Returns whether a batch without a reply is now known to be applied. A failed command takes no effect later. */
    private boolean completeBatch(MailboxCommand.Builder command) throws IOException {
        int index = command.getCopyBatch().getIndex();
        try {
            return MailboxRetries.retryWhileUnavailable(
                    () -> {
                        long appliedIndex =
                                client.peekState(targetId).getState().getLastCopyBatchId() - copyId;
                        if (appliedIndex == index - 1) {
                            sendCopyBatch(command);
                            return true;
                        }
                        hasUnknownUids = true;
                        return appliedIndex == index;
                    },
                    INTERRUPTION_TEXT);
        } catch (MailboxException _) {
            return false;
        }
    }

    private long sumSizes(SequenceSet uids) {
        return FolderUids.splitBatches(uids)
                .flatMap(batch -> folder.client.readMessages(folder.folderId, batch).getMessagesList().stream())
                .mapToLong(StoredMessage::getSizeBytes)
                .sum();
    }

    private void sendCopyBatch(MailboxCommand.Builder command) {
        MailboxReply reply = sendBatch(command);
        // A stage version below 3 does not check this.
        if (command.getCopyBatch().getRequiresAllMessages() && reply.getUidsCount() < command.getUidsCount()) {
            throw new MailboxException(MailboxReply.Status.MESSAGE_EXPUNGED);
        }
    }

    private MailboxReply sendBatch(MailboxCommand.Builder command) {
        MailboxReply reply = folder.client.executeCommand(command.setRequiredTargetName(targetName));
        isTargetRenumbered |= !newUids.isEmpty() && reply.getNewUidBase() != targetUidBase;
        targetUidBase = reply.getNewUidBase();
        addUids(reply.getUidsList(), reply.getNewUidsList());
        targetValidity = reply.getNewUidValidity();
        return reply;
    }

    private void addUids(List<Long> storedSourceUids, List<Long> storedNewUids) {
        storedSourceUids.forEach(uid -> sourceUids.add(folder.getClientUid(uid)));
        for (long uid : storedNewUids) {
            newUids.add(uid - targetUidBase);
            isTargetRenumbered |= uid - targetUidBase > FolderUids.MAX_CLIENT_UID;
        }
    }

    /**
     * Returns whether the target is known to have no copies. Without a record, they are permanent or were never made.
     */
    private boolean removeCopies() {
        try {
            return client.abortCopy(targetId, copyId, /* keepsCopies= */ false);
        } catch (MailboxException rejection) {
            // The target was deleted, or its stage version keeps no records.
            return rejection.getStatus() == MailboxReply.Status.NO_SUCH_FOLDER;
        }
    }
}
