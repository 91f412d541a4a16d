package io.stageflow.mail.imap;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.mailbox.client.TransferCommands;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.TransferState;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Has the mailbox record a COPY, a MOVE or a RENAME of INBOX, and applies its batches. The command takes effect for all
 * of its messages or for none. An {@link IOException} ends the session without a tagged reply, and any other exception
 * means none.
 */
final class RecordedTransfer {
    /** Pairs the stored UIDs of the messages with those in {@code transfer}. */
    record Result(SequenceSet sourceUids, TransferState transfer) {}

    private static final String INTERRUPTION_TEXT = "The command was interrupted. It applies to all messages or none";

    private final MailboxClient client;
    private final TransferCommands commands;
    private final long previousNumber;

    private RecordedTransfer(MailboxClient client, long previousNumber) {
        this.client = client;
        this.commands = new TransferCommands(client);
        this.previousNumber = previousNumber;
    }

    /** Returns nothing during a rolling upgrade from stage version 3, which records no transfers. */
    static Optional<RecordedTransfer> prepareTransfer(MailboxClient client) {
        return new TransferCommands(client)
                .findTransfer()
                .map(previous -> new RecordedTransfer(client, previous.getNumber()));
    }

    /** Returns nothing if the command has succeeded, but a lost reply or a later transfer hides its UIDs. */
    Optional<Result> runCommand(MailboxCommand.Builder command) throws IOException {
        long transferId = ThreadLocalRandom.current().nextLong();
        command.getStartTransferBuilder().setTransferId(transferId);
        Optional<SequenceSet> sourceUids = Optional.empty();
        TransferState transfer;
        try {
            MailboxReply reply = client.executeCommand(command);
            sourceUids = Optional.of(SequenceSet.fromDeltas(reply.getUidsList()));
            transfer = reply.getTransfer();
        } catch (CompletionException failure) {
            // A failed command takes no effect later.
            transfer = continueTransfer();
            if (transfer.getTransferId() != transferId) {
                if (transfer.getNumber() <= previousNumber + 1) {
                    throw failure;
                }
                throw new IOException("[UNAVAILABLE] " + INTERRUPTION_TEXT, failure);
            }
        }
        long number = transfer.getNumber();
        while (transfer.getTransferId() == transferId && transfer.getNextUid() != 0) {
            transfer = continueTransfer();
        }
        if (transfer.getTransferId() == transferId) {
            TransferState finishedTransfer = transfer;
            return sourceUids.map(uids -> new Result(uids, finishedTransfer));
        }
        if (transfer.getNumber() <= number) {
            // The partition has lost the record with two disks.
            throw new IOException("[UNAVAILABLE] " + INTERRUPTION_TEXT);
        }
        return Optional.empty();
    }

    private TransferState continueTransfer() throws IOException {
        return MailboxRetries.retryWhileUnavailable(commands::continueTransfer, INTERRUPTION_TEXT);
    }
}
