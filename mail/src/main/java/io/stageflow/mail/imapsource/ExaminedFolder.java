package io.stageflow.mail.imapsource;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.maildir.ImportSource.Identity;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.eclipse.angus.mail.imap.protocol.MailboxInfo;
import org.eclipse.angus.mail.imap.protocol.UIDSet;

/** The UIDs that a folder had at its EXAMINE. A later command examines it again if the session has left it. */
final class ExaminedFolder {
    private static final long MAX_UID = 0xffffffffL;

    final String name;
    final Identity identity;
    final SequenceSet uids = new SequenceSet();

    private final SourceSession session;
    private int listedCount;
    private long lastListedUid;

    /** {@code name} is the server's own, and {@code status} has the folder's GUID. */
    ExaminedFolder(SourceSession session, String name, Identity status) throws IOException {
        this.session = session;
        this.name = name;
        MailboxInfo folder = examineFolder(status);
        if (folder.total > 0) {
            // No expunge changes the sequence numbers during this command (RFC 3501 7.4.1).
            session.runCommand("FETCH 1:%d (UID)".formatted(folder.total), null, response -> {
                long uid = new FetchedItems(response).uid;
                if (response.getNumber() == listedCount + 1
                        && listedCount < folder.total
                        && uid > lastListedUid
                        && uid <= MAX_UID) {
                    uids.add(uid);
                    lastListedUid = uid;
                    listedCount++;
                }
            });
        }
        if (listedCount != folder.total) {
            throw new IOException("the server announced %d messages, but listed only the first %d. Import again."
                    .formatted(folder.total, listedCount));
        }
        identity = new Identity(folder.uidvalidity, status.guid(), Math.max(folder.uidnext - 1, lastListedUid), true);
    }

    void fetchItems(List<Long> fetchedUids, String itemNames, Consumer<FetchedItems> onItems) throws IOException {
        runCommand(
                "UID FETCH %s (UID %s)".formatted(formatUids(fetchedUids), itemNames),
                response -> onItems.accept(new FetchedItems(response)));
    }

    /** Returns false only if the server confirms that all of {@code searchedUids} are expunged. */
    boolean hasAnyMessage(List<Long> searchedUids) throws IOException {
        // A session may keep an expunged message until it has reported the expunge.
        runCommand("NOOP", _ -> {});
        List<Long> firstResults = new ArrayList<>();
        runCommand("UID SEARCH UID " + formatUids(searchedUids), response -> {
            if (response.keyEquals("SEARCH")) {
                firstResults.add(response.readLong());
            }
        });
        return !firstResults.equals(List.of(-1L));
    }

    private void runCommand(String command, SourceSession.ResponseHandler handler) throws IOException {
        if (!session.isExamined(name)) {
            examineFolder(identity);
        }
        session.runCommand(command, null, handler);
    }

    private MailboxInfo examineFolder(Identity expected) throws IOException {
        MailboxInfo folder = session.examineFolder(name);
        if (folder.uidvalidity != expected.uidValidity() || folder.uidnext <= expected.lastUid()) {
            session.close();
            throw new IOException(
                    "it was replaced or went backwards during this run: UIDVALIDITY %d and UIDNEXT %d became %d and %d. Import again."
                            .formatted(
                                    expected.uidValidity(),
                                    expected.lastUid() + 1,
                                    folder.uidvalidity,
                                    folder.uidnext));
        }
        return folder;
    }

    static String formatUids(List<Long> ascendingUids) {
        return UIDSet.toString(UIDSet.createUIDSets(
                ascendingUids.stream().mapToLong(Long::longValue).toArray()));
    }
}
