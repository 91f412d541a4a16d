package io.stageflow.cluster.log.read;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.ReadResult;
import io.stageflow.cluster.log.ReadResult.Absence;
import io.stageflow.cluster.log.RecordArchivedException;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.RecordLostException;
import io.stageflow.cluster.log.proto.ReadRequest;
import io.stageflow.cluster.log.proto.ReadResponse;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.PeerTable;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.control.ControlSettings;
import io.stageflow.control.peer.NodeCondition;
import io.stageflow.control.peer.Resource;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.core.graph.BodyUnreadableException;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.scheduler.EventLoop;
import io.stageflow.core.scheduler.Priority;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Graduated declustering: sends each read to the copy with the earliest expected completion, which under saturation
 * splits reads in proportion to speed. A late, missing or corrupt record is read from the other copy. Owned by the
 * event loop; callers bound their outstanding reads.
 */
public final class ReplicaSelector {
    private static final int MAX_BATCH_SIZE = 16;

    /** The lowest estimate of one read, so that an unmeasured replica does not get every read at once. */
    private static final double MIN_READ_NANOS = 20e3;
    /** Unlike other remote work, a remote read saves this node no CPU, so it must save more time. */
    private static final double REMOTE_READ_COST_NANOS = 4 * ControlSettings.SIGNIFICANT_DELAY_NANOS;

    private static final class Read {
        final RecordLocation location;
        final int prefixBytes;
        final Priority priority;
        final long mapEpoch;
        final List<Integer> untriedNodeIds;
        final CompletableFuture<byte[]> record = new CompletableFuture<>();
        int outstandingCount;
        boolean hasUnansweredCopy;
        boolean mayStillArrive;
        boolean isReclaimed;
        boolean isDiscarded;
        List<Integer> unreadableNodeIds = List.of();

        Read(RecordLocation location, int prefixBytes, Priority priority, long mapEpoch, List<Integer> nodeIds) {
            this.mapEpoch = mapEpoch;
            this.location = location;
            this.prefixBytes = prefixBytes;
            this.priority = priority;
            this.untriedNodeIds = new ArrayList<>(nodeIds);
        }

        void addResult(int nodeId, ReadResult result) {
            switch (result) {
                case ReadResult.Intact(byte[] bytes) -> record.complete(bytes);
                case Absence.MISSING -> {}
                case Absence.ARCHIVED ->
                    record.completeExceptionally(new RecordArchivedException(location.messageId()));
                case Absence.RECLAIMED -> isReclaimed = true;
                case Absence.DISCARDED -> isDiscarded = true;
                case Absence.UNREADABLE ->
                    unreadableNodeIds = Stream.concat(unreadableNodeIds.stream(), Stream.of(nodeId))
                            .toList();
            }
        }
    }

    /** Every member of the pair answered without the record, but a repair or a newer map may still provide it. */
    static final class RecordAbsentException extends UnavailableException {
        RecordAbsentException(String message) {
            super(message);
        }
    }

    private record Destination(int nodeId, Priority priority) {}

    private final LogContext context;
    private final RecordPush recordPush;
    private Map<Destination, List<Read>> pendingReads = new LinkedHashMap<>();
    /** The nodes at which a read has timed out, and every probe since. */
    private final Set<Integer> silentNodeIds = new HashSet<>();

    private long remoteCount;
    private long localCount;
    private long hedgedCount;
    private long requestCount;

    public ReplicaSelector(LogContext context, RecordPush recordPush) {
        this.recordPush = recordPush;
        this.context = context;
        Metrics metrics = context.environment().getMetrics();
        metrics.registerCounter(
                "log_reads", "Record reads that this node issued", () -> (double) localCount, "replica", "local");
        metrics.registerCounter(
                "log_reads", "Record reads that this node issued", () -> (double) remoteCount, "replica", "remote");
        metrics.registerCounter(
                "log_read_requests", "Requests that carried the remote reads", () -> (double) requestCount);
        metrics.registerCounter("log_hedged_reads", "Record reads that were late", () -> (double) hedgedCount);
    }

    public CompletableFuture<byte[]> readRecord(RecordLocation location, Priority priority) {
        return readRecord(location, BodyReader.WHOLE_BODY, priority);
    }

