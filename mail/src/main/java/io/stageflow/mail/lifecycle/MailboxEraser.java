package io.stageflow.mail.lifecycle;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.client.FilterClient;
import io.stageflow.mail.mailbox.client.ImportCommands;
import io.stageflow.mail.mailbox.client.ImportedFileClient;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.proto.FolderCatalog;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.ImportProgress;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import java.util.ArrayList;
import java.util.List;

/** Empties mailboxes. Their UID counters stay, so no UID is used again (I15). A later import or restore starts anew. */
public record MailboxEraser(MailboxInventory inventory) {
    private static final int MAX_BATCH_COUNT = 64;

    /** Erases a bounded part of the mailbox, and returns whether nothing was left to erase. Blocks. */
    public boolean eraseNextPart(String mailbox) {
        try {
            return eraseNextPart(inventory.createClient(mailbox));
        } catch (MailboxException rejection) {
            return switch (rejection.getStatus()) {
                // A client or an import has changed the mailbox meanwhile.
                case NO_SUCH_FOLDER, FOLDER_RENAMED, FOLDER_NOT_EMPTY, PREVIOUS_MESSAGE_MISSING -> false;
                case UNSUPPORTED ->
                    throw new IllegalArgumentException(
                            "The mail is erased, but a later import or restore would omit it. Run the command again once all nodes are upgraded.",
                            rejection);
                default -> throw rejection;
            };
        }
    }

    private static boolean eraseNextPart(MailboxClient client) {
        // A script could create the folders again.
        if (!new FilterClient(client).eraseNextPart()) {
            return false;
        }
        MailboxReply listing = client.runQuery(ImportCommands.createCatalogQuery());
        FolderCatalog catalog = listing.getCatalog();
        for (FolderEntry folder : Folders.listFolders(catalog)) {
            SequenceSet uids = new SequenceSet();
            FolderUids.splitBatches(client.readUids(folder.getFolderId()))
                    .limit(MAX_BATCH_COUNT)
                    .forEach(batch -> batch.forEach(uids::add));
            if (!uids.isEmpty()) {
                client.expungeMessages(folder.getFolderId(), uids, /* requiresDeletedFlag= */ false);
                return false;
            }
            if (catalog.getFoldersList().contains(folder)) {
                client.deleteFolder(folder.getName());
                return false;
            }
        }
        List<String> names = Folders.listSubscriptions(catalog).stream()
                .filter(catalog.getToggledSubscriptionsList()::contains)
                .limit(MAX_BATCH_COUNT)
                .toList();
        names.forEach(name -> client.executeCommand(MailboxCommand.newBuilder().setUnsubscribe(name)));
        // A client may have moved messages to a folder that this call had already visited.
        return names.isEmpty()
                && client.readUsage().join().getMessageCount() == 0
                && eraseImportRecords(client, listing.getDeletedImportsList())
                && ImportedFileClient.eraseNextPart(client);
    }

    /** Returns whether there was none. */
    private static boolean eraseImportRecords(MailboxClient client, List<ImportProgress> deletedImports) {
        List<MailboxCommand.Builder> commands = new ArrayList<>();
        for (FolderEntry folder : List.of(Folders.INBOX, Folders.JUNK)) {
            FolderState state = client.peekState(folder.getFolderId()).getState();
            if (state.getSourceUidValidity() != 0
                    || !state.getRestoredSourceName().isEmpty()) {
                commands.add(ImportCommands.createReplacement(
                        folder.getFolderId(), state, ImportProgress.getDefaultInstance()));
            }
        }
        deletedImports.stream()
                .limit(MAX_BATCH_COUNT)
                .map(progress -> ImportProgress.newBuilder().setSourceName(progress.getSourceName()))
                .forEach(removal -> commands.add(MailboxCommand.newBuilder().setSetDeletedImport(removal)));
        commands.forEach(client::executeCommand);
        return commands.isEmpty();
    }
}
