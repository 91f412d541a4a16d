package io.stageflow.cluster.raft.wal;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.KeyValueStore;
import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.io.RestartRequiredException;
import io.stageflow.cluster.raft.proto.RaftEntry;
import io.stageflow.cluster.raft.proto.WalRecord;
import io.stageflow.control.peer.PeerHealth;
import io.stageflow.control.peer.Resource;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log that all Raft groups of a node share. One write and one fsync are in flight at a time, and cover every record
 * that was appended since the previous ones. Owned by the event loop.
 */
public final class WriteAheadLog {
    private static final long MAX_SEGMENT_SIZE_BYTES = 16 << 20;
    private static final int RETAINED_SEGMENT_COUNT = 16;

    /** The bound on retained segments if they are not full, or if they hold a backlog. */
    private static final int MAX_SEGMENT_COUNT = 256;

    private static final Duration OVERLOAD_SYNC_INTERVAL = Duration.ofMillis(50);
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final Duration FLUSH_RETRY_DELAY = Duration.ofSeconds(10);
    private static final Duration SCRUB_INTERVAL = Duration.ofMillis(500);
    private static final int SCRUBS_PER_UNAWAITED_WRITE = 4;
    private static final int IDLE_SCRUB_FACTOR = 10;
    private static final int SCRUB_STEP_BYTES = 512 << 10;

    /** A checkpoint at this age leaves an idle node almost nothing to scrub, and bounds the replay of a quiet one. */
    private static final Duration MAX_SEGMENT_AGE = Duration.ofMinutes(1);

    private static final int MIN_AGED_SEGMENT_SIZE_BYTES = 32 << 10;
    private static final Logger LOGGER = LoggerFactory.getLogger(WriteAheadLog.class);

    /** The groups whose records the log holds. */
    public interface Owner extends WalSegments.RecordVisitor {
        /** Appends again all that the key-value store does not hold, except for evicted backlogs. */
        void appendCheckpoint();

        /** Returns the lowest {@link GroupLog#getFirstNeededWalPosition}. */
        default long getFirstNeededPosition() {
            return Long.MAX_VALUE;
        }

        void onSegmentsDeleted(long firstPosition);
    }

    /** Consecutive records of one segment, and the tasks that wait for them. */
    private static final class Batch {
        final long position;
        final List<WalRecord> records = new ArrayList<>();
        final List<Runnable> waiters = new ArrayList<>();
        int sizeBytes;

        /** The leading records that repeat cached entries, and so hold no further memory. */
        int checkpointSizeBytes;

        Batch(long position) {
            this.position = position;
        }
    }

    private final NodeEnvironment environment;
    private final PeerHealth health;
    private final Owner owner;
    private final WalSegments segments;
    private final TaskExecutor writer;
    private final TaskExecutor background;
    private final long segmentSizeBytes;
    private final long maxPendingBytes;

    /**
     * The age at which even a nearly empty segment ends, so that the retained ones span a third of the erasure period.
     */
    private final Duration erasureSegmentAge;

    private final long maxRetainedCount;

    private Batch pending = new Batch(0);
    private @Nullable Batch inFlight;
    private boolean isWriteScheduled;
    private boolean isFailing;
    private boolean isStoreWritable = true;
    private boolean needsNewSegment;
    private volatile boolean hasSpaceForBacklog = true;
    private long segmentEndOffset;
    private int flushedSegmentId;
    private long lastWriteNanos;
    private long scrubPosition;
    private long scrubCount;
    private long damagedSegmentCount;
    private long syncCount;
    private long writtenBytes;

