package io.stageflow.simulation;

import io.stageflow.cluster.io.KeyValueStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory {@link KeyValueStore}. The end of a process loses a random suffix of the batches after the last flush.
 */
public final class SimulatedKeyValueStore implements KeyValueStore {
    /** An injected I/O error of a read. */
    public static final class ReadException extends UncheckedIOException {
        ReadException() {
            super(new IOException("A read of the key-value store failed"));
        }
    }

    private record MapReader(NavigableMap<byte[], byte[]> entries, Runnable readListener) implements Snapshot {
        @Override
        public byte @Nullable [] get(byte[] entryKey) {
            readListener.run();
            return entries.get(entryKey);
        }

        @Override
        public void scan(byte[] startKey, byte[] endKey, EntryVisitor visitor) {
            readListener.run();
            visitEntries(selectRange(startKey, endKey), visitor);
        }

        @Override
        public void close() {}

        NavigableMap<byte[], byte[]> selectRange(byte[] startKey, byte[] endKey) {
            return Arrays.compareUnsigned(startKey, endKey) < 0
                    ? entries.subMap(startKey, true, endKey, false)
                    : Collections.emptyNavigableMap();
        }

        private static void visitEntries(NavigableMap<byte[], byte[]> range, EntryVisitor visitor) {
            for (Map.Entry<byte[], byte[]> entry : range.entrySet()) {
                if (!visitor.visitEntry(entry.getKey(), entry.getValue())) {
                    return;
                }
            }
        }
    }

    private final SimulatedDisk disk;
    private final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
    private final MapReader reader = new MapReader(entries, this::countRead);

    /** The previous values of the entries that each unflushed batch changed. */
    private final List<List<Mutation>> undoLog = new ArrayList<>();

    /** As in RocksDB, writes fail after a flush has found the disk full. */
    private boolean isReadOnly;

    /** As in RocksDB, writes fail after any other error of a flush, until the process ends. */
    private boolean hasFailed;

    private boolean isStalled;
    private boolean hasUnreadableBlock;
    private int readFailureInterval;
    private long readCount;
    private long flushCount;

    /** A flush takes the time of a sync of {@code disk}, and fails when that fails or {@code disk} is full. */
    public SimulatedKeyValueStore(SimulatedDisk disk) {
        this.disk = disk;
    }

    @Override
    public byte @Nullable [] get(byte[] entryKey) {
        return reader.get(entryKey);
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, EntryVisitor visitor) {
        reader.scan(startKey, endKey, visitor);
    }

    @Override
    public void write(List<Mutation> batch) {
        disk.checkWritable();
        checkWriteStatus();
        List<Mutation> undoBatch = new ArrayList<>(batch.size());
        batch.forEach(mutation -> undoBatch.add(applyMutation(entries, mutation)));
        undoLog.add(undoBatch);
    }

    @Override
    public void deleteRange(byte[] startKey, byte[] endKey) {
        write(reader.selectRange(startKey, endKey).keySet().stream()
                .map(key -> new Mutation(key, null))
                .toList());
    }

    @Override
    public Snapshot openSnapshot() {
        return new MapReader(new TreeMap<>(entries), this::countRead);
    }

    @Override
    public void flush() {
        checkWriteStatus();
        isReadOnly = disk.getFreeBytes() == 0 && !undoLog.isEmpty();
        hasFailed = !disk.attemptSync();
        checkWriteStatus();
        undoLog.clear();
        flushCount++;
    }

    @Override
    public long getFlushCount() {
        return flushCount;
    }

    @Override
    public WriteStatus probeWrite() {
        isReadOnly &= disk.getFreeBytes() == 0;
        if (hasFailed) {
            return WriteStatus.FAILED;
        }
        if (isReadOnly) {
            return WriteStatus.DISK_FULL;
        }
        return isStalled ? WriteStatus.STALLED : WriteStatus.WRITABLE;
    }

    /** The entries are in no file. */
    @Override
    public void verifyFileSizes() {}

    @Override
    public void verifyChecksums() {
        if (hasUnreadableBlock) {
            throw new ReadException();
        }
    }

    /** Only {@link #verifyChecksums} reaches that block. */
    public void setUnreadableBlock(boolean hasUnreadableBlock) {
        this.hasUnreadableBlock = hasUnreadableBlock;
    }

    /** Acts as an I/O error in a background flush or compaction. */
    public void failInBackground() {
        hasFailed = true;
        disk.hasInjectedError = true;
    }

    public void setStalled(boolean isStalled) {
        this.isStalled = isStalled;
    }

    /** Makes one in {@code readFailureInterval} reads fail, or none if it is 0. */
    public void setReadFailureInterval(int readFailureInterval) {
        this.readFailureInterval = readFailureInterval;
    }

    private void countRead() {
        if (readFailureInterval > 0 && ++readCount % readFailureInterval == 0) {
            throw new ReadException();
        }
    }

    private void checkWriteStatus() {
        WriteStatus status = probeWrite();
        if (status != WriteStatus.WRITABLE) {
            disk.hasInjectedError = true;
            throw new UncheckedIOException(new IOException("The key-value store has writeStatus=" + status));
        }
    }

    public int getEntryCount() {
        return entries.size();
    }

    void discardUnflushedBatches(SplittableRandom random) {
        isReadOnly = false;
        hasFailed = false;
        isStalled = false;
        undoBatches(entries, random.nextBoolean() ? 0 : random.nextInt(undoLog.size() + 1));
        undoLog.clear();
    }

    NavigableMap<byte[], byte[]> copyDurableEntries() {
        NavigableMap<byte[], byte[]> copy = new TreeMap<>(entries);
        undoBatches(copy, 0);
        return copy;
    }

    void replaceEntries(NavigableMap<byte[], byte[]> newEntries) {
        undoLog.clear();
        entries.clear();
        entries.putAll(newEntries);
    }

    private void undoBatches(NavigableMap<byte[], byte[]> target, int survivingBatchCount) {
        for (List<Mutation> undoBatch :
                undoLog.subList(survivingBatchCount, undoLog.size()).reversed()) {
            undoBatch.reversed().forEach(mutation -> applyMutation(target, mutation));
        }
    }

    /** Returns the mutation that reverts {@code mutation}. */
    private static Mutation applyMutation(NavigableMap<byte[], byte[]> target, Mutation mutation) {
        byte[] value = mutation.value();
        return new Mutation(
                mutation.key(), value == null ? target.remove(mutation.key()) : target.put(mutation.key(), value));
    }
}
