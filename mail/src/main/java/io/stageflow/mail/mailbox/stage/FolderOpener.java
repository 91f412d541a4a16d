package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.MailboxVersions;
import io.stageflow.mail.proto.FolderCatalog;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.FolderOpening;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import java.util.Optional;

/** Opens a folder by its name with one request, which is a command only if the folder must change. */
final class FolderOpener {
    /** Three replicas compute and store the result of a command. A larger snapshot needs a query. */
    private static final int MAX_COMMAND_SNAPSHOT_BYTES = 16 * 1024;

    private FolderOpener() {}

    /** Whether there are messages to claim, or the folder has no UIDVALIDITY yet. */
    static boolean needsCommand(KeyedView state, FolderOpening opening) {
        if (!MailboxVersions.hasVersion4(state)
                || !(opening.getClaimsRecent() || Folders.isPermanent(opening.getName()))) {
            return false;
        }
        return findFolderId(state, opening)
                .map(folderId -> needsChange(state, folderId, opening.getClaimsRecent()))
                .orElse(false);
    }

    private static boolean needsChange(KeyedView state, int folderId, boolean claimsRecent) {
        byte[] value = state.get(MailboxLayout.FOLDER.createKey(folderId, 0));
        FolderState folder = Codec.decodeTrusted(FolderState::parseFrom, value);
        if (value == null) {
            // The first delivery has determined the UIDVALIDITY.
            return claimsRecent || !Deliveries.hasUncountedDelivery(state, folderId, folder);
        }
        return claimsRecent
                && (folder.getLastClaimedUid() < folder.getLastUid()
                        || Deliveries.hasUncountedDelivery(state, folderId, folder));
    }

    static void runQuery(KeyedView mailbox, FolderOpening opening, MailboxReply.Builder reply) {
        KeyedState state = DeliveryState.createOverlay(mailbox);
        int folderId = requireFolderId(state, opening);
        Deliveries.countDeliveries(state, folderId);
        FolderReader reader = new FolderReader(state, folderId, MailboxReply.Status.NO_SUCH_FOLDER);
        reader.describeFolder(reply.setFolderId(folderId).setLacksUidValidity(reader.lacksUidValidity));
        if (opening.getIncludesSelection()) {
            reader.readSelection(reply);
        }
    }

    static void applyCommand(KeyedState state, MailboxCommand command, MailboxReply.Builder reply) {
        FolderOpening opening = command.getOpenFolder();
        int folderId = requireFolderId(state, opening);
        FolderWriter writer =
                FolderWriter.openFolder(state, folderId, MailboxReply.Status.NO_SUCH_FOLDER, command.getEpochSeconds());
        RecordedTransfers.requireNoTransfer(writer.folder);
        if (opening.getClaimsRecent()) {
            writer.claimRecentUids(reply);
        }
        writer.saveFolder();
        writer.describeFolder(reply.setFolderId(folderId));
        if (opening.getIncludesSelection() && writer.isSnapshotWithin(MAX_COMMAND_SNAPSHOT_BYTES)) {
            writer.readSelection(reply);
        }
    }

    private static int requireFolderId(KeyedView state, FolderOpening opening) {
        return findFolderId(state, opening).orElseThrow(() -> new MailboxException(MailboxReply.Status.NO_SUCH_FOLDER));
    }

    private static Optional<Integer> findFolderId(KeyedView state, FolderOpening opening) {
        String name = opening.getName();
        return Folders.findFolder(
                        Folders.isPermanent(name)
                                ? FolderCatalog.getDefaultInstance()
                                : CatalogStore.readFolder(state, name),
                        name)
                .map(FolderEntry::getFolderId);
    }
}