    public WriteAheadLog(NodeEnvironment environment, TaskExecutor background, PeerHealth health, Owner owner) {
        this.health = health;
        this.environment = environment;
        this.owner = owner;
        this.lastWriteNanos = environment.getEventLoop().getNanoTime();
        this.background = background;
        this.segments = new WalSegments(environment.getDisk());
        this.writer = environment.createBlockingExecutor("raft-wal", 1);
        // Replay reads a whole segment into memory.
        this.segmentSizeBytes = Math.min(MAX_SEGMENT_SIZE_BYTES, MemoryShare.RAFT_LOGS.getBytes(environment));
        this.maxPendingBytes = Math.min(MAX_SEGMENT_SIZE_BYTES, MemoryShare.RAFT_LOGS.getBytes(environment) / 4);
        Duration retention = environment.getErasurePeriod().dividedBy(3);
        this.maxRetainedCount = Math.clamp(retention.dividedBy(MAX_SEGMENT_AGE), 2, MAX_SEGMENT_COUNT);
        this.erasureSegmentAge = retention.dividedBy(maxRetainedCount);
        Metrics metrics = environment.getMetrics();
        metrics.registerCounter("raft_wal_syncs", "Completed fsyncs of the Raft log", () -> (double) syncCount);
        metrics.registerCounter("raft_wal_written_bytes", "Bytes written to the Raft log", () -> (double) writtenBytes);
        metrics.registerCounter(
                "raft_wal_damaged_segments", "Segments of the Raft log that scrubbing found damaged and replaced", () ->
                        (double) damagedSegmentCount);
        metrics.registerGauge("raft_wal_failing", "1 while writes to the Raft log fail", () -> isFailing ? 1 : 0);
    }

    /** Passes the stored records to the owner, calls {@code onReplayed} and starts a new segment. Blocks. */
    public void open(Runnable onReplayed) throws IOException {
        int segmentId = segments.replayRecords(owner);
        onReplayed.run();
        startSegment(segmentId);
        scheduleScrub();
    }

    /** Queues {@code record} and returns its position. */
    long appendRecord(WalRecord record) {
        long position = pending.position + pending.sizeBytes;
        queueRecord(record);
        scheduleWrite();
        return position;
    }

    /** Queues a record for which nothing waits. A starved node leaves it to a later write. */
    void appendUnawaitedRecord(WalRecord record) {
        queueRecord(record);
        if (!environment.getLoadMonitor().isStarved()) {
            scheduleWrite();
        }
    }

    private void queueRecord(WalRecord record) {
        environment.getLoadMonitor().idleness.recordActivity();
        pending.records.add(record);
        pending.sizeBytes += WalSegments.getStoredSizeBytes(record);
    }

    boolean isDurable(long position) {
        return position < (inFlight == null ? pending : inFlight).position;
    }

    /** Runs {@code task} when the record at {@code position} is durable, which may be during this call. */
    void runWhenDurable(long position, Runnable task) {
        if (isDurable(position)) {
            task.run();
        } else {
            (inFlight != null && position < pending.position ? inFlight : pending).waiters.add(task);
        }
    }

    /** While the key-value store takes no writes, no entry can be applied and no segment deleted. */
    public void checkStore() {
        isStoreWritable = environment.getKeyValueStore().probeWrite() == KeyValueStore.WriteStatus.WRITABLE;
    }

    /** Whether the store takes no writes, or the last write failed. That write is repeated until it succeeds. */
    public boolean isFailing() {
        return isFailing || !isStoreWritable;
    }

    /** Whether callers may take on work that appends records or waits for them. */
    public boolean hasCapacity() {
        long waiterCount = pending.waiters.size() + (inFlight == null ? 0L : inFlight.waiters.size());
        int waiterSizeBytes = 128;
        return !isFailing()
                && pending.sizeBytes - pending.checkpointSizeBytes + waiterCount * waiterSizeBytes < maxPendingBytes;
    }

    /**
     * Whether the backlogs may span more segments. They may span those that the erasure period lets the log retain,
     * while the disk has free space for all of them.
     */
    public boolean canRetainBacklog() {
        int segmentId = WalSegments.getSegmentId(pending.position);
        return hasSpaceForBacklog && segmentId - getFirstNeededSegmentId(segmentId) < maxRetainedCount;
    }

    private int getFirstNeededSegmentId(int checkpointSegmentId) {
        return Math.min(checkpointSegmentId, WalSegments.getSegmentId(owner.getFirstNeededPosition()));
    }

