package io.stageflow.cluster.log.store;

import io.stageflow.cluster.io.DamagedFiles;
import io.stageflow.cluster.io.DiskFile;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.IndexedBatch;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;

/** Compares the entries of segments with the index, for compaction and erasure. Owned by the event loop. */
public final class SegmentInspector {
    /**
     * Consecutive entries of a segment.
     *
     * @param hasObsoleteBytes whether they include a dead record, a batch that the index does not name, or unreadable
     *     bytes
     * @param nextPosition 0 on the last page
     */
    private record Page(List<IndexedBatch> indexedBatches, boolean hasObsoleteBytes, long nextPosition) {}

    private static final int PAGE_ENTRY_COUNT = 512;
    private static final long INSPECTION_STARTED = -1;

    private final NodeEnvironment environment;
    private final SegmentFiles segments;
    private final LogIndex index;
    private final TaskExecutor readExecutor;
    private final TaskExecutor writeExecutor;

    SegmentInspector(
            NodeEnvironment environment,
            SegmentFiles segments,
            LogIndex index,
            TaskExecutor readExecutor,
            TaskExecutor writeExecutor) {
        this.environment = environment;
        this.segments = segments;
        this.index = index;
        this.readExecutor = readExecutor;
        this.writeExecutor = writeExecutor;
    }

    /**
     * Visits the segment's batches that the index names, up to a corrupt entry. Returns whether it has other bytes of
     * records too.
     */
    public CompletableFuture<Boolean> visitBatches(
            long segmentId, Function<List<IndexedBatch>, CompletableFuture<?>> visitor) {
        AtomicLong position = new AtomicLong(segmentId << 32 | SegmentFiles.PREFIX_SIZE_BYTES);
        AtomicBoolean hasObsoleteBytes = new AtomicBoolean();
        return Futures.repeatWhileTrue(
                        environment,
                        () -> readExecutor
                                .submit(Priority.REPAIR, () -> readPage(position.get()))
                                .thenCompose(page -> {
                                    position.set(page.nextPosition());
                                    hasObsoleteBytes.compareAndSet(false, page.hasObsoleteBytes());
                                    return visitor.apply(page.indexedBatches())
                                            .thenApply(_ -> page.nextPosition() != 0);
                                }))
                .thenApply(_ -> hasObsoleteBytes.get());
    }

    public CompletableFuture<Boolean> hasIndexedBatches(List<Long> segmentIds) {
        return readExecutor.submit(
                Priority.REPAIR,
                () -> segmentIds.stream()
                        .anyMatch(segmentId -> index.getUsage(segmentId).liveBytes() > 0));
    }

    /** Reads the segment only if it or one of its batches has changed since this method last returned false. */
    public CompletableFuture<Boolean> hasObsoleteBytes(long segmentId) {
        byte[] key = LogIndex.createInspectedSizeKey(segmentId);
        return readExecutor
                .submit(
                        Priority.REPAIR,
                        () -> Optional.of(segments.readSizeBytes(segmentId))
                                .filter(sizeBytes -> sizeBytes != index.readNumber(key)))
                .thenCompose(newSize -> newSize.isEmpty()
                        ? CompletableFuture.completedFuture(false)
                        : inspectSegment(segmentId, key, newSize.get()));
    }

    /** Overwrites the dead records of a segment that compaction cannot delete. */
    public CompletableFuture<?> eraseDeadRecords(long segmentId) {
        long startPosition = segmentId << 32 | SegmentFiles.PREFIX_SIZE_BYTES;
        return readExecutor.submit(Priority.REPAIR, () -> {
            try (DiskFile file = segments.openSegment(startPosition)) {
                EntrySearch.visitIntactEntries(file, startPosition, Long.MAX_VALUE, (entry, position) -> {
                    if (entry.hasBatch()) {
                        eraseDeadRecords(file, entry.getBatch(), position);
                    }
                });
                file.sync();
            }
            return true;
        });
    }

