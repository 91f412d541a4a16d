package io.stageflow.mail.mailbox;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.PendingCopy;
import java.util.List;
import java.util.Optional;

/**
 * The copies that unfinished COPY commands have added to {@code folder}. The last batch of a COPY removes its record.
 * Until then any client can abort it, also without the replies to its batches.
 */
record PendingCopies(FolderState.Builder folder) {
    /** A COPY without a batch for this long has lost its session. It exceeds a request's timeout. */
    private static final long LEASE_SECONDS = 30;

    static Optional<PendingCopy> findAbandonedCopy(FolderState folder, long epochSeconds) {
        return folder.getPendingCopiesList().stream()
                .filter(copy -> epochSeconds - copy.getEpochSeconds() > LEASE_SECONDS)
                .findFirst();
    }

    void requireNotAborted(MailboxCommand.CopyBatch batch) {
        if (batch.getContinuesRecord()
                && findCopy(batch.getCopyId()).map(PendingCopy::getIsAborted).orElse(true)) {
            throw new MailboxException(MailboxReply.Status.COPY_ABORTED);
        }
    }

    void recordBatch(MailboxCommand.CopyBatch batch, List<Long> newUids, long epochSeconds) {
        PendingCopy copy = removeCopy(batch.getCopyId()).orElse(PendingCopy.getDefaultInstance());
        if (!batch.getIsLast()) {
            SequenceSet uids = SequenceSet.fromDeltas(copy.getUidsList());
            newUids.forEach(uids::add);
            folder.addPendingCopies(PendingCopy.newBuilder()
                    .setCopyId(batch.getCopyId())
                    .setEpochSeconds(epochSeconds)
                    .addAllUids(uids.toDeltas()));
        }
    }

    /** Aborts a COPY, and returns the next batch of its UIDs, which the record no longer has. */
    List<Long> takeAbortedBatch(long copyId, MailboxReply.Builder reply) {
        PendingCopy copy = removeCopy(copyId).orElseThrow(() -> new MailboxException(MailboxReply.Status.NO_SUCH_COPY));
        SequenceSet uids = SequenceSet.fromDeltas(copy.getUidsList());
        List<Long> batch = uids.isEmpty()
                ? List.of()
                : MailboxClient.splitBatches(uids).iterator().next();
        batch.forEach(uid -> uids.removeRange(uid, uid + 1));
        if (!uids.isEmpty()) {
            folder.addPendingCopies(
                    copy.toBuilder().setIsAborted(true).clearUids().addAllUids(uids.toDeltas()));
            reply.setIsIncomplete(true);
        }
        return batch;
    }

    private Optional<PendingCopy> findCopy(long copyId) {
        return folder.getPendingCopiesList().stream()
                .filter(copy -> copy.getCopyId() == copyId)
                .findFirst();
    }

    private Optional<PendingCopy> removeCopy(long copyId) {
        Optional<PendingCopy> copy = findCopy(copyId);
        copy.ifPresent(found ->
                folder.removePendingCopies(folder.getPendingCopiesList().indexOf(found)));
        return copy;
    }
}
