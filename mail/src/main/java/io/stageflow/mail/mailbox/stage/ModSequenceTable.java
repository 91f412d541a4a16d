package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyValueTransaction;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.mailbox.MailboxVersions;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.ModSequenceBlock;
import io.stageflow.mail.proto.StateQuery;
import io.stageflow.mail.proto.StoredMessage;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The mod-sequences (RFC 7162) of one folder during one call of the stage. Each arrival, change of flags and expunge of
 * a message takes the next value of the folder's counter. A delivery takes it when it is counted, like its UID.
 *
 * <p>The values are stored in blocks of UIDs, apart from the records. An index orders the blocks by their greatest
 * value, so finding the changes since a mod-sequence reads only blocks that have some.
 */
final class ModSequenceTable {
    /**
     * The values that a folder skips per replay, because operations that were lost unnoticed may have assigned them.
     */
    private static final long REPLAY_GAP = 1 << 24;

    /** No folder changes this often, and the results stay below 2^53, which clients in JavaScript need. */
    private static final long VALUES_PER_SECOND = 1_000_000;

    /** The folder's state holds the last block, so a small folder needs no other entry. */
    private static final int BLOCK_UID_COUNT = 64;

    private static final int MAX_BLOCKS_PER_PAGE = 512;

    private static final class Block {
        /** 0 for a UID that has had no event since stage version 4. */
        final long[] values = new long[BLOCK_UID_COUNT];

        /** The number of the block's index entry, or 0 if it has none. */
        long indexedValue;

        final FlagOverrides flagOverrides = new FlagOverrides();
        boolean isChanged;

        long findMaxValue() {
            return Arrays.stream(values).max().orElseThrow();
        }
    }

    private final KeyedView reader;
    private final int folderId;
    private final FolderState.Builder folder;
    final boolean isEnabled;
    private final NavigableMap<Long, Block> blocksByFirstUid = new TreeMap<>();

    /** Spares consecutive UIDs the lookup in the map. */
    private @Nullable Block recentBlock;

    private long recentFirstUid;

    /** Raises all values in {@code folder} if the partition has had a replay since it was stored. */
    ModSequenceTable(KeyedView reader, int folderId, FolderState.Builder folder) {
        this.reader = reader;
        this.folderId = folderId;
        this.folder = folder;
        isEnabled = MailboxVersions.hasVersion4(reader);
        long newReplayCount = reader.getReplayCount() - folder.getModSequenceReplayCount();
        if (isEnabled) {
            raiseAllValues(1);
        }
        if (isEnabled && newReplayCount > 0) {
            raiseAllValues(folder.getHighestModSequence() + newReplayCount * REPLAY_GAP);
            folder.setModSequenceReplayCount(reader.getReplayCount());
        }
    }

    /**
     * Precedes a batch of an import, whose source may have had the folder's UIDVALIDITY. Only the time is known to
     * exceed the values that clients have from there. A replay repeats the batch with its time, so it adds its gap.
     */
    void raiseToClock(long epochSeconds) {
        if (isEnabled) {
            raiseAllValues(epochSeconds * VALUES_PER_SECOND + reader.getReplayCount() * REPLAY_GAP);
        }
    }

    /** Follows UIDs that an import has skipped. A client may know them from the source, and they have no values. */
    void markAllModified() {
        if (isEnabled) {
            raiseAllValues(folder.getHighestModSequence() + 1);
        }
    }

    private void raiseAllValues(long value) {
        if (value > folder.getHighestModSequence()) {
            folder.setHighestModSequence(value).setMinModSequence(value);
        }
    }

    /** Returns 0 before stage version 4. */
    long getValue(long uid) {
        return isEnabled
                ? Math.max(folder.getMinModSequence(), getBlock(uid).values[(int) (uid % BLOCK_UID_COUNT)])
                : 0;
    }

    int getLoadedBlockCount() {
        return blocksByFirstUid.size();
    }

    void assignNextValue(long uid) {
        if (isEnabled) {
            folder.setHighestModSequence(folder.getHighestModSequence() + 1);
            Block block = getBlock(uid);
            block.values[(int) (uid % BLOCK_UID_COUNT)] = folder.getHighestModSequence();
            block.flagOverrides.removeOverride((int) (uid % BLOCK_UID_COUNT));
            block.isChanged = true;
        }
    }

    /** Like {@link #assignNextValue}, for a change of flags that does not write the message's record. */
    void overrideFlags(long uid, int flagMask, long keywordMask, long changeNumber) {
        assignNextValue(uid);
        getBlock(uid).flagOverrides.addOverride((int) (uid % BLOCK_UID_COUNT), flagMask, keywordMask, changeNumber);
    }

    void applyFlagOverride(StoredMessage.Builder record) {
        if (isEnabled) {
            getBlock(record.getUid()).flagOverrides.applyOverride((int) (record.getUid() % BLOCK_UID_COUNT), record);
        }
    }