    /** The replica may {@linkplain RecordCodec#truncateRecord truncate} the record to {@code prefixBytes}. */
    CompletableFuture<byte[]> readRecord(RecordLocation location, int prefixBytes, Priority priority) {
        // Deferred stages read at these priorities. Repair and the search for lost bodies must see the disks.
        return priority == Priority.DEFERRED || priority == Priority.DUE || priority == Priority.ACCEPTED
                ? recordPush.takeReceivedRecord(location, () -> readStoredRecord(location, prefixBytes, priority))
                : readStoredRecord(location, prefixBytes, priority);
    }

    private CompletableFuture<byte[]> readStoredRecord(RecordLocation location, int prefixBytes, Priority priority) {
        if (!location.isKnownTo(context.getMap())) {
            return CompletableFuture.failedFuture(
                    new UnavailableException("this node's map lacks copysetId=" + location.copysetId()));
        }
        return context.streams().isEvicted(location.messageId())
                ? CompletableFuture.failedFuture(new RecordArchivedException(location.messageId()))
                : startRead(location, prefixBytes, priority).record;
    }

    /** Returns the holders that have a lasting read error at {@code location}, unless another has an intact copy. */
    public CompletableFuture<List<Integer>> listUnreadableHolders(RecordLocation location) {
        Read read = startRead(location, /* prefixBytes= */ 0, Priority.REPAIR);
        return read.record
                .thenApply(_ -> List.<Integer>of())
                .exceptionallyCompose(failure -> BodyUnreadableException.isUnreadableOrLost(failure)
                                || Futures.unwrapFailure(failure) instanceof RecordArchivedException
                        ? CompletableFuture.completedFuture(
                                BodyUnreadableException.isUnreadable(failure) ? read.unreadableNodeIds : List.of())
                        : CompletableFuture.failedFuture(failure));
    }

    private Read startRead(RecordLocation location, int prefixBytes, Priority priority) {
        Read read = new Read(
                location, prefixBytes, priority, context.getMap().epoch(), location.listNodeIds(context.getMap()));
        context.rpc().getRetryBudget().recordRequests(1);
        read.untriedNodeIds.addAll(
                context.getMap().copysets().get(location.copysetId()).listPairSources(location.excludedSlot()));
        // A client's read holds memory while it waits, which the clients of available bodies need.
        if (priority == Priority.INTERACTIVE && silentNodeIds.containsAll(read.untriedNodeIds)) {
            read.hasUnansweredCopy = true;
            read.untriedNodeIds.clear();
        }
        tryNextCopy(read);
        return read;
    }

    private void tryNextCopy(Read read) {
        if (read.record.isDone()) {
            return;
        }
        if (read.untriedNodeIds.isEmpty()) {
            if (read.outstandingCount == 0) {
                read.record.completeExceptionally(createFailure(read));
            }
            return;
        }
        boolean prefersSecond = read.untriedNodeIds.size() >= 2
                && context.environment().isEnabled(Mechanism.GRADUATED_DECLUSTERING)
                && isCheaper(read.untriedNodeIds.get(1), read.untriedNodeIds.get(0), read.priority);
        int nodeId = read.untriedNodeIds.remove(/* index */ prefersSecond ? 1 : 0);
        read.outstandingCount++;
        PeerTable.Peer peer = context.peers().getPeer(nodeId);
        if (peer.outstandingReadCount++ == 0) {
            peer.readProgressNanos = context.getNanoTime();
        }
        if (pendingReads.isEmpty()) {
            context.environment().getEventLoop().execute(this::sendReads);
        }
        pendingReads
                .computeIfAbsent(new Destination(nodeId, read.priority), _ -> new ArrayList<>())
                .add(read);
    }

    private UnavailableException createFailure(Read read) {
        String message = "messageId=" + read.location.messageId() + " is not available on nodeIds="
                + read.location.listNodeIds(context.getMap());
        if (read.isReclaimed) {
            return new BodyReclaimedException(message);
        }
        if (read.isDiscarded) {
            return new RecordLostException(message, true);
        }
        if (read.hasUnansweredCopy) {
            return new UnavailableException(message);
        }
        if (read.mayStillArrive || read.mapEpoch != context.getMap().epoch()) {
            return new RecordAbsentException(message);
        }
        return !read.unreadableNodeIds.isEmpty()
                ? new BodyUnreadableException(message + " because of a read error")
                : new RecordLostException(message, false);
    }

    /** In a large cluster few reads share a node, so each request that two of them can share counts. */
    private boolean isCheaper(int nodeId, int otherId, Priority priority) {
        boolean hasRequest = getPartialBatchSize(nodeId, priority) > 0;
        if (hasRequest != (getPartialBatchSize(otherId, priority) > 0)
                && isHealthyPeer(nodeId)
                && isHealthyPeer(otherId)) {
            return hasRequest;
        }
        return estimateCost(nodeId, priority) < estimateCost(otherId, priority);
    }

