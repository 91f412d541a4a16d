package io.stageflow.mail.imap;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.proto.MailboxReply;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** EXPUNGE and CLOSE. Their batches are independent, so some are replicated while others are applied. */
record ExpungeCommand(SelectedFolder folder) {
    private static final int MAX_PENDING_BATCH_COUNT = 4;

    /** Expunges the messages among {@code uids} that have the Deleted flag. */
    void expungeDeleted(SequenceSet uids) {
        ArrayDeque<CompletableFuture<MailboxReply>> pendingReplies = new ArrayDeque<>();
        var batches = FolderUids.splitBatches(folder.client.readDeletedUids(folder.folderId, uids))
                .iterator();
        try {
            while (batches.hasNext()) {
                List<Long> batch = batches.next();
                if (pendingReplies.size() == MAX_PENDING_BATCH_COUNT) {
                    folder.finishRequest(pendingReplies.remove());
                }
                // Most commands have one batch, which needs no other thread.
                if (batches.hasNext()) {
                    pendingReplies.add(folder.startRequest(
                            client -> client.expungeBatch(folder.folderId, batch, /* requiresDeletedFlag= */ true)));
                } else {
                    folder.client.expungeBatch(folder.folderId, batch, /* requiresDeletedFlag= */ true);
                }
            }
        } finally {
            // No batch may take effect after the response.
            pendingReplies.forEach(reply -> folder.finishRequest(reply.exceptionally(_ -> null)));
        }
        pendingReplies.forEach(folder::finishRequest);
    }

    /** A folder that another session has deleted has nothing to expunge. */
    void expungeAtClose() {
        try {
            expungeDeleted(SelectedFolder.createAllUids());
        } catch (MailboxException rejection) {
            if (rejection.getStatus() != MailboxReply.Status.NO_SUCH_FOLDER) {
                throw rejection;
            }
        }
    }
}
