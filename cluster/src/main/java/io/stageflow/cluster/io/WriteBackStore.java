package io.stageflow.cluster.io;

import io.stageflow.core.graph.OverlayTransaction;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A write-back cache in front of a {@link KeyValueStore}. Every Raft operation reads and rewrites the same few entries,
 * which then never leave the heap, and RocksDB inserts one large sorted batch faster than many small ones. The commands
 * of a session repeat the same scans, which the {@link ScanCache} answers.
 *
 * <p>All dirty entries go to the target in one batch, so a crash still leaves a prefix of the batches. A read never
 * writes, so it works on a full disk. Callers do not modify the arrays that they pass or receive.
 *
 * <p>A write-back blocks no read. With several cores it has its own thread, and blocks a write only when half of the
 * memory is dirty.
 */
public final class WriteBackStore implements KeyValueStore {
    /** This much is written back in about a millisecond. */
    private static final int MAX_DIRTY_BYTES = 256 * 1024;

    private static final int ENTRY_OVERHEAD_BYTES = 64;

    private final KeyValueStore target;
    private final long maxDirtyBytes;
    private final long memoryBytes;

    private final @Nullable Executor writeBackExecutor;

    /** Orders the writes to the target. It is taken before the monitor, never inside it. */
    private final Object writeBackLock = new Object();

    /** A null value is a deletion. */
    private NavigableMap<byte[], byte @Nullable []> dirtyEntries = new TreeMap<>(Arrays::compareUnsigned);

    /** The entries of the running write-back, which are older than {@link #dirtyEntries}. */
    private NavigableMap<byte[], byte @Nullable []> outgoingEntries = new TreeMap<>(Arrays::compareUnsigned);

    private final EntryCache entryCache = new EntryCache();
    private final ScanCache scanCache = new ScanCache();
    private boolean isWriteBackScheduled;

    /** Includes {@link #outgoingEntries}. */
    private long dirtyBytes;

    private long changeCount;

    public WriteBackStore(KeyValueStore target, long memoryBytes) {
        this(target, memoryBytes, null);
    }

    WriteBackStore(KeyValueStore target, long memoryBytes, @Nullable Executor writeBackExecutor) {
        this.target = target;
        this.writeBackExecutor = writeBackExecutor;
        this.maxDirtyBytes = Math.min(MAX_DIRTY_BYTES, memoryBytes / 2);
        this.memoryBytes = memoryBytes;
    }

    /** Creates the store of a node. */
    public static WriteBackStore create(KeyValueStore target, NodeEnvironment environment) {
        long memoryBytes = MemoryShare.STORE_CACHE.getBytes(environment);
        if (environment.getWorkers().getThreadCount() == 1) {
            return new WriteBackStore(target, memoryBytes);
        }
        TaskExecutor writer = environment.createBlockingExecutor("store-write", 1);
        // After an I/O error the entries stay dirty, and probeWrite reports the cause.
        return new WriteBackStore(
                target,
                memoryBytes,
                task -> Futures.handleResult(
                        environment,
                        writer.submit(Priority.ACCEPTED, Executors.callable(task, true)),
                        _ -> {},
                        _ -> {}));
    }

    @Override
    public byte @Nullable [] get(byte[] entryKey) {
        long startChangeCount;
        synchronized (this) {
            EntryCache.Entry cached = entryCache.findEntry(entryKey);
            if (cached != null) {
                return cached.getValue();
            }
            if (dirtyEntries.containsKey(entryKey)) {
                return dirtyEntries.get(entryKey);
            }
            if (outgoingEntries.containsKey(entryKey)) {
                return outgoingEntries.get(entryKey);
            }
            Mutation scanned = scanCache.findEntry(entryKey);
            if (scanned != null) {
                return scanned.value();
            }
            startChangeCount = changeCount;
        }
        // Without the lock, so that one thread's disk read does not block another thread.
        byte[] value = target.get(entryKey);
        synchronized (this) {
            if (changeCount == startChangeCount) {
                entryCache.addEntry(entryKey, value);
                evictEntries();
            }
        }
        return value;
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, EntryVisitor visitor) {
        if (Arrays.compareUnsigned(startKey, endKey) >= 0) {
            return;
        }
        List<Mutation> entries;
        long startChangeCount;
        synchronized (this) {
            entries = scanCache.findEntries(startKey, endKey);
            startChangeCount = changeCount;
        }
        if (entries != null) {
            for (Mutation entry : entries) {
                if (!visitor.visitEntry(entry.key(), Objects.requireNonNull(entry.value()))) {
                    return;
                }
            }
            return;
        }
        ScanCache.Range range = new ScanCache.Range(startKey, endKey);
        scanTarget(startKey, endKey, (entryKey, value) -> {
            range.applyMutation(new Mutation(entryKey, value));
            boolean continues = visitor.visitEntry(entryKey, value);
            if (!continues) {
                range.markIncomplete();
            }
            return continues;
        });
        synchronized (this) {
            if (changeCount == startChangeCount) {
                scanCache.addRange(range);
                evictEntries();
            }
        }
    }

    private void scanTarget(byte[] startKey, byte[] endKey, EntryVisitor visitor) {
        if (!isDirty(startKey, endKey)) {
            target.scan(startKey, endKey, visitor);
            return;
        }
        try (Snapshot snapshot = openOverlay(entries -> entries.subMap(startKey, endKey))) {
            snapshot.scan(startKey, endKey, visitor);
        }
    }

