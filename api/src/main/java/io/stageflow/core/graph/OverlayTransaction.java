package io.stageflow.core.graph;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Buffers writes over a reader. Reads merge both, and only the last write of a key reaches the store. */
public class OverlayTransaction implements KeyValueTransaction {
    private static final Comparator<byte[]> KEY_ORDER = Arrays::compareUnsigned;

    private final KeyValueReader base;
    /** A null value is a deletion. */
    private final NavigableMap<byte[], byte @Nullable []> writes = new TreeMap<>(KEY_ORDER);

    public OverlayTransaction(KeyValueReader base) {
        this.base = base;
    }

    /** Visits the writes in key order. A null value is a deletion. */
    public void visitWrites(BiConsumer<byte[], byte @Nullable []> visitor) {
        writes.forEach(visitor);
    }

    /** Repeats the writes on {@code target}. */
    public void copyWritesTo(KeyValueTransaction target) {
        writes.forEach((entryKey, value) -> {
            if (value == null) {
                target.delete(entryKey);
            } else {
                target.put(entryKey, value);
            }
        });
    }

    @Override
    public void put(byte[] entryKey, byte[] value) {
        writes.put(entryKey, value);
    }

    @Override
    public void delete(byte[] entryKey) {
        writes.put(entryKey, null);
    }

    @Override
    public byte @Nullable [] get(byte[] entryKey) {
        return writes.containsKey(entryKey) ? writes.get(entryKey) : base.get(entryKey);
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, EntryVisitor visitor) {
        if (KEY_ORDER.compare(startKey, endKey) < 0) {
            MergingVisitor merger = new MergingVisitor(writes.subMap(startKey, true, endKey, false), visitor);
            base.scan(startKey, endKey, merger);
            merger.visitRemainingWrites();
        }
    }

    /** Inserts buffered writes into a scan of the base. */
    private static final class MergingVisitor implements EntryVisitor {
        private final Iterator<Map.Entry<byte[], byte @Nullable []>> writes;
        private final EntryVisitor target;
        private Map.@Nullable Entry<byte[], byte @Nullable []> nextWrite;
        private boolean isActive = true;

        MergingVisitor(NavigableMap<byte[], byte @Nullable []> writes, EntryVisitor target) {
            this.writes = writes.entrySet().iterator();
            this.target = target;
            this.nextWrite = this.writes.hasNext() ? this.writes.next() : null;
        }

        @Override
        public boolean visitEntry(byte[] entryKey, byte[] value) {
            boolean isOverwritten = false;
            while (isActive && nextWrite != null && KEY_ORDER.compare(nextWrite.getKey(), entryKey) <= 0) {
                isOverwritten = Arrays.equals(nextWrite.getKey(), entryKey);
                visitWrite(nextWrite);
            }
            isActive = isActive && (isOverwritten || target.visitEntry(entryKey, value));
            return isActive;
        }

        void visitRemainingWrites() {
            while (isActive && nextWrite != null) {
                visitWrite(nextWrite);
            }
        }

        private void visitWrite(Map.Entry<byte[], byte @Nullable []> write) {
            byte[] value = write.getValue();
            isActive = value == null || target.visitEntry(write.getKey(), value);
            nextWrite = writes.hasNext() ? writes.next() : null;
        }
    }
}