    private boolean isHealthyPeer(int nodeId) {
        return nodeId != context.getNodeId()
                && context.getHealth().getCondition(nodeId) == NodeCondition.HEALTHY
                && !context.membership().isSuspected(nodeId);
    }

    private int getPartialBatchSize(int nodeId, Priority priority) {
        return pendingReads
                        .getOrDefault(new Destination(nodeId, priority), List.of())
                        .size()
                % MAX_BATCH_SIZE;
    }

    private double estimateCost(int nodeId, Priority priority) {

        // A batch counts once it is full. Choosing anew for each read would split every batch, down to single reads.
        PeerTable.Peer peer = context.peers().getPeer(nodeId);
        double completionNanos =
                (peer.outstandingReadCount - getPartialBatchSize(nodeId, priority) + 1) * estimateReadNanos(nodeId);
        return context.membership().getPeerSelector().getCostNanos(nodeId, Resource.READ, completionNanos)
                + (nodeId == context.getNodeId() ? 0 : REMOTE_READ_COST_NANOS);
    }

    private double estimateReadNanos(int nodeId) {
        return Math.max(MIN_READ_NANOS, context.getHealth().getLatencyNanos(nodeId, Resource.READ));
    }

    private double estimateQueueNanos(int nodeId) {
        return context.peers().getPeer(nodeId).outstandingReadCount * estimateReadNanos(nodeId);
    }

    private double getFirstReadNanos() {
        return context.getHealth().getLatencyNanos(context.getNodeId(), Resource.FIRST_READ);
    }

    /** The request had {@code readCount} of the {@code queuedCount} reads that were outstanding at {@code nodeId}. */
    private void recordLatency(int nodeId, long latencyNanos, int readCount, int queuedCount) {
        context.getHealth().recordLatency(nodeId, Resource.READ, (double) latencyNanos / queuedCount);
        if (nodeId != context.getNodeId() && readCount == queuedCount) {
            // The limit keeps one slow peer from delaying the hedges at all others.
            long maxNanos = ControlSettings.FOREGROUND_RETRY.getTimeoutNanos(getFirstReadNanos(), 0);
            context.getHealth()
                    .recordLatency(context.getNodeId(), Resource.FIRST_READ, (double) Math.min(latencyNanos, maxNanos));
        }
    }

    private void sendReads() {
        Map<Destination, List<Read>> readsByDestination = pendingReads;
        pendingReads = new LinkedHashMap<>();
        readsByDestination.forEach((destination, reads) -> {
            for (int start = 0; start < reads.size(); start += MAX_BATCH_SIZE) {
                sendBatch(destination, reads.subList(start, Math.min(reads.size(), start + MAX_BATCH_SIZE)));
            }
        });
    }

    /**
     * Hedges once the replica has answered nothing for a whole delay, and for longer than the other copy's queue takes.
     * A replica that is merely busy keeps its reads, because repeating them would double the load of a saturated pair.
     */
    private void scheduleHedge(int nodeId, List<Read> reads, AtomicReference<EventLoop.Timer> timer) {
        PeerTable.Peer peer = context.peers().getPeer(nodeId);
        // Most peers of a large cluster have no recent sample, and a saturated cluster answers late everywhere.
        long delayNanos = ControlSettings.FOREGROUND_RETRY.getTimeoutNanos(
                Math.max(estimateQueueNanos(nodeId), getFirstReadNanos()), 0);
        timer.set(context.schedule(delayNanos, () -> {
            long silenceNanos = context.getNanoTime() - peer.readProgressNanos;
            Map<Boolean, List<Read>> readsByHedging = reads.stream()
                    .collect(Collectors.partitioningBy(read -> read.untriedNodeIds.isEmpty()
                            || estimateQueueNanos(read.untriedNodeIds.getFirst()) < (double) silenceNanos));
            List<Read> hedgedReads = readsByHedging.getOrDefault(true, List.of());
            List<Read> waitingReads = reads;
            if (silenceNanos >= delayNanos
                    && !hedgedReads.isEmpty()
                    && context.environment().isEnabled(Mechanism.GRADUATED_DECLUSTERING)
                    && (context.rpc().getRetryBudget().tryAcquire(1)
                            || context.getHealth().isAvoided(nodeId))) {
                hedgedCount += hedgedReads.size();
                context.getHealth()
                        .recordLatency(nodeId, Resource.READ, (double) delayNanos / peer.outstandingReadCount);
                hedgedReads.forEach(this::tryNextCopy);
                waitingReads = readsByHedging.getOrDefault(false, List.of());
            }
            if (!waitingReads.isEmpty()) {
                scheduleHedge(nodeId, waitingReads, timer);
            }
        }));
    }

