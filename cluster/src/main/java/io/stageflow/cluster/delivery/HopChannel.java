package io.stageflow.cluster.delivery;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.BatchOutcome;
import io.stageflow.cluster.keyed.proto.HopProgress;
import io.stageflow.cluster.keyed.proto.HopRequest;
import io.stageflow.cluster.keyed.proto.RoutedBatch;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.cluster.rpc.RpcMethod;
import io.stageflow.control.ControlSettings;
import io.stageflow.control.peer.PeerHealth;
import io.stageflow.control.peer.Resource;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.scheduler.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Passes batches to another node and their outcomes back. Owned by the event loop.
 *
 * <p>The receiver answers a request once, when all its batches have an outcome. If some are late, it reports new
 * outcomes soon, and otherwise at intervals that double. A slow partition therefore does not hold back the rest of a
 * request, and the sender can tell a busy receiver, which must not get duplicates, from a silent one.
 */
final class HopChannel {
    static final RpcMethod<HopRequest, HopProgress> TO_LEADER =
            new RpcMethod<>(96, "delivery.toLeader", HopRequest.parser(), HopProgress.parser());
    static final RpcMethod<HopRequest, HopProgress> TO_RELAY =
            new RpcMethod<>(97, "delivery.toRelay", HopRequest.parser(), HopProgress.parser()).asReplaceable();
    private static final RpcMethod<HopProgress, HopProgress> PROGRESS =
            new RpcMethod<>(98, "delivery.progress", HopProgress.parser(), HopProgress.parser());

    private static final long PROGRESS_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
    private static final long MAX_REPORT_INTERVAL_NANOS = Duration.ofSeconds(3).toNanos();

    /** The batches of one partition, without their pushed records, may hold this fraction of the received bytes. */
    private static final int PARTITION_BUDGET_DIVISOR = 4;

    private final NodeEnvironment environment;
    private final EventLoop eventLoop;
    private final Rpc rpc;
    private final Membership membership;
    private final RaftGroups groups;
    private final Map<Long, SentRequest> incompleteRequests = new HashMap<>();
    private final Int2IntOpenHashMap heldBytesByPartitionId = new Int2IntOpenHashMap();
    private long heldBytes;
    private long nextRequestId;
    private long sentRequestCount;
    private double medianLatencyNanos;
    private long medianExpiryNanos;

    HopChannel(NodeEnvironment environment, Rpc rpc, Membership membership, RaftGroups groups) {
        this.membership = membership;
        this.environment = environment;
        this.eventLoop = environment.getEventLoop();
        this.rpc = rpc;
        this.groups = groups;
        this.medianExpiryNanos = eventLoop.getNanoTime();
        // A random origin keeps a report to an earlier process of this node from matching a new request.
        this.nextRequestId = environment.getRandom().nextLong();
        rpc.registerListener(PROGRESS, (_, packet) -> {
            SentRequest request = incompleteRequests.get(packet.message().getRequestId());
            if (request != null) {
                request.applyProgress(packet.message());
            }
        });
        Metrics metrics = environment.getMetrics();
        metrics.registerCounter(
                "delivery_hop_requests", "Requests that carried deliveries to a relay or a leader", () ->
                        (double) sentRequestCount);
        metrics.registerGauge(
                "delivery_forwarded_bytes", "Deliveries that this node holds as a relay or a leader", () ->
                        (double) heldBytes);
    }

    int getLeaderId(int partitionId) {
        int hintId = groups.getLeaderHint(partitionId);
        // Each wrong hint costs the writer a round.
        return membership.getMap().getGroupCopyset(partitionId).holdsData(hintId)
                ? hintId
                : groups.getPreferredLeaderId(partitionId);
    }

    /**
     * Returns how long the receiver may take for {@code request}, if that is {@code normalNanos} in a normal round. The
     * batches of one request are all urgent, or none is.
     */
    private static long computeLingerNanos(HopRequest request, long normalNanos) {
        if (request.getBatchesCount() == 0 || request.getBatches(0).getIsUrgent()) {
            return 0;
        }
        for (RoutedBatch batch : request.getBatchesList()) {
            if (batch.getPace() == RoutedBatch.Pace.LONG_ROUNDS) {
                return normalNanos * 3 / 2;
            }
        }
        return normalNanos;
    }

    /** The requests of one flush share the result, because it reads the estimate of every peer. */
    private double getMedianLatencyNanos() {
        if (eventLoop.getNanoTime() - medianExpiryNanos >= 0) {
            medianExpiryNanos = eventLoop.getNanoTime() + PROGRESS_INTERVAL_NANOS;
            medianLatencyNanos = membership.getPeerHealth().getMedianLatencyNanos(Resource.DELIVERY);
        }
        return medianLatencyNanos;
    }

