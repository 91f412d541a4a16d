package io.stageflow.mail.imap;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.mailbox.client.OpenedFolder;
import io.stageflow.mail.proto.FolderOpening;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** SELECT and EXAMINE, with the parameters CONDSTORE and QRESYNC. */
final class SelectCommand {
    /** What a client has cached of the folder. */
    private record CachedFolder(long uidValidity, long modSequence, String knownUidsText) {}

    final String folderName;
    private final ImapConnection connection;
    private final ModSequenceReporter modSequences;
    private boolean enablesCondstore;
    private @Nullable CachedFolder cachedFolder;

    SelectCommand(ImapConnection connection, ModSequenceReporter modSequences, CommandReader reader)
            throws IOException {
        this.connection = connection;
        this.modSequences = modSequences;
        folderName = reader.readFolderName();
        if (reader.peekCharacter() == '(') {
            reader.readList(() -> readParameter(reader));
        }
        reader.expectEnd();
    }

    private String readParameter(CommandReader reader) throws IOException {
        String name = reader.readKeyword();
        switch (name) {
            case "CONDSTORE" -> enablesCondstore = true;
            case "QRESYNC" -> cachedFolder = readCachedFolder(reader);
            default -> throw ImapException.createBad("Expected CONDSTORE or QRESYNC");
        }
        return name;
    }

    private CachedFolder readCachedFolder(CommandReader reader) throws IOException {
        if (!modSequences.isQresyncEnabled()) {
            throw ImapException.createBad("The parameter QRESYNC needs ENABLE QRESYNC");
        }
        reader.expectCharacter('(');
        long uidValidity = reader.readNumber();
        long modSequence = reader.readModSequence();
        String knownUidsText = "()".indexOf(reader.peekCharacter()) < 0 ? reader.readToken("") : "1:*";
        var _ = UidView.findGreatestNumber(knownUidsText); // Rejects a malformed set before the first response.
        if (reader.peekCharacter() == '(') {
            // The folder knows the mod-sequence of each expunge, so it needs no samples of sequence numbers.
            reader.readList(() -> reader.readToken(""));
        }
        reader.expectCharacter(')');
        return new CachedFolder(uidValidity, modSequence, knownUidsText);
    }

    /** Writes the untagged responses, except those of {@link #resynchronizeClient}. No folder is selected meanwhile. */
    SelectedFolder selectFolder(MailboxClient client, boolean isReadOnly) throws IOException {
        if (enablesCondstore) {
            modSequences.enableCondstore();
        }
        FolderOpening opening = FolderOpening.newBuilder()
                .setName(folderName)
                .setClaimsRecent(!isReadOnly)
                .setIncludesSelection(true)
                .build();
        return new SelectedFolder(
                connection, modSequences, client, OpenedFolder.openFolder(client, opening), isReadOnly);
    }

    /** Reports what has changed since the client's cached state. */
    void resynchronizeClient(SelectedFolder folder) throws IOException {
        long highestModSequence = folder.state.getHighestModSequence();
        if (cachedFolder == null
                || cachedFolder.uidValidity() != folder.client.uidValidity()
                || highestModSequence == 0
                || cachedFolder.modSequence() == highestModSequence) {
            return;
        }
        // A greater value comes from another server that had this UIDVALIDITY.
        long changedSince = cachedFolder.modSequence() > highestModSequence ? 0 : cachedFolder.modSequence();
        SequenceSet uids = SequenceSets.computeIntersection(
                folder.readModifiedUids(changedSince).uids(), folder.parseAssignedUids(cachedFolder.knownUidsText()));
        folder.writeEarlierExpunges(uids);
        try {
            new FlagFetch(connection, folder, List.of("UID", "FLAGS", "MODSEQ"))
                    .writeMessages(folder.view.findNumbers(uids));
        } finally {
            folder.discardLastReply();
        }
    }
}
