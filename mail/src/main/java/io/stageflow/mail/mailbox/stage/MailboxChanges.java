package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.KeyedState;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.MailboxVersions;
import io.stageflow.mail.mailbox.stage.CatalogStore.NameRange;
import io.stageflow.mail.proto.FolderCatalog;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.MailboxChange;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.proto.StoredMessageOrBuilder;
import java.util.List;

/** Records changes for the change feed. While that is stopped, no method reads or writes anything. */
final class MailboxChanges {
    private MailboxChanges() {}

    static void recordDelivery(KeyedState state, int folderId, StoredMessageOrBuilder message) {
        if (isRecording(state)) {
            state.recordChange(MailboxChange.newBuilder()
                    .setKind(MailboxChange.Kind.DELIVERY)
                    .setMessages(describeFolder(state, folderId))
                    .setBodyReference(message.getBodyReference())
                    .build()
                    .toByteArray());
        }
    }

    static void recordAppend(KeyedState state, FolderWriter folder, long uid, StoredMessage message) {
        if (isRecording(state)) {
            state.recordChange(MailboxChange.newBuilder()
                    .setKind(MailboxChange.Kind.APPEND)
                    .setMessages(describeMessages(state, folder, List.of(uid)))
                    .setBodyReference(message.getBodyReference())
                    .build()
                    .toByteArray());
        }
    }

    /** {@code change} has the kind, and says whether it is from an import. */
    static void recordTransfer(
            KeyedState state,
            MailboxChange.Builder change,
            FolderWriter source,
            List<StoredMessage> messages,
            FolderWriter target,
            List<Long> newUids) {
        if (isRecording(state) && !messages.isEmpty()) {
            List<Long> sourceUids = messages.stream().map(StoredMessage::getUid).toList();
            state.recordChange(change.setSource(describeMessages(state, source, sourceUids))
                    .setMessages(describeMessages(state, target, newUids))
                    .build()
                    .toByteArray());
        }
    }

    static void recordExpunge(KeyedState state, FolderWriter folder, List<Long> uids) {
        if (isRecording(state) && !uids.isEmpty()) {
            state.recordChange(MailboxChange.newBuilder()
                    .setKind(MailboxChange.Kind.EXPUNGE)
                    .setMessages(describeMessages(state, folder, uids))
                    .build()
                    .toByteArray());
        }
    }

    private static boolean isRecording(KeyedState state) {
        return state.isRecordingChanges() && MailboxVersions.hasVersion4(state);
    }

    private static MailboxChange.Messages.Builder describeMessages(
            KeyedState state, FolderWriter folder, List<Long> uids) {
        return describeFolder(state, folder.folderId)
                .setUidValidity(folder.uidValidity.getValue())
                .setUidBase(folder.folder.getUidBase())
                .addAllUids(uids);
    }

    private static MailboxChange.Messages.Builder describeFolder(KeyedState state, int folderId) {
        FolderCatalog catalog = Folders.isPermanent(folderId)
                ? FolderCatalog.getDefaultInstance()
                : CatalogStore.readExcerpt(state, NameRange.ALL);
        return MailboxChange.Messages.newBuilder()
                .setFolderId(folderId)
                .setFolderName(Folders.listFolders(catalog).stream()
                        .filter(folder -> folder.getFolderId() == folderId)
                        .findFirst()
                        .map(FolderEntry::getName)
                        .orElse(""));
    }
}
