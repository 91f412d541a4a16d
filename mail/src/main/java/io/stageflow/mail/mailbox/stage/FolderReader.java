package io.stageflow.mail.mailbox.stage;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.Keywords;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.StoredMessages;
import io.stageflow.mail.mailbox.SystemFlag;
import io.stageflow.mail.proto.FolderCatalog;
import io.stageflow.mail.proto.FolderChange;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.SequenceBlock;
import io.stageflow.mail.proto.StateQuery;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.proto.UidRanges;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToLongFunction;

/** Reads one folder during one call of the stage. */
class FolderReader {
    /** A session that is further behind gets a snapshot. */
    static final int RETAINED_CHANGE_COUNT = 256;

    /** A range of expunged UIDs is stored in the block of its first UID. */
    static final int EXPUNGED_BLOCK_SIZE = 4096;

    private static final int MAX_BLOCKS_PER_REPLY = 1024;

    final int folderId;
    final FolderState.Builder folder;
    final MessageTable messageTable;
    final FolderUidValidity uidValidity;
    final ModSequenceTable modSequences;
    /** Whether the folder had no UIDVALIDITY before this call. */
    final boolean lacksUidValidity;

    private final KeyedView reader;

    FolderReader(KeyedView reader, int folderId, MailboxReply.Status statusIfAbsent) {
        byte[] value = reader.get(MailboxLayout.FOLDER.createKey(folderId, 0));
        if (value == null && !Folders.isPermanent(folderId)) {
            throw new MailboxException(statusIfAbsent);
        }
        this.reader = reader;
        this.folderId = folderId;
        this.lacksUidValidity = value == null && !isMailboxOfVersion1(reader, folderId);
        this.folder = Codec.decodeTrusted(FolderState::parseFrom, value).toBuilder();
        this.uidValidity = new FolderUidValidity(reader, folderId, folder);
        this.modSequences = new ModSequenceTable(reader, folderId, folder);
        this.messageTable = new MessageTable(reader, folderId, folder, modSequences);
        if (folder.getLastUid() + countNewReplays() * FolderUids.REPLAY_UID_GAP > FolderUids.MAX_SKIPPED_UID) {
            folder.setUidValidityOffset(folder.getUidValidityOffset() + countNewReplays())
                    .setReplayCount(reader.getReplayCount());
        }
    }

    /** In such a mailbox, clients may have seen the id of an unused INBOX or Junk as its UIDVALIDITY. */
    private static boolean isMailboxOfVersion1(KeyedView reader, int unusedFolderId) {
        FolderEntry otherFolder = unusedFolderId == Folders.INBOX.getFolderId() ? Folders.JUNK : Folders.INBOX;
        byte[] otherValue = reader.get(MailboxLayout.FOLDER.createKey(otherFolder.getFolderId(), 0));
        if (otherValue != null) {
            return !Codec.decodeTrusted(FolderState::parseFrom, otherValue).getHasTimedUidValidity();
        }
        FolderCatalog catalog = CatalogStore.readHeader(reader);
        return reader.getStageVersion() == 1 || (catalog.getCreatedCount() > 0 && !catalog.getHasTimedUidValidity());
    }

    final long countNewReplays() {
        return reader.getReplayCount() - folder.getReplayCount();
    }

    final void describeFolder(MailboxReply.Builder reply) {
        RecordedTransfers.requireNoTransfer(folder);
        reply.setState(folder.clone().clearDeliveries().clearLastModSequenceBlock())
                .setUidValidity(uidValidity.getValue())
                .setReplayCount(reader.getReplayCount());
    }

    final void readMessages(UidRanges uids, MailboxReply.Builder reply) {
        for (StoredMessage message : messageTable.readMessages(SequenceSet.fromDeltas(uids.getDeltasList()))) {
            StoredMessage.Builder record = message.toBuilder().setModSequence(modSequences.getValue(message.getUid()));
            reply.addMessages(uids.getIncludesHeaderExcerpts() ? record : record.clearHeaderExcerpt());
        }
    }

    /** Returns those of {@code uids} that have messages. None may exceed the folder's last UID. */
    final SequenceSet removeExpungedUids(SequenceSet uids) {
        if (uids.isEmpty()) {
            return uids;
        }
        // A range with a former message begins at most one batch before it.
        SequenceSet remainingUids =
                removeRangesFrom(Math.max(0, uids.getRange(0).start() - FolderUids.BATCH_SIZE), uids);
        // A range of skipped UIDs can begin anywhere. If it has any of the remaining UIDs, it has their first.
        return remainingUids.isEmpty()
                        || reader.get(messageTable.findEntryKey(
                                        remainingUids.getRange(0).start()))
                                != null
                ? remainingUids
                : removeRangesFrom(0, remainingUids);
    }

    /** Returns {@code uids} without at least the expunged ranges that begin at or after {@code startUid}. */
    private SequenceSet removeRangesFrom(long startUid, SequenceSet uids) {
        SequenceSet expungedUids = new SequenceSet();
        long startBlock = startUid / EXPUNGED_BLOCK_SIZE;
        long endBlock = uids.getRange(uids.getRangeCount() - 1).end() / EXPUNGED_BLOCK_SIZE + 1;
        MailboxLayout.EXPUNGED.scanEntries(reader, folderId, startBlock, endBlock, (_, value) -> {
            expungedUids.addAll(SequenceSet.fromDeltas(Codec.<FolderChange>decodeTrusted(FolderChange::parseFrom, value)
                    .getExpungedUidsList()));
            return true;
        });
        return SequenceSets.computeDifference(uids, expungedUids);
    }

