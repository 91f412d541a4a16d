package io.stageflow.mail.maildir;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.Keywords;
import io.stageflow.mail.mailbox.client.ImportedFileClient;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.proto.FlagSet;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StoredMessage;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * The flag changes and expunges that the source has had since a folder's messages were imported. They do not apply to a
 * message whose flags a client has changed meanwhile.
 */
final class SourceChanges {
    private static final int FLAG_INDEX_BITS = 24;

    private final MailboxClient client;
    private final int folderId;
    private final SequenceSet expungedUids = new SequenceSet();
    private final Map<FlagSet, SequenceSet> uidsByNewFlags = new LinkedHashMap<>();

    /** The source UIDs that are not known to be expunged. */
    private final SequenceSet presentUids;

    private SourceChanges(MailboxClient client, int folderId, SequenceSet presentUids) {
        this.client = new MailboxClient(
                client.keyedClient(),
                client.mailbox(),
                client.readState(folderId).getUidValidity());
        this.folderId = folderId;
        this.presentUids = presentUids;
    }

    /** Returns the changes of a folder whose source has no message left. */
    static SourceChanges createRemoval(MailboxClient client, int folderId) {
        SourceChanges changes = new SourceChanges(client, folderId, new SequenceSet());
        changes.compareMessages(new long[0], List.of());
        return changes;
    }

    /** The messages of {@code retainedUids}, which are source UIDs, are not expunged. */
    SourceChanges(MailboxClient client, int folderId, ImportSource.Listing source, SequenceSet retainedUids)
            throws IOException, InterruptedException {
        this(client, folderId, retainedUids.copy());
        Map<FlagSet, Integer> flagIndexes = new LinkedHashMap<>();
        LongStream.Builder entries = LongStream.builder();
        presentUids.addRange(source.getIdentity().lastUid() + 1, Long.MAX_VALUE);
        source.visitMessages(0, (uid, message) -> {
            presentUids.add(uid);
            if (message != null) {
                entries.add((uid << FLAG_INDEX_BITS)
                        + flagIndexes.computeIfAbsent(message.parseFlags(), _ -> flagIndexes.size()));
            }
            return true;
        });
        source.requireAllListed();
        compareMessages(entries.build().toArray(), List.copyOf(flagIndexes.keySet()));
    }

    /** Each of the ascending {@code entries} is a source UID, with an index of {@code flagSets} in the low bits. */
    private void compareMessages(long[] entries, List<FlagSet> flagSets) {
        FolderUids.splitBatches(client.readUids(folderId)).forEach(batch -> {
            MailboxReply reply = client.readMessages(folderId, batch);
            for (StoredMessage message : reply.getMessagesList()) {
                long sourceUid = message.getSourceUid();
                if (sourceUid == 0) {
                    continue;
                }
                long start = sourceUid << FLAG_INDEX_BITS;
                // No entry equals start - 1, so the search returns an insertion point.
                int index = -Arrays.binarySearch(entries, start - 1) - 1;
                if (index == entries.length || entries[index] >> FLAG_INDEX_BITS != sourceUid) {
                    if (!presentUids.contains(sourceUid)) {
                        expungedUids.add(message.getUid());
                    }
                    continue;
                }
                FlagSet flags = flagSets.get((int) (entries[index] - start));
                if (!hasFlags(reply.getState(), message, flags)) {
                    uidsByNewFlags
                            .computeIfAbsent(flags, _ -> new SequenceSet())
                            .add(message.getUid());
                }
            }
        });
    }

    private static boolean hasFlags(FolderState folder, StoredMessage message, FlagSet flags) {
        long keywordMask = 0;
        for (String keyword : flags.getKeywordsList()) {
            long mask = Keywords.findMask(folder, keyword);
            if (mask == 0) {
                return false;
            }
            keywordMask |= mask;
        }
        return message.getFlagMask() == flags.getFlagMask() && message.getKeywordMask() == keywordMask;
    }

    long countExpunges() {
        return SequenceSets.countSequences(expungedUids);
    }

    /** Deletes the records of the files first, so that one that returns is unknown even after an interruption. */
    void applyExpunges(ImportedFileClient records) {
        SequenceSet removedUids = new SequenceSet();
        records.readFileIds()
                .keySet()
                .longStream()
                .filter(uid -> !presentUids.contains(uid))
                .sorted()
                .forEach(removedUids::add);
        records.setFileIds(removedUids, _ -> 0);
        executeCommands(MailboxCommand.newBuilder().setExpungeIfDeleted(false), expungedUids);
    }

    void applyFlags() {
        uidsByNewFlags.forEach(
                (flags, uids) -> executeCommands(MailboxCommand.newBuilder().setReplaceFlags(flags), uids));
    }

    private void executeCommands(MailboxCommand.Builder command, SequenceSet uids) {
        command.setFolderId(folderId).setIsFromImport(true);
        FolderUids.splitBatches(uids)
                .forEach(batch -> client.executeCommand(command.clearUids().addAllUids(batch)));
    }
}
