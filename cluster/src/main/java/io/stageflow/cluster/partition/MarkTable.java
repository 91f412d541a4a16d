package io.stageflow.cluster.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyValueTransaction;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The marks of a partition's keys. Each has an entry, and a bit in a bitmap of hashes that is small enough to stay in
 * the cache. Most keys without a mark therefore cost no read of the store. Bits are never cleared.
 */
final class MarkTable {
    static final byte BITMAP_TABLE = 44;

    private static final int PAGE_SIZE_BYTES = 4096;
    private static final int PAGE_COUNT = 8;

    private MarkTable() {}

    static boolean hasMark(KeyValueReader partition, String mark, String key) {
        int bitIndex = computeBitIndex(mark, key);
        return isBitSet(partition.get(createPageKey(bitIndex)), bitIndex)
                && partition.get(createEntryKey(mark, key)) != null;
    }

    static void setMark(KeyValueTransaction partition, String mark, String key, boolean isSet) {
        if (!isSet) {
            partition.delete(createEntryKey(mark, key));
            return;
        }
        partition.put(createEntryKey(mark, key), new byte[0]);
        int bitIndex = computeBitIndex(mark, key);
        byte[] page = partition.get(createPageKey(bitIndex));
        if (!isBitSet(page, bitIndex)) {
            byte[] changedPage = page == null ? new byte[PAGE_SIZE_BYTES] : page.clone();
            changedPage[bitIndex / Byte.SIZE % PAGE_SIZE_BYTES] |= (byte) (1 << bitIndex % Byte.SIZE);
            partition.put(createPageKey(bitIndex), changedPage);
        }
    }

    /** Returns the first {@code maxCount} keys with {@code mark} that follow {@code previousKey}. */
    static List<String> listKeys(KeyValueReader partition, String mark, @Nullable String previousKey, int maxCount) {
        byte[] prefix = PartitionLayout.createTextKey((byte) 32, createStateName(mark));
        byte[] endKey = prefix.clone();
        endKey[endKey.length - 1]++; // UTF-8 has no byte 0xFF.
        byte[] previousEntryKey = previousKey == null ? prefix : createEntryKey(mark, previousKey);
        List<String> keys = new ArrayList<>();
        partition.scan(Arrays.copyOf(previousEntryKey, previousEntryKey.length + 1), endKey, (entryKey, _) -> {
            int length = ByteBuffer.wrap(entryKey).getShort(prefix.length);
            keys.add(new String(entryKey, prefix.length + Short.BYTES, length, UTF_8));
            return keys.size() < maxCount;
        });
        return keys;
    }

    private static boolean isBitSet(byte @Nullable [] page, int bitIndex) {
        return page != null && (page[bitIndex / Byte.SIZE % PAGE_SIZE_BYTES] & (1 << bitIndex % Byte.SIZE)) != 0;
    }

    private static int computeBitIndex(String mark, String key) {
        return Math.floorMod(
                HashCommon.murmurHash3(31 * mark.hashCode() + key.hashCode()),
                PAGE_COUNT * PAGE_SIZE_BYTES * Byte.SIZE);
    }

    private static byte[] createPageKey(int bitIndex) {
        return new byte[] {BITMAP_TABLE, (byte) (bitIndex / Byte.SIZE / PAGE_SIZE_BYTES)};
    }

    private static byte[] createEntryKey(String mark, String key) {
        return PartitionLayout.createTextKey((byte) 32, createStateName(mark), key);
    }

    private static String createStateName(String mark) {
        return '\0' + mark;
    }
}
