package io.stageflow.mail.mailbox.client;

import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.StateQuery;
import io.stageflow.mail.proto.TransferState;
import java.util.Optional;

/** The requests about the COPY, MOVE or RENAME of INBOX that a mailbox has recorded last. The methods block. */
public record TransferCommands(MailboxClient client) {
    /** Returns nothing before stage version 4. */
    public Optional<TransferState> findTransfer() {
        return client.sendQueryIfSupported(StateQuery.newBuilder()
                        .setFolderId(Folders.INBOX.getFolderId())
                        .setTransfer(true))
                .map(reply -> reply.getTransfer());
    }

    /** Applies the next batch, if there is one. Any client may do that at any time. */
    public TransferState continueTransfer() {
        return client.executeCommand(MailboxCommand.newBuilder().setContinueTransfer(true))
                .getTransfer();
    }

    /** It does not wait for a transfer that starts later. */
    void finishCurrentTransfer() {
        TransferState transfer = continueTransfer();
        long number = transfer.getNumber();
        while (transfer.getNextUid() != 0 && transfer.getNumber() == number) {
            transfer = continueTransfer();
        }
    }
}
