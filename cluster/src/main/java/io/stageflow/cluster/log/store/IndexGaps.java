package io.stageflow.cluster.log.store;

import io.stageflow.cluster.io.DiskFile;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.SegmentEntry;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The segments in which a read error may have hidden entries from a start. They are indexed again when the error ends.
 * Thread-safe.
 */
public final class IndexGaps {
    private static final byte[] KEY_PREFIX = {RecordLocation.INDEX_PREFIX, 0x12};

    /** Erasure deletes a segment with a gap once the node has run for this fraction of its period with that gap. */
    private static final int RETENTION_DIVISOR = 6;

    /** A crash loses at most about this fraction of the retention from the stored ages. */
    private static final int AGE_FLUSH_DIVISOR = 1000;

    private final NodeEnvironment environment;
    private final SegmentFiles segments;
    private final LogIndex index;
    private final TaskExecutor readExecutor;
    private final TaskExecutor writeExecutor;
    private final long startNanos;

    /** The list is empty if an earlier process found the gap. */
    private final Map<Long, List<MonitoredFile.FailedRead>> failedReadsBySegment = new ConcurrentSkipListMap<>();

    /** How long earlier processes have run with each gap. The index stores that plus one. */
    private final Map<Long, Long> initialAgeNanosBySegment = new ConcurrentSkipListMap<>();

    private volatile long flushedUptimeNanos;

    IndexGaps(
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
        this.startNanos = environment.getEventLoop().getNanoTime();
    }

    /** Adds the gaps that earlier processes have left. Blocks. */
    void loadGaps() {
        for (long segmentId : segments.copyKnownSegmentIds()) {
            long storedValue = index.readNumber(createKey(segmentId));
            if (storedValue != 0) {
                initialAgeNanosBySegment.put(segmentId, storedValue - 1);
                failedReadsBySegment.putIfAbsent(segmentId, List.of());
            }
        }
    }

    /** Must precede any index update that moves the position beyond the segment. Blocks. */
    void addGap(long segmentId, List<MonitoredFile.FailedRead> failedReads) {
        index.writeNumber(createKey(segmentId), Math.max(1, index.readNumber(createKey(segmentId))));
        failedReadsBySegment.put(segmentId, failedReads);
    }

    /** Blocks. */
    void removeGap(long segmentId) {
        if (failedReadsBySegment.remove(segmentId) != null) {
            index.writeNumber(createKey(segmentId), 0);
        }
    }

    /** Whether the disk may hold a record that the index lacks. */
    public boolean hasGap() {
        return !failedReadsBySegment.isEmpty();
    }

    /** Whether compaction must keep the segment, because its hidden entries may still become readable. */
    public boolean isRetained(long segmentId) {
        return failedReadsBySegment.containsKey(segmentId) && getAgeNanos(segmentId) < getRetentionNanos();
    }

    /**
     * Makes the ages of the gaps durable, so that a restart does not begin their retention again. Must not run
     * concurrently with a compaction.
     */
    public CompletableFuture<?> persistAgesIfDue() {
        if (getUptimeNanos() - flushedUptimeNanos < getRetentionNanos() / AGE_FLUSH_DIVISOR || !hasGap()) {
            return CompletableFuture.allOf();
        }
        flushedUptimeNanos = getUptimeNanos();
        return readExecutor.submit(Priority.REPAIR, () -> {
            writeAges();
            environment.getKeyValueStore().flush();
            return true;
        });
    }

    private void writeAges() {
        failedReadsBySegment
                .keySet()
                .forEach(segmentId -> index.writeNumber(createKey(segmentId), getAgeNanos(segmentId) + 1));
    }

    private long getAgeNanos(long segmentId) {
        return initialAgeNanosBySegment.getOrDefault(segmentId, 0L) + getUptimeNanos();
    }

    private long getUptimeNanos() {
        return environment.getEventLoop().getNanoTime() - startNanos;
    }

    private long getRetentionNanos() {
        return environment.getErasurePeriod().dividedBy(RETENTION_DIVISOR).toNanos();
    }

    /** Indexes and returns the batches that have become readable. Must not run concurrently with a compaction. */
    public CompletableFuture<List<BatchHeader>> recoverBatches() {
        List<BatchHeader> batches = new ArrayList<>();
        return Futures.runSequentially(
                        environment,
                        List.copyOf(failedReadsBySegment.keySet()),
                        segmentId -> readExecutor
                                .submit(Priority.REPAIR, () -> isReplayDue(segmentId))
                                .thenCompose(isDue -> isDue
                                        ? replaySegment(segmentId).thenAccept(batches::addAll)
                                        : CompletableFuture.allOf()))
                .thenApply(_ -> batches);
    }

    private static byte[] createKey(long segmentId) {
        return ByteBuffer.allocate(6).put(KEY_PREFIX).putInt((int) segmentId).array();
    }

    private boolean isReplayDue(long segmentId) throws IOException {
        List<MonitoredFile.FailedRead> failedReads = failedReadsBySegment.getOrDefault(segmentId, List.of());
        try (DiskFile file = segments.openSegment(segmentId << 32)) {
            return failedReads.isEmpty() || failedReads.stream().anyMatch(read -> read.succeedsOn(file));
        }
    }

    private CompletableFuture<List<BatchHeader>> replaySegment(long segmentId) {
        Map<Long, SegmentEntry> entriesByPosition = new LinkedHashMap<>();
        return readExecutor
                .submit(
                        Priority.REPAIR,
                        () -> segments.replaySegment(
                                segmentId << 32 | SegmentFiles.PREFIX_SIZE_BYTES,
                                batch -> index.getBatch(batch) != null,
                                (entry, position) -> entriesByPosition.put(position, entry)))
                .thenCompose(failedReads -> writeExecutor.submit(Priority.ACCEPTED, () -> {
                    List<BatchHeader> batches = indexMissingEntries(entriesByPosition);
                    if (failedReads.isEmpty()) {
                        removeGap(segmentId);
                    } else {
                        failedReadsBySegment.put(segmentId, failedReads);
                    }
                    return batches;
                }));
    }

    /** Leaves out the states of streams, because the index may have newer ones. */
    private List<BatchHeader> indexMissingEntries(Map<Long, SegmentEntry> entriesByPosition) {
        List<BatchHeader> batches = new ArrayList<>();
        entriesByPosition.forEach((position, entry) -> {
            boolean isMissingBatch = entry.hasBatch() && index.getBatch(entry.getBatch()) == null;
            if (isMissingBatch || entry.hasReleases()) {
                IndexUpdate update = new IndexUpdate(index);
                update.addEntry(entry, position);
                update.commit(index.getPosition());
            }
            if (isMissingBatch) {
                batches.add(entry.getBatch());
            }
        });
        return batches.stream()
                .map(batch -> Objects.requireNonNull(index.getBatch(batch)).getHeader())
                .toList();
    }
}
