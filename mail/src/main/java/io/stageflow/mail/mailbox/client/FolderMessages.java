package io.stageflow.mail.mailbox.client;

import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.StoredMessage;
import java.util.stream.Stream;

/** Reads the records of all messages, a batch at a time. The streams block. */
public final class FolderMessages {
    public record Entry(int folderId, StoredMessage message) {}

    private FolderMessages() {}

    public static Stream<StoredMessage> streamFolder(MailboxClient client, int folderId) {
        return FolderUids.splitBatches(client.readUids(folderId))
                .flatMap(batch -> client.readMessages(folderId, batch).getMessagesList().stream());
    }

    public static Stream<Entry> streamMailbox(MailboxClient client) {
        return Folders.listFolders(client.readCatalog()).stream()
                .map(FolderEntry::getFolderId)
                // A query of an unused INBOX or Junk would assign its UIDVALIDITY.
                .filter(folderId -> client.peekState(folderId).getState().getMessageCount() > 0)
                .flatMap(folderId -> streamFolder(client, folderId).map(message -> new Entry(folderId, message)));
    }
}