    @Override
    public void write(List<Mutation> batch) {
        // Before the batch, so that a failed call has applied none of it.
        long sizeBytes = getDirtyBytes();
        if (sizeBytes >= (writeBackExecutor == null ? maxDirtyBytes : memoryBytes / 2)
                && (sizeBytes >= memoryBytes || target.probeWrite() != WriteStatus.STALLED)) {
            writeBack();
        }
        addDirtyEntries(batch);
        scheduleWriteBack();
    }

    private synchronized long getDirtyBytes() {
        return dirtyBytes;
    }

    private synchronized void scheduleWriteBack() {
        if (writeBackExecutor != null && !isWriteBackScheduled && dirtyBytes >= maxDirtyBytes) {
            isWriteBackScheduled = true;
            writeBackExecutor.execute(() -> {
                try {
                    writeBack();
                } finally {
                    synchronized (this) {
                        isWriteBackScheduled = false;
                    }
                }
                scheduleWriteBack();
            });
        }
    }

    private synchronized void addDirtyEntries(List<Mutation> batch) {
        changeCount++;
        for (Mutation mutation : batch) {
            dirtyEntries.put(mutation.key(), mutation.value());
            dirtyBytes += computeSizeBytes(mutation);
            scanCache.applyMutation(mutation);
            entryCache.applyMutation(mutation);
        }
        evictEntries();
    }

    @Override
    public void deleteRange(byte[] startKey, byte[] endKey) {
        synchronized (writeBackLock) {
            synchronized (this) {
                writeBack();
                changeCount++;
                entryCache.evictEntries(0);
                scanCache.evictRanges(0);
                target.deleteRange(startKey, endKey);
            }
        }
    }

    @Override
    public Snapshot openSnapshot() {
        return openOverlay(entries -> entries);
    }

    @Override
    public WriteStatus probeWrite() {
        return target.probeWrite();
    }

    @Override
    public void verifyFileSizes() {
        target.verifyFileSizes();
    }

    @Override
    public void verifyChecksums() {
        target.verifyChecksums();
    }

    @Override
    public void flush() {
        writeBack();
        target.flush();
    }

    @Override
    public long getFlushCount() {
        return target.getFlushCount();
    }

    /** During a stall of the target, dirty entries take the memory of the cached ones. */
    private void evictEntries() {
        long availableBytes = Math.max(0, memoryBytes - Math.max(maxDirtyBytes, dirtyBytes));
        scanCache.evictRanges(availableBytes / 4);
        entryCache.evictEntries(availableBytes - scanCache.getSizeBytes());
    }

    private synchronized boolean isDirty(byte[] startKey, byte[] endKey) {
        return hasKeyInRange(dirtyEntries, startKey, endKey) || hasKeyInRange(outgoingEntries, startKey, endKey);
    }

    private static boolean hasKeyInRange(
            NavigableMap<byte[], byte @Nullable []> entries, byte[] startKey, byte[] endKey) {
        byte[] key = entries.ceilingKey(startKey);
        return key != null && Arrays.compareUnsigned(key, endKey) < 0;
    }

    private synchronized Snapshot openOverlay(UnaryOperator<SortedMap<byte[], byte @Nullable []>> selectRange) {
        Snapshot base = target.openSnapshot();
        OverlayTransaction overlay = new OverlayTransaction(base);
        for (SortedMap<byte[], byte @Nullable []> entries : List.of(outgoingEntries, dirtyEntries)) {
            selectRange.apply(entries).forEach((key, value) -> {
                if (value == null) {
                    overlay.delete(key);
                } else {
                    overlay.put(key, value);
                }
            });
        }
        return new Snapshot() {
            @Override
            public byte @Nullable [] get(byte[] entryKey) {
                return overlay.get(entryKey);
            }

            @Override
            public void scan(byte[] startKey, byte[] endKey, EntryVisitor visitor) {
                overlay.scan(startKey, endKey, visitor);
            }

            @Override
            public void close() {
                base.close();
            }
        };
    }

    private void writeBack() {
        synchronized (writeBackLock) {
            long sizeBytes = swapDirtyAndOutgoingEntries();
            List<Mutation> batch = new ArrayList<>(outgoingEntries.size());
            outgoingEntries.forEach((key, value) -> batch.add(new Mutation(key, value)));
            try {
                if (!batch.isEmpty()) {
                    target.write(batch);
                }
            } catch (RuntimeException | Error failure) {
                restoreOutgoingEntries();
                throw failure;
            }
            synchronized (this) {
                outgoingEntries.clear();
                dirtyBytes -= sizeBytes;
            }
        }
    }

    /** Returns the size of both in bytes. */
    private synchronized long swapDirtyAndOutgoingEntries() {
        NavigableMap<byte[], byte @Nullable []> entries = dirtyEntries;
        dirtyEntries = outgoingEntries;
        outgoingEntries = entries;
        return dirtyBytes;
    }

    private synchronized void restoreOutgoingEntries() {
        outgoingEntries.putAll(dirtyEntries);
        dirtyEntries.clear();
        swapDirtyAndOutgoingEntries();
    }

    static long computeSizeBytes(Mutation entry) {
        return ENTRY_OVERHEAD_BYTES + 2L * entry.key().length + (entry.value() == null ? 0 : entry.value().length);
    }
}
