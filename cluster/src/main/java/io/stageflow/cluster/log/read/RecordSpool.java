package io.stageflow.cluster.log.read;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.io.DiskFile;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.store.LogStore;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Keeps pushed records on disk while the deferred backlog exceeds their memory. Owned by the event loop.
 *
 * <p>The files hold bare records. They are never synced, only this process knows their layout, and the next one deletes
 * them. A read may return a damaged or unrelated record, so the caller verifies its checksum.
 */
final class RecordSpool {
    private static final String DIRECTORY = "spool";
    private static final int MAX_FILE_COUNT = 32;
    private static final int BLOCK_SIZE_BYTES = 64 << 10;
    private static final int INDEX_BYTES_PER_RECORD = 32;

    /** The records of one write. */
    private static final class Block {
        final ByteBuffer bytes = ByteBuffer.allocate(BLOCK_SIZE_BYTES);
        /** By key hash: the record's offset in the upper 32 bits, and its size in the lower. */
        final Int2LongMap extents = new Int2LongOpenHashMap();
    }

    private final class SpoolFile {
        final String path = DIRECTORY + "/" + nextFileNumber++;
        final Int2LongMap extents = new Int2LongOpenHashMap();
        long sizeBytes;
        int recordCount;
        int accessCount;
        long lastWriteNanos;
    }

    record Read(long offset, int sizeBytes, CompletableFuture<byte[]> record) {}

    private final NodeEnvironment environment;
    private final TaskExecutor executor;
    private final long maxRecordCountPerFile;
    private final long maxFullBlockCount;
    private final List<SpoolFile> files = new ArrayList<>();
    private final ArrayDeque<Block> fullBlocks = new ArrayDeque<>();
    private final Map<SpoolFile, List<Read>> pendingReads = new LinkedHashMap<>();
    private @Nullable Block openBlock;
    private int nextFileNumber;