    /**
     * Passes each batch that arrives through {@code method} to {@code receiver}, which normally takes up to
     * {@code lingerNanos} and a commit.
     */
    void registerReceiver(
            RpcMethod<HopRequest, HopProgress> method, LongSupplier lingerNanos, Consumer<PendingBatch> receiver) {
        rpc.registerHandler(method, (senderId, packet) -> {
            ReceivedRequest request = new ReceivedRequest(
                    senderId, packet.message(), computeLingerNanos(packet.message(), lingerNanos.getAsLong()));
            for (int index = 0; index < packet.message().getBatchesCount(); index++) {
                receiveBatch(request, index, packet.message().getBatches(index), receiver);
            }
            return request.response;
        });
    }

    /**
     * Sends {@code batches} to a receiver that may linger for {@code maxLingerNanos}. {@code onResponse} gets whether
     * that node answered and is not slow.
     */
    void sendBatches(
            int nodeId,
            RpcMethod<HopRequest, HopProgress> method,
            List<PendingBatch> batches,
            long maxLingerNanos,
            Consumer<Boolean> onResponse) {
        PeerHealth health = membership.getPeerHealth();
        // When most peers are late, the cluster is saturated, and another path would only add work.
        long timeoutNanos = ControlSettings.DELIVERY_RETRY.getTimeoutNanos(
                Math.max(health.getLatencyNanos(nodeId, Resource.DELIVERY), getMedianLatencyNanos()), 0);
        SentRequest request = new SentRequest(nodeId, batches, timeoutNanos);
        HopRequest.Builder builder = HopRequest.newBuilder().setRequestId(request.requestId);
        batches.forEach(batch -> builder.addBatches(batch.takeMessage()));
        HopRequest message = builder.build();
        long lingerNanos = computeLingerNanos(message, maxLingerNanos);
        long dueNanos = eventLoop.getNanoTime() + lingerNanos + PROGRESS_INTERVAL_NANOS;
        incompleteRequests.put(request.requestId, request);
        sentRequestCount++;
        Futures.handleResult(
                environment,
                rpc.call(nodeId, method, Packet.of(message), Duration.ofNanos(lingerNanos + timeoutNanos))
                        .whenComplete((_, _) -> health.recordLatency(
                                nodeId, Resource.DELIVERY, (double) (eventLoop.getNanoTime() - dueNanos))),
                response -> {
                    onResponse.accept(!response.message().getIsSenderSlow());
                    request.applyProgress(response.message());
                },
                _ -> {
                    onResponse.accept(false);
                    request.failPendingBatches();
                });
    }

    /** The bounds may be exceeded by one batch, so that no batch is too large to pass. */
    private void receiveBatch(
            ReceivedRequest request, int index, RoutedBatch receivedBatch, Consumer<PendingBatch> receiver) {
        long maxBytes = MemoryShare.FORWARDED_DELIVERIES.getBytes(environment);
        long usedBytes = Math.max(
                heldBytes,
                (long) PARTITION_BUDGET_DIVISOR * heldBytesByPartitionId.get(receivedBatch.getPartitionId()));
        if (usedBytes > maxBytes
                || Integer.compareUnsigned(
                                receivedBatch.getPartitionId(),
                                membership.getMap().getPartitionCount())
                        >= 0) {
            request.setOutcome(index, BatchOutcome.BATCH_FAILED);
            return;
        }
        int partitionId = receivedBatch.getPartitionId();
        RoutedBatch batch = receivedBatch.toBuilder().clearPushedRecords().build();
        // Pushed records are optional, so they must not displace deliveries.
        PushedRecords pushes = new PushedRecords(
                heldBytes + receivedBatch.getSerializedSize() > maxBytes * 3 / 4
                        ? List.of()
                        : receivedBatch.getPushedRecordsList(),
                sizeBytes -> heldBytes -= sizeBytes);
        heldBytes += pushes.getSizeBytes();
        addHeldBytes(partitionId, batch.getSerializedSize());
        receiver.accept(new PendingBatch(batch, pushes, outcome -> {
            var _ = pushes.takeRecords();
            addHeldBytes(partitionId, -batch.getSerializedSize());
            request.progress
                    .setLeaderIds(index, groups.getLeaderHint(batch.getPartitionId()))
                    .setLeaderTerms(index, groups.getLeaderTerm(batch.getPartitionId()));
            request.setOutcome(index, outcome);
        }));
    }

