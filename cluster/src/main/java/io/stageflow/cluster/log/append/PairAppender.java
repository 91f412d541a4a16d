package io.stageflow.cluster.log.append;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.AppendRequest;
import io.stageflow.cluster.log.proto.AppendResponse;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.reclaim.ReleaseSender;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.StreamTable.KnownStream;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.membership.Placement;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.control.ControlSettings;
import io.stageflow.control.peer.DiskBalance;
import io.stageflow.control.peer.Resource;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.core.graph.RequestNotStoredException;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.EventLoop;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stores a batch on the pair with the lowest cost, and on another pair when that one is late. The first complete pair
 * counts. Owned by the event loop.
 */
public final class PairAppender {
    private static final int MAX_COPY_ATTEMPT_COUNT = 8;

    /** Encoded records with consecutive sequences; see {@code BatchHeader} for {@code predecessorDistances}. */
    public record Batch(MessageId firstMessageId, List<byte[]> records, List<Long> predecessorDistances) {}

    private final LogContext context;
    private final ReleaseSender releases;
    private List<Copyset> ownCopysets;
    private DiskBalance diskBalance = new DiskBalance(1);
    private long hedgedCount;

    public PairAppender(LogContext context, ReleaseSender releases) {
        this.releases = releases;
        this.context = context;
        ownCopysets = context.getMap().listCopysets(context.getNodeId());
        context.membership().addMapListener(map -> ownCopysets = map.listCopysets(context.getNodeId()));
        context.environment().scheduleMaintenance(Membership.HEARTBEAT_INTERVAL, this::updateDiskBalance);
        context.environment()
                .getMetrics()
                .registerCounter("log_hedged_appends", "Batches that were late and went to another pair", () ->
                        (double) hedgedCount);
    }

    public List<Integer> listOwnCopysetIds() {
        return ownCopysets.stream().map(Copyset::copysetId).toList();
    }

    public @Nullable OverloadReason checkWritable() {
        OverloadReason reason = OverloadReason.NOT_READY;
        for (Copyset copyset : ownCopysets) {
            List<Integer> nodeIds = copyset.nodeIds();
            for (int slot = 0; slot < Placement.COPYSET_SIZE; slot++) {
                int firstId = nodeIds.get(slot);
                int secondId = nodeIds.get((slot + 1) % Placement.COPYSET_SIZE);
                if (isLive(firstId, copyset.copysetId())
                        && isLive(secondId, copyset.copysetId())
                        && !hasExclusion(copyset.copysetId(), firstId, secondId)) {
                    if (!isFull(firstId) && !isFull(secondId)) {
                        return null;
                    }
                    reason = OverloadReason.STORAGE_FULL;
                }
            }
        }
        return reason;
    }

    /**
     * Returns the location of the batch's first record. With a {@code stream}, retries until the stream is fenced.
     * Without one, stores a takeover's copy and fails after a few attempts.
     */
    public CompletableFuture<RecordLocation> appendBatch(Batch batch, @Nullable KnownStream stream) {
        context.rpc().getRetryBudget().recordRequests(1);
        Append append = new Append(batch, stream);
        append.startAttempt();
        return append.durable;
    }

    private boolean isLive(int nodeId, int copysetId) {
        return context.peers().getPeer(nodeId).readyCopysetIds.contains(copysetId)
                && !(nodeId == context.getNodeId() && context.store().isIndexBlocked())
                && !context.membership().isSuspected(nodeId)
                && !context.isLost(nodeId);
    }

    private boolean hasExclusion(int copysetId, int firstId, int secondId) {
        return context.isExcludedBy(copysetId, firstId, secondId) || context.isExcludedBy(copysetId, secondId, firstId);
    }

    private boolean isFull(int nodeId) {
        return nodeId == context.getNodeId()
                ? context.store().isFull()
                : context.peers().getPeer(nodeId).isFull;
    }