    /**
     * Reads at least the first of the durable entries at {@code positions}, and blocks. If that is damaged, the node
     * restarts, so that its group catches up as after a rollback.
     */
    List<RaftEntry> loadEntries(long[] positions, int maxSizeBytes) {
        try {
            List<RaftEntry> entries = segments.readEntries(positions, maxSizeBytes);
            if (entries.isEmpty()) {
                throw new RestartRequiredException(
                        "segmentId=%d of the Raft log has a damaged entry that is not applied yet"
                                .formatted(WalSegments.getSegmentId(positions[0])),
                        null);
            }
            return entries;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    /** Reads durable entries at catch-up priority, as {@link WalSegments#readEntries} does. */
    CompletableFuture<List<RaftEntry>> readEntries(long[] positions, int maxSizeBytes) {
        return background.submit(Priority.CATCH_UP, () -> segments.readEntries(positions, maxSizeBytes));
    }

    /**
     * Returns whether a start would find every record appended so far. Scrubbing replaces a segment for which it would
     * not.
     */
    public CompletableFuture<Boolean> verifyRecords() {
        long endPosition = pending.position + pending.sizeBytes;
        int segmentId = WalSegments.getSegmentId(endPosition);
        if (!hasCapacity() || getFirstNeededSegmentId(segmentId) < segmentId) {
            return CompletableFuture.completedFuture(false);
        }
        long firstPosition = WalSegments.getFirstPosition(segmentId);
        boolean needsEarlierSegments = flushedSegmentId != segmentId;
        CompletableFuture<Void> durable = new CompletableFuture<>();
        runWhenDurable(endPosition - 1, () -> durable.complete(null));
        return durable.thenCompose(_ -> background.submit(Priority.CATCH_UP, () -> {
            if (needsEarlierSegments) {
                environment.getKeyValueStore().flush();
            }
            OptionalLong position = OptionalLong.of(firstPosition);
            while (position.orElse(endPosition) < endPosition) {
                position = segments.verifyRecords(position.getAsLong(), endPosition, SCRUB_STEP_BYTES);
            }
            return position.isPresent();
        }));
    }

    private void scheduleScrub() {
        environment.getEventLoop().schedule(SCRUB_INTERVAL.toNanos(), this::scrubRecords);
    }

    /** Verifies the next part of the current segment, cyclically. The flushed store covers the earlier segments. */
    private void scrubRecords() {
        long endPosition = (inFlight == null ? pending : inFlight).position;
        int segmentId = WalSegments.getSegmentId(endPosition);
        long firstPosition = WalSegments.getFirstPosition(segmentId);
        long startPosition =
                scrubPosition > firstPosition && scrubPosition < endPosition ? scrubPosition : firstPosition;
        if (++scrubCount % SCRUBS_PER_UNAWAITED_WRITE == 0) {
            scheduleWrite();
        }
        if (scrubCount > erasureSegmentAge.dividedBy(SCRUB_INTERVAL)
                || (scrubCount > MAX_SEGMENT_AGE.dividedBy(SCRUB_INTERVAL)
                        && endPosition - firstPosition > MIN_AGED_SEGMENT_SIZE_BYTES)) {
            requestNewSegment();
        }
        if (startPosition == endPosition
                || environment.getLoadMonitor().isStarved()
                || (environment.getLoadMonitor().idleness.isIdle() && scrubCount % IDLE_SCRUB_FACTOR != 0)) {
            scheduleScrub();
            return;
        }
        Consumer<OptionalLong> onVerified = nextPosition -> {
            // A pass that reaches endPosition ends, or under load it would follow the writer and never start again.
            scrubPosition = nextPosition.orElse(endPosition) < endPosition ? nextPosition.getAsLong() : firstPosition;
            if (nextPosition.isEmpty() && segmentId == WalSegments.getSegmentId(pending.position) && !needsNewSegment) {
                LOGGER.warn("Replacing the damaged Raft log segmentId={} with a checkpoint", segmentId);
                damagedSegmentCount++;
                requestNewSegment();
            }
            scheduleScrub();
        };
        Futures.handleResult(
                environment,
                background.submit(
                        Priority.CATCH_UP, () -> segments.verifyRecords(startPosition, endPosition, SCRUB_STEP_BYTES)),
                onVerified,
                _ -> onVerified.accept(OptionalLong.empty()));
    }

    private void requestNewSegment() {
        needsNewSegment = true;
        scheduleWrite();
    }

    private void scheduleWrite() {
        if (!isWriteScheduled && inFlight == null && (pending.sizeBytes > 0 || needsNewSegment)) {
            isWriteScheduled = true;
            long lingerNanos = computeLingerNanos();
            if (lingerNanos > 0) {
                environment.getEventLoop().schedule(lingerNanos, this::startWrite);
            } else {
                environment.getEventLoop().execute(this::startWrite);
            }
        }
    }

    /**
     * A sync costs more CPU than the command that it stores, so a saturated node that refuses requests spaces its
     * syncs. A slow node's acknowledgments are late already. See {@code journal/follower-batching.md}.
     */
    private long computeLingerNanos() {
        return health.isLocalCpuOverloaded()
                        && environment.getLoadMonitor().getCycleNanos() > 0
                        && !health.isSlow(environment.getNodeId())
                        && pending.sizeBytes < maxPendingBytes / 8
                        && environment.isEnabled(Mechanism.RAFT_LINGER)
                ? lastWriteNanos
                        + OVERLOAD_SYNC_INTERVAL.toNanos()
                        - environment.getEventLoop().getNanoTime()
                : 0;
    }

    private void startWrite() {
        if (pending.sizeBytes == 0) {
            startSegment(WalSegments.getSegmentId(pending.position) + 1);
        }
        isWriteScheduled = false;
        lastWriteNanos = environment.getEventLoop().getNanoTime();
        Batch batch = pending;
        inFlight = batch;
        long endPosition = batch.position + batch.sizeBytes;
        boolean isCheckpoint = WalSegments.getOffset(batch.position) == WalSegments.SEGMENT_HEADER_SIZE_BYTES;
        if (isCheckpoint || (!needsNewSegment && WalSegments.getOffset(endPosition) < segmentEndOffset)) {
            pending = new Batch(endPosition);
        } else {
            startSegment(WalSegments.getSegmentId(endPosition) + 1);
        }
        writeBatch(batch);
    }

    private void writeBatch(Batch batch) {
        CompletableFuture<Batch> write = writer.submit(Priority.INTERACTIVE, () -> {
            segments.writeRecords(batch.position, batch.records, batch.sizeBytes);
            return batch;
        });
        Futures.handleResult(
                environment,
                health.trackRequest(environment.getNodeId(), Resource.SYNC, write),
                this::completeBatch,
                failure -> {
                    if (!isFailing) {
                        LOGGER.error(
                                "This node takes no partition writes until its Raft log is writable: {}",
                                failure.toString());
                    }
                    isFailing = true;
                    environment.getEventLoop().schedule(RETRY_DELAY.toNanos(), () -> writeBatch(batch));
                });
    }

    private void completeBatch(Batch batch) {
        isFailing = false;
        inFlight = null;
        syncCount++;
        writtenBytes += batch.sizeBytes;
        batch.waiters.forEach(Runnable::run);
        scheduleWrite();
    }

    private void startSegment(int segmentId) {
        needsNewSegment = false;
        scrubCount = 0;
        pending = new Batch(WalSegments.getFirstPosition(segmentId));
        owner.appendCheckpoint();
        pending.checkpointSizeBytes = pending.sizeBytes;
        // A checkpoint that fills a segment by itself would otherwise be repeated after every write.
        segmentEndOffset = Math.max(segmentSizeBytes, 2L * pending.checkpointSizeBytes);
        pending.waiters.add(() -> deleteOldSegments(segmentId));
    }

    private void deleteOldSegments(int checkpointSegmentId) {
        int firstNeededId = getFirstNeededSegmentId(checkpointSegmentId);
        int backlogCount = checkpointSegmentId - firstNeededId;
        CompletableFuture<Long> deletion = background.submit(Priority.CATCH_UP, () -> {
            hasSpaceForBacklog = environment.getDisk().getFreeBytes() > MAX_SEGMENT_COUNT * segmentSizeBytes;
            environment.getKeyValueStore().flush();
            return segments.deleteOldSegments(
                    firstNeededId,
                    (RETAINED_SEGMENT_COUNT - backlogCount) * segmentSizeBytes,
                    maxRetainedCount - backlogCount);
        });
        Futures.handleResult(
                environment,
                deletion,
                firstPosition -> {
                    flushedSegmentId = firstNeededId;
                    owner.onSegmentsDeleted(firstPosition);
                },
                failure -> {
                    if (checkpointSegmentId == WalSegments.getSegmentId(pending.position)) {
                        LOGGER.warn(
                                "Cannot delete Raft log segments before segmentId={}: {}",
                                checkpointSegmentId,
                                failure.toString());
                        environment
                                .getEventLoop()
                                .schedule(FLUSH_RETRY_DELAY.toNanos(), () -> deleteOldSegments(checkpointSegmentId));
                    }
                });
    }
}