    private void eraseDeadRecords(DiskFile file, BatchHeader batch, long position) throws IOException {
        IndexedBatch indexed = index.getBatch(batch);
        long recordPosition = position;
        for (int recordIndex = 0; indexed != null && recordIndex < batch.getRecordSizesCount(); recordIndex++) {
            if (Releases.isDead(indexed.getHeader(), recordIndex)) {
                // A start may have indexed the same bytes as a copy.
                IndexedBatch copy = index.findBatch(RecordLocation.getFirst(batch)
                        .addToSequence(recordIndex)
                        .toCopy());
                if (copy == null || copy.getPosition() != recordPosition || Releases.isDead(copy.getHeader(), 0)) {
                    DamagedFiles.eraseRange(file, recordPosition & 0xFFFFFFFFL, batch.getRecordSizes(recordIndex));
                }
            }
            recordPosition += batch.getRecordSizes(recordIndex);
        }
    }

    /**
     * Returns the start of the last complete erasure pass. Before the first, it is the first {@code nowEpochMillis}.
     */
    public CompletableFuture<Long> readErasureTime(long nowEpochMillis) {
        return updateNumber(
                LogIndex.ERASURE_TIME_KEY, stored -> stored == 0 ? nowEpochMillis : Math.min(stored, nowEpochMillis));
    }

    public CompletableFuture<Long> writeErasureTime(long epochMillis) {
        return updateNumber(LogIndex.ERASURE_TIME_KEY, _ -> epochMillis);
    }

    /** A release during the inspection deletes the entry, and the result is then not stored. */
    private CompletableFuture<Boolean> inspectSegment(long segmentId, byte[] key, long sizeBytes) {
        return updateNumber(key, _ -> INSPECTION_STARTED)
                .thenCompose(_ -> visitBatches(segmentId, CompletableFuture::completedFuture))
                .thenCompose(hasObsoleteBytes -> updateNumber(
                                key, stored -> stored == INSPECTION_STARTED && !hasObsoleteBytes ? sizeBytes : stored)
                        .thenApply(_ -> hasObsoleteBytes));
    }

    private CompletableFuture<Long> updateNumber(byte[] key, LongUnaryOperator change) {
        return writeExecutor.submit(Priority.ACCEPTED, () -> {
            long stored = index.readNumber(key);
            long number = change.applyAsLong(stored);
            if (number != stored) {
                index.writeNumber(key, number);
            }
            return number;
        });
    }

    private Page readPage(long startPosition) throws IOException {
        List<IndexedBatch> indexedBatches = new ArrayList<>();
        AtomicBoolean hasObsoleteBytes = new AtomicBoolean();
        try (DiskFile file = segments.openSegment(startPosition)) {
            long endPosition = SegmentFiles.visitEntries(file, startPosition, PAGE_ENTRY_COUNT, (entry, position) -> {
                IndexedBatch batch = entry.hasBatch() ? index.getBatch(entry.getBatch()) : null;
                if (batch != null && batch.getPosition() == position) {
                    indexedBatches.add(batch);
                } else if (entry.hasBatch()) {
                    hasObsoleteBytes.set(true);
                }
            });
            return endPosition == startPosition
                    ? new Page(List.of(), (endPosition & 0xFFFFFFFFL) < file.getSizeBytes(), 0)
                    : new Page(
                            indexedBatches,
                            hasObsoleteBytes.get()
                                    || indexedBatches.stream()
                                            .map(IndexedBatch::getHeader)
                                            .anyMatch(SegmentInspector::hasDeadBytes),
                            endPosition);
        }
    }

    private static boolean hasDeadBytes(BatchHeader batch) {
        return batch.getReleasesMap().keySet().stream()
                .anyMatch(recordIndex -> Releases.isDead(batch, recordIndex) && batch.getRecordSizes(recordIndex) > 0);
    }
}
