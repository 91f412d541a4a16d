package io.stageflow.cluster.log;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.IndexedBatch;
import io.stageflow.cluster.log.proto.ListRequest;
import io.stageflow.cluster.log.proto.ListResponse;
import io.stageflow.core.scheduler.Priority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Gatherers;

/**
 * Returns the space of dead records to the file system. Owned by the event loop.
 *
 * <p>A round finds the live batches of its segments in the index, not in the segments, where one corrupt entry would
 * hide all later ones.
 */
final class LogCompactor {
    private static final Duration ROUND_INTERVAL = Duration.ofSeconds(5);
    /** A round is followed by a pause of this many times its duration, unless the disk is full. */
    private static final int PAUSE_FACTOR = 4;

    private static final int COPY_STEP_BATCH_COUNT = 16;

    private final LogContext context;
    private final Function<BatchHeader, CompletableFuture<Void>> batchCopier;
    private final Runnable repairTrigger;
    private long deletedBytes;

    LogCompactor(
            LogContext context, Function<BatchHeader, CompletableFuture<Void>> batchCopier, Runnable repairTrigger) {
        this.context = context;
        this.batchCopier = batchCopier;
        this.repairTrigger = repairTrigger;
        context.environment()
                .getMetrics()
                .registerCounter("log_deleted_bytes", "Bytes of the segments that compaction deleted", () ->
                        (double) deletedBytes);
    }

    void start() {
        context.schedule(ROUND_INTERVAL.toNanos(), this::runRound);
    }

    private void runRound() {
        long startNanos = context.getNanoTime();
        Runnable scheduleRound = () -> context.schedule(
                ROUND_INTERVAL.toNanos()
                        + (context.store().isFull() ? 0 : PAUSE_FACTOR * (context.getNanoTime() - startNanos)),
                this::runRound);
        Futures.handleResult(
                context.environment(),
                context.store()
                        .selectSparseSegments()
                        .thenCompose(this::compactSegments)
                        .thenCompose(_ -> context.store().queryIndex(Priority.REPAIR, LogIndex::listFirstOfEachPair))
                        .thenCompose(pairs -> Futures.runSequentially(
                                context.environment(),
                                pairs.stream().filter(this::isFormerPair).toList(),
                                this::dropPair)),
                _ -> scheduleRound.run(),
                _ -> scheduleRound.run());
    }

    private CompletableFuture<Void> compactSegments(Set<Long> segmentIds) {
        if (segmentIds.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return visitPages(
                        RecordLocation.createPairKey(0, 0),
                        RecordLocation.createPairKey(Integer.MAX_VALUE, 0),
                        page -> Futures.runSequentially(
                                context.environment(),
                                page.stream()
                                        .filter(batch -> segmentIds.contains(batch.getPosition() >>> 32))
                                        .gather(Gatherers.windowFixed(COPY_STEP_BATCH_COUNT))
                                        .toList(),
                                step -> Futures.collectResults(step.stream()
                                        .map(batch -> moveBatch(batch, segmentIds))
                                        .toList())))
                .thenCompose(_ -> context.streams().rewriteStreams())
                .thenCompose(_ -> context.store().deleteSegments(segmentIds))
                .thenAccept(sizeBytes -> deletedBytes += sizeBytes);
    }

    /** A batch with a record that has no intact copy stays, and so does its segment. */
    private CompletableFuture<Void> moveBatch(IndexedBatch batch, Set<Long> segmentIds) {
        return Futures.recoverFromOperatingError(
                batchCopier.apply(batch.getHeader()), () -> segmentIds.remove(batch.getPosition() >>> 32));
    }

    private boolean isFormerPair(RecordLocation pair) {
        return pair.listNodeIds(context.getMap()).stream()
                .noneMatch(nodeId -> nodeId == context.getNodeId() || context.isLost(nodeId));
    }

    /** Removes the batches that both current members of the pair list. */
    private CompletableFuture<Void> dropPair(RecordLocation pair) {
        byte[] endKey = RecordLocation.createPairKey(pair.copysetId(), pair.excludedSlot() + 1);
        return Futures.recoverFromOperatingError(
                visitPages(pair.toIndexKey(), endKey, page -> {
                    ListRequest request = ListRequest.newBuilder()
                            .setStartKey(ByteString.copyFrom(
                                    RecordLocation.getLast(page.getFirst().getHeader())
                                            .toIndexKey()))
                            .setEndKey(ByteString.copyFrom(endKey))
                            .build();
                    return Futures.collectResults(pair.listNodeIds(context.getMap()).stream()
                                    .map(nodeId -> context.call(nodeId, LogMethods.LIST, request))
                                    .toList())
                            .thenCompose(responses -> {
                                List<BatchHeader> batches = new ArrayList<>(page.stream()
                                        .map(IndexedBatch::getHeader)
                                        .toList());
                                for (ListResponse response : responses) {
                                    Set<RecordLocation> listed = new HashSet<>(response.getBatchesList().stream()
                                            .map(RecordLocation::getLast)
                                            .toList());
                                    batches.removeIf(batch -> !listed.contains(RecordLocation.getLast(batch)));
                                }
                                return context.store().removeBatches(isFormerPair(pair) ? batches : List.of());
                            })
                            .thenRun(() -> {
                                if (!isFormerPair(pair)) {
                                    repairTrigger.run();
                                }
                            });
                }),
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
