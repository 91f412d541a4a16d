package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.Keywords;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.StoredMessages;
import io.stageflow.mail.mailbox.SystemFlag;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.FolderChange;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.search.IndexOutputs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/** Changes one folder during one call of the stage, which ends with {@link #saveFolder}. */
final class FolderWriter extends FolderReader {
    private final KeyedState state;
    final long epochSeconds;
    final boolean isVersion1;
    private final FlagIndex flagIndex;
    private final SequenceSet flaggedUids = new SequenceSet();
    private final SequenceSet expungedUids = new SequenceSet();

    /** The keywords that this call has defined, or found on a message. */
    private long usedKeywordMask;

    /** {@code epochSeconds} is the time of the command or delivery. */
    FolderWriter(KeyedState state, int folderId, MailboxReply.Status statusIfAbsent, long epochSeconds) {
        super(state, folderId, statusIfAbsent);
        this.state = state;
        this.epochSeconds = epochSeconds;
        isVersion1 = state.getStageVersion() == 1;
        flagIndex = new FlagIndex(state, folderId);
        if (lacksUidValidity) {
            folder.setHasTimedUidValidity(true);
            uidValidity.assignValue(0, 0, epochSeconds);
        }
    }

    /** Like the constructor, but the folder includes its latest deliveries. */
    static FolderWriter openFolder(
            KeyedState state, int folderId, MailboxReply.Status statusIfAbsent, long epochSeconds) {
        Deliveries.countDeliveries(state, folderId);
        return new FolderWriter(state, folderId, statusIfAbsent, epochSeconds);
    }

    /** Returns the writer of the folder that this call copies messages to. */
    FolderWriter openTarget(int targetId) {
        return targetId == folderId
                ? this
                : openFolder(state, targetId, MailboxReply.Status.NO_SUCH_TARGET, epochSeconds);
    }

    /** Returns the mask of {@code keywords}. It writes nothing, so a command calls it before its first change. */
    long defineKeywords(List<String> keywords) {
        long mask = 0;
        for (String keyword : keywords) {
            long keywordMask = defineKeyword(keyword);
            if (keywordMask == 0) {
                throw new MailboxException(MailboxReply.Status.LIMIT_EXCEEDED);
            }
            mask |= keywordMask;
        }
        return mask;
    }

    /** Returns the mask of those {@code keywords} for which the folder has room. */
    long defineFittingKeywords(List<String> keywords) {
        return keywords.stream().mapToLong(this::defineKeyword).reduce(0, (left, right) -> left | right);
    }

    /** Returns the bit of {@code keyword}, or 0 if all bits belong to other keywords that are in use. */
    private long defineKeyword(String keyword) {
        long mask = Keywords.findMask(folder, keyword);
        if (mask == 0 && folder.getKeywordsCount() < Keywords.MAX_COUNT) {
            mask = 1L << folder.getKeywordsCount();
            folder.addKeywords(keyword);
        }
        while (mask == 0 && usedKeywordMask != -1 && !isVersion1) {
            int index = Long.numberOfTrailingZeros(~usedKeywordMask);
            usedKeywordMask |= 1L << index;
            if (!flagIndex.wasFlagUsed(index)) {
                mask = 1L << index;
                folder.setKeywords(index, keyword);
            }
        }
        usedKeywordMask |= mask;
        return mask;
    }

    /** Adds a message without a UID, and returns the UID. */
    long addMessage(StoredMessage message) {
        prepareLocalUid();
        return putAtNextUid(message);
    }

    /** Adds a message that the server has put into this folder. */
    void deliverMessage(StoredMessage message) {
        addMessage(message);
        MailboxChanges.recordDelivery(state, folderId, message);
    }

    /** Adds a message that has a {@link MailboxLayout#DELIVERY} entry. */
    void countDelivery(StoredMessage message) {
        prepareLocalUid();
        updateTotals(message, 1);
        assignUid(message, uid -> messageTable.addDelivery(state, uid, message.getSequence()));
    }

    long putAtNextUid(StoredMessage message) {
        return assignUid(message, uid -> putMessage(uid, message));
    }

