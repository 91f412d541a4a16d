package io.stageflow.cluster.log.store;

import io.stageflow.cluster.io.DiskFile;
import io.stageflow.cluster.log.ReadResult;
import io.stageflow.cluster.log.ReadResult.Absence;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.IndexedBatch;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Reads and verifies stored records. Every method blocks. Thread-safe. */
final class SegmentReader {
    private static final int MAX_IDLE_FILE_COUNT = 64;

    private final SegmentFiles segments;
    private final LogIndex index;
    private final IndexGaps indexGaps;
    private final ReadFailures readFailures;
    private final Consumer<BatchHeader> corruptionListener;
    /** Keeps a segment from being deleted between an index lookup and the read that follows it. */
    private final ReadWriteLock deletionLock = new ReentrantReadWriteLock();
    /** By segment id, least recently used first. A reader removes the file that it uses. */
    private final LinkedHashMap<Long, DiskFile> idleFiles = new LinkedHashMap<>();

    SegmentReader(
            SegmentFiles segments,
            LogIndex index,
            IndexGaps indexGaps,
            LongSupplier nanoClock,
            Consumer<BatchHeader> corruptionListener) {
        this.segments = segments;
        this.index = index;
        this.indexGaps = indexGaps;
        this.readFailures = new ReadFailures(nanoClock);
        this.corruptionListener = corruptionListener;
    }

    /** See {@link LogReader#readRecords}. */
    List<ReadResult> readRecords(List<RecordLocation> locations) throws IOException {
        deletionLock.readLock().lock();
        try (RecordCursor cursor = new RecordCursor()) {
            List<ReadResult> records = new ArrayList<>(locations.size());
            // Every failure of the request must be timed from now on, not only the first.
            IOException lastFailure = null;
            for (RecordLocation location : locations) {
                try {
                    records.add(cursor.readRecord(location));
                } catch (IOException failure) {
                    lastFailure = failure;
                }
            }
            if (lastFailure != null) {
                throw lastFailure;
            }
            return records;
        } finally {
            deletionLock.readLock().unlock();
        }
    }

    /** See {@link LogReader#readRawRecord}. */
    byte[] readRawRecord(RecordLocation location) throws IOException {
        deletionLock.readLock().lock();
        try (RecordCursor cursor = new RecordCursor()) {
            IndexedBatch batch = index.findBatch(location);
            return batch == null ? new byte[0] : cursor.readBytes(batch, location.getIndexIn(batch.getHeader()));
        } finally {
            deletionLock.readLock().unlock();
        }
    }

    /** See {@link LogReader#verifyBatches}. */
    LogReader.VerifiedPage verifyBatches(byte[] startKey, byte[] endKey, int maxCount) {
        deletionLock.readLock().lock();
        try {
            List<IndexedBatch> batches = index.listBatches(startKey, endKey, maxCount);
            List<BatchHeader> corruptBatches = new ArrayList<>();
            for (IndexedBatch batch : batches) {
                if (!segments.isBatchIntact(batch)) {
                    reportCorruptBatch(batch);
                    corruptBatches.add(batch.getHeader());
                }
            }
            return new LogReader.VerifiedPage(
                    corruptBatches,
                    batches.size() < maxCount
                            ? Optional.empty()
                            : Optional.of(
                                    RecordLocation.getLast(batches.getLast().getHeader())
                                            .addToSequence(1)
                                            .toIndexKey()));
        } finally {
            deletionLock.readLock().unlock();
        }
    }

    /** See {@link SegmentFiles#verifySizes}. */
    void verifySizes() throws IOException {
        deletionLock.readLock().lock();
        try {
            segments.verifySizes();
        } finally {
            deletionLock.readLock().unlock();
        }
    }

    /**
     * Compares the first {@code maxCount} segments from {@code startSegmentId} with the index, and returns their ids.
     * One counts as damaged if its file is too short, or its first batch is not intact.
     */
    List<Long> sampleSegments(long startSegmentId, int maxCount) throws IOException {
        deletionLock.readLock().lock();
        try {
            List<Long> segmentIds = index.listUsedSegmentIds(startSegmentId, maxCount);
            for (long segmentId : segmentIds) {
                if (index.getUsage(segmentId).endOffset() > segments.getKnownSizeBytes(segmentId)
                        || !isFirstBatchStored(segmentId)) {
                    segments.markDamaged(segmentId);
                }
            }
            return segmentIds;
        } finally {
            deletionLock.readLock().unlock();
        }
    }

    private boolean isFirstBatchStored(long segmentId) throws IOException {
        List<IndexedBatch> batches = new ArrayList<>();
        long position = segmentId << 32 | SegmentFiles.PREFIX_SIZE_BYTES;
        try (DiskFile file = segments.openSegment(position)) {
            for (long previousPosition = 0; batches.isEmpty() && position != previousPosition; ) {
                previousPosition = position;
                position = SegmentFiles.visitEntries(file, position, 1, (entry, recordPosition) -> {
                    IndexedBatch batch = entry.hasBatch() ? index.getBatch(entry.getBatch()) : null;
                    if (batch != null && batch.getPosition() == recordPosition) {
                        batches.add(batch);
                    }
                });
            }
        }
        return !batches.isEmpty() && segments.isBatchStored(batches.getFirst());
    }

