package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.mail.mailbox.FolderGuid;
import io.stageflow.mail.mailbox.ImportProgresses;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.FolderStateOrBuilder;
import io.stageflow.mail.proto.ImportProgress;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import java.util.ArrayList;
import java.util.List;

/**
 * Records which source each folder was imported or restored from, and how far. The record of a deleted folder stays, so
 * that a repeated import adds none of its messages again.
 */
final class ImportRecords {
    private static final int FIRST_STAGE_VERSION = 3;

    private ImportRecords() {}

    static boolean isInEffect(KeyedView state) {
        return state.getStageVersion() >= FIRST_STAGE_VERSION;
    }

    /** Whether {@code batch} belongs to another source than the folder's progress, or to a restore that has ended. */
    static boolean hasOtherSource(FolderStateOrBuilder folder, MailboxCommand.Import batch) {
        boolean hasSameGuid =
                !batch.getSourceGuid().isEmpty() && batch.getSourceGuid().equals(folder.getSourceGuid());
        return (folder.getSourceUidValidity() != 0
                        && folder.getSourceUidValidity() != batch.getSourceUidValidity()
                        && !hasSameGuid
                        && !ImportProgresses.isEmptyImport(ImportProgresses.getProgress(folder), batch.getSourceName()))
                || (!folder.getSourceId().isEmpty() && !folder.getSourceId().equals(batch.getSourceId()))
                || (batch.getIsRestore() && !folder.getRestoredSourceName().isEmpty());
    }

    /** A restore that an earlier version began gets no name, because its messages have the wrong source UIDs. */
    static void recordSourceName(FolderState.Builder folder, MailboxCommand.Import batch) {
        if (!batch.getSourceName().isEmpty() && (!batch.getIsRestore() || folder.getSourceUidValidity() == 0)) {
            folder.setSourceName(batch.getSourceName());
        }
        if (!batch.getSourceGuid().isEmpty()) {
            folder.setSourceGuid(batch.getSourceGuid());
        }
    }

    static void replaceProgress(
            KeyedView state, FolderState.Builder folder, MailboxCommand.ProgressReplacement replacement) {
        requireInEffect(state);
        if (!ImportProgresses.getProgress(folder).equals(replacement.getExpected())) {
            throw new MailboxException(MailboxReply.Status.PREVIOUS_MESSAGE_MISSING);
        }
        ImportProgress progress = replacement.getProgress();
        folder.setSourceName(progress.getSourceName())
                .setSourceId(progress.getSourceId())
                .setSourceGuid(progress.getSourceGuid())
                .setSourceUidValidity(progress.getSourceUidValidity())
                .setLastSourceUid(progress.getLastSourceUid())
                .clearSkippedSourceUids()
                .clearReservedSourceUid()
                .setRestoredSourceName(replacement.getRestoredSourceName());
        if (!replacement.getGuid().isEmpty()) {
            folder.setGuid(replacement.getGuid()).setGuidUidValidity(replacement.getGuidUidValidity());
        }
    }

    static void recordDeletion(
            KeyedState state, FolderStateOrBuilder folder, String folderName, List<Long> absentUidDeltas) {
        if (isInEffect(state) && folder.getSourceUidValidity() != 0) {
            ImportProgress progress = ImportProgresses.getProgress(folder).toBuilder()
                    .addAllAbsentSourceUids(ImportProgresses.truncateDeltas(absentUidDeltas))
                    .build();
            // Earlier versions recorded no name.
            setDeletedImport(
                    state,
                    progress.getSourceName().isEmpty()
                            ? progress.toBuilder().setSourceName(folderName).build()
                            : progress);
        }
    }

    static void setDeletedImport(KeyedState state, ImportProgress progress) {
        requireInEffect(state);
        String name = progress.getSourceName();
        if (progress.getSourceUidValidity() == 0) {
            List<String> keyNames = new ArrayList<>();
            MailboxLayout.DELETED_IMPORT.scanNames(state, name, name + '\1', (keyName, _) -> keyNames.add(keyName));
            keyNames.forEach(keyName -> state.delete(MailboxLayout.DELETED_IMPORT.createNameKey(keyName)));
        } else {
            // Several sources can have had one name. The GUID of an export outlasts its UIDVALIDITY.
            String origin = progress.getSourceId()
                    + '/'
                    + (progress.getSourceGuid().isEmpty()
                            ? Long.toString(progress.getSourceUidValidity())
                            : progress.getSourceGuid());
            byte[] entryKey = MailboxLayout.DELETED_IMPORT.createNameKey(name + '\0' + FolderGuid.hashText(origin));
            state.put(entryKey, progress.toByteArray());
        }
    }

    static List<ImportProgress> listDeletedImports(KeyedView state) {
        List<ImportProgress> records = new ArrayList<>();
        // Names are printable ASCII.
        MailboxLayout.DELETED_IMPORT.scanNames(
                state, "", "\u007f", (_, value) -> records.add(Codec.decodeTrusted(ImportProgress::parseFrom, value)));
        return records;
    }

    private static void requireInEffect(KeyedView state) {
        if (!isInEffect(state)) {
            throw new MailboxException(MailboxReply.Status.UNSUPPORTED);
        }
    }
}
