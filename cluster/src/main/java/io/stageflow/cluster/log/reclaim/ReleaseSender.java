package io.stageflow.cluster.log.reclaim;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.RecordReleases;
import io.stageflow.cluster.log.proto.ReleaseEntry;
import io.stageflow.cluster.log.proto.ReleaseList;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.Releases;
import io.stageflow.cluster.log.store.StreamTable;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

/** Sends releases and discards to both members of their pairs, in batches. Owned by the event loop. */
public final class ReleaseSender {
    private static final int MAX_BATCH_SIZE = 64;
    private static final int MAX_PENDING_DISCARD_COUNT = 32_768;
    /** Longer than a heartbeat interval, so that the holders normally have the checkpoint at the first attempt. */
    private static final Duration DISCARD_INTERVAL = Duration.ofSeconds(1);

    /** The interval between the attempts of a discard doubles this many times, unless a member returns. */
    private static final int MAX_DISCARD_BACKOFF_COUNT = 12;

    /** {@code isOrphan} says that no record will list any copy of this chunk. */
    private record Discard(
            RecordLocation location, boolean isOrphan, int attemptCount, long dueNanos, int suspectedCount) {}

    private record PendingRelease(ReleaseEntry entry, long mapEpoch, CompletableFuture<Confirmation> confirmation) {}

    private record Confirmation(boolean isStored, long incarnation, long peerIncarnation) {}

    private final LogContext context;
    private Map<Integer, List<PendingRelease>> pendingByNode = new TreeMap<>();
    private List<Discard> waitingDiscards = new ArrayList<>();
    private final LinkedHashMap<MessageId, List<RecordLocation>> undecidedCopies = new LinkedHashMap<>();
    private int pendingDiscardCount;
    private long droppedDiscardCount;

    public ReleaseSender(LogContext context) {
        this.context = context;
        context.environment()
                .getMetrics()
                .registerCounter(
                        "log_dropped_discards",
                        "Unreferenced copies that stay because the discard queue was full",
                        () -> (double) droppedDiscardCount);
    }

    /** Makes one attempt, and returns whether each member that is not lost has stored the release. */
    public CompletableFuture<Boolean> sendRelease(RecordLocation location, RecordReleases releases) {
        if (!location.isKnownTo(context.getMap())) {
            return CompletableFuture.completedFuture(false);
        }
        List<CompletableFuture<Confirmation>> confirmations = new ArrayList<>();
        for (int nodeId : location.listNodeIds(context.getMap())) {
            if (!context.isLost(nodeId)) {
                if (pendingByNode.isEmpty()) {
                    context.environment().getEventLoop().execute(this::sendBatches);
                }
                PendingRelease pending = new PendingRelease(
                        Releases.createEntry(location, releases),
                        context.getMap().epoch(),
                        new CompletableFuture<>());
                pendingByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(pending);
                confirmations.add(pending.confirmation());
            }
        }
        return Futures.collectResults(confirmations).thenApply(ReleaseSender::isConfirmed);
    }

    /** Like {@link #sendRelease}, but the archive must store the release too. */
    public CompletableFuture<Boolean> releaseRecord(RecordLocation location, RecordReleases releases) {
        return context.archiveTier().forwardRelease(location.messageId(), releases, sendRelease(location, releases));
    }

    /** Makes one attempt to discard a chunk that no record lists, at {@code location} and in the archive. */
    private CompletableFuture<Boolean> sendOrphanDiscard(RecordLocation location) {
        return context.archiveTier()
                .forwardRelease(location.messageId(), Releases.RELEASED, sendRelease(location, Releases.DISCARDED));
    }

    /** As for an append, a member that restarted between the two responses may have lost the release (I11). */
    private static boolean isConfirmed(List<Confirmation> members) {
        return members.stream().allMatch(Confirmation::isStored)
                && (members.size() < 2
                        || (members.getFirst().incarnation()
                                        == members.getLast().peerIncarnation()
                                && members.getLast().incarnation()
                                        == members.getFirst().peerIncarnation()));
    }

    /** Discards a copy to which nothing can come to refer. Retries for as long as this process lives. */
    private void discardCopy(RecordLocation location) {
        addDiscard(location, /* isOrphan= */ false);
    }

    /** Like {@link #discardCopy}, for a chunk of an aborted upload. */
    public void discardChunk(RecordLocation location) {
        addDiscard(location, /* isOrphan= */ true);
    }

    private void addDiscard(RecordLocation location, boolean isOrphan) {
        if (pendingDiscardCount == MAX_PENDING_DISCARD_COUNT) {
            droppedDiscardCount++;
            return;
        }
        pendingDiscardCount++;
        queueDiscard(new Discard(location, isOrphan, 0, context.getNanoTime(), 0));
    }

    private void queueDiscard(Discard discard) {
        if (waitingDiscards.isEmpty()) {
            context.schedule(DISCARD_INTERVAL.toNanos(), this::sendDiscards);
        }
        waitingDiscards.add(discard);
    }