    /** See {@link LogReader#findStoredBatches}. */
    List<Optional<IndexedBatch>> findStoredBatches(List<BatchHeader> headers) {
        deletionLock.readLock().lock();
        try {
            List<Optional<IndexedBatch>> batches = new ArrayList<>();
            for (BatchHeader header : headers) {
                IndexedBatch batch = index.getBatch(header);
                batches.add(batch != null && segments.isBatchStored(batch) ? Optional.of(batch) : Optional.empty());
            }
            return batches;
        } finally {
            deletionLock.readLock().unlock();
        }
    }

    /** Deletes a segment once no read uses it, and returns its size in bytes. */
    long deleteSegment(long segmentId) throws IOException {
        deletionLock.writeLock().lock();
        try {
            acquireFile(segmentId).close();
            return segments.deleteSegment(segmentId);
        } finally {
            deletionLock.writeLock().unlock();
        }
    }

    private void reportCorruptBatch(IndexedBatch batch) {
        segments.reportCorruptBatch(batch);
        corruptionListener.accept(batch.getHeader());
    }

    private DiskFile acquireFile(long segmentId) throws IOException {
        DiskFile file;
        synchronized (idleFiles) {
            file = idleFiles.remove(segmentId);
        }
        return file != null ? file : segments.openSegment(segmentId << 32);
    }

    private void releaseFile(long segmentId, DiskFile file) throws IOException {
        DiskFile evictedFile;
        synchronized (idleFiles) {
            evictedFile = idleFiles.put(segmentId, file);
            if (idleFiles.size() > MAX_IDLE_FILE_COUNT) {
                evictedFile = idleFiles.pollFirstEntry().getValue();
            }
        }
        if (evictedFile != null) {
            evictedFile.close();
        }
    }

    /** Reads records, keeping the last batch and the last segment. */
    private final class RecordCursor implements Closeable {
        private @Nullable IndexedBatch lastBatch;
        private @Nullable DiskFile file;
        private long segmentId;
        /** Read before the index, since a gap ends after its entries are added. */
        private final boolean hasIndexGap = indexGaps.hasGap();

        ReadResult readRecord(RecordLocation location) throws IOException {
            IndexedBatch batch =
                    lastBatch != null && location.isIn(lastBatch.getHeader()) ? lastBatch : index.findBatch(location);
            lastBatch = batch;
            if (batch == null) {
                return hasIndexGap ? Absence.UNREADABLE : Absence.MISSING;
            }
            BatchHeader header = batch.getHeader();
            int recordIndex = location.getIndexIn(header);
            if (Releases.isDead(header, recordIndex)) {
                return Releases.isOnlyDiscarded(header, recordIndex) ? Absence.DISCARDED : Absence.RECLAIMED;
            }
            DiskFile segment = openSegmentOf(batch);
            byte[] record;
            try {
                record = readBytes(batch, recordIndex);
            } catch (IOException failure) {
                readFailures.requirePermanent(segment, computePosition(batch, recordIndex), failure);
                return Absence.UNREADABLE;
            }
            if (RecordCodec.isIntact(location.messageId(), record)) {
                return new ReadResult.Intact(record);
            }
            reportCorruptBatch(batch);
            return Absence.MISSING;
        }

        byte[] readBytes(IndexedBatch batch, int recordIndex) throws IOException {
            byte[] record = new byte[batch.getHeader().getRecordSizes(recordIndex)];
            if (record.length == 0) {
                return record;
            }
            DiskFile segment = openSegmentOf(batch);
            long position = computePosition(batch, recordIndex);
            try {
                segment.read(position & 0xFFFFFFFFL, ByteBuffer.wrap(record));
            } catch (IOException failure) {
                reportCorruptBatch(batch);
                throw failure;
            }
            readFailures.recordSuccess(position);
            return record;
        }

        private DiskFile openSegmentOf(IndexedBatch batch) throws IOException {
            if (file == null || segmentId != batch.getPosition() >>> 32) {
                close();
                segmentId = batch.getPosition() >>> 32;
                file = acquireFile(segmentId);
            }
            return file;
        }

        private static long computePosition(IndexedBatch batch, int recordIndex) {
            long position = batch.getPosition();
            for (int earlierIndex = 0; earlierIndex < recordIndex; earlierIndex++) {
                position += batch.getHeader().getRecordSizes(earlierIndex);
            }
            return position;
        }

        @Override
        public void close() throws IOException {
            DiskFile usedFile = file;
            file = null;
            if (usedFile != null) {
                releaseFile(segmentId, usedFile);
            }
        }
    }
}