    private void addHeldBytes(int partitionId, int deltaBytes) {
        heldBytes += deltaBytes;
        heldBytesByPartitionId.addTo(partitionId, deltaBytes);
    }

    private final class SentRequest {
        final long requestId = nextRequestId++;
        private final int receiverId;
        private final List<PendingBatch> batches;
        private final long timeoutNanos;
        private final BitSet completedIndexes = new BitSet();
        private EventLoop.Timer silenceTimer = () -> {};

        SentRequest(int receiverId, List<PendingBatch> batches, long timeoutNanos) {
            this.receiverId = receiverId;
            this.timeoutNanos = timeoutNanos;
            this.batches = batches;
        }

        void applyProgress(HopProgress progress) {
            silenceTimer.cancel();
            for (int index = 0; index < Math.min(batches.size(), progress.getOutcomesCount()); index++) {
                int partitionId = batches.get(index).getPartitionId();
                BatchOutcome outcome = progress.getOutcomes(index);
                // A relay whose request failed knows no better leader, unless it is a member.
                if (outcome == BatchOutcome.BATCH_FAILED
                        ? membership.getMap().getGroupCopyset(partitionId).holdsData(receiverId)
                        : outcome != BatchOutcome.BATCH_PENDING) {
                    groups.recordLeader(partitionId, progress.getLeaderIds(index), progress.getLeaderTerms(index));
                }
                completeBatch(index, outcome);
            }
            if (completedIndexes.cardinality() == batches.size()) {
                incompleteRequests.remove(requestId);
            } else {
                silenceTimer = eventLoop.schedule(
                        TimeUnit.MILLISECONDS.toNanos(progress.getNextReportMillis()) + timeoutNanos,
                        this::failPendingBatches);
            }
        }

        void failPendingBatches() {
            incompleteRequests.remove(requestId);
            for (int index = 0; index < batches.size(); index++) {
                completeBatch(index, BatchOutcome.BATCH_FAILED);
            }
        }

        private void completeBatch(int index, BatchOutcome outcome) {
            if (outcome != BatchOutcome.BATCH_PENDING && !completedIndexes.get(index)) {
                completedIndexes.set(index);
                batches.get(index).onOutcome().accept(outcome);
            }
        }
    }

    private final class ReceivedRequest {
        final CompletableFuture<Packet<HopProgress>> response = new CompletableFuture<>();
        private final int senderId;
        private final HopProgress.Builder progress;
        private final long outcomeDelayNanos;
        private long reportIntervalNanos;
        private long nextReportNanos;
        private int pendingCount;
        private EventLoop.Timer progressTimer = () -> {};

        ReceivedRequest(int senderId, HopRequest request, long lingerNanos) {
            this.senderId = senderId;
            this.pendingCount = request.getBatchesCount();
            this.progress = HopProgress.newBuilder().setRequestId(request.getRequestId());
            for (int index = 0; index < pendingCount; index++) {
                progress.addLeaderIds(0).addLeaderTerms(0).addOutcomes(BatchOutcome.BATCH_PENDING);
            }
            this.outcomeDelayNanos = Math.max(PROGRESS_INTERVAL_NANOS, lingerNanos / 2);
            this.reportIntervalNanos = outcomeDelayNanos;
            scheduleReport(pendingCount == 0 ? 0 : lingerNanos + PROGRESS_INTERVAL_NANOS);
        }

        void setOutcome(int index, BatchOutcome outcome) {
            progress.setOutcomes(index, outcome);
            if (--pendingCount == 0) {
                progressTimer.cancel();
                reportProgress();
            } else if (response.isDone() && nextReportNanos - eventLoop.getNanoTime() > outcomeDelayNanos) {
                scheduleReport(outcomeDelayNanos);
            }
        }

        private void scheduleReport(long delayNanos) {
            progressTimer.cancel();
            progressTimer = eventLoop.schedule(delayNanos, this::reportProgress);
            nextReportNanos = eventLoop.getNanoTime() + delayNanos;
        }

        private void reportProgress() {
            if (pendingCount > 0) {
                reportIntervalNanos = Math.min(MAX_REPORT_INTERVAL_NANOS, 2 * reportIntervalNanos);
                progress.setNextReportMillis((int) TimeUnit.NANOSECONDS.toMillis(reportIntervalNanos));
                scheduleReport(reportIntervalNanos);
            }
            Packet<HopProgress> packet =
                    Packet.of(progress.setIsSenderSlow(groups.isLocalNodeSlow()).build());
            if (!response.complete(packet)) {
                rpc.send(senderId, PROGRESS, packet);
            }
        }
    }
}
