package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.KeyedView;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.MailboxVersions;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.MailboxReply;

/** Checks within a call of the stage what its client has read before, because another client may have changed it. */
final class CommandConditions {
    private static final int FIRST_STAGE_VERSION = 3;

    private CommandConditions() {}

    /** Earlier versions ignore the fields of a request that state its conditions. */
    static boolean isInEffect(KeyedView state) {
        return state.getStageVersion() >= FIRST_STAGE_VERSION;
    }

    static void requireVersion4(KeyedView state) {
        if (!MailboxVersions.hasVersion4(state)) {
            throw new MailboxException(MailboxReply.Status.UNSUPPORTED);
        }
    }

    /** Rejects the call if the folder exists under another name. An empty {@code name} states no condition. */
    static void requireName(KeyedView state, int folderId, String name, MailboxReply.Status statusIfRenamed) {
        if (name.isEmpty() || Folders.isPermanent(folderId) || !isInEffect(state)) {
            return;
        }
        int namedFolderId = Folders.findFolder(CatalogStore.readFolder(state, name), name)
                .map(FolderEntry::getFolderId)
                .orElse(0);
        if (namedFolderId != folderId && state.get(MailboxLayout.FOLDER.createKey(folderId, 0)) != null) {
            throw new MailboxException(statusIfRenamed);
        }
    }
}
