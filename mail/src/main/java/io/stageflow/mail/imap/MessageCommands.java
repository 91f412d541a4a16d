package io.stageflow.mail.imap;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.proto.FlagSet;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StoredMessage;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** The commands that change messages of the selected folder. */
record MessageCommands(
        ImapConnection connection, SelectedFolder folder, UserDirectory.Account account, boolean usesUids) {
    /** Runs a command and returns its response code, which may be empty. */
    String runCommand(String name, CommandReader reader) throws IOException {
        SequenceSet uids =
                name.equals("EXPUNGE") && !usesUids ? SelectedFolder.createAllUids() : resolveSet(reader.readToken(""));
        switch (name) {
            case "STORE" -> {
                return storeFlags(uids, reader);
            }
            case "COPY" -> {
                CopyCommand command = readTarget(reader);
                command.copyMessages(uids, account, /* requiresAllMessages= */ !usesUids);
                return command.formatResponseCode();
            }
            case "MOVE" -> {
                folder.requireWritable();
                moveMessages(uids, readTarget(reader));
            }
            case "EXPUNGE" -> {
                reader.expectEnd();
                folder.requireWritable();
                new ExpungeCommand(folder).expungeDeleted(uids);
            }
            default -> throw ImapException.createBad("The UID command is unknown");
        }
        return "";
    }

    /** A client may know a new UID from another connection. A wildcard alone names no message that it does not know. */
    private SequenceSet resolveSet(String text) throws IOException {
        if (usesUids && UidView.findGreatestNumber(text) > folder.getClientUid(folder.state.getLastUid())) {
            folder.synchronize(/* mayExpunge= */ false);
        }
        return folder.view.resolveSet(text, usesUids, true);
    }

    /** Returns the response code, which may be empty. */
    private String storeFlags(SequenceSet uids, CommandReader reader) throws IOException {
        MailboxCommand.Builder command = folder.createCommand(List.of());
        if (reader.acceptCharacter('(')) {
            if (!reader.acceptKeyword("UNCHANGEDSINCE")) {
                throw ImapException.createBad("The only STORE modifier is UNCHANGEDSINCE");
            }
            command.setUnchangedSince(reader.readModSequence());
            reader.expectCharacter(')');
            folder.modSequences.requireModSequences();
        }
        String operation = reader.readKeyword();
        FlagSet.Builder flags = FlagSet.newBuilder();
        do {
            flags.setFlagMask(
                    flags.getFlagMask() | flags.mergeFrom(reader.readFlags()).getFlagMask());
        } while (reader.peekCharacter() != '\n');
        switch (operation) {
            case "FLAGS", "FLAGS.SILENT" -> command.setReplaceFlags(flags);
            case "+FLAGS", "+FLAGS.SILENT" -> command.setAddFlags(flags);
            case "-FLAGS", "-FLAGS.SILENT" -> command.setRemoveFlags(flags);
            default -> throw ImapException.createBad("Expected FLAGS, +FLAGS or -FLAGS");
        }
        folder.requireWritable();
        if (BulkStore.isApplicable(folder, command, uids)) {
            new BulkStore(connection, folder, usesUids, operation.endsWith(".SILENT")).storeFlags(command, uids);
            return "";
        }
        command.setClaimsRecent(true);
        SequenceSet modifiedNumbers = new SequenceSet();
        for (var batches = FolderUids.splitBatches(uids).iterator(); batches.hasNext(); ) {
            MailboxReply reply = folder.changeFlags(command.clearUids().addAllUids(batches.next()));
            SequenceSet modifiedUids = SequenceSet.fromDeltas(reply.getModifiedUidsList());
            if (modifiedNumbers.isEmpty() && !modifiedUids.isEmpty()) {
                connection.retainUidSetMemory(SequenceSets.countSequences(uids) / 2 + uids.getRangeCount());
            }
            if (!operation.endsWith(".SILENT")) {
                folder.writeFlags(reply, usesUids);
            } else if (folder.modSequences.reportsModSequences()) {
                writeSilentResults(reply, modifiedUids, command.hasUnchangedSince());
            }
            modifiedNumbers.addAll(usesUids ? modifiedUids : folder.view.findNumbers(modifiedUids));
        }
        return modifiedNumbers.isEmpty()
                ? ""
                : "MODIFIED " + ImapSyntax.formatSet(modifiedNumbers, usesUids ? folder.state.getUidBase() : 0);
    }

    /** A client that gets a MODSEQ without FLAGS derives them from its command, so it must know the previous ones. */
    private void writeSilentResults(MailboxReply reply, SequenceSet modifiedUids, boolean isConditional)
            throws IOException {
        Set<Long> changedUids = Set.copyOf(reply.getUidsList());
        for (StoredMessage message : reply.getMessagesList()) {
            if (isConditional || changedUids.contains(message.getUid())) {
                boolean includesFlags = modifiedUids.contains(message.getUid()) || folder.isContested(message.getUid());
                folder.writeChange(
                        message,
                        usesUids,
                        includesFlags ? "FLAGS " + folder.formatFlags(reply.getState(), message) + " " : "");
            }
        }
    }

    private CopyCommand readTarget(CommandReader reader) throws IOException {
        String targetName = reader.readFolderName();
        reader.expectEnd();
        return new CopyCommand(folder, targetName);
    }

    private void moveMessages(SequenceSet uids, CopyCommand command) throws IOException {
        try {
            command.moveMessages(uids);
        } finally {
            String responseCode = command.formatResponseCode();
            if (!responseCode.isEmpty()) {
                connection.writeLine("* OK [" + responseCode + "] Moved");
            }
        }
    }
}
