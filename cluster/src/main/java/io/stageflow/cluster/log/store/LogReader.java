package io.stageflow.cluster.log.store;

import io.stageflow.cluster.log.ReadResult;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.IndexedBatch;
import io.stageflow.core.scheduler.EventLoop;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The checksummed reads of one node's {@link LogStore}. Results complete on the event loop. */
public final class LogReader {
    /** {@code nextKey} is empty at the end of the range. */
    public record VerifiedPage(List<BatchHeader> corruptBatches, Optional<byte[]> nextKey) {}

    private final SegmentReader reader;
    private final TaskExecutor executor;
    private final EventLoop eventLoop;

    LogReader(SegmentReader reader, TaskExecutor executor, EventLoop eventLoop) {
        this.reader = reader;
        this.executor = executor;
        this.eventLoop = eventLoop;
    }

    public CompletableFuture<List<ReadResult>> readRecords(List<RecordLocation> locations, Priority priority) {
        return executor.submit(priority, () -> reader.readRecords(locations));
    }

    /**
     * Returns the unverified bytes of a live or dead record, or no bytes if the index lacks it or compaction has
     * removed them. Fails on any read error.
     */
    public CompletableFuture<byte[]> readRawRecord(RecordLocation location) {
        return executor.submit(Priority.CATCH_UP, () -> reader.readRawRecord(location));
    }

    /** Verifies the first {@code maxCount} batches of a key range. Corrupt ones also go to the corruption listener. */
    public CompletableFuture<VerifiedPage> verifyBatches(byte[] startKey, byte[] endKey, int maxCount) {
        return executor.submit(Priority.REPAIR, () -> reader.verifyBatches(startKey, endKey, maxCount));
    }

    /** Reports deleted and truncated segments to the damage listener, before the result completes. */
    public CompletableFuture<?> verifySegmentSizes(Priority priority) {
        return executor.submit(priority, () -> {
                    reader.verifySizes();
                    return true;
                })
                .thenRunAsync(() -> {}, eventLoop);
    }

    /**
     * Returns the local copy of each batch, unless the index lacks it or its bytes are missing or known to be damaged.
     */
    public CompletableFuture<List<Optional<IndexedBatch>>> findStoredBatches(List<BatchHeader> batches) {
        return executor.submit(Priority.CATCH_UP, () -> reader.findStoredBatches(batches));
    }
}
