package io.stageflow.cluster.log.store;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.io.KeyValueStore;
import io.stageflow.cluster.io.KeyValueStore.Mutation;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.BlockDigest;
import io.stageflow.cluster.log.proto.RecordReleases;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/**
 * The table that lets two nodes find the differences of their indexes without listing them.
 *
 * <p>A block is the batches of one stream and pair that end in an aligned range of sequences. Its digest is the sum of
 * their hashes, so a change of one batch reads no other.
 */
public final class BlockDigests {
    static final int BLOCK_SEQUENCE_COUNT = 1 << 14;
    static final byte[] START_KEY = {RecordLocation.INDEX_PREFIX, 6};
    static final byte[] END_KEY = {RecordLocation.INDEX_PREFIX, 7};

    private static final XXHash64 HASH = XXHashFactory.safeInstance().hash64();

    private BlockDigests() {}

    static RecordLocation getBlockStart(RecordLocation location) {
        return location.addToSequence(-(location.messageId().sequence() % BLOCK_SEQUENCE_COUNT));
    }

    /** Returns the index key at which the block of {@code indexKey} starts. */
    static byte[] getStartKey(byte[] indexKey) {
        ByteBuffer key = ByteBuffer.wrap(indexKey.clone());
        int sequenceOffset = key.limit() - Long.BYTES;
        return key.putLong(sequenceOffset, key.getLong(sequenceOffset) & -BLOCK_SEQUENCE_COUNT)
                .array();
    }

    /** Returns the index key that follows all batches of {@code block}. */
    public static byte[] getEndKey(BlockDigest block) {
        ByteBuffer key = ByteBuffer.wrap(block.getStartKey().toByteArray());
        int sequenceOffset = key.limit() - Long.BYTES;
        return key.putLong(sequenceOffset, key.getLong(sequenceOffset) + BLOCK_SEQUENCE_COUNT)
                .array();
    }

    /** Covers what repair compares: the batch's key and its releases. Record sizes differ after a compaction. */
    static long computeHash(RecordLocation last, BatchHeader batch) {
        long keyHash = HashCommon.murmurHash3(~last.messageId().sequence());
        long hash = keyHash;
        for (Map.Entry<Integer, RecordReleases> entry : batch.getReleasesMap().entrySet()) {
            byte[] releases = entry.getValue().toByteArray();
            hash += HASH.hash(releases, 0, releases.length, keyHash + entry.getKey());
        }
        return hash;
    }

    static byte[] createKey(RecordLocation blockStart) {
        return replaceTable(blockStart.toIndexKey(), START_KEY);
    }

    static Mutation createMutation(byte[] key, long digest) {
        return new Mutation(
                key,
                digest == 0
                        ? null
                        : ByteBuffer.allocate(Long.BYTES).putLong(digest).array());
    }

    /** Returns the first {@code maxCount} blocks that start in a range of index keys. */
    static List<BlockDigest> listBlocks(KeyValueStore store, byte[] startKey, byte[] endKey, int maxCount) {
        List<BlockDigest> blocks = new ArrayList<>();
        store.scan(replaceTable(startKey, START_KEY), replaceTable(endKey, START_KEY), (key, value) -> {
            blocks.add(BlockDigest.newBuilder()
                    .setStartKey(ByteString.copyFrom(replaceTable(key, startKey)))
                    .setDigest(ByteBuffer.wrap(value).getLong())
                    .build());
            return blocks.size() < maxCount;
        });
        return blocks;
    }

    /** Returns {@code key} in the table of {@code tableKey}. */
    private static byte[] replaceTable(byte[] key, byte[] tableKey) {
        byte[] replaced = key.clone();
        replaced[1] = tableKey[1];
        return replaced;
    }
}