    /** Takes the locations of a batch that was sent to several pairs, of which the writer uses {@code winner}. */
    public void addHedgedBatch(List<Long> predecessorDistances, RecordLocation winner, List<RecordLocation> attempts) {
        for (int index = 0; index < predecessorDistances.size(); index++) {
            int offset = index;
            RecordLocation used = winner.addToSequence(offset);
            registerCopies(
                    used.messageId(),
                    attempts.stream().map(first -> first.addToSequence(offset)).toList());
            if (predecessorDistances.get(index) < 0) {
                resolveCopies(
                        used.messageId(),
                        used.toReference(),
                        false); // No takeover refers to a record without an input.
            }
        }
    }

    /** Remembers the original copies of a record until this node's delivery shows which one is referenced. */
    public void registerCopies(MessageId messageId, List<RecordLocation> locations) {
        undecidedCopies.put(messageId, locations);
        if (undecidedCopies.size() > MAX_PENDING_DISCARD_COUNT) {
            undecidedCopies.pollFirstEntry();
            droppedDiscardCount++;
        }
    }

    /** See {@link MessageLog#markApplied}. */
    public void resolveCopies(MessageId messageId, BodyReference delivered, boolean mayBeDuplicate) {
        List<RecordLocation> locations = undecidedCopies.remove(messageId);
        if (locations != null && !mayBeDuplicate) {
            RecordLocation referenced = RecordLocation.decode(delivered.encoded());
            for (RecordLocation location : locations) {
                if (!location.equals(referenced)) {
                    discardCopy(location);
                }
            }
        }
    }

    private void sendDiscards() {
        List<Discard> discards = waitingDiscards;
        waitingDiscards = new ArrayList<>();
        for (Discard discard : discards) {
            RecordLocation location = discard.location();
            StreamTable.KnownStream stream =
                    context.streams().findStream(location.messageId().streamId());
            if (stream != null && stream.hasLostPair) {
                pendingDiscardCount--; // This may now be the record's only copy.
                continue;
            }
            int suspectedCount = countSuspectedMembers(location);
            boolean hasMemberReturned = suspectedCount < discard.suspectedCount();
            if (!hasMemberReturned && context.getNanoTime() - discard.dueNanos() < 0) {
                queueDiscard(new Discard(
                        location, discard.isOrphan(), discard.attemptCount(), discard.dueNanos(), suspectedCount));
                continue;
            }
            int attemptCount = hasMemberReturned ? 0 : discard.attemptCount();
            Discard retry = new Discard(
                    location,
                    discard.isOrphan(),
                    Math.min(attemptCount + 1, MAX_DISCARD_BACKOFF_COUNT),
                    context.getNanoTime() + (DISCARD_INTERVAL.toNanos() << attemptCount),
                    suspectedCount);
            Futures.handleResult(
                    context.environment(),
                    discard.isOrphan() ? sendOrphanDiscard(location) : sendRelease(location, Releases.DISCARDED),
                    isStored -> {
                        if (isStored) {
                            pendingDiscardCount--;
                        } else {
                            queueDiscard(retry);
                        }
                    },
                    context.environment()::halt);
        }
    }

    private int countSuspectedMembers(RecordLocation location) {
        return location.isKnownTo(context.getMap())
                ? (int) location.listNodeIds(context.getMap()).stream()
                        .filter(nodeId ->
                                !context.isLost(nodeId) && context.membership().isSuspected(nodeId))
                        .count()
                : 0;
    }

    private void sendBatches() {
        Map<Integer, List<PendingRelease>> releasesByNode = pendingByNode;
        pendingByNode = new TreeMap<>();
        releasesByNode.forEach((nodeId, releases) -> Futures.handleResult(
                context.environment(),
                Futures.runSequentially(
                        context.environment(),
                        releases.stream()
                                .gather(Gatherers.windowFixed(MAX_BATCH_SIZE))
                                .toList(),
                        batch -> sendBatch(nodeId, batch)),
                _ -> {},
                _ -> releases.forEach(release -> release.confirmation().complete(new Confirmation(false, 0, 0)))));
    }

    private CompletableFuture<Void> sendBatch(int nodeId, List<PendingRelease> batch) {
        if (context.membership().isSuspected(nodeId)) {
            throw new UnavailableException("nodeId=" + nodeId + " is suspected");
        }
        ReleaseList request = ReleaseList.newBuilder()
                .addAllEntries(batch.stream().map(PendingRelease::entry).toList())
                .build();
        return context.call(nodeId, LogMethods.RELEASE, request).thenAccept(response -> {
            for (int index = 0; index < batch.size(); index++) {
                // Under a newer map, the pair may have a member that copied the record without this release.
                PendingRelease release = batch.get(index);
                release.confirmation()
                        .complete(new Confirmation(
                                response.getIsStored(index) && response.getMapEpoch() <= release.mapEpoch(),
                                response.getIncarnation(),
                                response.getPeerIncarnations(index)));
            }
        });
    }
}
