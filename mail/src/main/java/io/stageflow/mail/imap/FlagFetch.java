package io.stageflow.mail.imap;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.SystemFlag;
import io.stageflow.mail.proto.FlagListing;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StateQuery;
import io.stageflow.mail.proto.StoredMessage;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Answers a FETCH of only UID, FLAGS and MODSEQ from {@link FlagListing}s, which need no message records. */
final class FlagFetch {
    static final Set<String> ITEM_NAMES = Set.of("UID", "FLAGS", "MODSEQ");

    private static final int BATCH_SIZE = 8192;

    /** The estimated heap size of a message in a request and its reply. */
    private static final int MESSAGE_BYTES = 32;

    private static final int TEXT_BUFFER_LENGTH = 8192;

    private enum Item {
        UID,
        FLAGS,
        MODSEQ
    }

    /** Receives each message that still exists. {@code modSequence} is 0 unless the items include it. */
    private interface MessageVisitor {
        void visitMessage(long number, long uid, int flagMask, long keywordMask, long modSequence) throws IOException;
    }

    private final ImapConnection connection;
    private final SelectedFolder folder;
    private final List<Item> items;
    private final StringBuilder text = new StringBuilder();

    /** The formatted flags without keywords, by twice the flag mask, plus 1 for a recent message. */
    private final @Nullable String[] flagTexts = new String[2 << SystemFlag.values().length];

    private long visitedCount;
    private long maxModSequence;

    FlagFetch(ImapConnection connection, SelectedFolder folder, Collection<String> itemNames) {
        this.connection = connection;
        this.folder = folder;
        this.items = itemNames.stream().map(Item::valueOf).toList();
    }

    /** Returns the greatest mod-sequence of the messages with the sequence numbers {@code numbers}, or 0. */
    static long readMaxModSequence(ImapConnection connection, SelectedFolder folder, SequenceSet numbers)
            throws IOException {
        FlagFetch fetch = new FlagFetch(connection, folder, List.of("MODSEQ"));
        for (SequenceSet remaining = numbers.copy(); !remaining.isEmpty(); ) {
            fetch.visitBatch(fetch.readBatch(remaining), (_, _, _, _, _) -> {});
        }
        return fetch.maxModSequence;
    }

    /** Writes the messages with the sequence numbers {@code numbers}, and returns how many of them still existed. */
    long writeMessages(SequenceSet numbers) throws IOException {
        for (SequenceSet remaining = numbers.copy(); !remaining.isEmpty(); ) {
            writeBatch(readBatch(remaining));
        }
        return visitedCount;
    }

    /** Returns nothing, and writes no message, if the folder has changed since its last synchronization. */
    OptionalLong writeMessagesIfCurrent(SequenceSet numbers) throws IOException {
        SequenceSet remaining = numbers.copy();
        MailboxReply reply;
        try {
            reply = readBatch(remaining);
        } catch (MailboxException rejection) {
            throw SelectedFolder.createSelectionFailure(rejection);
        }
        if (!folder.isCurrent(reply)) {
            return OptionalLong.empty();
        }
        writeBatch(reply);
        return OptionalLong.of(writeMessages(remaining));
    }

    /** Removes the numbers that the reply covers from {@code remaining}. */
    private MailboxReply readBatch(SequenceSet remaining) throws IOException {
        // The sessions of an unavailable partition wait here, so they leave half of the pool to the others.
        int batchSize = connection.resources.isCommandMemoryScarce()
                ? SessionMemory.UNRESERVED_BYTES / MESSAGE_BYTES
                : BATCH_SIZE;
        SequenceSet numbers = FolderUids.selectPrefix(remaining, batchSize, batchSize);
        long messageCount = SequenceSets.countSequences(numbers);
        connection.reserveCommandMemory(Math.max(0, messageCount * MESSAGE_BYTES - SessionMemory.UNRESERVED_BYTES));
        SequenceSet uids = SequenceSets.computeDifference(folder.view.findUids(numbers), folder.unreportedExpunges);
        StateQuery.Builder query = folder.createQuery();
        query.getFlagListingBuilder()
                .addAllUids(uids.toDeltas())
                .setChangeNumber(folder.state.getChangeNumber())
                .setReplayCount(folder.replayCount)
                .setIncludesModSequences(items.contains(Item.MODSEQ));
        MailboxReply reply = folder.recordReply(folder.client.runQuery(query));
        long endUid = reply.getFlagListing().getEndUid();
        remaining.removeRange(
                1,
                endUid == Long.MAX_VALUE
                        ? numbers.getRange(numbers.getRangeCount() - 1).end()
                        : folder.view.findNumber(endUid));
        return reply;
    }

    private void visitBatch(MailboxReply reply, MessageVisitor visitor) throws IOException {
        FlagListing listing = reply.getFlagListing();
        int index = 0;
        long modSequence = 0;
        for (SequenceSet.Range range :
                SequenceSet.fromDeltas(listing.getUidsList()).listRanges()) {
            long number = folder.view.findNumber(range.start());
            for (long uid = range.start(); uid < range.end(); uid++, index++) {
                modSequence += listing.getModSequenceDeltasCount() == 0 ? 0 : listing.getModSequenceDeltas(index);
                maxModSequence = Math.max(maxModSequence, modSequence);
                long keywordMask = listing.getKeywordMasksCount() == 0 ? 0 : listing.getKeywordMasks(index);
                visitor.visitMessage(number++, uid, listing.getFlagMasks().byteAt(index), keywordMask, modSequence);
            }
        }
        visitedCount += index;
    }

    /** Writes the messages in the listing of {@code reply}. */
    void writeBatch(MailboxReply reply) throws IOException {
        visitBatch(reply, (number, uid, flagMask, keywordMask, modSequence) -> {
            text.append("* ").append(number).append(" FETCH (");
            for (Item item : items) {
                switch (item) {
                    case UID ->
                        text.append("UID ").append(folder.getClientUid(uid)).append(' ');
                    case FLAGS ->
                        text.append("FLAGS ")
                                .append(formatFlags(reply.getState(), uid, flagMask, keywordMask))
                                .append(' ');
                    case MODSEQ -> text.append("MODSEQ (").append(modSequence).append(") ");
                }
            }
            text.setLength(text.length() - 1);
            text.append(")\r\n");
            if (text.length() >= TEXT_BUFFER_LENGTH) {
                flushText();
            }
        });
        flushText();
        folder.modSequences.recordSentModSequence(maxModSequence);
    }

    private void flushText() throws IOException {
        connection.writeText(text.toString());
        text.setLength(0);
    }

    private String formatFlags(FolderState state, long uid, int flagMask, long keywordMask) {
        int index = 2 * flagMask + (folder.recentUids.contains(uid) ? 1 : 0);
        String flagText = keywordMask == 0 ? flagTexts[index] : null;
        if (flagText == null) {
            flagText = folder.formatFlags(
                    state,
                    StoredMessage.newBuilder()
                            .setUid(uid)
                            .setFlagMask(flagMask)
                            .setKeywordMask(keywordMask)
                            .build());
            if (keywordMask == 0) {
                flagTexts[index] = flagText;
            }
        }
        return flagText;
    }
}
