package io.stageflow.cluster.source;

import io.stageflow.cluster.io.Disk;
import io.stageflow.cluster.io.DiskFile;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A scratch file for the incomplete chunks of uploads that do not fit in memory. It holds nothing that was
 * acknowledged, so it is never synced. Thread-safe: one thread runs the operations in order, and owns all state.
 */
final class UploadSpool {
    private static final String DIRECTORY = "uploads";
    private static final String PATH = DIRECTORY + "/spool";

    /** The space for one chunk. */
    static final class Slot {
        private final CRC32C checksum = new CRC32C();
        private int index = -1;
        private int length;
        private int writtenLength;
    }

    private final Disk disk;
    private final TaskExecutor executor;
    private final BitSet usedIndexes = new BitSet();
    private final LongAdder writtenBytes = new LongAdder();
    private @Nullable DiskFile file;

    UploadSpool(NodeEnvironment environment) {
        disk = environment.getDisk();
        executor = environment.createBlockingExecutor("upload-spool", 1);
        environment
                .getMetrics()
                .registerCounter(
                        "source_spooled_bytes",
                        "Bytes of uploads moved from memory to the disk",
                        writtenBytes::doubleValue);
    }

    /** Deletes the file that a crash has left. Blocks. */
    void deleteStaleFile() throws IOException {
        if (!disk.listFiles(DIRECTORY).isEmpty()) {
            disk.deleteFile(PATH);
        }
    }

    /** Appends to {@code slot}. After a failure, {@link #readSlot} fails too. */
    CompletableFuture<Void> appendBytes(Slot slot, byte[] bytes, int length) {
        return submitTask(() -> {
            if (slot.index < 0) {
                slot.index = usedIndexes.nextClearBit(0);
                usedIndexes.set(slot.index);
            }
            long offset = computeOffset(slot) + slot.length;
            slot.checksum.update(bytes, 0, length);
            slot.length += length;
            openFile().write(offset, ByteBuffer.wrap(bytes, 0, length));
            slot.writtenLength += length;
            writtenBytes.add(length);
            return null;
        });
    }

    CompletableFuture<byte[]> readSlot(Slot slot) {
        return submitTask(() -> {
            byte[] bytes = new byte[slot.length];
            openFile().read(computeOffset(slot), ByteBuffer.wrap(bytes));
            CRC32C checksum = new CRC32C();
            checksum.update(bytes);
            if (slot.writtenLength < slot.length || checksum.getValue() != slot.checksum.getValue()) {
                throw new IOException("slotIndex=" + slot.index + " does not hold what was written");
            }
            return bytes;
        });
    }

    void releaseSlot(Slot slot) {
        submitTask(() -> {
            usedIndexes.clear(slot.index);
            if (usedIndexes.isEmpty()) {
                openFile().truncate(0);
            } else {
                // The file may not be empty again within the erasure period.
                openFile().write(computeOffset(slot), ByteBuffer.allocate(slot.length));
            }
            return null;
        });
    }

    private static long computeOffset(Slot slot) {
        return (long) slot.index * Body.CHUNK_SIZE_BYTES;
    }

    private DiskFile openFile() throws IOException {
        if (file == null) {
            file = disk.openFile(PATH);
        }
        return file;
    }

    private <T> CompletableFuture<T> submitTask(Callable<T> task) {
        return executor.submit(Priority.ACCEPTED, () -> {
            try {
                return task.call();
            } catch (IOException failure) {
                throw new UnavailableException("the upload spool failed: " + failure.getMessage());
            }
        });
    }
}