    private void sendBatch(Destination destination, List<Read> reads) {
        PeerTable.Peer peer = context.peers().getPeer(destination.nodeId());
        long startNanos = context.getNanoTime();
        int queuedCount = peer.outstandingReadCount;
        AtomicReference<EventLoop.Timer> hedgeTimer = new AtomicReference<>();
        scheduleHedge(destination.nodeId(), reads, hedgeTimer);
        Consumer<List<byte[]>> completeReads = records -> {
            Objects.requireNonNull(hedgeTimer.get()).cancel();
            peer.readProgressNanos = context.getNanoTime();
            peer.outstandingReadCount -= reads.size();
            for (int index = 0; index < reads.size(); index++) {
                Read read = reads.get(index);
                read.outstandingCount--;
                read.addResult(
                        destination.nodeId(), ReadResult.fromAttachment(read.location.messageId(), records.get(index)));
                tryNextCopy(read);
            }
        };
        Futures.handleResult(
                context.environment(),
                requestRecords(destination, reads),
                response -> {
                    recordLatency(destination.nodeId(), context.getNanoTime() - startNanos, reads.size(), queuedCount);
                    reads.forEach(read ->
                            read.mayStillArrive |= !isAbsenceFinal(read, destination.nodeId(), response.message()));
                    completeReads.accept(response.attachments());
                },
                _ -> {
                    context.getHealth().recordFailure(destination.nodeId(), Resource.READ);
                    if (hasTimedOut(startNanos) && silentNodeIds.add(destination.nodeId())) {
                        probeSilentNode(destination.nodeId());
                    }
                    reads.forEach(read -> read.hasUnansweredCopy |= !context.isLost(destination.nodeId()));
                    completeReads.accept(Collections.nCopies(reads.size(), Absence.MISSING.toAttachment()));
                });
    }

    private boolean hasTimedOut(long startNanos) {
        return context.getNanoTime() - startNanos >= LogMethods.TIMEOUT.toNanos();
    }

    /** Sends empty reads until one ends without a timeout. */
    private void probeSilentNode(int nodeId) {
        long startNanos = context.getNanoTime();
        Futures.handleResult(
                context.environment(),
                requestRecords(new Destination(nodeId, Priority.INTERACTIVE), List.of()),
                _ -> silentNodeIds.remove(nodeId),
                _ -> {
                    if (hasTimedOut(startNanos) && !context.isLost(nodeId)) {
                        probeSilentNode(nodeId);
                    } else {
                        silentNodeIds.remove(nodeId);
                    }
                });
    }

    /**
     * Whether a record that {@code nodeId} lacks will not arrive there, and the reader asked the right nodes. Repair
     * cannot wait for its own end, so for it the map suffices.
     */
    private boolean isAbsenceFinal(Read read, int nodeId, ReadResponse response) {
        return response.getMapEpoch() == read.mapEpoch
                && (read.priority == Priority.REPAIR
                        || response.getRepairedCopysetIdsList().contains(read.location.copysetId())
                        || !read.location.listNodeIds(context.getMap()).contains(nodeId));
    }

    private CompletableFuture<Packet<ReadResponse>> requestRecords(Destination destination, List<Read> reads) {
        List<RecordLocation> locations = new ArrayList<>(reads.size());
        List<Integer> prefixSizes = new ArrayList<>(reads.size());
        for (Read read : reads) {
            locations.add(read.location);
            prefixSizes.add(read.prefixBytes);
        }
        if (destination.nodeId() == context.getNodeId()) {
            localCount += locations.size();
            return context.readLocalRecords(locations, prefixSizes, destination.priority());
        }
        remoteCount += locations.size();
        requestCount++;
        ReadRequest.Builder request = ReadRequest.newBuilder()
                .addAllPrefixSizes(prefixSizes)
                .setPriority(destination.priority().name());
        locations.forEach(location -> request.addLocations(location.toByteString()));
        return context.rpc()
                .call(destination.nodeId(), LogMethods.READ, Packet.of(request.build()), LogMethods.TIMEOUT);
    }
}
