package io.stageflow.cluster.log.reclaim;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.ReadResult;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.RecordHeader;
import io.stageflow.cluster.log.proto.RecordReleases;
import io.stageflow.cluster.log.proto.ReleaseEntry;
import io.stageflow.cluster.log.proto.ReleaseResponse;
import io.stageflow.cluster.log.reclaim.ReleaseQueue.RecordUpdate;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.Releases;
import io.stageflow.cluster.log.store.StreamTable;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.core.scheduler.Priority;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Stores releases, and decides when a local record is dead (I5). Owned by the event loop.
 *
 * <p>A release is confirmed only after all its consequences are durable, so the sender's retry completes what a crash
 * interrupts.
 */
public final class ReleaseReceiver {
    private final LogContext context;
    private final ReleaseSender sender;
    private final ReleaseQueue queue;

    /** The running releases of chunks, by the record that lists them. */
    private final Map<RecordLocation, CompletableFuture<Boolean>> chunkReleases = new HashMap<>();

    public ReleaseReceiver(LogContext context, ReleaseSender sender) {
        this.context = context;
        this.sender = sender;
        this.queue = new ReleaseQueue(context, this::storeReleases);
    }

    public void registerHandler() {
        // The losing copy of a hedged append may still be in the write queue.
        context.rpc()
                .registerHandler(
                        LogMethods.RELEASE,
                        (_, request) -> context.store()
                                .awaitPendingEntries()
                                .thenCompose(
                                        _ -> queue.addReleases(request.message().getEntriesList()))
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
        RecordLocation location = RecordLocation.decode(entry.getLocation().toByteArray());
        List<Integer> nodeIds = location.listNodeIds(context.getMap());
        return context.getPairIncarnation(
                location.copysetId(), nodeIds.get(nodeIds.getFirst() == context.getNodeId() ? 1 : 0));
    }

    /** A record's releases after a step. {@code chunks} must be released before the record's result is true. */
    private record Decision(RecordUpdate update, RecordReleases releases, boolean isFinal, List<ByteString> chunks) {}

    /** Writes one log entry, or none if all releases are already stored. */
    private CompletableFuture<Void> storeReleases(List<RecordUpdate> updates) {
        Set<StreamTable.KnownStream> streams = new LinkedHashSet<>();
        List<Decision> decisions = new ArrayList<>();
        List<Decision> liveRecords = new ArrayList<>();
        for (RecordUpdate update : updates) {
            if (!addFinishedStream(update, streams)) {
                update.result().complete(false);
                continue;
            }
            RecordReleases merged = Releases.mergeReleases(
                    Stream.concat(Stream.of(getStoredReleases(update)), update.releases().stream())
                            .toList());
            boolean isDead = Releases.isDead(merged);
            (isDead ? decisions : liveRecords).add(new Decision(update, merged, isDead, merged.getPendingChunksList()));
        }
        return Futures.awaitAll(
                        streams.stream().map(context.streams()::persistStream).toList())
                .thenCompose(_ -> context.store()
                        .reader
                        .readRecords(
                                liveRecords.stream()
                                        .map(live -> live.update().location())
                                        .toList(),
                                Priority.REPAIR))
                .thenCompose(records -> {
                    for (int index = 0; index < records.size(); index++) {
                        decisions.add(releaseIfUnreferenced(liveRecords.get(index), records.get(index)));
                    }
                    return context.store()
                            .appendReleases(decisions.stream()
                                    .filter(decision ->
                                            !decision.releases().equals(getStoredReleases(decision.update())))
                                    .map(decision -> Releases.createEntry(
                                            decision.update().location(), decision.releases()))
                                    .toList());
                })
                .thenRun(() -> decisions.forEach(this::completeUpdate));
    }

    private static RecordReleases getStoredReleases(RecordUpdate update) {
        return Releases.getReleases(update.batch(), update.location().getIndexIn(update.batch()));
    }

    /** Returns false if a takeover may need the record. Otherwise adds the stream whose state proves the opposite. */
    private boolean addFinishedStream(RecordUpdate update, Set<StreamTable.KnownStream> streams) {
        RecordLocation location = update.location();
        // A takeover depends only on original records with an input.
        if (location.isCopy() || update.batch().getPredecessorDistances(location.getIndexIn(update.batch())) < 0) {
            return true;
        }
        StreamTable.KnownStream stream =
                context.streams().findStream(location.messageId().streamId());
        if (stream == null
                || !(stream.isClosed
                        || stream.checkpoint.contains(location.messageId().sequence()))) {
            return false;
        }
        streams.add(stream);
        return true;
    }

    private Decision releaseIfUnreferenced(Decision live, ReadResult result) {
        RecordUpdate update = live.update();
        if (!(result instanceof ReadResult.Intact(byte[] record))) {
            return live;
        }
        RecordHeader header = RecordCodec.decodeHeader(record);
        if (!new HashSet<>(live.releases().getKeysList()).containsAll(header.getKeysList())) {
            // Until repair ends, this node may lack the releases of the other keys, and no later release would decide.
            return new Decision(update, live.releases(), update.isRepaired(), List.of());
        }
        List<ByteString> chunks = header.getChunkReferencesList();
        RecordReleases releases =
                Releases.RELEASED.toBuilder().addAllPendingChunks(chunks).build();
        return new Decision(update, releases, true, chunks);
    }

    private void completeUpdate(Decision decision) {
        CompletableFuture<Boolean> result = decision.update().result();
        if (decision.chunks().isEmpty()) {
            result.complete(decision.isFinal());
            return;
        }
        RecordLocation location = decision.update().location();
        CompletableFuture<Boolean> released =
                chunkReleases.computeIfAbsent(location, _ -> releaseChunks(location, decision.chunks()));
        Futures.handleResult(
                context.environment(),
                released.whenComplete((_, _) -> chunkReleases.remove(location, released)),
                result::complete,
                _ -> result.complete(false));
    }

    private CompletableFuture<Boolean> releaseChunks(RecordLocation location, List<ByteString> chunks) {
        return Futures.collectResults(chunks.stream()
                        .map(chunk ->
                                sender.releaseRecord(RecordLocation.decode(chunk.toByteArray()), Releases.RELEASED))
                        .toList())
                .thenCompose(results -> results.contains(false)
                        ? CompletableFuture.completedFuture(false)
                        : context.store()
                                .appendReleases(List.of(Releases.createEntry(location, Releases.RELEASED)))
                                .thenApply(_ -> true));
    }
}
