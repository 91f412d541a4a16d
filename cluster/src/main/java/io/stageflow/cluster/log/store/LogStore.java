package io.stageflow.cluster.log.store;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.KeyValueStore;
import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.ReleaseEntry;
import io.stageflow.cluster.log.proto.ReleaseList;
import io.stageflow.cluster.log.proto.SegmentEntry;
import io.stageflow.cluster.log.proto.StreamState;
import io.stageflow.control.load.IdleDetector;
import io.stageflow.control.peer.DiskBalance;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The local storage of the message log: group commit for all streams. Owned by the event loop. */
public final class LogStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogStore.class);
    private static final int MAX_COMMIT_SIZE_BYTES = 2 << 20;

    private static final int MAX_RECENT_BATCH_BYTES = 16 << 20;

    private static final Duration SPACE_CHECK_INTERVAL = Duration.ofMillis(250);
    private static final int FAILURE_CHECK_COUNT = 8;

    private record PendingEntry(
            SegmentFiles.Entry entry, int sizeBytes, long arrivalNanos, CompletableFuture<Void> durable) {}

    private final NodeEnvironment environment;
    private final SegmentFiles segments;
    private final LogIndex index;
    private final IndexFlushSchedule flushSchedule;
    private final DiskReserve reserve;
    private final SparseSegments sparseSegments;
    private final TaskExecutor writeExecutor;
    public final TaskExecutor readExecutor;
    public final SegmentInspector inspector;
    public final LogReader reader;
    public final IndexGaps indexGaps;
    public final StoredBlocks storedBlocks;
    private final ArrayDeque<PendingEntry> pendingEntries = new ArrayDeque<>();
    private Consumer<BatchHeader> corruptionListener = _ -> {};
    private final SegmentReader segmentReader;

    private Runnable writeFailureListener = () -> {};
    private Runnable damageListener = () -> {};
    private KeyValueStore.WriteStatus indexStatus = KeyValueStore.WriteStatus.WRITABLE;
    private CompletableFuture<Void> lastEntryDurable = CompletableFuture.completedFuture(null);
    private long pendingBytes;
    private long writtenBytes;
    private long syncCount;
    private boolean isCommitting;
    private long freeBytes = Long.MAX_VALUE;
    private double diskFill;
    private int remainingFailureChecks;

    public LogStore(NodeEnvironment environment) {
        this.environment = environment;
        segments = new SegmentFiles(
                environment.getDisk(),
                () -> environment.isCpuSaturated() && environment.isEnabled(Mechanism.DIRECT_WRITES),
                () -> environment.getEventLoop().execute(() -> damageListener.run()));
        index = new LogIndex(
                environment.getKeyValueStore(),
                Math.min(MAX_RECENT_BATCH_BYTES, MemoryShare.MESSAGE_LOG.getBytes(environment) / 4));
        flushSchedule = new IndexFlushSchedule(environment.getKeyValueStore());
        reserve = new DiskReserve(environment.getDisk(), environment.getMemoryBudgetBytes());
        sparseSegments = new SparseSegments(segments, index, reserve);
        writeExecutor = environment.createBlockingExecutor("log-write", 1);
        readExecutor = environment.createBlockingExecutor("log-read", environment.getReadThreadCount());
        indexGaps = new IndexGaps(environment, segments, index, readExecutor, writeExecutor);
        segmentReader = new SegmentReader(
                segments,
                index,
                indexGaps,
                environment.getEventLoop()::getNanoTime,
                batch -> environment.getEventLoop().execute(() -> corruptionListener.accept(batch)));
        reader = new LogReader(segmentReader, readExecutor, environment.getEventLoop());
        inspector = new SegmentInspector(environment, segments, index, readExecutor, writeExecutor);
        storedBlocks = new StoredBlocks(environment, segments, index, segmentReader, readExecutor);
        environment.getMetrics().registerCounter("log_written_bytes", "Record bytes that this node stored", () ->
                (double) writtenBytes);
        environment.getMetrics().registerCounter("log_syncs", "Group commits of the message log", () ->
                (double) syncCount);
    }

    /** Indexes the entries that the key-value store lost, and returns the stored stream states. Blocks. */
    public List<StreamState> open() {
        index.upgradeFormat();
        long position = index.getPosition();
        try {
            segments.replayEntries(
                    position, indexGaps::addGap, batch -> index.getBatch(batch) != null, (entry, entryPosition) -> {
                        IndexUpdate update = new IndexUpdate(index);
                        update.addEntry(entry, entryPosition);
                        // The position names the segment, so that its id is not used again if its file is deleted.
                        update.commit(Math.max(position, entryPosition >>> 32 << 32));
                    });
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot replay the message log", exception);
        }
        indexGaps.loadGaps();
        index.changedSegmentIds.addAll(listSegmentIds());
        checkFreeSpace();
        return index.listStreams();
    }

    public void setWriteFailureListener(Runnable writeFailureListener) {
        this.writeFailureListener = writeFailureListener;
    }

    /** {@code damageListener} runs when any number of stored batches may have become unreadable. */
    public void setDamageListener(Runnable damageListener) {
        this.damageListener = damageListener;
    }

    public void setCorruptionListener(Consumer<BatchHeader> corruptionListener) {
        this.corruptionListener = corruptionListener;
    }

    /** Whether new bodies must go elsewhere, because the disk has reached its reserve or a write has just failed. */
    public boolean isFull() {
        return !reserve.allowsNewBodies(freeBytes) || hasFailingWrites();
    }

    /** See {@link DiskBalance}. */
    public double getDiskFill() {
        return diskFill;
    }

    /** Whether a repair may write, even if new bodies may not. */
    public boolean hasSpaceToRepair() {
        return reserve.allowsRepair(freeBytes) && !hasFailingWrites();
    }

    /** Whether the disk, even if it takes no new bodies, has space to compact this segment alone. */
    public boolean hasSpaceToCompact(long segmentId) {
        return DiskReserve.allowsSegmentCopy(freeBytes, segments.getKnownSizeBytes(segmentId));
    }

    private boolean hasFailingWrites() {
        return remainingFailureChecks > 0 || indexStatus == KeyValueStore.WriteStatus.DISK_FULL;
    }

    /** Whether the index takes no writes, for another reason than a full disk. */
    public boolean isIndexBlocked() {
        return indexStatus == KeyValueStore.WriteStatus.STALLED || indexStatus == KeyValueStore.WriteStatus.FAILED;
    }

    /** Whether the disk would still take new bodies after {@code segmentCount} more segments. */
    public boolean hasSpaceForSegments(int segmentCount) {
        return reserve.allowsNewBodies(freeBytes - (long) segmentCount * SegmentFiles.SEGMENT_SIZE_BYTES);
    }

    public boolean isDiskExhausted() {
        return !reserve.allowsDeferredWrites(freeBytes);
    }

    /** Completes when the batch and all earlier entries are durable and indexed. */
    public CompletableFuture<Void> appendBatch(BatchHeader batch, List<byte[]> records) {
        if (pendingBytes > MemoryShare.MESSAGE_LOG.getBytes(environment) / 2) {
            return CompletableFuture.failedFuture(
                    new UnavailableException("the log's write queue is full: pendingBytes=" + pendingBytes));
        }
        return appendEntry(
                new SegmentFiles.Entry(SegmentEntry.newBuilder().setBatch(batch).build(), records));
    }

    /** Completes when the state and all earlier entries are durable and indexed. */
    CompletableFuture<Void> appendStream(StreamState stream) {
        return appendEntry(new SegmentFiles.Entry(
                SegmentEntry.newBuilder().setStream(stream).build(), List.of()));
    }

    public CompletableFuture<Void> appendReleases(List<ReleaseEntry> releases) {
        return releases.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : appendEntry(new SegmentFiles.Entry(
                        SegmentEntry.newBuilder()
                                .setReleases(ReleaseList.newBuilder().addAllEntries(releases))
                                .build(),
                        List.of()));
    }

    /** Completes when every entry that is queued now has been indexed or has failed. */
    public CompletableFuture<Void> awaitPendingEntries() {
        return Futures.recoverFromOperatingError(lastEntryDurable, () -> {});
    }

    /** Prepares the index for the removal of long runs of batches. */
    public void expectEvictions() {
        index.skipsEmptyBlocks = true;
    }

    /** Removes batches from the index, which leaves their bytes to compaction. */
    public CompletableFuture<Integer> removeBatches(List<BatchHeader> batches) {
        return writeExecutor.submit(Priority.ACCEPTED, () -> {
            IndexUpdate update = new IndexUpdate(index);
            batches.forEach(update::removeBatch);
            update.commit(index.getPosition());
            return batches.size();
        });
    }

    /** See {@link SparseSegments#selectSegments}. */
    public CompletableFuture<Set<Long>> selectSparseSegments(boolean hasArchive) {
        return readExecutor.submit(Priority.REPAIR, () -> sparseSegments.selectSegments(hasArchive));
    }

    public Set<Long> listSegmentIds() {
        return segments.copyKnownSegmentIds();
    }

    /** Completes when nothing more is appended to the segments. */
    public CompletableFuture<?> closeSegments(Set<Long> segmentIds) {
        return writeExecutor.submit(Priority.ACCEPTED, () -> {
            for (long segmentId : segmentIds) {
                segments.closeSegment(segmentId);
            }
            return true;
        });
    }

    /** Makes the next read of each segment reach the device. Blocks. Thread-safe. */
    public void evictCachedPages() throws IOException {
        environment.getDisk().evictCachedPages(SegmentFiles.DIRECTORY);
    }

    /** Makes the index durable, deletes segments to which it does not refer, and returns their size in bytes. */
    public CompletableFuture<Long> deleteSegments(Set<Long> segmentIds) {
        return readExecutor.submit(Priority.REPAIR, () -> {
            environment.getKeyValueStore().flush();
            long sizeBytes = 0;
            for (long segmentId : segmentIds) {
                sizeBytes += segmentReader.deleteSegment(segmentId);
                indexGaps.removeGap(segmentId);
            }
            return sizeBytes;
        });
    }

    public <T> CompletableFuture<T> queryIndex(Priority priority, Function<LogIndex, T> query) {
        return readExecutor.submit(priority, () -> query.apply(index));
    }

    private CompletableFuture<Void> appendEntry(SegmentFiles.Entry entry) {
        PendingEntry pending = new PendingEntry(
                entry,
                entry.sumRecordBytes() + entry.header().getReleases().getSerializedSize(),
                environment.getEventLoop().getNanoTime(),
                new CompletableFuture<>());
        pendingEntries.add(pending);
        lastEntryDurable = pending.durable();
        pendingBytes += pending.sizeBytes();
        if (!isCommitting) {
            isCommitting = true;
            environment.getEventLoop().execute(this::commitEntries);
        }
        return pending.durable();
    }

    private void commitEntries() {
        isCommitting = !pendingEntries.isEmpty();
        if (!isCommitting) {
            return;
        }
        List<PendingEntry> group = new ArrayList<>();
        long startBytes = pendingBytes;
        while (!pendingEntries.isEmpty() && startBytes - pendingBytes < MAX_COMMIT_SIZE_BYTES) {
            group.add(pendingEntries.remove());
            pendingBytes -= group.getLast().sizeBytes();
        }
        environment
                .getLoadMonitor()
                .setLogDelay(
                        pendingEntries.isEmpty()
                                ? 0
                                : environment.getEventLoop().getNanoTime()
                                        - pendingEntries.element().arrivalNanos());
        if (!pendingEntries.isEmpty()) {
            environment.getEventLoop().suspendCycles();
        }
        long groupSizeBytes = startBytes - pendingBytes;
        for (PendingEntry pending : group) {
            writtenBytes += pending.entry().sumRecordBytes();
        }
        syncCount++;
        Futures.handleResult(
                environment,
                writeExecutor.submit(Priority.ACCEPTED, () -> writeGroup(group)),
                _ -> {
                    commitEntries();
                    group.forEach(pending -> pending.durable().complete(null));
                    flushIndexIfDue(groupSizeBytes);
                },
                failure -> {
                    if (remainingFailureChecks == 0) {
                        LOGGER.error(
                                "A write to the message log failed; bodies go to other nodes: {}", failure.toString());
                    }
                    remainingFailureChecks = FAILURE_CHECK_COUNT;
                    writeFailureListener.run();
                    commitEntries();
                    group.forEach(pending -> pending.durable().completeExceptionally(failure));
                });
    }

    private long writeGroup(List<PendingEntry> group) throws IOException {

        IndexUpdate update = new IndexUpdate(index);
        List<SegmentFiles.Entry> entries = new ArrayList<>(group.size());
        for (PendingEntry pending : group) {
            entries.add(pending.entry());
        }
        long endPosition = segments.appendEntries(entries, update::addEntry);
        update.commit(endPosition);
        return endPosition;
    }

    private void checkFreeSpace() {
        indexStatus = environment.getKeyValueStore().probeWrite();
        remainingFailureChecks = Math.max(0, remainingFailureChecks - 1);
        Futures.handleResult(
                environment,
                readExecutor.submit(Priority.ACCEPTED, reserve::adjustReserve),
                this::recordFreeSpace,
                _ -> recordFreeSpace(0));
    }

    private void recordFreeSpace(long measuredBytes) {
        freeBytes = measuredBytes;
        diskFill = DiskBalance.computeFill(segments.sumKnownSizeBytes(), freeBytes);
        Duration interval = environment.getLoadMonitor().idleness.isIdle()
                ? IdleDetector.MAINTENANCE_INTERVAL
                : SPACE_CHECK_INTERVAL;
        environment.getEventLoop().schedule(interval.toNanos(), this::checkFreeSpace);
    }

    private void flushIndexIfDue(long indexedBytes) {
        if (flushSchedule.addIndexedBytes(indexedBytes)) {
            Futures.handleResult(
                    environment,
                    readExecutor.submit(Priority.REPAIR, () -> {
                        environment.getKeyValueStore().flush();
                        return true;
                    }),
                    _ -> {},
                    failure -> LOGGER.warn("Cannot flush the log index: {}", failure.toString()));
        }
    }
}
