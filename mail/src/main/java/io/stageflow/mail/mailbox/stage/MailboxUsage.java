package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;

/** The size of a mailbox, and its quota. */
final class MailboxUsage {
    private MailboxUsage() {}

    static FolderState.Builder sumFolders(KeyedView mailbox) {
        KeyedState state = DeliveryState.createOverlay(mailbox);
        Deliveries.countDeliveries(state, Folders.INBOX.getFolderId());
        Deliveries.countDeliveries(state, Folders.JUNK.getFolderId());
        FolderState.Builder total = FolderState.newBuilder();
        state.scan(MailboxLayout.FOLDER.createKey(0, 0), MailboxLayout.FOLDER.createKey(-1, 1), (_, value) -> {
            FolderState folder = Codec.decodeTrusted(FolderState::parseFrom, value);
            total.setMessageCount(total.getMessageCount() + folder.getMessageCount())
                    .setSizeBytes(total.getSizeBytes() + folder.getSizeBytes());
            return true;
        });
        return total;
    }

    /** Rejects {@code command} if {@code additionalBytes} exceed its quota. */
    static void checkQuota(KeyedView state, MailboxCommand command, long additionalBytes) {
        if (command.getQuotaBytes() != 0
                && sumFolders(state).getSizeBytes() + additionalBytes > command.getQuotaBytes()) {
            throw new MailboxException(MailboxReply.Status.OVER_QUOTA);
        }
    }
}