    private long assignUid(StoredMessage message, LongConsumer storeMessage) {
        long uid = folder.getLastUid() + 1;
        folder.setLastUid(uid).setLastSequence(Math.max(folder.getLastSequence(), message.getSequence()));
        storeMessage.accept(uid);
        modSequences.assignNextValue(uid);
        if (uid % FolderUids.BATCH_SIZE == 0) {
            saveLastBlocks();
        }
        return uid;
    }

    /** Precedes a message that is not imported. Under the source's UIDVALIDITY, it must not get a reserved UID. */
    private void prepareLocalUid() {
        skipReplayGap();
        if (folder.getLastSourceUid() < folder.getReservedSourceUid()) {
            uidValidity.replaceSourceValue(epochSeconds);
        }
    }

    void skipReplayGap() {
        long gap = countNewReplays() * FolderUids.REPLAY_UID_GAP;
        if (gap > 0) {
            skipUids(folder.getLastUid() + gap);
            deleteEntries(MailboxLayout.CHANGE);
            // A session may have seen lost change numbers too. After this gap it gets a snapshot.
            folder.setChangeNumber(folder.getChangeNumber() + gap).setReplayCount(state.getReplayCount());
        }
    }

    /** Marks the unassigned UIDs up to {@code uid} as expunged. */
    void skipUids(long uid) {
        long blockEnd = Math.ceilDiv(folder.getLastUid(), FolderUids.BATCH_SIZE) * FolderUids.BATCH_SIZE;
        expungedUids.addRange(folder.getLastUid() + 1, uid + 1);
        if (folder.getLastUid() < blockEnd && blockEnd <= uid) {
            folder.setLastUid(blockEnd);
            saveLastBlocks();
        }
        folder.setLastUid(Math.max(folder.getLastUid(), uid));
    }

    private void saveLastBlocks() {
        buildLastBlocks()
                .forEach(
                        (kind, block) -> state.put(kind.createKey(folderId, folder.getLastUid()), block.toByteArray()));
    }

    /** Stores a new message and returns its UID. */
    long appendMessage(MailboxCommand.Append append) {
        return addMessage(emitMessage(append));
    }

    /** Emits the output of a new message, and returns its stored form. */
    StoredMessage emitMessage(MailboxCommand.Append append) {
        List<String> keywords = append.getFlags().getKeywordsList();
        // A message that must not be refused is stored without the keywords that have lost their bits.
        long keywordMask = isVersion1 ? defineKeywords(keywords) : defineFittingKeywords(keywords);
        return append.getMessage().toBuilder()
                .clearUid()
                .setSourceUid(isVersion1 ? 0 : append.getMessage().getUid())
                .setSequence(state.emitOutput(
                        IndexOutputs.encodeStored(Delivery.getDefaultInstance()),
                        StoredMessages.getBodyReference(append.getMessage())))
                .setFlagMask(append.getFlags().getFlagMask())
                .setKeywordMask(keywordMask)
                .build();
    }

    StoredMessage setFlags(StoredMessage message, int flagMask, long keywordMask, boolean isFromImport) {
        StoredMessage changed = message.toBuilder()
                .setFlagMask(flagMask)
                .setKeywordMask(keywordMask)
                .build();
        if (flagMask != message.getFlagMask() || keywordMask != message.getKeywordMask()) {
            subtractMessage(message);
            StoredMessage.Builder stored = changed.toBuilder().clearUid();
            if (!isVersion1) {
                folder.setLastFlagChangeNumber(folder.getChangeNumber() + 1);
                stored.setChangeNumber(folder.getLastFlagChangeNumber());
            }
            putMessage(message.getUid(), (isFromImport ? stored : stored.clearSourceUid()).build());
            flaggedUids.add(message.getUid());
            modSequences.assignNextValue(message.getUid());
        }
        return changed;
    }

    /** Like {@link #setFlags} for a client's change to other flags, but it leaves the record outdated. */
    void overrideFlags(long uid, int oldFlagMask, long oldKeywordMask, int flagMask, long keywordMask) {
        flagIndex.assignBits(uid, oldFlagMask & ~flagMask, oldKeywordMask & ~keywordMask, false);
        flagIndex.assignBits(uid, flagMask & ~oldFlagMask, keywordMask & ~oldKeywordMask, true);
        int seenDifference = Integer.signum((flagMask & SystemFlag.SEEN.mask) - (oldFlagMask & SystemFlag.SEEN.mask));
        folder.setSeenCount(folder.getSeenCount() + seenDifference)
                .setLastFlagChangeNumber(folder.getChangeNumber() + 1);
        flaggedUids.add(uid);
        modSequences.overrideFlags(uid, flagMask, keywordMask, folder.getLastFlagChangeNumber());
    }

