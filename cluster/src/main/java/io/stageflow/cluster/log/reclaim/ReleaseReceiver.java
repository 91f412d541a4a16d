package io.stageflow.cluster.log.reclaim;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.RecordContent;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.IndexedBatch;
import io.stageflow.cluster.log.proto.ReleaseEntry;
import io.stageflow.cluster.log.proto.ReleaseResponse;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.Releases;
import io.stageflow.cluster.log.store.StreamTable;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.scheduler.Priority;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Stores releases, and decides when a local record is dead (I5). Owned by the event loop.
 *
 * <p>A release is confirmed only after all its consequences are durable, so the sender's retry completes what a crash
 * interrupts.
 */
public final class ReleaseReceiver {
    private final LogContext context;
    private final ReleaseSender sender;

    public ReleaseReceiver(LogContext context, ReleaseSender sender) {
        this.context = context;
        this.sender = sender;
    }

    public void registerHandler() {
        // The losing copy of a hedged append may still be in the write queue.
        context.rpc()
                .registerHandler(
                        LogMethods.RELEASE,
                        (_, request) -> context.store()
                                .awaitPendingEntries()
                                .thenCompose(_ -> Futures.collectResults(request.message().getEntriesList().stream()
                                        .map(this::storeRelease)
                                        .toList()))
                                .thenApply(results -> Packet.of(ReleaseResponse.newBuilder()
                                        .addAllIsStored(results)
                                        .setIncarnation(context.peers().getPeer(context.getNodeId()).incarnation)
                                        .addAllPeerIncarnations(request.message().getEntriesList().stream()
                                                .map(this::getPeerIncarnation)
                                                .toList())
                                        .setMapEpoch(context.getMap().epoch())
                                        .build())));
    }

    private long getPeerIncarnation(ReleaseEntry entry) {
        List<Integer> nodeIds =
                RecordLocation.decode(entry.getLocation().toByteArray()).listNodeIds(context.getMap());
        return context.peers().getPeer(nodeIds.get(nodeIds.getFirst() == context.getNodeId() ? 1 : 0)).incarnation;
    }

    /** Returns false if the sender must try again. */
    private CompletableFuture<Boolean> storeRelease(ReleaseEntry entry) {
        RecordLocation location = RecordLocation.decode(entry.getLocation().toByteArray());
        boolean isRepaired =
                context.peers().getPeer(context.getNodeId()).repairedCopysetIds.contains(location.copysetId());
        return findBatch(location).thenCompose(batch -> {
            if (batch.isEmpty()) {
                return CompletableFuture.completedFuture(isRepaired);
            }
            CompletableFuture<Void> checkpointStored = CompletableFuture.completedFuture(null);
            // A takeover reads only original records with an input.
            if (!location.isCopy() && batch.get().getPredecessorDistances(location.getIndexIn(batch.get())) >= 0) {
                StreamTable.KnownStream stream =
                        context.streams().findStream(location.messageId().streamId());
                if (stream == null
                        || !(stream.isClosed
                                || stream.checkpoint.contains(
                                        location.messageId().sequence()))) {
                    return CompletableFuture.completedFuture(false);
                }
                checkpointStored = context.streams().persistStream(stream);
            }
            return checkpointStored
                    .thenCompose(_ -> context.store().appendReleases(List.of(entry)))
                    .thenCompose(_ -> findBatch(location))
                    .thenCompose(updated -> updated.isEmpty()
                            ? CompletableFuture.completedFuture(false)
                            : releaseIfUnreferenced(location, updated.get(), isRepaired));
        });
    }

    private CompletableFuture<Boolean> releaseIfUnreferenced(
            RecordLocation location, BatchHeader batch, boolean isRepaired) {
        int recordIndex = location.getIndexIn(batch);
        if (Releases.isDead(batch, recordIndex)) {
            return CompletableFuture.completedFuture(true);
        }
        Set<String> releasedKeys =
                new HashSet<>(Releases.getReleases(batch, recordIndex).getKeysList());
        return context.store().readRecords(List.of(location), Priority.REPAIR).thenCompose(records -> {
            if (!RecordCodec.isIntact(location.messageId(), records.getFirst())) {
                return CompletableFuture.completedFuture(false);
            }
            RecordContent content = RecordCodec.decodeRecord(records.getFirst());
            // Until repair ends, this node may lack the releases of the other keys, and no later release would decide.
            return releasedKeys.containsAll(content.keys())
                    ? releaseRecord(location, content.chunks())
                    : CompletableFuture.completedFuture(isRepaired);
        });
    }

    /** Releases the chunks first, because only the record lists them. */
    private CompletableFuture<Boolean> releaseRecord(RecordLocation location, List<BodyReference> chunks) {
        return Futures.collectResults(chunks.stream()
                        .map(chunk -> sender.sendRelease(RecordLocation.decode(chunk.encoded()), Releases.RELEASED))
                        .toList())
                .thenCompose(results -> results.contains(false)
                        ? CompletableFuture.completedFuture(false)
                        : context.store()
                                .appendReleases(List.of(Releases.createEntry(location, Releases.RELEASED)))
                                .thenApply(_ -> true));
    }

    private CompletableFuture<Optional<BatchHeader>> findBatch(RecordLocation location) {
        return context.store()
                .queryIndex(
                        Priority.REPAIR,
                        index -> Optional.ofNullable(index.findBatch(location)).map(IndexedBatch::getHeader));
    }
}
