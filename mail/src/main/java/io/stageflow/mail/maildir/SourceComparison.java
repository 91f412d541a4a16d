package io.stageflow.mail.maildir;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.client.FolderMessages;
import io.stageflow.mail.mailbox.client.ImportedFileClient;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.StoredMessage;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Compares a folder of the source with the record of its earlier imports, before a run changes the mailbox. A server
 * only adds UIDs above its last one. So a lower last UID, or an <em>unknown</em> file at a UID that the import has
 * passed, shows that the source went backwards, and what it lacks or has need not be a user's change.
 */
final class SourceComparison {
    private static final int MAX_LISTED_FILE_COUNT = 100;

    /** The UIDs that the source listed, without an expunge, before this run imported anything. */
    final SequenceSet listedUids = new SequenceSet();

    final SequenceSet unknownUids = new SequenceSet();

    private final String name;
    private final ImportTargets.EarlierImport earlierImport;
    private final ImportedFileClient records;
    private final long lastUid;
    private final Long2LongMap unrecordedFileIds = new Long2LongOpenHashMap();
    private final List<String> unknownFileLines = new ArrayList<>();

    /** The highest UID whose file was imported. Any backup that has this file had also assigned the lower UIDs. */
    private long lastKnownUid;

    private boolean hasReusedUid;

    SourceComparison(String name, ImportTargets.EarlierImport earlierImport, ImportedFileClient records, long lastUid) {
        this.name = name;
        this.earlierImport = earlierImport;
        this.records = records;
        this.lastUid = lastUid;
    }

    /** Returns false if the call must end. The files whose messages it has found are recorded even then. */
    boolean compareFiles(ImportSource.Listing source, Supplier<MessageMatcher> getMatcher, BooleanSupplier mayContinue)
            throws IOException, InterruptedException {
        boolean canRecord = records.isSupported();
        Long2LongMap recordedIds = records.readFileIds();
        SequenceSet matchedUids = new SequenceSet();
        boolean isComplete = source.visitMessages(0, (uid, file) -> {
            listedUids.add(uid);
            if (file == null || uid > earlierImport.lastSourceUid()) {
                return true;
            }
            long fileId = file.computeId();
            if (recordedIds.get(uid) == fileId) {
                lastKnownUid = Math.max(lastKnownUid, uid);
                return true;
            }
            unrecordedFileIds.put(uid, fileId);
            if (getMatcher.get().hasMessage(earlierImport.folderId(), uid, file, recordedIds.containsKey(uid))) {
                matchedUids.add(uid);
                lastKnownUid = Math.max(lastKnownUid, uid);
                return !canRecord || mayContinue.getAsBoolean();
            }
            unknownUids.add(uid);
            hasReusedUid |= recordedIds.containsKey(uid);
            if (unknownFileLines.size() < MAX_LISTED_FILE_COUNT) {
                unknownFileLines.add("\n  uid=%d %s".formatted(uid, file.formatLocation()));
            }
            return true;
        });
        if (canRecord) {
            records.setFileIds(matchedUids, unrecordedFileIds);
        }
        return isComplete;
    }

    long getLastImportedUid() {
        return earlierImport.lastSourceUid();
    }

    /** Returns one text for each sign that the source went backwards. */
    List<String> listConflicts() {
        List<String> conflicts = new ArrayList<>();
        if (lastUid < earlierImport.lastSourceUid()) {
            conflicts.add("folder=%s ends at uid=%d, but an earlier import has reached uid=%d."
                    .formatted(name, lastUid, earlierImport.lastSourceUid()));
        }
        if (!unknownUids.isEmpty()) {
            long fileCount = SequenceSets.countSequences(unknownUids);
            conflicts.add("folder=%s has %d unknown files at UIDs that an earlier import has passed:%s%s"
                    .formatted(
                            name,
                            fileCount,
                            String.join("", unknownFileLines),
                            fileCount > unknownFileLines.size() ? "\n  ..." : ""));
        }
        return conflicts;
    }

    /** Whether the source has certainly gone backwards. An unknown file can also be one that a client has expunged. */
    boolean provesRollback() {
        return lastUid < earlierImport.lastSourceUid() || hasReusedUid;
    }

    /**
     * Protects from all later imports the messages that the source has lost by going backwards, and with
     * {@code includesUnlisted} all that it lacks. Returns their number.
     *
     * @param isRolledBack whether the source may have lost any UID above the last known one, and since passed it again
     */
    long detachMessages(boolean includesUnlisted, boolean isRolledBack) {
        int folderId = earlierImport.folderId();
        if (folderId == 0) {
            return 0;
        }
        MailboxClient client = records.client();
        LongPredicate isLost = uid -> uid > lastUid
                || unknownUids.contains(uid)
                || ((includesUnlisted || (isRolledBack && uid > lastKnownUid)) && !listedUids.contains(uid));
        SequenceSet uids = new SequenceSet();
        FolderMessages.streamFolder(client, folderId)
                .filter(message -> message.getSourceUid() != 0 && isLost.test(message.getSourceUid()))
                .map(StoredMessage::getUid)
                .forEach(uids::add);
        FolderUids.splitBatches(uids)
                .forEach(batch -> client.executeCommand(MailboxCommand.newBuilder()
                        .setFolderId(folderId)
                        .addAllUids(batch)
                        .setDetachFromSource(true)));
        return SequenceSets.countSequences(uids);
    }

    /** Records the unknown files as if they had been imported. */
    void skipUnknownFiles() {
        records.setFileIds(unknownUids, unrecordedFileIds);
        unknownUids.removeRange(0, Long.MAX_VALUE);
    }
}
