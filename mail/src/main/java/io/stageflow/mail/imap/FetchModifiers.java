package io.stageflow.mail.imap;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.client.ModifiedUids;
import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;

/** The modifiers CHANGEDSINCE and VANISHED of a FETCH (RFC 7162). */
record FetchModifiers(SelectedFolder folder, long changedSince, boolean reportsVanished) {
    /** Returns nothing if the command has no modifiers. */
    static Optional<FetchModifiers> readModifiers(CommandReader reader, SelectedFolder folder, boolean usesUids) {
        if (!reader.acceptCharacter('(')) {
            return Optional.empty();
        }
        OptionalLong changedSince = OptionalLong.empty();
        boolean reportsVanished = false;
        do {
            switch (reader.readKeyword()) {
                case "CHANGEDSINCE" -> changedSince = OptionalLong.of(reader.readModSequence());
                case "VANISHED" -> reportsVanished = true;
                default -> throw ImapException.createBad("Expected CHANGEDSINCE or VANISHED");
            }
        } while (!reader.acceptCharacter(')'));
        if (changedSince.isEmpty() || (reportsVanished && !(usesUids && folder.modSequences.isQresyncEnabled()))) {
            throw ImapException.createBad("VANISHED needs ENABLE QRESYNC, UID FETCH and CHANGEDSINCE");
        }
        return Optional.of(new FetchModifiers(folder, changedSince.getAsLong(), reportsVanished));
    }

    /**
     * Returns the sequence numbers of the changed messages in the set {@code setText}, and reports its expunged UIDs on
     * request. A set of UIDs includes every message that was delivered before the command (I8).
     */
    SequenceSet selectNumbers(String setText, boolean usesUids) throws IOException {
        ModifiedUids modified = readModifiedUids();
        if (reportsVanished) {
            // These must precede the FETCH responses of a synchronization, which reports the later expunges.
            folder.writeEarlierExpunges(
                    SequenceSets.computeIntersection(modified.uids(), folder.parseAssignedUids(setText)));
        }
        if (usesUids && !(folder.isCurrent(modified.firstReply()) && folder.unreportedExpunges.isEmpty())) {
            folder.synchronize(/* mayExpunge= */ true);
            modified = readModifiedUids();
        }
        return SequenceSets.computeIntersection(
                folder.view.findNumbers(modified.uids()), folder.view.resolveNumbers(setText, usesUids));
    }

    private ModifiedUids readModifiedUids() throws IOException {
        try {
            ModifiedUids modified = folder.readModifiedUids(changedSince);
            var _ = folder.recordReply(modified.firstReply());
            return modified;
        } catch (MailboxException rejection) {
            throw SelectedFolder.createSelectionFailure(rejection);
        }
    }
}
