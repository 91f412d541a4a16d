package io.stageflow.cluster.log.reclaim;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.IndexedBatch;
import io.stageflow.cluster.log.proto.ReleaseEntry;
import io.stageflow.cluster.log.proto.StreamState;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.LogIndex;
import io.stageflow.cluster.log.store.LogReplica;
import io.stageflow.cluster.log.store.Releases;
import io.stageflow.cluster.log.store.StreamTable;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.util.SequenceSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/**
 * Removes the batches of evicted records from the index, which leaves their bytes to compaction. In a batch that also
 * has other records, it discards the evicted ones. Owned by the event loop.
 *
 * <p>A stream's evicted sequences only grow, and spread with its state. A batch that a repair, a handover or an old
 * disk brings back is therefore removed again.
 */
public final class LogEvictor {
    private static final Duration ROUND_INTERVAL = Duration.ofSeconds(2);

    private final LogContext context;
    private boolean isStarted;
    private long evictedCount;

    public LogEvictor(LogContext context) {
        this.context = context;
    }

    public void start() {
        context.rpc()
                .registerHandler(
                        LogMethods.EVICT,
                        (_, request) -> context.streams()
                                .storeEviction(request.message())
                                .thenApply(_ -> Packet.of(StreamState.getDefaultInstance())));
        context.membership().addMapListener(this::startRounds);
        startRounds(context.getMap());
    }

    private void startRounds(ClusterMap map) {
        if (map.hasArchive() && !isStarted) {
            isStarted = true;
            context.store().expectEvictions();
            context.environment()
                    .getMetrics()
                    .registerCounter(
                            "log_evicted_records", "Copies that this node deleted because the archive has them", () ->
                                    (double) evictedCount);
            context.schedule(ROUND_INTERVAL.toNanos(), this::runRound);
        }
    }

    private void runRound() {
        Runnable scheduleRound = () -> context.schedule(ROUND_INTERVAL.toNanos(), this::runRound);
        Futures.handleResult(
                context.environment(),
                context.store()
                        .queryIndex(Priority.REPAIR, LogIndex::listFirstOfEachStreamAndPair)
                        .thenCompose(starts -> Futures.runSequentially(context.environment(), starts, this::evictFrom)),
                _ -> scheduleRound.run(),
                _ -> scheduleRound.run());
    }

    /** Evicts the batches of one stream and pair. */
    private CompletableFuture<Void> evictFrom(RecordLocation start) {
        StreamId streamId = start.messageId().streamId();
        SequenceSet evicted = context.streams().getEvictedSequences(streamId).copy();
        if (evicted.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        StreamTable.KnownStream stream = context.streams().findStream(streamId);
        AtomicReference<RecordLocation> next = new AtomicReference<>(start);
        // A node that has lost this knowledge would call the records missing.
        CompletableFuture<Void> stored = stream == null
                ? CompletableFuture.completedFuture(null)
                : context.streams().persistStream(stream);
        return stored.thenCompose(_ -> Futures.repeatWhileTrue(context.environment(), () -> {
            RecordLocation from = Objects.requireNonNull(next.get());
            long sequence = from.messageId().sequence();
            SequenceSet remaining = evicted.copy();
            remaining.removeRange(0, sequence);
            if (remaining.isEmpty()) {
                return CompletableFuture.completedFuture(false);
            }
            RecordLocation pageStart = from.addToSequence(remaining.getRange(0).start() - sequence);
            return context.store()
                    .queryIndex(Priority.REPAIR, index -> index.listBatchesFrom(pageStart, LogReplica.LIST_PAGE_SIZE))
                    .thenCompose(page -> {
                        if (page.isEmpty()) {
                            return CompletableFuture.completedFuture(false);
                        }
                        next.set(RecordLocation.getLast(page.getLast().getHeader())
                                .addToSequence(1));
                        return evictBatches(page, evicted).thenApply(_ -> true);
                    });
        }));
    }

    private CompletableFuture<Void> evictBatches(List<IndexedBatch> page, SequenceSet evicted) {
        List<BatchHeader> removedBatches = new ArrayList<>();
        List<ReleaseEntry> discards = new ArrayList<>();
        for (IndexedBatch indexed : page) {
            BatchHeader batch = indexed.getHeader();
            RecordLocation first = RecordLocation.getFirst(batch);
            long firstSequence = first.messageId().sequence();
            if (evicted.findNextAbsent(firstSequence) >= firstSequence + batch.getRecordSizesCount()) {
                removedBatches.add(batch);
                evictedCount += batch.getRecordSizesCount();
                continue;
            }
            IntStream.range(0, batch.getRecordSizesCount())
                    .filter(index -> evicted.contains(firstSequence + index) && !Releases.isDead(batch, index))
                    .forEach(index ->
                            discards.add(Releases.createEntry(first.addToSequence(index), Releases.DISCARDED)));
        }
        return context.store()
                .appendReleases(discards)
                .thenCompose(_ -> removedBatches.isEmpty()
                        ? CompletableFuture.completedFuture(null)
                        : context.store().removeBatches(removedBatches).thenRun(() -> {}));
    }
}
