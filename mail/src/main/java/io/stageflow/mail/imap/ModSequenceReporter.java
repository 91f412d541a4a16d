package io.stageflow.mail.imap;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.proto.FolderState;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The state of CONDSTORE and QRESYNC (RFC 7162) in one login of a session, whose thread owns it.
 *
 * <p>A client resynchronizes from the last HIGHESTMODSEQ, or from a greater MODSEQ of a later FETCH response. If such a
 * response has overtaken a change that is still unreported, the command ends with a HIGHESTMODSEQ before that change.
 */
final class ModSequenceReporter {
    private final ImapConnection connection;
    private boolean isCondstoreEnabled;
    private boolean isQresyncEnabled;

    /** The client has been told of all changes of the selected folder up to this value. 0 if the folder has none. */
    private long reportedModSequence;

    /** The selected folder's minimum. After a replay or an import has raised it, only a new selection is complete. */
    private long minModSequence;

    private long maxSentModSequence;
    private boolean hasSentVanished;

    ModSequenceReporter(ImapConnection connection) {
        this.connection = connection;
    }

    boolean isQresyncEnabled() {
        return isQresyncEnabled;
    }

    /** Whether a response about changed flags needs the items UID and MODSEQ. */
    boolean reportsModSequences() {
        return isCondstoreEnabled && reportedModSequence != 0;
    }

    /** ENABLE. It ignores all extensions unless {@code isOffered}. */
    void enableExtensions(CommandReader reader, boolean isOffered) throws IOException {
        Set<String> names = new LinkedHashSet<>();
        do {
            names.add(reader.readKeyword());
        } while (reader.peekCharacter() != '\n');
        names.retainAll(isOffered ? Set.of("CONDSTORE", "QRESYNC") : Set.of());
        connection.writeLine(("* ENABLED " + String.join(" ", names)).strip());
        isQresyncEnabled |= names.contains("QRESYNC");
        if (!names.isEmpty()) {
            enableCondstore();
        }
    }

    void enableCondstore() throws IOException {
        if (!isCondstoreEnabled && reportedModSequence != 0) {
            writeHighestModSequence();
        }
        isCondstoreEnabled = true;
    }

    /** Called for a command that reads or compares the mod-sequences of the selected folder. */
    void requireModSequences() throws IOException {
        if (reportedModSequence == 0) {
            throw ImapException.createBad("The folder was selected before the upgrade that adds mod-sequences");
        }
        enableCondstore();
    }

    /** Writes the response of SELECT. */
    void startSelection(FolderState folder) throws IOException {
        endSelection();
        reportedModSequence = folder.getHighestModSequence();
        minModSequence = folder.getMinModSequence();
        if (reportedModSequence != 0) {
            writeHighestModSequence();
        } else if (isCondstoreEnabled) {
            connection.writeLine("* OK [NOMODSEQ] This mailbox's upgrade is unfinished");
        }
    }

    void endSelection() {
        reportedModSequence = 0;
        maxSentModSequence = 0;
        hasSentVanished = false;
    }

    /** Called with a state whose changes the client has all been told about. */
    void recordSynchronization(FolderState folder) {
        if (folder.getMinModSequence() == minModSequence) {
            reportedModSequence = Math.max(reportedModSequence, folder.getHighestModSequence());
        }
    }

    /** Returns the FETCH item's value. */
    String formatModSequence(long modSequence) {
        recordSentModSequence(modSequence);
        return "(" + modSequence + ")";
    }

    void recordSentModSequence(long modSequence) {
        maxSentModSequence = Math.max(maxSentModSequence, modSequence);
    }

    /** Reports expunges of the session's view, or with {@code isEarlier} those that precede it. */
    void writeVanished(SequenceSet uids, long uidBase, boolean isEarlier) throws IOException {
        if (!uids.isEmpty()) {
            connection.writeText(isEarlier ? "* VANISHED (EARLIER) " : "* VANISHED ");
            ImapSyntax.writeSet(connection, uids, uidBase);
            connection.writeLine("");
            hasSentVanished |= !isEarlier;
        }
    }

    /** Returns the code for the tagged response: {@code responseCode}, or if that is empty, perhaps HIGHESTMODSEQ. */
    String completeCommand(String responseCode) throws IOException {
        if (responseCode.isEmpty() && takePendingReport()) {
            return "HIGHESTMODSEQ " + reportedModSequence;
        }
        writePendingReport();
        return responseCode;
    }

    void writePendingReport() throws IOException {
        if (takePendingReport()) {
            writeHighestModSequence();
        }
    }

    private boolean takePendingReport() {
        boolean isPending = reportedModSequence != 0 && (hasSentVanished || maxSentModSequence > reportedModSequence);
        hasSentVanished = false;
        maxSentModSequence = 0;
        return isPending;
    }

    private void writeHighestModSequence() throws IOException {
        connection.writeLine("* OK [HIGHESTMODSEQ " + reportedModSequence + "] Highest");
    }
}
