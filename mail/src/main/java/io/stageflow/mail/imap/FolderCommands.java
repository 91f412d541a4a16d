package io.stageflow.mail.imap;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.LongSupplier;

/** The commands on the folders of an account. */
record FolderCommands(
        ImapConnection connection,
        MailboxClient client,
        UserDirectory.Account account,
        ImapSettings settings,
        ModSequenceReporter modSequences) {
    String runCommand(String command, CommandReader reader) throws IOException {
        StatusCommand status = new StatusCommand(connection, client, settings, modSequences);
        switch (command) {
            case "CREATE" -> createFolder(readLastName(reader));
            case "DELETE" -> client.deleteFolder(readLastName(reader));
            case "RENAME" -> renameFolder(reader.readFolderName(), FolderNames.validateName(readLastName(reader)));
            case "SUBSCRIBE" ->
                client.executeCommand(
                        MailboxCommand.newBuilder().setSubscribe(FolderNames.validateName(readLastName(reader))));
            case "UNSUBSCRIBE" ->
                client.executeCommand(
                        MailboxCommand.newBuilder().setUnsubscribe(FolderNames.validateName(readLastName(reader))));
            case "LIST", "LSUB" -> new ListCommand(status, command, reader).listFolders();
            case "STATUS" -> status.writeStatus(reader.readFolderName(), status.readItems(reader));
            case "NAMESPACE" ->
                connection.writeLine(
                        "* NAMESPACE ((\"\" " + settings.getFolderNames().formatDelimiter() + ")) NIL NIL");
            case "GETQUOTAROOT" -> {
                connection.writeLine(
                        "* QUOTAROOT " + settings.getFolderNames().formatName(readLastName(reader)) + " \"\"");
                writeQuota("");
            }
            case "GETQUOTA" -> writeQuota(readLastName(reader));
            case "SETQUOTA" -> throw ImapException.createNo("[NOPERM] The user directory sets quotas");
            default -> throw ImapException.createBad("The command is unknown");
        }
        return "";
    }

    static void checkQuota(MailboxClient client, UserDirectory.Account account, LongSupplier additionalBytes) {
        if (account.quotaBytes() > 0
                && client.readUsage().join().getSizeBytes() + additionalBytes.getAsLong() > account.quotaBytes()) {
            throw ImapException.createNo("[OVERQUOTA] The mailbox would exceed quotaBytes=" + account.quotaBytes());
        }
    }

    private static String readLastName(CommandReader reader) throws IOException {
        String name = reader.readFolderName();
        reader.expectEnd();
        return name;
    }

    private void createFolder(String name) {
        client.executeCommand(MailboxCommand.newBuilder().setCreateFolder(FolderNames.validateName(name)));
    }

    private void renameFolder(String name, String newName) throws IOException {
        if (!name.equals(Folders.INBOX.getName())) {
            client.renameFolder(name, newName);
            return;
        }
        // RFC 3501 6.3.5: renaming INBOX moves its messages to a new folder.
        Optional<RecordedTransfer> transfer = RecordedTransfer.prepareTransfer(client);
        if (transfer.isPresent()) {
            transfer.get()
                    .runCommand(MailboxCommand.newBuilder()
                            .setFolderId(Folders.INBOX.getFolderId())
                            .setRequiredTargetName(newName)
                            .setStartTransfer(
                                    MailboxCommand.Transfer.newBuilder().setIsMove(true)));
            return;
        }
        // The query finds most outages while NO is still a certain answer.
        if (client.findFolder(newName).isPresent()) {
            throw new MailboxException(MailboxReply.Status.FOLDER_EXISTS);
        }
        String failureText = "The RENAME was interrupted, and may have moved messages";
        try {
            createFolder(newName);
        } catch (CompletionException failure) {
            throw new IOException("[UNAVAILABLE] The RENAME was interrupted, and may have created the folder", failure);
        }
        try {
            int targetId = MailboxRetries.retryWhileUnavailable(
                    () -> client.findFolderId(newName, MailboxReply.Status.NO_SUCH_TARGET), failureText);
            SequenceSet uids = MailboxRetries.retryWhileUnavailable(
                    () -> client.readUids(Folders.INBOX.getFolderId()), failureText);
            for (var batches = FolderUids.splitBatches(uids).iterator(); batches.hasNext(); ) {
                MailboxCommand.Builder command = MailboxCommand.newBuilder()
                        .setFolderId(Folders.INBOX.getFolderId())
                        .addAllUids(batches.next())
                        .setRequiredTargetName(newName)
                        .setMoveToFolderId(targetId);
                MailboxRetries.retryWhileUnavailable(() -> client.executeCommand(command), failureText);
            }
        } catch (MailboxException rejection) {
            throw new IOException(failureText, rejection);
        }
    }

    private void writeQuota(String rootName) throws IOException {
        if (!rootName.isEmpty()) {
            throw ImapException.createNo("[NONEXISTENT] The only quota root has an empty name");
        }
        connection.writeLine("* QUOTA \"\" ("
                + (account.quotaBytes() == 0
                        ? ""
                        : "STORAGE " + Math.ceilDiv(client.readUsage().join().getSizeBytes(), 1024) + " "
                                + account.quotaBytes() / 1024)
                + ")");
    }
}
