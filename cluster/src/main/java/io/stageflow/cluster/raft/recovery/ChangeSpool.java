package io.stageflow.cluster.raft.recovery;

import io.stageflow.cluster.io.Disk;
import io.stageflow.cluster.io.DiskFile;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.raft.proto.StateChunk;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32C;

/**
 * The files in which a node keeps the changes that the receivers of its state transfers have not requested yet. They
 * are not synced, because no transfer outlasts the process. Owned by the event loop.
 */
final class ChangeSpool {
    private static final String DIRECTORY = "raft";
    private static final String SUFFIX = ".changes";
    private static final int MIN_UNWRITTEN_LIMIT_BYTES = 8 << 20;
    private static final Duration DELETE_RETRY_DELAY = Duration.ofSeconds(10);

    /** The changes of consecutive entries. {@code checksum} completes when they are written. */
    record Batch(String path, int sizeBytes, long creationNanos, CompletableFuture<Integer> checksum) {}

    private final NodeEnvironment environment;
    private final Disk disk;
    private final TaskExecutor executor;
    private final long maxUnwrittenBytes;
    private long unwrittenBytes;
    private long batchCount;

    /** {@code executor} has one thread. */
    ChangeSpool(NodeEnvironment environment, TaskExecutor executor) {
        this.environment = environment;
        this.disk = environment.getDisk();
        this.executor = executor;
        this.maxUnwrittenBytes = Math.max(MIN_UNWRITTEN_LIMIT_BYTES, MemoryShare.RAFT_LOGS.getBytes(environment) / 4);
    }

    /** Deletes the files of earlier processes. Blocks. */
    void deleteOldFiles() throws IOException {
        for (String name : disk.listFiles(DIRECTORY)) {
            if (name.endsWith(SUFFIX)) {
                disk.deleteFile(DIRECTORY + "/" + name);
            }
        }
    }

    boolean hasCapacity() {
        return unwrittenBytes < maxUnwrittenBytes;
    }

    /** The write fails unless the disk has {@code minFreeBytes}. */
    Batch writeBatch(StateChunk changes, long minFreeBytes) {
        String path = DIRECTORY + "/" + batchCount++ + SUFFIX;
        int sizeBytes = changes.getSerializedSize();
        unwrittenBytes += sizeBytes;
        CompletableFuture<Integer> checksum = executor.submit(Priority.ACCEPTED, () -> {
            if (disk.getFreeBytes() < minFreeBytes) {
                throw new IOException("the disk has less than minFreeBytes=" + minFreeBytes + " for " + path);
            }
            byte[] bytes = changes.toByteArray();
            try (DiskFile file = disk.openFile(path)) {
                file.write(0, ByteBuffer.wrap(bytes));
            }
            return computeChecksum(bytes);
        });
        Futures.handleResult(environment, checksum, _ -> unwrittenBytes -= sizeBytes, _ -> unwrittenBytes -= sizeBytes);
        return new Batch(path, sizeBytes, environment.getEventLoop().getNanoTime(), checksum);
    }

    /** Reads {@code batch}, and deletes it. */
    CompletableFuture<StateChunk> takeBatch(Batch batch) {
        return batch.checksum()
                .thenCompose(checksum -> executor.submit(Priority.ACCEPTED, () -> {
                    byte[] bytes = new byte[batch.sizeBytes()];
                    try (DiskFile file = disk.openFile(batch.path())) {
                        file.read(0, ByteBuffer.wrap(bytes));
                    }
                    if (computeChecksum(bytes) != checksum) {
                        throw new IOException(batch.path() + " is damaged");
                    }
                    return StateChunk.parseFrom(bytes);
                }))
                .whenComplete((_, _) -> deleteBatch(batch));
    }

    void deleteBatch(Batch batch) {
        Futures.handleResult(
                environment,
                executor.submit(Priority.ACCEPTED, () -> {
                    disk.deleteFile(batch.path());
                    return batch;
                }),
                _ -> {},
                _ -> environment.getEventLoop().schedule(DELETE_RETRY_DELAY.toNanos(), () -> deleteBatch(batch)));
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
