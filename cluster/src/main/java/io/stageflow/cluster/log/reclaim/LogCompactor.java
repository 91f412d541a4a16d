package io.stageflow.cluster.log.reclaim;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.IndexedBatch;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.LogIndex;
import io.stageflow.cluster.log.store.LogReplica;
import io.stageflow.cluster.log.store.SegmentInspector;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.core.scheduler.Priority;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns the space of dead records to the file system. Owned by the event loop.
 *
 * <p>A round finds the live batches in its segments. It scans the whole index only if a corrupt entry has hidden some.
 */
public final class LogCompactor {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogCompactor.class);
    private static final Duration ROUND_INTERVAL = Duration.ofSeconds(5);
    /** A round is followed by a pause of this many times its duration, unless the disk is full. */
    private static final int PAUSE_FACTOR = 4;

    private static final int PAUSES_PER_ERASURE_PERIOD = 6;
    private static final int COPY_STEP_BATCH_COUNT = 16;

    private final LogContext context;
    private final Function<BatchHeader, CompletableFuture<Void>> batchCopier;
    private final Runnable repairTrigger;
    private final LogEraser eraser;
    private long deletedBytes;
    private boolean isEvacuated;

    public LogCompactor(
            LogContext context, Function<BatchHeader, CompletableFuture<Void>> batchCopier, Runnable repairTrigger) {
        this.context = context;
        this.batchCopier = batchCopier;
        this.repairTrigger = repairTrigger;
        this.eraser = new LogEraser(context, this::compactUnlessRetained);
        context.environment()
                .getMetrics()
                .registerCounter("log_deleted_bytes", "Bytes of the segments that compaction deleted", () ->
                        (double) deletedBytes);
    }

    /** Whether this node has no slot, and has deleted every segment that held a record. */
    public boolean isEvacuated() {
        return isEvacuated;
    }

    public void start() {
        context.membership().addMapListener(map -> isEvacuated &= !map.holdsData(context.getNodeId()));
        context.schedule(ROUND_INTERVAL.toNanos(), this::runRound);
    }

    private void runRound() {
        long startNanos = context.getNanoTime();
        Runnable scheduleRound = () -> context.schedule(
                ROUND_INTERVAL.toNanos()
                        + (context.store().isFull() ? 0 : computePauseNanos(context.getNanoTime() - startNanos)),
                this::runRound);
        Futures.handleResult(
                context.environment(),
                recoverHiddenBatches()
                        .thenCompose(_ -> Futures.recoverFromOperatingError(
                                context.store().indexGaps.persistAgesIfDue().thenRun(() -> {}), () -> {}))
                        .thenCompose(_ -> listStoredPairs())
                        .thenCompose(pairs -> Futures.runSequentially(
                                context.environment(),
                                pairs.stream().filter(this::isFormerPair).toList(),
                                this::dropPair))
                        .thenCompose(_ -> context.store()
                                .selectSparseSegments(context.getMap().hasArchive()))
                        .thenCompose(this::compactUnlessRetained)
                        .thenCompose(_ -> eraser.runStep())
                        .thenCompose(_ -> deleteSegmentsIfUnused()),
                _ -> scheduleRound.run(),
                _ -> scheduleRound.run());
    }

    /** A round that has waited for a stalled disk or for silent members must not delay erasure beyond its period. */
    private long computePauseNanos(long roundNanos) {
        return Math.min(
                PAUSE_FACTOR * roundNanos,
                context.environment().getErasurePeriod().toNanos() / PAUSES_PER_ERASURE_PERIOD);
    }

    /** A member that misses a recovered batch here gets it in its next repair pass. */
    private CompletableFuture<Void> recoverHiddenBatches() {
        return Futures.recoverFromOperatingError(
                context.store()
                        .indexGaps
                        .recoverBatches()
                        .thenCompose(batches -> Futures.runSequentially(context.environment(), batches, batch -> {
                            RecordLocation last = RecordLocation.getLast(batch);
                            return new PairHandover(context, last)
                                    .handOverBatches(
                                            List.of(batch),
                                            last.addToSequence(1).toIndexKey());
                        })),
                () -> {});
    }

    private CompletableFuture<Void> compactUnlessRetained(Set<Long> segmentIds) {
        segmentIds.removeIf(context.store().indexGaps::isRetained);
        return compactSegments(segmentIds);
    }

    private CompletableFuture<List<RecordLocation>> listStoredPairs() {
        return context.store().queryIndex(Priority.REPAIR, LogIndex::listFirstOfEachPair);
    }

    /** A node without a slot or a batch deletes all segments, however little space that gains. */
    private CompletableFuture<Void> deleteSegmentsIfUnused() {
        ClusterMap map = context.getMap();
        if (isEvacuated || map.holdsData(context.getNodeId())) {
            return CompletableFuture.completedFuture(null);
        }
        if (context.store().listSegmentIds().stream().anyMatch(context.store().indexGaps::isRetained)) {
            LOGGER.warn("This node has no slot, but keeps its segments because a read error may hide an only copy");
            return CompletableFuture.completedFuture(null);
        }
        return context.store()
                .awaitPendingEntries()
                .thenCompose(_ -> listStoredPairs())
                .thenCompose(pairs -> pairs.isEmpty()
                        ? compactSegments(context.store().listSegmentIds())
                                .thenRun(() -> isEvacuated = context.getMap().epoch() == map.epoch())
                        : CompletableFuture.completedFuture(null));
    }

    private CompletableFuture<Void> compactSegments(Set<Long> segmentIds) {
        if (segmentIds.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return context.store()
                .closeSegments(segmentIds)
                .thenCompose(_ -> Futures.runSequentially(
                        context.environment(),
                        List.copyOf(segmentIds),
                        segmentId -> moveSegment(segmentId, segmentIds)))
                .thenCompose(_ -> context.store().inspector.hasIndexedBatches(List.copyOf(segmentIds)))
                .thenCompose(hasHiddenBatches -> hasHiddenBatches
                        ? visitPages(
                                RecordLocation.createPairKey(0, 0),
                                RecordLocation.createPairKey(Integer.MAX_VALUE, 0),
                                page -> moveBatches(page, segmentIds))
                        : CompletableFuture.completedFuture(null))
                .thenCompose(_ -> context.streams().rewriteStreams())
                .thenCompose(_ -> context.store().deleteSegments(segmentIds))
                .thenAccept(sizeBytes -> deletedBytes += sizeBytes);
    }

    /** Most segments of a cluster with an archive are empty by now, and need no reading. */
    private CompletableFuture<Boolean> moveSegment(long segmentId, Set<Long> segmentIds) {
        SegmentInspector inspector = context.store().inspector;
        return (context.getMap().hasArchive()
                        ? inspector.hasIndexedBatches(List.of(segmentId))
                        : CompletableFuture.completedFuture(true))
                .thenCompose(hasBatches -> hasBatches
                        ? inspector.visitBatches(segmentId, page -> moveBatches(page, segmentIds))
                        : CompletableFuture.completedFuture(false));
    }

    private CompletableFuture<Void> moveBatches(List<IndexedBatch> batches, Set<Long> segmentIds) {
        return Futures.runSequentially(
                context.environment(),
                batches.stream()
                        .filter(batch -> segmentIds.contains(batch.getPosition() >>> 32))
                        .gather(Gatherers.windowFixed(COPY_STEP_BATCH_COUNT))
                        .toList(),
                step -> Futures.collectResults(
                        step.stream().map(batch -> moveBatch(batch, segmentIds)).toList()));
    }

    /** A batch that cannot be read stays, and so does its segment. */
    private CompletableFuture<Void> moveBatch(IndexedBatch batch, Set<Long> segmentIds) {
        return Futures.recoverFromOperatingError(
                batchCopier.apply(batch.getHeader()), () -> segmentIds.remove(batch.getPosition() >>> 32));
    }

    private boolean isFormerPair(RecordLocation pair) {
        return pair.listNodeIds(context.getMap()).stream()
                .noneMatch(nodeId -> nodeId == context.getNodeId() || context.isLost(nodeId));
    }

    /** Removes the batches that both current members of the pair hold. */
    private CompletableFuture<Void> dropPair(RecordLocation pair) {
        byte[] endKey = RecordLocation.createPairKey(pair.copysetId(), pair.excludedSlot() + 1);
        return Futures.recoverFromOperatingError(
                visitPages(
                        pair.toIndexKey(),
                        endKey,
                        page -> new PairHandover(context, pair)
                                .handOverBatches(
                                        page.stream()
                                                .map(IndexedBatch::getHeader)
                                                .toList(),
                                        endKey)
                                .thenCompose(batches ->
                                        context.store().removeBatches(isFormerPair(pair) ? batches : List.of()))
                                .thenRun(() -> {
                                    if (!isFormerPair(pair)) {
                                        repairTrigger.run();
                                    }
                                })),
                () -> {});
    }

    private CompletableFuture<Void> visitPages(
            byte[] startKey, byte[] endKey, Function<List<IndexedBatch>, CompletableFuture<?>> visitor) {
        AtomicReference<byte[]> nextKey = new AtomicReference<>(startKey);
        return Futures.repeatWhileTrue(
                context.environment(),
                () -> context.store()
                        .queryIndex(
                                Priority.REPAIR,
                                index -> index.listBatches(
                                        Objects.requireNonNull(nextKey.get()), endKey, LogReplica.LIST_PAGE_SIZE))
                        .thenCompose(page -> {
                            if (page.isEmpty()) {
                                return CompletableFuture.completedFuture(false);
                            }
                            nextKey.set(RecordLocation.getLast(page.getLast().getHeader())
                                    .addToSequence(1)
                                    .toIndexKey());
                            return visitor.apply(page).thenApply(_ -> true);
                        }));
    }
}
