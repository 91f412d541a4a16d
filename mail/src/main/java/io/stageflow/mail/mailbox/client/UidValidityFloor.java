package io.stageflow.mail.mailbox.client;

import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import java.time.Instant;

/** Makes clients drop the folders that they have cached from another mailbox of their user. */
public final class UidValidityFloor {
    private UidValidityFloor() {}

    /** Raises each UIDVALIDITY of {@code target} above that of the folder with the same name in {@code former}. */
    public static void raiseFolders(MailboxClient target, MailboxClient former) {
        for (FolderEntry folder : Folders.listFolders(target.readCatalog())) {
            try {
                former.findFolder(folder.getName())
                        .map(formerFolder -> former.peekState(formerFolder.getFolderId()))
                        .filter(formerState -> !formerState.getLacksUidValidity())
                        .ifPresent(
                                formerState -> raiseFolder(target, folder.getFolderId(), formerState.getUidValidity()));
            } catch (MailboxException rejection) {
                // A client has deleted the folder, or a rolling upgrade has not enabled the command yet.
                if (rejection.getStatus() != MailboxReply.Status.NO_SUCH_FOLDER
                        && rejection.getStatus() != MailboxReply.Status.UNSUPPORTED) {
                    throw rejection;
                }
            }
        }
    }

    /** An unused folder gets the time of its first use. */
    private static void raiseFolder(MailboxClient target, int folderId, long floor) {
        MailboxReply folder = target.peekState(folderId);
        if ((folder.getLacksUidValidity() ? Instant.now().getEpochSecond() : folder.getUidValidity()) <= floor) {
            target.executeCommand(
                    MailboxCommand.newBuilder().setFolderId(folderId).setUidValidityFloor(floor));
        }
    }
}
