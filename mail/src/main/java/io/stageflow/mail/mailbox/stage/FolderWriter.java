package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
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
    private static final int EXPUNGED_BLOCK_SIZE = 4096;

    private static final long MAX_UID_VALIDITY = 0xffffffffL;

    /** A greater UIDVALIDITY would leave no room for loss generations. */
    private static final long MAX_ADOPTED_UID_VALIDITY = MAX_UID_VALIDITY - (1 << 27);

    private final KeyedState state;
    private final long epochSeconds;
    private final boolean isVersion1;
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
            assignUidValidity(0, 0);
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

    /**
     * Assigns a value above {@code previousValue}: {@code proposedValue} if possible, and otherwise the time, which
     * also exceeds the values of an earlier cluster or account.
     */
    void assignUidValidity(long previousValue, long proposedValue) {
        long value = canAdoptUidValidity(previousValue, proposedValue)
                ? proposedValue
                : Math.max(previousValue % MAX_UID_VALIDITY + 1, getClockUidValidity());
        setUidValidity(value);
    }

    private void setUidValidity(long value) {
        folder.setUidValidityOffset(folder.getUidValidityOffset() + value - getUidValidity());
        if (CommandConditions.isInEffect(state)) {
            folder.setUidValidityLeadSeconds(Math.max(0, value - getClockUidValidity()));
        }
    }

    private long getClockUidValidity() {
        return Math.max(epochSeconds, state.getLossEpochSeconds()) + state.getLossNumber();
    }

    static boolean canAdoptUidValidity(long previousValue, long proposedValue) {
        return proposedValue > previousValue && proposedValue <= MAX_ADOPTED_UID_VALIDITY;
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

    /** Adds a message that has a {@link MailboxLayout#DELIVERY} entry. */
    void countDelivery(StoredMessage message) {
        prepareLocalUid();
        updateTotals(message, 1);
        assignUid(message, uid -> messageTable.addDelivery(state, uid, message.getSequence()));
    }

    private long putAtNextUid(StoredMessage message) {
        return assignUid(message, uid -> putMessage(uid, message));
    }

    private long assignUid(StoredMessage message, LongConsumer storeMessage) {
        long uid = folder.getLastUid() + 1;
        folder.setLastUid(uid).setLastSequence(Math.max(folder.getLastSequence(), message.getSequence()));
        storeMessage.accept(uid);
        if (uid % FolderUids.BATCH_SIZE == 0) {
            saveLastBlocks();
        }
        return uid;
    }

    /** Precedes a message that is not imported. Under the source's UIDVALIDITY, it must not get a reserved UID. */
    private void prepareLocalUid() {
        skipReplayGap();
        if (folder.getLastSourceUid() < folder.getReservedSourceUid()) {
            replaceSourceUidValidity();
        }
    }

    private void skipReplayGap() {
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
    private StoredMessage emitMessage(MailboxCommand.Append append) {
        List<String> keywords = append.getFlags().getKeywordsList();
        // A message that must not be refused is stored without the keywords that have lost their bits.
        long keywordMask = isVersion1
                ? defineKeywords(keywords)
                : keywords.stream().mapToLong(this::defineKeyword).reduce(0, (left, right) -> left | right);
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

    /**
     * Adds the messages that earlier batches did not. An unused folder takes over the source's UIDVALIDITY, and gives
     * it up if another message has taken a UID that the source has used.
     *
     * @param startReplayCount the partition's replay count when this run of the import began
     */
    void importMessages(MailboxCommand.Import batch, long startReplayCount, MailboxReply.Builder reply) {
        long sourceValidity = batch.getSourceUidValidity();
        boolean hasImportRecords = ImportRecords.isInEffect(state);
        if (!hasImportRecords && hasOtherSourceUidValidity(batch)) {
            throw new MailboxException(MailboxReply.Status.UID_VALIDITY_CHANGED);
        }
        batch.getMessagesList()
                .forEach(append -> defineKeywords(append.getFlags().getKeywordsList()));
        selectImportedUidValidity(batch);
        if (hasImportRecords && (batch.getReservedSourceUid() != 0 || batch.getMessagesCount() > 0)) {
            reserveSourceUids(batch, startReplayCount);
        } else if (folder.getLastUid() == 0) {
            folder.setReplayCount(state.getReplayCount());
        }
        if (hasImportRecords) {
            ImportRecords.recordSourceName(folder, batch);
        }
        folder.setSourceUidValidity(sourceValidity);
        if (folder.getSourceId().isEmpty()) {
            folder.setSourceId(batch.getSourceId());
        }
        // The source has assigned the UIDs that continue its numbering, so only other messages need a replay's gap.
        if (isVersion1 || folder.getLastUid() > folder.getLastSourceUid()) {
            skipReplayGap();
        }
        // A replay has no order between writers. A message that follows its successors gets the next free UID.
        SequenceSet skippedUids = SequenceSet.fromDeltas(folder.getSkippedSourceUidsList());
        skippedUids.addRange(folder.getLastSourceUid() + 1, batch.getPreviousSourceUid() + 1);
        for (MailboxCommand.Append append : batch.getMessagesList()) {
            long sourceUid = append.getMessage().getUid();
            // A replay lacks the command that expunged the earlier message of a reappeared UID.
            boolean hasReappeared = hasImportRecords
                    && batch.getHasReappearedUids()
                    && (AbsentSourceUids.removeUid(state, folderId, sourceUid)
                            || startReplayCount != state.getReplayCount());
            if (sourceUid > folder.getLastSourceUid()) {
                recordSourceGap(batch, sourceUid);
                advanceSourceUid(sourceUid);
                skipUids(sourceUid - 1);
            } else if (hasReappeared || skippedUids.contains(sourceUid)) {
                skippedUids.removeRange(batch.getPreviousSourceUid() + 1, sourceUid + 1);
                skipReplayGap();
                replaceSourceUidValidity();
            } else {
                state.releaseBody(StoredMessages.getBodyReference(append.getMessage()));
                continue;
            }
            StoredMessage.Builder message = emitMessage(append).toBuilder();
            if (hasImportRecords && batch.getIsRestore()) {
                message.setSourceUid(append.getMessage().getSourceUid());
            }
            reply.addNewUids(putAtNextUid(message.build()));
            folder.setLastClaimedUid(folder.getLastUid());
        }
        folder.clearSkippedSourceUids().addAllSkippedSourceUids(skippedUids.toDeltas());
        if (batch.getLastSourceUid() > folder.getLastSourceUid()) {
            recordSourceGap(batch, batch.getLastSourceUid() + 1);
            advanceSourceUid(batch.getLastSourceUid());
            skipUids(batch.getLastSourceUid());
        }
    }

    /** Records that the source has no message between the previous one of {@code batch} and {@code endUid}. */
    private void recordSourceGap(MailboxCommand.Import batch, long endUid) {
        long startUid = Math.max(folder.getLastSourceUid(), batch.getPreviousSourceUid()) + 1;
        if (startUid < endUid && !batch.getIsRestore()) {
            AbsentSourceUids.addUids(state, folderId, SequenceSets.createRange(startUid, endUid));
        }
    }

    void replaceProgress(MailboxCommand.ProgressReplacement replacement) {
        ImportRecords.replaceProgress(state, folder, replacement);
        deleteEntries(MailboxLayout.ABSENT_SOURCE_UIDS);
        AbsentSourceUids.addUids(state, folderId, SequenceSet.fromDeltas(replacement.getAbsentSourceUidsList()));
    }

    /** An import can omit a replay's gap only for UIDs that it had reserved before that replay. */
    private void reserveSourceUids(MailboxCommand.Import batch, long startReplayCount) {
        boolean hasSourceUidValidity = getUidValidity() == batch.getSourceUidValidity();
        if (hasSourceUidValidity && folder.getLastUid() == 0 && folder.getSourceUidValidity() == 0) {
            folder.setReplayCount(Math.min(startReplayCount, state.getReplayCount()))
                    .setReservedSourceUid(batch.getReservedSourceUid());
        }
        long lastSafeUid =
                Math.max(folder.getLastSourceUid(), hasSourceUidValidity ? folder.getReservedSourceUid() : 0);
        if (batch.getMessagesList().stream()
                .anyMatch(append -> append.getMessage().getUid() > lastSafeUid)) {
            skipReplayGap();
        }
        if (countNewReplays() == 0) {
            folder.setReservedSourceUid(Math.max(folder.getReservedSourceUid(), batch.getReservedSourceUid()));
        }
    }

    private void selectImportedUidValidity(MailboxCommand.Import batch) {
        long sourceValue = batch.getSourceUidValidity();
        long previousValue = lacksUidValidity ? 0 : getUidValidity();
        if (batch.getRenewsUidValidity()) {
            if (getUidValidity() <= sourceValue) {
                assignUidValidity(sourceValue, 0);
            }
        } else if (folder.getLastUid() == 0 && (isVersion1 || canAdoptUidValidity(previousValue, sourceValue))) {
            setUidValidity(sourceValue);
        } else if (hasOtherSourceUidValidity(batch) && previousValue <= sourceValue) {
            // A rename has raised the source's value. Only a folder with the source's UIDs can adopt it.
            assignUidValidity(
                    previousValue == folder.getSourceUidValidity() ? previousValue : sourceValue, sourceValue);
        }
    }

    private boolean hasOtherSourceUidValidity(MailboxCommand.Import batch) {
        return folder.getSourceUidValidity() != 0 && folder.getSourceUidValidity() != batch.getSourceUidValidity();
    }

    private void advanceSourceUid(long sourceUid) {
        if (folder.getLastUid() > folder.getLastSourceUid()) {
            replaceSourceUidValidity();
        }
        folder.setLastSourceUid(sourceUid);
    }

    private void replaceSourceUidValidity() {
        if (getUidValidity() == folder.getSourceUidValidity()) {
            if (isVersion1) {
                setUidValidity(getUidValidity() + 1);
            } else {
                assignUidValidity(getUidValidity(), 0);
            }
        }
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
        }
        return changed;
    }

    void removeMessage(StoredMessage message) {
        subtractMessage(message);
        state.delete(messageTable.findEntryKey(message.getUid()));
        expungedUids.add(message.getUid());
    }

    void saveFolder() {
        flagIndex.saveBitmaps();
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
                MailboxLayout.SEQUENCES,
                MailboxLayout.SIZES);
    }

    private void deleteEntries(MailboxLayout... kinds) {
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
}