    private double getDiskFill(int nodeId) {
        return nodeId == context.getNodeId()
                ? context.store().getDiskFill()
                : context.peers().getPeer(nodeId).diskFill;
    }

    private void updateDiskBalance() {
        diskBalance = DiskBalance.fromFills(ownCopysets.stream()
                .flatMap(copyset -> copyset.nodeIds().stream())
                .distinct()
                .filter(nodeId -> !context.getHealth().isAvoided(nodeId))
                .mapToDouble(this::getDiskFill));
    }

    private double getLatencyNanos(int nodeId) {
        return context.getHealth().getLatencyNanos(nodeId, Resource.APPEND);
    }

    private double getCostNanos(int nodeId) {
        if (!context.environment().isEnabled(Mechanism.PAIR_SELECTION)) {
            return nodeId == context.getNodeId() ? 0 : 1;
        }
        return context.membership().getPeerSelector().getCostNanos(nodeId, Resource.APPEND, getLatencyNanos(nodeId))
                + diskBalance.getCostNanos(getDiskFill(nodeId));
    }

    private final class Append {
        private final @Nullable KnownStream stream;
        private final CompletableFuture<RecordLocation> durable = new CompletableFuture<>();

        /** Cleared on completion, so that a paused replica's outstanding call does not retain the records. */
        private @Nullable Batch pendingBatch;

        private EventLoop.Timer nextAttemptTimer = () -> {};
        private int attemptCount;
        private final List<RecordLocation> attemptedLocations = new ArrayList<>(1);

        Append(Batch batch, @Nullable KnownStream stream) {
            this.pendingBatch = batch;
            this.stream = stream;
        }

        void startAttempt() {
            Batch batch = pendingBatch;
            if (batch == null) {
                return;
            }
            if (stream == null ? attemptCount >= MAX_COPY_ATTEMPT_COUNT : stream.isFenced) {
                pendingBatch = null;
                String message = "no pair stored messageId=" + batch.firstMessageId();
                durable.completeExceptionally(
                        attemptedLocations.isEmpty()
                                ? new RequestNotStoredException(message)
                                : new UnavailableException(message));
                return;
            }
            int attempt = ++attemptCount;
            RecordLocation location = selectPair(batch.firstMessageId());
            if (location == null) {
                retryAfterFailure(attempt);
                return;
            }
            List<Integer> nodeIds = location.listNodeIds(context.getMap());
            if (context.environment().isEnabled(Mechanism.PAIR_SELECTION)) {
                double expectedNanos = Math.max(getLatencyNanos(nodeIds.get(0)), getLatencyNanos(nodeIds.get(1)));
                scheduleHedge(nodeIds, ControlSettings.FOREGROUND_RETRY.getTimeoutNanos(expectedNanos, attempt - 1));
            }
            if (!attemptedLocations.contains(location)) {
                attemptedLocations.add(location);
            }
            Packet<AppendRequest> request = createRequest(batch, location);
            CompletableFuture<AppendResponse> first = sendRequest(nodeIds.get(0), request, attempt);
            CompletableFuture<AppendResponse> second = sendRequest(nodeIds.get(1), request, attempt);
            List<Long> predecessorDistances = batch.predecessorDistances();
            first.thenAcceptBoth(second, (one, other) -> {
                // I11: a member that restarted after its response may have lost the batch, and has not copied it.
                if (one.getIncarnation() != other.getPeerIncarnation()
                        || other.getIncarnation() != one.getPeerIncarnation()) {
                    retryAfterFailure(attempt);
                    return;
                }
                pendingBatch = null;
                nextAttemptTimer.cancel();
                if (stream != null && !durable.isDone() && attemptedLocations.size() > 1) {
                    releases.addHedgedBatch(predecessorDistances, location, attemptedLocations);
                }
                if (stream != null) {
                    long firstSequence = location.messageId().sequence();
                    stream.durableSequences.addRange(firstSequence, firstSequence + predecessorDistances.size());
                }
                durable.complete(location);
            });
        }

