package io.stageflow.mail.lifecycle;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.MailboxClient;
import io.stageflow.mail.proto.FolderCatalog;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.MailboxCommand;
import java.util.List;

/** Empties mailboxes. Their UID counters stay, so no UID is used again (I15). */
public record MailboxEraser(MailboxInventory inventory) {
    private static final int MAX_BATCH_COUNT = 64;

    /** Erases a bounded part of the mailbox, and returns whether nothing was left to erase. Blocks. */
    public boolean eraseNextPart(String mailbox) {
        MailboxClient client = inventory.createClient(mailbox);
        FolderCatalog catalog = client.readCatalog();
        for (FolderEntry folder : Folders.listFolders(catalog)) {
            SequenceSet uids = new SequenceSet();
            MailboxClient.splitBatches(client.readUids(folder.getFolderId()))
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
        return names.isEmpty();
    }
}
