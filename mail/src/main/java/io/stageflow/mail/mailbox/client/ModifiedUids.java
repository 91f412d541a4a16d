package io.stageflow.mail.mailbox.client;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StateQuery;
import java.util.function.LongConsumer;

/**
 * The UIDs of a folder that have arrived, changed their flags or been expunged since a mod-sequence.
 *
 * @param uids may include any other UIDs if the mod-sequence is below the folder's minimum
 * @param firstReply has a state up to which {@code uids} is complete
 */
public record ModifiedUids(SequenceSet uids, MailboxReply firstReply) {
    /**
     * Blocks and throws as the methods of {@code client} do. Its time follows the number of changes.
     *
     * @param reserveMemory gets an upper bound on the result's ranges, once the mailbox has answered
     */
    public static ModifiedUids readUids(
            MailboxClient client, int folderId, long changedSince, LongConsumer reserveMemory) {
        StateQuery.Builder query = StateQuery.newBuilder().setFolderId(folderId);
        query.getModificationsBuilder().setChangedSince(changedSince);
        MailboxReply firstReply = client.runQuery(query);
        FolderState state = firstReply.getState();
        if (changedSince >= state.getMinModSequence()) {
            reserveMemory.accept(Math.min(state.getHighestModSequence() - changedSince, state.getLastUid() / 2 + 1));
        }
        SequenceSet uids = new SequenceSet();
        for (MailboxReply reply = firstReply; ; reply = client.runQuery(query)) {
            if (changedSince < reply.getState().getMinModSequence()) {
                return new ModifiedUids(SequenceSets.createRange(1, Long.MAX_VALUE), firstReply);
            }
            uids.addAll(SequenceSet.fromDeltas(reply.getModifiedUidsList()));
            if (reply.getNextPageToken() == 0) {
                return new ModifiedUids(uids, firstReply);
            }
            query.getModificationsBuilder().setPageToken(reply.getNextPageToken());
        }
    }
}
