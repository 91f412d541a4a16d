package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.MailboxVersions;
import io.stageflow.mail.mailbox.StoredMessages;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StoredMessage;
import java.util.List;

/** Applies a batch of an import or a restore to one folder. The caller saves the writer. */
final class FolderImporter {
    private final KeyedState state;
    private final FolderWriter writer;
    private final FolderState.Builder folder;
    private final FolderUidValidity uidValidity;

    FolderImporter(KeyedState state, FolderWriter writer) {
        this.state = state;
        this.writer = writer;
        this.folder = writer.folder;
        this.uidValidity = writer.uidValidity;
    }

    /**
     * Applies the import of {@code command}, which an earlier state of the partition may have confirmed if
     * {@code isReplayed}.
     */
    void applyBatch(MailboxCommand command, boolean isReplayed, MailboxReply.Builder reply) {
        MailboxCommand.Import batch = command.getImportMessages();
        // A batch without messages is not replayed, so a loss could take its time back.
        if (batch.getMessagesCount() > 0 || batch.getSourceUidValidity() != folder.getSourceUidValidity()) {
            writer.modSequences.raiseToClock(writer.epochSeconds);
        }
        if (ImportRecords.isInEffect(state) && ImportRecords.hasOtherSource(folder, batch)) {
            if (!isReplayed) {
                throw new MailboxException(MailboxReply.Status.UID_VALIDITY_CHANGED);
            }
            // A replay lacks the commands that replaced the folder's progress between two sources.
            for (MailboxCommand.Append append : batch.getMessagesList()) {
                writer.appendMessage(append.toBuilder()
                        .setMessage(append.getMessage().toBuilder().clearUid())
                        .build());
            }
        } else if (!isReplayed && batch.getPreviousSourceUid() > folder.getLastSourceUid()) {
            throw new MailboxException(MailboxReply.Status.PREVIOUS_MESSAGE_MISSING);
        } else {
            importMessages(batch, command.getReplayCount(), reply);
        }
    }

    /**
     * Adds the messages that earlier batches did not. An unused folder takes over the source's UIDVALIDITY, and gives
     * it up if another message has taken a UID that the source has used.
     *
     * @param startReplayCount the partition's replay count when this run of the import began
     */
    private void importMessages(MailboxCommand.Import batch, long startReplayCount, MailboxReply.Builder reply) {
        long sourceValidity = batch.getSourceUidValidity();
        boolean hasImportRecords = ImportRecords.isInEffect(state);
        if (!hasImportRecords && hasOtherSourceUidValidity(batch)) {
            throw new MailboxException(MailboxReply.Status.UID_VALIDITY_CHANGED);
        }
        batch.getMessagesList()
                .forEach(append -> writer.defineKeywords(append.getFlags().getKeywordsList()));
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
        if (writer.isVersion1 || folder.getLastUid() > folder.getLastSourceUid()) {
            writer.skipReplayGap();
        }
        // A replay has no order between writers. A message that follows its successors gets the next free UID.
        SequenceSet skippedUids = SequenceSet.fromDeltas(folder.getSkippedSourceUidsList());
        skippedUids.addRange(folder.getLastSourceUid() + 1, batch.getPreviousSourceUid() + 1);
        for (MailboxCommand.Append append : batch.getMessagesList()) {
            long sourceUid = append.getMessage().getUid();
            boolean hasFileId = append.getFileId() != 0 && MailboxVersions.hasVersion4(state);
            boolean isNewFile = hasFileId
                    && (sourceUid > folder.getLastSourceUid()
                            || batch.getHasReappearedUids()
                            || skippedUids.contains(sourceUid))
                    && ImportedFileTable.setFile(state, batch.getOriginId(), sourceUid, append.getFileId());
            // A replay lacks the command that expunged the earlier message of a reappeared UID.
            boolean hasReappeared = hasImportRecords
                    && batch.getHasReappearedUids()
                    && ((hasFileId ? isNewFile : AbsentSourceUids.removeUid(state, writer.folderId, sourceUid))
                            || startReplayCount != state.getReplayCount());
            if (sourceUid > folder.getLastSourceUid()) {
                recordSourceGap(batch, sourceUid);
                advanceSourceUid(sourceUid);
                skipSourceUids(sourceUid - 1);
            } else if (hasReappeared || skippedUids.contains(sourceUid)) {
                skippedUids.removeRange(batch.getPreviousSourceUid() + 1, sourceUid + 1);
                writer.skipReplayGap();
                uidValidity.replaceSourceValue(writer.epochSeconds);
            } else {
                state.releaseBody(StoredMessages.getBodyReference(append.getMessage()));
                continue;
            }
            StoredMessage.Builder message = writer.emitMessage(append).toBuilder();
            if (hasImportRecords && batch.getIsRestore()) {
                message.setSourceUid(append.getMessage().getSourceUid());
            }
            reply.addNewUids(writer.putAtNextUid(message.build()));
            folder.setLastClaimedUid(folder.getLastUid());
        }
        folder.clearSkippedSourceUids().addAllSkippedSourceUids(skippedUids.toDeltas());
        if (batch.getLastSourceUid() > folder.getLastSourceUid()) {
            recordSourceGap(batch, batch.getLastSourceUid() + 1);
            advanceSourceUid(batch.getLastSourceUid());
            skipSourceUids(batch.getLastSourceUid());
        }
    }