    /** Deletes the files of an earlier process, which blocks. */
    RecordSpool(NodeEnvironment environment, TaskExecutor executor, long memoryBytes) {
        this.environment = environment;
        this.executor = executor;
        this.maxFullBlockCount = Math.max(1, memoryBytes / 4 / BLOCK_SIZE_BYTES);
        // The upper bound keeps the offsets of the largest records within 32 bits.
        this.maxRecordCountPerFile = Math.min(1 << 15, memoryBytes * 3 / 4 / INDEX_BYTES_PER_RECORD / MAX_FILE_COUNT);
        try {
            for (String name : environment.getDisk().listFiles(DIRECTORY)) {
                environment.getDisk().deleteFile(DIRECTORY + "/" + name);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot empty directory=" + DIRECTORY, exception);
        }
        environment
                .getMetrics()
                .registerGauge(
                        "log_spooled_bytes", "Files with pushed records that wait for a deferred stage", () -> (double)
                                files.stream().mapToLong(file -> file.sizeBytes).sum());
    }

    /** Drops the record if the disk lags by {@code maxFullBlockCount} writes. */
    void addRecord(ByteString reference, byte[] record) {
        if (openBlock != null && openBlock.bytes.remaining() < record.length) {
            if (fullBlocks.size() == maxFullBlockCount) {
                return;
            }
            fullBlocks.add(openBlock);
            openBlock = null;
            if (fullBlocks.size() == 1) {
                writeNextBlock();
            }
        }
        if (openBlock == null) {
            openBlock = new Block();
        }
        openBlock.extents.put(
                hashReference(reference), ((long) openBlock.bytes.position() << Integer.SIZE) + record.length);
        openBlock.bytes.put(record);
    }

    /** Removes and reads a record, or returns null. The result is empty if the read fails. */
    @Nullable
    Read takeRecord(ByteString reference) {
        int hash = hashReference(reference);
        for (SpoolFile file : files) {
            if (file.extents.containsKey(hash)) {
                long extent = file.extents.remove(hash);
                Read read = new Read(extent >>> Integer.SIZE, (int) extent, new CompletableFuture<>());
                pendingReads
                        .computeIfAbsent(file, _ -> {
                            environment.getEventLoop().execute(() -> readRecords(file));
                            return new ArrayList<>();
                        })
                        .add(read);
                return read;
            }
        }
        return null;
    }

    /** Deletes the files that have not been written for {@code maxAgeNanos}. */
    void deleteOldFiles(long maxAgeNanos) {
        long nowNanos = environment.getEventLoop().getNanoTime();
        if (!files.isEmpty() && isIdle(files.getFirst()) && nowNanos - files.getFirst().lastWriteNanos >= maxAgeNanos) {
            deleteFile(files.getFirst());
            deleteOldFiles(maxAgeNanos);
        }
    }

    private void writeNextBlock() {
        if (files.isEmpty() || files.getLast().recordCount >= maxRecordCountPerFile) {
            files.stream()
                    .filter(this::isIdle)
                    .sorted(Comparator.comparingInt(file -> file.extents.size()))
                    .limit(Math.max(0, files.size() + 1 - MAX_FILE_COUNT))
                    .toList()
                    .forEach(this::deleteFile);
            files.add(new SpoolFile());
        }
        SpoolFile file = files.getLast();
        Block block = fullBlocks.element();
        long offset = file.sizeBytes;
        file.sizeBytes += block.bytes.position();
        file.recordCount += block.extents.size();
        file.lastWriteNanos = environment.getEventLoop().getNanoTime();
        Futures.handleResult(
                environment,
                accessFile(file, diskFile -> diskFile.write(offset, block.bytes.flip())),
                _ -> {
                    block.extents
                            .int2LongEntrySet()
                            .forEach(entry -> file.extents.put(
                                    entry.getIntKey(), entry.getLongValue() + (offset << Integer.SIZE)));
                    endWrite();
                },
                _ -> endWrite());
    }

    private void endWrite() {
        fullBlocks.remove();
        if (!fullBlocks.isEmpty()) {
            writeNextBlock();
        }
    }

    private void readRecords(SpoolFile file) {
        List<Read> reads = Objects.requireNonNull(pendingReads.remove(file));
        List<byte[]> records =
                reads.stream().map(read -> new byte[read.sizeBytes()]).toList();
        Futures.handleResult(
                environment,
                accessFile(file, diskFile -> {
                    for (int index = 0; index < reads.size(); index++) {
                        diskFile.read(reads.get(index).offset(), ByteBuffer.wrap(records.get(index)));
                    }
                }),
                _ -> IntStream.range(0, reads.size())
                        .forEach(index -> reads.get(index).record().complete(records.get(index))),
                _ -> reads.forEach(read -> read.record().complete(LogStore.NO_RECORD)));
    }

    private interface FileAction {
        void useFile(DiskFile file) throws IOException;
    }

    private CompletableFuture<?> accessFile(SpoolFile file, FileAction action) {
        file.accessCount++;
        return executor.submit(Priority.CATCH_UP, () -> {
                    try (DiskFile diskFile = environment.getDisk().openFile(file.path)) {
                        action.useFile(diskFile);
                    }
                    return file;
                })
                .whenComplete((_, _) -> file.accessCount--);
    }

    /** An access after the deletion would create the file again. */
    private boolean isIdle(SpoolFile file) {
        return file.accessCount == 0 && !pendingReads.containsKey(file);
    }

    private void deleteFile(SpoolFile file) {
        files.remove(file);
        Futures.handleResult(
                environment,
                executor.submit(Priority.CATCH_UP, () -> {
                    environment.getDisk().deleteFile(file.path);
                    return file;
                }),
                _ -> {},
                _ -> {});
    }

    /** {@link ByteString#hashCode} collides for nearby sequences. */
    private static int hashReference(ByteString reference) {
        CRC32C checksum = new CRC32C();
        checksum.update(reference.toByteArray());
        return (int) checksum.getValue();
    }
}
