package io.stageflow.mail.mailbox.client;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.proto.FolderOpening;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StateQuery;

/**
 * The result of opening a folder by its name, which usually takes one request.
 *
 * @param reply as {@link MailboxClient#runQuery} returns it
 * @param claimedUids the UIDs that the request has made recent for the caller. It may have left others unclaimed.
 */
public record OpenedFolder(int folderId, MailboxReply reply, SequenceSet claimedUids) {
    /** Blocks and throws as the methods of {@code client} do. */
    public static OpenedFolder openFolder(MailboxClient client, FolderOpening opening) {
        MailboxReply reply;
        try {
            // For a query without a folder id, release b4d3e84c would report a missing folder.
            reply = client.sendQueryOrCommand(
                    StateQuery.newBuilder()
                            .setFolderId(Folders.INBOX.getFolderId())
                            .setOpening(opening),
                    MailboxCommand.newBuilder().setOpenFolder(opening));
        } catch (MailboxException rejection) {
            if (rejection.getStatus() != MailboxReply.Status.UNSUPPORTED) {
                throw rejection;
            }
            int folderId = client.findFolderId(opening.getName(), MailboxReply.Status.NO_SUCH_FOLDER);
            return new OpenedFolder(folderId, queryFolder(client, folderId, opening), new SequenceSet());
        }
        boolean isComplete = !reply.getLacksUidValidity()
                && MailboxClient.isReportable(reply.getState())
                && reply.getIsSnapshot() == opening.getIncludesSelection();
        return new OpenedFolder(
                reply.getFolderId(),
                isComplete ? reply : queryFolder(client, reply.getFolderId(), opening),
                reply.getFirstClaimedUid() == 0
                        ? new SequenceSet()
                        : SequenceSets.createRange(
                                reply.getFirstClaimedUid(), reply.getState().getLastUid() + 1));
    }

    private static MailboxReply queryFolder(MailboxClient client, int folderId, FolderOpening opening) {
        StateQuery.Builder query = StateQuery.newBuilder().setFolderId(folderId);
        return client.withRequiredName(opening.getName())
                .runQuery(opening.getIncludesSelection() ? query.setSelection(true) : query.setState(true));
    }
}
