package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.PendingCopy;
import java.util.List;
import java.util.Optional;

/**
 * The copies that unfinished COPY commands have added to {@code folder}, and that no client has seen. Only those may be
 * removed. The last batch of a COPY deletes its record, and so does any reader of the folder.
 */
record PendingCopies(FolderState.Builder folder) {
    boolean isAborted(long copyId) {
        return findCopy(copyId).map(PendingCopy::getIsAborted).orElse(false);
    }

    void recordBatch(MailboxCommand.CopyBatch batch, List<Long> newUids) {
        if (!batch.getIsLast()) {
            folder.setLastCopyBatchId(batch.getCopyId() + batch.getIndex());
        } else if (batch.getIndex() > 0) {
            folder.clearLastCopyBatchId();
        }
        Optional<PendingCopy> copy = removeCopy(batch.getCopyId());
        if (!batch.getIsLast() && (copy.isPresent() || batch.getIndex() == 0)) {
            SequenceSet uids = SequenceSet.fromDeltas(
                    copy.orElse(PendingCopy.getDefaultInstance()).getUidsList());
            newUids.forEach(uids::add);
            folder.addPendingCopies(
                    PendingCopy.newBuilder().setCopyId(batch.getCopyId()).addAllUids(uids.toDeltas()));
        }
    }

    /** Aborts a COPY, and returns the next batch of its UIDs, which the record no longer has. */
    List<Long> takeAbortedBatch(long copyId, MailboxReply.Builder reply) {
        PendingCopy copy = removeCopy(copyId).orElseThrow(() -> new MailboxException(MailboxReply.Status.NO_SUCH_COPY));
        // An aborted COPY must not be continued.
        folder.clearLastCopyBatchId();
        folder.setCopyRemovalCount(folder.getCopyRemovalCount() + 1);
        SequenceSet uids = SequenceSet.fromDeltas(copy.getUidsList());
        List<Long> batch = uids.isEmpty()
                ? List.of()
                : FolderUids.splitBatches(uids).iterator().next();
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

    Optional<PendingCopy> removeCopy(long copyId) {
        Optional<PendingCopy> copy = findCopy(copyId);
        copy.ifPresent(found ->
                folder.removePendingCopies(folder.getPendingCopiesList().indexOf(found)));
        return copy;
    }
}
