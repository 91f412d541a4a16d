package io.stageflow.cluster.keyed;

import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyedView;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The entries of one key, which share a prefix within the partition. */
class PrefixedView implements KeyedView {
    private final KeyValueReader partition;
    private final String key;
    private final byte[] prefix;

    PrefixedView(KeyValueReader partition, String key) {
        this.partition = partition;
        this.key = key;
        this.prefix = PartitionLayout.createStatePrefix(key);
    }

    @Override
    public String getKey() {
        return key;
    }

    @Override
    public long getReplayCount() {
        return PartitionLayout.readNumber(partition, PartitionLayout.REPLAY_COUNT_KEY);
    }

    @Override
    public long getLossGeneration() {
        return PartitionLayout.readNumber(partition, PartitionLayout.LOSS_GENERATION_KEY);
    }

    @Override
    public byte @Nullable [] get(byte[] entryKey) {
        return partition.get(addPrefix(entryKey));
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, EntryVisitor visitor) {
        partition.scan(addPrefix(startKey), addPrefix(endKey), removePrefix(visitor));
    }

    final byte[] addPrefix(byte[] entryKey) {
        byte[] prefixedKey = Arrays.copyOf(prefix, prefix.length + entryKey.length);
        System.arraycopy(entryKey, 0, prefixedKey, prefix.length, entryKey.length);
        return prefixedKey;
    }

    private EntryVisitor removePrefix(EntryVisitor visitor) {
        return (entryKey, value) ->
                visitor.visitEntry(Arrays.copyOfRange(entryKey, prefix.length, entryKey.length), value);
    }
}