    /** A block that changes between two pages moves to the end of the index, so none is missed. */
    void readModifiedUids(StateQuery.ModificationRequest request, MailboxReply.Builder reply) {
        long changedSince = request.getChangedSince();
        if (changedSince < folder.getMinModSequence() || changedSince >= folder.getHighestModSequence()) {
            return;
        }
        NavigableSet<Long> firstUids = new TreeSet<>();
        long lastFirstUid = folder.getLastModSequenceBlock().getFirstUid();
        if (lastFirstUid > 0) {
            long startValue = Math.max(changedSince + 1, request.getPageToken());
            MailboxLayout.MOD_SEQUENCE_INDEX.scanEntries(reader, folderId, startValue, Long.MAX_VALUE, (key, value) -> {
                if (firstUids.size() == MAX_BLOCKS_PER_PAGE) {
                    reply.setNextPageToken(MailboxLayout.getNumber(key));
                    return false;
                }
                firstUids.add(ByteBuffer.wrap(value).getLong());
                return true;
            });
        }
        // Each page has the last block, because it can enter the index before the next page's token.
        firstUids.add(lastFirstUid);
        SequenceSet uids = new SequenceSet();
        for (long firstUid : firstUids) {
            long[] values = getBlock(firstUid).values;
            for (int index = 0; index < BLOCK_UID_COUNT; index++) {
                if (values[index] > changedSince) {
                    uids.add(firstUid + index);
                }
            }
        }
        reply.addAllModifiedUids(uids.toDeltas());
    }

    /** Precedes the write of the folder's state. */
    void saveBlocks(KeyValueTransaction state) {
        if (!hasChangedBlock()) {
            return;
        }
        blocksByFirstUid.values().removeIf(block -> !block.isChanged);
        recentBlock = null;
        long previousLastFirstUid = folder.getLastModSequenceBlock().getFirstUid();
        long lastFirstUid = Math.max(previousLastFirstUid, blocksByFirstUid.lastKey());
        if (lastFirstUid > previousLastFirstUid && folder.hasLastModSequenceBlock()) {
            getBlock(previousLastFirstUid).isChanged = true;
        }
        blocksByFirstUid.forEach((firstUid, block) -> {
            if (firstUid == lastFirstUid) {
                folder.setLastModSequenceBlock(encodeBlock(firstUid, block));
            } else {
                writeBlock(state, firstUid, block);
            }
        });
        blocksByFirstUid.clear();
        recentBlock = null;
    }

    private boolean hasChangedBlock() {
        for (Block block : blocksByFirstUid.values()) {
            if (block.isChanged) {
                return true;
            }
        }
        return false;
    }

    private void writeBlock(KeyValueTransaction state, long firstUid, Block block) {
        if (block.indexedValue != 0) {
            state.delete(MailboxLayout.MOD_SEQUENCE_INDEX.createKey(folderId, block.indexedValue));
        }
        state.put(
                MailboxLayout.MOD_SEQUENCE_INDEX.createKey(folderId, block.findMaxValue()),
                ByteBuffer.allocate(Long.BYTES).putLong(firstUid).array());
        state.put(
                MailboxLayout.MOD_SEQUENCE_BLOCK.createKey(folderId, firstUid),
                encodeBlock(firstUid, block).toByteArray());
    }

    private Block getBlock(long uid) {
        long firstUid = uid - uid % BLOCK_UID_COUNT;
        if (recentBlock == null || recentFirstUid != firstUid) {
            recentBlock = blocksByFirstUid.computeIfAbsent(firstUid, this::readBlock);
            recentFirstUid = firstUid;
        }
        return recentBlock;
    }

    private Block readBlock(long firstUid) {
        ModSequenceBlock lastBlock = folder.getLastModSequenceBlock();
        if (firstUid >= lastBlock.getFirstUid()) {
            return firstUid == lastBlock.getFirstUid() ? decodeBlock(lastBlock) : new Block();
        }
        Block block = decodeBlock(Codec.decodeTrusted(
                ModSequenceBlock::parseFrom,
                reader.get(MailboxLayout.MOD_SEQUENCE_BLOCK.createKey(folderId, firstUid))));
        block.indexedValue = block.findMaxValue();
        return block;
    }

    private static Block decodeBlock(ModSequenceBlock encoded) {
        Block block = new Block();
        block.flagOverrides.decodeOverrides(encoded.getFlagOverridesList());
        long value = 0;
        for (int index = 0; index < encoded.getDeltasCount(); index++) {
            value += encoded.getDeltas(index);
            block.values[index] = encoded.getDeltas(index) == 0 ? 0 : value;
        }
        return block;
    }

    private static ModSequenceBlock encodeBlock(long firstUid, Block block) {
        ModSequenceBlock.Builder encoded = ModSequenceBlock.newBuilder().setFirstUid(firstUid);
        long previousValue = 0;
        for (int index = 0; index < BLOCK_UID_COUNT; index++) {
            if (block.values[index] != 0) {
                while (encoded.getDeltasCount() < index) {
                    encoded.addDeltas(0);
                }
                encoded.addDeltas(block.values[index] - previousValue);
                previousValue = block.values[index];
            }
        }
        block.flagOverrides.encodeOverrides().forEach(encoded::addFlagOverrides);
        return encoded.build();
    }
}
