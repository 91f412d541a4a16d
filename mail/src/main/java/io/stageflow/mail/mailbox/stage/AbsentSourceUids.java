package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.mailbox.MailboxVersions;
import io.stageflow.mail.proto.FolderChange;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The source UIDs up to an import's progress that had no message in the source, or whose message the import has
 * expunged. A restore of the source can bring them back. A client's expunge or move adds none. Only version 3 of the
 * stage adds any, and only its release reads them.
 */
final class AbsentSourceUids {
    /** A range is stored in the block of its start. */
    private static final int BLOCK_SIZE = 1024;

    private AbsentSourceUids() {}

    static SequenceSet readUids(KeyedView state, int folderId) {
        SequenceSet uids = new SequenceSet();
        MailboxLayout.ABSENT_SOURCE_UIDS.scanEntries(state, folderId, 0, Long.MAX_VALUE, (_, value) -> {
            decodeBlock(value).listRanges().forEach(range -> uids.addRange(range.start(), range.end()));
            return true;
        });
        return uids;
    }

    static void addUids(KeyedState state, int folderId, SequenceSet uids) {
        if (!ImportRecords.isInEffect(state) || MailboxVersions.hasVersion4(state)) {
            return;
        }
        Map<Long, SequenceSet> blocks = new TreeMap<>();
        for (SequenceSet.Range range : uids.listRanges()) {
            blocks.computeIfAbsent(
                            range.start() / BLOCK_SIZE,
                            number -> decodeBlock(
                                    state.get(MailboxLayout.ABSENT_SOURCE_UIDS.createKey(folderId, number))))
                    .addRange(range.start(), range.end());
        }
        writeBlocks(state, folderId, blocks);
    }

    /** Returns whether {@code uid} was absent. */
    static boolean removeUid(KeyedState state, int folderId, long uid) {
        Map<Long, SequenceSet> blocks = new TreeMap<>();
        MailboxLayout.ABSENT_SOURCE_UIDS.scanEntries(state, folderId, 0, uid / BLOCK_SIZE + 1, (entryKey, value) -> {
            SequenceSet block = decodeBlock(value);
            if (block.contains(uid)) {
                block.removeRange(uid, uid + 1);
                blocks.put(MailboxLayout.getNumber(entryKey), block);
            }
            return true;
        });
        writeBlocks(state, folderId, blocks);
        return !blocks.isEmpty();
    }

    private static SequenceSet decodeBlock(byte @Nullable [] value) {
        return SequenceSet.fromDeltas(
                Codec.decodeTrusted(FolderChange::parseFrom, value).getExpungedUidsList());
    }

    private static void writeBlocks(KeyedState state, int folderId, Map<Long, SequenceSet> blocks) {
        blocks.forEach((number, uids) -> {
            byte[] entryKey = MailboxLayout.ABSENT_SOURCE_UIDS.createKey(folderId, number);
            if (uids.isEmpty()) {
                state.delete(entryKey);
            } else {
                state.put(
                        entryKey,
                        FolderChange.newBuilder()
                                .addAllExpungedUids(uids.toDeltas())
                                .build()
                                .toByteArray());
            }
        });
    }
}