    void removeMessage(StoredMessage message) {
        subtractMessage(message);
        state.delete(messageTable.findEntryKey(message.getUid()));
        expungedUids.add(message.getUid());
        modSequences.assignNextValue(message.getUid());
    }

    void saveFolder() {
        flagIndex.saveBitmaps();
        modSequences.saveBlocks(state);
        if (!flaggedUids.isEmpty() || !expungedUids.isEmpty()) {
            saveChange();
        }
        state.put(MailboxLayout.FOLDER.createKey(folderId, 0), folder.build().toByteArray());
    }

    void deleteFolder() {
        if (folder.getMessageCount() > 0) {
            throw new MailboxException(MailboxReply.Status.FOLDER_NOT_EMPTY);
        }
        deleteEntries(
                MailboxLayout.FOLDER,
                MailboxLayout.ABSENT_SOURCE_UIDS,
                MailboxLayout.EXPUNGED,
                MailboxLayout.CHANGE,
                MailboxLayout.MOD_SEQUENCE_BLOCK,
                MailboxLayout.MOD_SEQUENCE_INDEX,
                MailboxLayout.SEQUENCES,
                MailboxLayout.SIZES);
    }

    void deleteEntries(MailboxLayout... kinds) {
        List<byte[]> entryKeys = new ArrayList<>();
        for (MailboxLayout kind : kinds) {
            kind.scanEntries(state, folderId, 0, Long.MAX_VALUE, (entryKey, _) -> entryKeys.add(entryKey));
        }
        entryKeys.forEach(state::delete);
    }

    private void saveChange() {
        long changeNumber = folder.getChangeNumber() + 1;
        folder.setChangeNumber(changeNumber);
        state.put(
                MailboxLayout.CHANGE.createKey(folderId, changeNumber),
                FolderChange.newBuilder()
                        .addAllFlaggedUids(flaggedUids.toDeltas())
                        .addAllExpungedUids(expungedUids.toDeltas())
                        .build()
                        .toByteArray());
        if (changeNumber > RETAINED_CHANGE_COUNT) {
            state.delete(MailboxLayout.CHANGE.createKey(folderId, changeNumber - RETAINED_CHANGE_COUNT));
        }
        Map<Long, SequenceSet> blocks = new TreeMap<>();
        for (SequenceSet.Range range : expungedUids.listRanges()) {
            blocks.computeIfAbsent(
                            range.start() / EXPUNGED_BLOCK_SIZE,
                            block -> SequenceSet.fromDeltas(Codec.decodeTrusted(
                                            FolderChange::parseFrom,
                                            state.get(MailboxLayout.EXPUNGED.createKey(folderId, block)))
                                    .getExpungedUidsList()))
                    .addRange(range.start(), range.end());
        }
        blocks.forEach((block, uids) -> state.put(
                MailboxLayout.EXPUNGED.createKey(folderId, block),
                FolderChange.newBuilder()
                        .addAllExpungedUids(uids.toDeltas())
                        .build()
                        .toByteArray()));
    }

    private void putMessage(long uid, StoredMessage message) {
        state.put(messageTable.findEntryKey(uid), message.toByteArray());

        flagIndex.assignBits(uid, message, true);
        updateTotals(message, 1);
    }

    private void subtractMessage(StoredMessage message) {

        flagIndex.assignBits(message.getUid(), message, false);
        updateTotals(message, -1);
    }

    private void updateTotals(StoredMessage message, int sign) {
        folder.setMessageCount(folder.getMessageCount() + sign)
                .setSeenCount(folder.getSeenCount() + (SystemFlag.SEEN.isSetOn(message) ? sign : 0))
                .setSizeBytes(folder.getSizeBytes() + sign * message.getSizeBytes());
    }

    /** Makes all unclaimed UIDs recent for the sender of the command. */
    void claimRecentUids(MailboxReply.Builder reply) {
        if (folder.getLastClaimedUid() < folder.getLastUid()) {
            reply.setFirstClaimedUid(folder.getLastClaimedUid() + 1);
            folder.setLastClaimedUid(folder.getLastUid());
        }
    }
}