        private void scheduleHedge(List<Integer> nodeIds, long delayNanos) {
            nextAttemptTimer = context.schedule(delayNanos, () -> {
                if (context.rpc().getRetryBudget().tryAcquire(1)
                        || nodeIds.stream().anyMatch(context.getHealth()::isAvoided)) {
                    hedgedCount++;
                    startAttempt();
                } else {
                    scheduleHedge(nodeIds, delayNanos);
                }
            });
        }

        private void retryAfterFailure(int attempt) {
            if (attempt == attemptCount) {
                nextAttemptTimer.cancel();
                nextAttemptTimer = context.schedule(
                        ControlSettings.FOREGROUND_RETRY.getBackoffNanos(attempt - 1), this::startAttempt);
            }
        }

        private Packet<AppendRequest> createRequest(Batch batch, RecordLocation location) {
            BatchHeader.Builder header = BatchHeader.newBuilder()
                    .setFirstLocation(location.toByteString())
                    .addAllPredecessorDistances(batch.predecessorDistances());
            batch.records().forEach(record -> header.addRecordSizes(record.length));
            AppendRequest.Builder request = AppendRequest.newBuilder();
            if (stream != null) {
                request.setStream(stream.encodeIdentity());
                header.setDurablePredecessors(encodeDurablePredecessors(batch, stream));
            }
            return new Packet<>(request.setBatch(header).build(), batch.records());
        }

        private static ByteString encodeDurablePredecessors(Batch batch, KnownStream stream) {
            BitSet recordIndexes = new BitSet();
            for (int index = 0; index < batch.records().size(); index++) {
                long distance = batch.predecessorDistances().get(index);
                long sequence = batch.firstMessageId().sequence() + index;
                recordIndexes.set(index, distance > 0 && stream.durableSequences.contains(sequence - distance));
            }
            return ByteString.copyFrom(recordIndexes.toByteArray());
        }

        private CompletableFuture<AppendResponse> sendRequest(int nodeId, Packet<AppendRequest> request, int attempt) {
            CompletableFuture<AppendResponse> response = context.getHealth()
                    .trackRequest(
                            nodeId,
                            Resource.APPEND,
                            context.rpc().call(nodeId, LogMethods.APPEND, request, LogMethods.TIMEOUT))
                    .thenApply(Packet::message);
            Futures.handleResult(context.environment(), response, _ -> {}, _ -> retryAfterFailure(attempt));
            return response;
        }

        private @Nullable RecordLocation selectPair(MessageId messageId) {
            RecordLocation best = null;
            double bestCost = Double.POSITIVE_INFINITY;
            double[] costs = new double[Placement.COPYSET_SIZE];
            for (int copysetId : stream == null ? listOwnCopysetIds() : stream.copysetIds) {
                List<Integer> nodeIds =
                        context.getMap().copysets().get(copysetId).nodeIds();
                for (int slot = 0; slot < costs.length; slot++) {
                    int nodeId = nodeIds.get(slot);
                    boolean isUsable = isLive(nodeId, copysetId) && (stream == null || !isFull(nodeId));
                    costs[slot] = isUsable ? getCostNanos(nodeId) : Double.POSITIVE_INFINITY;
                }
                for (int excludedSlot = 0; excludedSlot < costs.length; excludedSlot++) {
                    double cost = costs[(excludedSlot + 1) % 3] + costs[(excludedSlot + 2) % 3];
                    if (cost < bestCost
                            && !hasExclusion(
                                    copysetId,
                                    nodeIds.get((excludedSlot + 1) % 3),
                                    nodeIds.get((excludedSlot + 2) % 3))) {
                        bestCost = cost;
                        best = new RecordLocation(copysetId, excludedSlot, stream == null, messageId);
                    }
                }
            }
            return best;
        }
    }
}
