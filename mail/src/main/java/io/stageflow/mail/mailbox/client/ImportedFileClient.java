package io.stageflow.mail.mailbox.client;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.proto.ImportedFiles;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StateQuery;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Optional;
import java.util.function.LongUnaryOperator;

/** Reads and changes the record of the files that were imported from one folder of a Maildir. The methods block. */
public record ImportedFileClient(MailboxClient client, long originId) {
    /** Deletes a bounded part of the records of all folders. Returns whether none is left. */
    public static boolean eraseNextPart(MailboxClient client) {
        return !new ImportedFileClient(client, 0).isSupported()
                || !client.executeCommand(MailboxCommand.newBuilder().setClearImportedFiles(true))
                        .getIsIncomplete();
    }

    /** Whether the partition has stage version 4. Otherwise the record is empty and cannot be changed. */
    public boolean isSupported() {
        return readPage(Long.MAX_VALUE - 1).isPresent();
    }

    /** Returns the file ids by source UID. The default value is 0. */
    public Long2LongMap readFileIds() {
        Long2LongMap fileIds = new Long2LongOpenHashMap();
        for (long firstUid = 1; ; ) {
            ImportedFiles page = readPage(firstUid).orElse(ImportedFiles.getDefaultInstance());
            if (page.getSourceUidsCount() == 0) {
                return fileIds;
            }
            for (int index = 0; index < page.getSourceUidsCount(); index++) {
                fileIds.put(page.getSourceUids(index), page.getFileIds(index));
            }
            firstUid = page.getSourceUidsList().getLast() + 1;
        }
    }

    /** A file id of 0 deletes the entry. */
    public void setFileIds(SequenceSet sourceUids, LongUnaryOperator getFileId) {
        FolderUids.splitBatches(sourceUids).forEach(batch -> {
            ImportedFiles.Builder files = ImportedFiles.newBuilder().setOriginId(originId);
            batch.forEach(uid -> files.addSourceUids(uid).addFileIds(getFileId.applyAsLong(uid)));
            client.executeCommand(MailboxCommand.newBuilder().setSetImportedFiles(files));
        });
    }

    private Optional<ImportedFiles> readPage(long firstUid) {
        return client.sendQueryIfSupported(StateQuery.newBuilder()
                        .setFolderId(Folders.INBOX.getFolderId())
                        .setImportedFiles(
                                ImportedFiles.newBuilder().setOriginId(originId).addSourceUids(firstUid)))
                .map(MailboxReply::getImportedFiles);
    }
}
