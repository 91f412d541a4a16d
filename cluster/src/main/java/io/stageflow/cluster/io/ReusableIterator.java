package io.stageflow.cluster.io;

import io.stageflow.core.graph.KeyValueReader.EntryVisitor;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.rocksdb.DirectSlice;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/**
 * One RocksDB iterator for consecutive scans of the newest entries. Creating an iterator opens every file of level 0,
 * which takes over a third of a short scan. See {@code journal/state-store-cost.md}. Thread-safe.
 */
final class ReusableIterator implements AutoCloseable {
    private static final int MAX_END_KEY_BYTES = 1024;

    private final RocksDB database;

    /** RocksDB reads the bound again at every seek. */
    private final ByteBuffer endKeyBuffer = ByteBuffer.allocateDirect(MAX_END_KEY_BYTES);

    private final DirectSlice upperBound = new DirectSlice(endKeyBuffer, 0);
    private final ReadOptions options;

    /** Not a reentrant lock, because a visitor may start another scan. */
    private final AtomicBoolean isInUse = new AtomicBoolean();

    private @Nullable RocksIterator iterator;

    /** Without {@code isTotalOrder}, each range must lie within one filtered prefix. */
    ReusableIterator(RocksDB database, boolean isTotalOrder) {
        this.database = database;
        options = new ReadOptions().setTotalOrderSeek(isTotalOrder).setIterateUpperBound(upperBound);
    }

    /** Visits the entries from {@code startKey} to the upper bound of {@code iterator}. */
    static void visitEntries(RocksIterator iterator, byte[] startKey, EntryVisitor visitor) throws RocksDBException {
        iterator.seek(startKey);
        while (iterator.isValid() && visitor.visitEntry(iterator.key(), iterator.value())) {
            iterator.next();
        }
        iterator.status();
    }

    /** Returns false, and visits nothing, if another scan is running or {@code endKey} is too long. */
    boolean tryScan(byte[] startKey, byte[] endKey, EntryVisitor visitor) throws RocksDBException {
        if (endKey.length > MAX_END_KEY_BYTES || !isInUse.compareAndSet(false, true)) {
            return false;
        }
        try {
            endKeyBuffer.put(0, endKey);
            upperBound.setLength(endKey.length);
            if (iterator == null) {
                iterator = database.newIterator(options);
            } else {
                iterator.refresh();
            }
            visitEntries(iterator, startKey, visitor);
            return true;
        } catch (RocksDBException failure) {
            closeIterator();
            throw failure;
        } finally {
            isInUse.set(false);
        }
    }

    /** Lets RocksDB delete the memtables and files of the last scan, which may hold deleted values. */
    void releaseIterator() {
        if (isInUse.compareAndSet(false, true)) {
            closeIterator();
            isInUse.set(false);
        }
    }

    @Override
    public void close() {
        closeIterator();
        options.close();
        upperBound.close();
    }

    private void closeIterator() {
        if (iterator != null) {
            iterator.close();
            iterator = null;
        }
    }
}
