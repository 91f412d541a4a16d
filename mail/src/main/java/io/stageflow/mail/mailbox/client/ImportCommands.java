package io.stageflow.mail.mailbox.client;

import io.stageflow.mail.mailbox.ImportProgresses;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.ImportProgress;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.StateQuery;

/** Builds the commands and queries about the progress of imports. */
public final class ImportCommands {

    private ImportCommands() {}

    /** Returns the command that gives a folder with the state {@code expected} another progress. */
    public static MailboxCommand.Builder createReplacement(
            int folderId, FolderState expected, ImportProgress progress) {
        return MailboxCommand.newBuilder()
                .setFolderId(folderId)
                .setReplaceProgress(MailboxCommand.ProgressReplacement.newBuilder()
                        .setExpected(ImportProgresses.getProgress(expected))
                        .setProgress(progress));
    }

    /** Returns the query for the catalog and the progress of deleted folders. */
    public static StateQuery.Builder createCatalogQuery() {
        return StateQuery.newBuilder().setCatalog(true).setIncludesDeletedImports(true);
    }
}
