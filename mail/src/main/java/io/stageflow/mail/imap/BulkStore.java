package io.stageflow.mail.imap;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.proto.BulkFlagChange;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A STORE of many messages, with commands that name ranges of UIDs and read no message record. */
record BulkStore(ImapConnection connection, SelectedFolder folder, boolean usesUids, boolean isSilent) {
    /** A command of this size occupies a replica for about 4 ms, like one that rewrites a batch of records. */
    private static final int MAX_MESSAGE_COUNT = 8192;

    /** Each replica stores the reply, and it fits the memory that a connection has without a reservation. */
    private static final int MAX_LISTED_MESSAGE_COUNT = 2048;

    private static final int MAX_RANGE_COUNT = 512;

    /** A folder has mod-sequences from the stage version that has these commands. */
    static boolean isApplicable(SelectedFolder folder, MailboxCommand.Builder command, SequenceSet uids) {
        return folder.state.getHighestModSequence() != 0
                && !command.hasUnchangedSince()
                && SequenceSets.countSequences(uids) > FolderUids.BATCH_SIZE;
    }

    /** {@code command} has the change of flags, and {@code uids} are in the session's view. */
    void storeFlags(MailboxCommand.Builder command, SequenceSet uids) throws IOException {
        BulkFlagChange.Listing listing = selectListing();
        int maxMessageCount = listing == BulkFlagChange.Listing.NONE ? MAX_MESSAGE_COUNT : MAX_LISTED_MESSAGE_COUNT;
        for (SequenceSet remainingUids = uids.copy(); !remainingUids.isEmpty(); ) {
            SequenceSet batch = FolderUids.selectPrefix(remainingUids, maxMessageCount, MAX_RANGE_COUNT);
            MailboxReply reply = folder.changeFlags(command.setBulk(
                    BulkFlagChange.newBuilder().addAllUids(batch.toDeltas()).setListing(listing)));
            new FlagFetch(connection, folder, listItems(folder.hasContestedMessages())).writeBatch(reply);
            long endUid = batch.getRange(batch.getRangeCount() - 1).end();
            remainingUids.removeRange(0, Math.min(endUid, reply.getFlagListing().getEndUid()));
        }
    }

    private BulkFlagChange.Listing selectListing() {
        if (!isSilent) {
            return BulkFlagChange.Listing.ALL;
        }
        return folder.modSequences.reportsModSequences() ? BulkFlagChange.Listing.CHANGED : BulkFlagChange.Listing.NONE;
    }

    /** A client that gets a MODSEQ without FLAGS derives them from its command, so it must know the previous ones. */
    private List<String> listItems(boolean isContested) {
        List<String> items = new ArrayList<>();
        if (usesUids || folder.modSequences.reportsModSequences()) {
            items.add("UID");
        }
        if (!isSilent || isContested) {
            items.add("FLAGS");
        }
        if (folder.modSequences.reportsModSequences()) {
            items.add("MODSEQ");
        }
        return items;
    }
}