    private void skipSourceUids(long lastUid) {
        if (lastUid > folder.getLastUid()) {
            writer.modSequences.markAllModified();
        }
        writer.skipUids(lastUid);
    }

    void detachMessages(List<StoredMessage> messages) {
        CommandConditions.requireVersion4(state);
        for (StoredMessage message : messages) {
            state.put(
                    writer.messageTable.findEntryKey(message.getUid()),
                    message.toBuilder().clearUid().clearSourceUid().build().toByteArray());
        }
    }

    void replaceProgress(MailboxCommand.ProgressReplacement replacement) {
        ImportRecords.replaceProgress(state, folder, replacement);
        writer.deleteEntries(MailboxLayout.ABSENT_SOURCE_UIDS);
        AbsentSourceUids.addUids(state, writer.folderId, SequenceSet.fromDeltas(replacement.getAbsentSourceUidsList()));
    }

    /** Records that the source has no message between the previous one of {@code batch} and {@code endUid}. */
    private void recordSourceGap(MailboxCommand.Import batch, long endUid) {
        long startUid = Math.max(folder.getLastSourceUid(), batch.getPreviousSourceUid()) + 1;
        if (startUid < endUid && !batch.getIsRestore()) {
            AbsentSourceUids.addUids(state, writer.folderId, SequenceSets.createRange(startUid, endUid));
        }
    }

    /** An import can omit a replay's gap only for UIDs that it had reserved before that replay. */
    private void reserveSourceUids(MailboxCommand.Import batch, long startReplayCount) {
        boolean hasSourceUidValidity = uidValidity.getValue() == batch.getSourceUidValidity();
        if (hasSourceUidValidity && folder.getLastUid() == 0 && folder.getSourceUidValidity() == 0) {
            folder.setReplayCount(Math.min(startReplayCount, state.getReplayCount()))
                    .setReservedSourceUid(batch.getReservedSourceUid());
        }
        long lastSafeUid =
                Math.max(folder.getLastSourceUid(), hasSourceUidValidity ? folder.getReservedSourceUid() : 0);
        if (batch.getMessagesList().stream()
                .anyMatch(append -> append.getMessage().getUid() > lastSafeUid)) {
            writer.skipReplayGap();
        }
        if (writer.countNewReplays() == 0) {
            folder.setReservedSourceUid(Math.max(folder.getReservedSourceUid(), batch.getReservedSourceUid()));
        }
    }

    private void selectImportedUidValidity(MailboxCommand.Import batch) {
        long sourceValue = batch.getSourceUidValidity();
        long previousValue = writer.lacksUidValidity ? 0 : uidValidity.getValue();
        if (batch.getRenewsUidValidity()) {
            if (uidValidity.getValue() <= sourceValue) {
                uidValidity.assignValue(sourceValue, 0, writer.epochSeconds);
            }
        } else if (folder.getLastUid() == 0
                && (writer.isVersion1 || FolderUidValidity.canAdoptValue(previousValue, sourceValue))) {
            uidValidity.setValue(sourceValue, writer.epochSeconds);
        } else if (hasOtherSourceUidValidity(batch) && previousValue <= sourceValue) {
            // A rename has raised the source's value. Only a folder with the source's UIDs can adopt it.
            uidValidity.assignValue(
                    previousValue == folder.getSourceUidValidity() ? previousValue : sourceValue,
                    sourceValue,
                    writer.epochSeconds);
        }
    }

    private boolean hasOtherSourceUidValidity(MailboxCommand.Import batch) {
        return folder.getSourceUidValidity() != 0 && folder.getSourceUidValidity() != batch.getSourceUidValidity();
    }

    private void advanceSourceUid(long sourceUid) {
        if (folder.getLastUid() > folder.getLastSourceUid()) {
            uidValidity.replaceSourceValue(writer.epochSeconds);
        }
        folder.setLastSourceUid(sourceUid);
    }
}