    final void readSnapshot(MailboxReply.Builder reply) {
        reply.setIsSnapshot(true);
        if (folder.getMessageCount() < folder.getLastUid()) {
            readChangeEntries(MailboxLayout.EXPUNGED, 0, reply);
        }
    }

    final boolean isSnapshotWithin(long maxSizeBytes) {
        AtomicLong sizeBytes = new AtomicLong();
        if (folder.getMessageCount() < folder.getLastUid()) {
            MailboxLayout.EXPUNGED.scanEntries(
                    reader,
                    folderId,
                    0,
                    Long.MAX_VALUE,
                    (_, value) -> sizeBytes.addAndGet(value.length) <= maxSizeBytes);
        }
        return sizeBytes.get() <= maxSizeBytes;
    }

    final void readSelection(MailboxReply.Builder reply) {
        readSnapshot(reply);
        if (folder.getSeenCount() < folder.getMessageCount()) {
            reply.setFirstUnseenUid(FlagIndex.findFirstUnflagged(
                    reader, folderId, SystemFlag.SEEN, FolderUids.collectExpungedUids(reply.build())));
        }
    }

    final void readChanges(long changeNumber, MailboxReply.Builder reply) {
        if (folder.getChangeNumber() - changeNumber > RETAINED_CHANGE_COUNT) {
            readSnapshot(reply);
        } else if (folder.getChangeNumber() > changeNumber) {
            readChangeEntries(MailboxLayout.CHANGE, changeNumber + 1, reply);
        }
    }

    final void readFlagBitmaps(StateQuery.FlagRange range, MailboxReply.Builder reply) {
        long keywordMask = Keywords.findMask(folder, range.getKeyword());
        if (!range.hasKeyword() || keywordMask != 0) {
            int flagNumber = range.hasKeyword() ? Long.numberOfTrailingZeros(keywordMask) : range.getFlagNumber();
            FlagIndex.readBitmaps(reader, folderId, flagNumber, range.getFirstUid(), reply);
        }
    }

    /** Adds ascending blocks, starting with the one that contains {@code startUid}. */
    final void readSequenceBlocks(MailboxLayout kind, long startUid, MailboxReply.Builder reply) {
        kind.scanEntries(
                reader,
                folderId,
                startUid,
                Long.MAX_VALUE,
                (_, value) ->
                        reply.addSequenceBlocks(ByteString.copyFrom(value)).getSequenceBlocksCount()
                                < MAX_BLOCKS_PER_REPLY);
        if (reply.getSequenceBlocksCount() < MAX_BLOCKS_PER_REPLY && folder.getLastUid() % FolderUids.BATCH_SIZE != 0) {
            reply.addSequenceBlocks(
                    Objects.requireNonNull(buildLastBlocks().get(kind)).toByteString());
        }
    }

    /** Returns the block of the last UID for each kind that has blocks. */
    final Map<MailboxLayout, SequenceBlock> buildLastBlocks() {
        long firstUid = (folder.getLastUid() - 1) / FolderUids.BATCH_SIZE * FolderUids.BATCH_SIZE + 1;
        List<StoredMessage> messages =
                messageTable.readRecords(SequenceSets.createRange(firstUid, folder.getLastUid() + 1));
        SequenceBlock.Builder sequences = buildBlock(firstUid, messages, StoredMessage::getSequence);
        messages.forEach(message ->
                extendBounds(sequences.getReceivedEpochDaysBuilder(), StoredMessages.getReceivedEpochDay(message)));
        return new EnumMap<>(Map.of(
                MailboxLayout.SEQUENCES,
                sequences.build(),
                MailboxLayout.SIZES,
                buildBlock(firstUid, messages, StoredMessage::getSizeBytes).build()));
    }

    /** An expunged UID repeats the value of its predecessor. */
    private SequenceBlock.Builder buildBlock(
            long firstUid, List<StoredMessage> messages, ToLongFunction<StoredMessage> getValue) {
        SequenceBlock.Builder block = SequenceBlock.newBuilder()
                .setFirstUid(firstUid)
                .addAllSequenceDeltas(Collections.nCopies((int) (folder.getLastUid() - firstUid + 1), 0L));
        long previousValue = 0;
        for (StoredMessage message : messages) {
            long value = getValue.applyAsLong(message);
            block.setSequenceDeltas((int) (message.getUid() - firstUid), value - previousValue);
            previousValue = value;
        }
        return block;
    }

    private static void extendBounds(SequenceBlock.Bounds.Builder bounds, long value) {
        if (!bounds.hasMin()) {
            bounds.setMin(value).setMax(value);
        }
        bounds.setMin(Math.min(bounds.getMin(), value)).setMax(Math.max(bounds.getMax(), value));
    }

    private void readChangeEntries(MailboxLayout kind, long start, MailboxReply.Builder reply) {
        kind.scanEntries(reader, folderId, start, Long.MAX_VALUE, (_, value) -> {
            reply.addChanges(Codec.<FolderChange>decodeTrusted(FolderChange::parseFrom, value));
            return true;
        });
    }
}
