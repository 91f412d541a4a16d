package io.stageflow.cluster.raft.wal;

import io.stageflow.core.graph.KeyValueReader;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The entries of a store whose keys start with a prefix, seen without that prefix. */
public class PrefixedReader implements KeyValueReader {
    private final KeyValueReader store;
    private final byte[] prefix;

    public PrefixedReader(KeyValueReader store, byte[] prefix) {
        this.store = store;
        this.prefix = prefix;
    }

    public final byte[] addPrefix(byte[] entryKey) {
        byte[] storeKey = Arrays.copyOf(prefix, prefix.length + entryKey.length);
        System.arraycopy(entryKey, 0, storeKey, prefix.length, entryKey.length);
        return storeKey;
    }

    @Override
    public byte @Nullable [] get(byte[] entryKey) {
        return store.get(addPrefix(entryKey));
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, EntryVisitor visitor) {
        store.scan(addPrefix(startKey), addPrefix(endKey), removePrefix(visitor));
    }

    /** Visits all entries from {@code startKey} on. The last byte of the prefix must be below 0xFF. */
    public void scanFrom(byte[] startKey, EntryVisitor visitor) {
        byte[] endKey = prefix.clone();
        endKey[endKey.length - 1]++;
        store.scan(addPrefix(startKey), endKey, removePrefix(visitor));
    }

    private EntryVisitor removePrefix(EntryVisitor visitor) {
        return (storeKey, value) ->
                visitor.visitEntry(Arrays.copyOfRange(storeKey, prefix.length, storeKey.length), value);
    }
}
