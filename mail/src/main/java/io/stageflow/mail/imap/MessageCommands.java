package io.stageflow.mail.imap;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.mailbox.MailboxClient;
import io.stageflow.mail.proto.FlagSet;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StoredMessage;
import java.io.IOException;
import java.util.List;

/** The commands that change messages of the selected folder. */
record MessageCommands(
        ImapConnection connection, SelectedFolder folder, UserDirectory.Account account, boolean usesUids) {
    /** Runs a command and returns its response code, which may be empty. */
    String runCommand(String name, CommandReader reader) throws IOException {
        SequenceSet uids =
                name.equals("EXPUNGE") && !usesUids ? folder.view.copyUids() : resolveSet(reader.readToken(""));
        switch (name) {
            case "STORE" -> storeFlags(uids, reader);
            case "COPY" -> {
                return transferMessages(uids, reader, false);
            }
            case "MOVE" -> {
                folder.requireWritable();
                String responseCode = transferMessages(uids, reader, true);
                if (!responseCode.isEmpty()) {
                    connection.writeLine("* OK [" + responseCode + "] Moved");
                }
            }
            case "EXPUNGE" -> {
                reader.expectEnd();
                folder.requireWritable();
                folder.client.expungeDeleted(folder.folderId, uids);
            }
            default -> throw ImapException.createBad("The UID command is unknown");
        }
        return "";
    }

    /** A client may know a new UID from another connection. A wildcard alone names no message that it does not know. */
    private SequenceSet resolveSet(String text) throws IOException {
        if (usesUids && UidView.findGreatestNumber(text) > folder.state.getLastUid()) {
            folder.synchronize(/* mayExpunge= */ false);
        }
        return folder.view.resolveSet(text, usesUids, true);
    }

    private void storeFlags(SequenceSet uids, CommandReader reader) throws IOException {
        String operation = reader.readKeyword();
        FlagSet.Builder flags = FlagSet.newBuilder();
        do {
            flags.setFlagMask(
                    flags.getFlagMask() | flags.mergeFrom(reader.readFlags()).getFlagMask());
        } while (reader.peekCharacter() != '\n');
        MailboxCommand.Builder command = folder.createCommand(List.of());
        switch (operation) {
            case "FLAGS", "FLAGS.SILENT" -> command.setReplaceFlags(flags);
            case "+FLAGS", "+FLAGS.SILENT" -> command.setAddFlags(flags);
            case "-FLAGS", "-FLAGS.SILENT" -> command.setRemoveFlags(flags);
            default -> throw ImapException.createBad("Expected FLAGS, +FLAGS or -FLAGS");
        }
        folder.requireWritable();
        for (var batches = MailboxClient.splitBatches(uids).iterator(); batches.hasNext(); ) {
            MailboxReply reply = folder.changeFlags(command.clearUids().addAllUids(batches.next()));
            if (!operation.endsWith(".SILENT")) {
                folder.writeFlags(reply, usesUids);
            }
        }
    }

    private String transferMessages(SequenceSet uids, CommandReader reader, boolean isMove) throws IOException {
        String targetName = reader.readFolderName();
        reader.expectEnd();
        MailboxClient client = folder.client;
        int targetId = client.findFolderId(targetName, MailboxReply.Status.NO_SUCH_TARGET);
        if (!isMove) {
            FolderCommands.checkQuota(
                    client,
                    account,
                    () -> MailboxClient.splitBatches(uids)
                            .flatMap(batch -> client.readMessages(folder.folderId, batch).getMessagesList().stream())
                            .mapToLong(StoredMessage::getSizeBytes)
                            .sum());
        }
        SequenceSet sourceUids = new SequenceSet();
        SequenceSet newUids = new SequenceSet();
        long targetValidity = 0;
        try {
            for (var batches = MailboxClient.splitBatches(uids).iterator(); batches.hasNext(); ) {
                MailboxCommand.Builder command =
                        folder.createCommand(batches.next()).setRequiredTargetName(targetName);
                MailboxReply reply = client.executeCommand(
                        isMove ? command.setMoveToFolderId(targetId) : command.setCopyToFolderId(targetId));
                reply.getUidsList().forEach(sourceUids::add);
                reply.getNewUidsList().forEach(newUids::add);
                targetValidity = reply.getNewUidValidity();
            }
            if (!isMove && !usesUids && !sourceUids.equals(uids)) {
                throw ImapException.createNo("[EXPUNGEISSUED] Another session expunged some of the messages");
            }
        } catch (RuntimeException failure) {
            // RFC 3501 6.4.7: a failed COPY leaves no copies. Each message of a MOVE is in exactly one folder.
            MailboxClient targetClient = new MailboxClient(client.keyedClient(), client.mailbox(), targetValidity);
            MailboxClient.splitBatches(isMove ? new SequenceSet() : newUids)
                    .forEach(batch -> targetClient.executeCommand(
                            folder.createCommand(batch).setFolderId(targetId).setExpungeIfDeleted(false)));
            throw failure;
        }
        return newUids.isEmpty()
                ? ""
                : "COPYUID " + targetValidity + " " + ImapSyntax.formatSet(sourceUids) + " "
                        + ImapSyntax.formatSet(newUids);
    }
}
