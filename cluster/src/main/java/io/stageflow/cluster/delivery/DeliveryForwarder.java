package io.stageflow.cluster.delivery;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.BatchOutcome;
import io.stageflow.cluster.keyed.proto.BatchOutcomes;
import io.stageflow.cluster.keyed.proto.MergedBatches;
import io.stageflow.cluster.keyed.proto.PartitionOperation;
import io.stageflow.cluster.keyed.proto.PushedRecord;
import io.stageflow.cluster.log.read.RecordPush;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.cluster.raft.RaftMethods;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.control.ControlSettings;
import io.stageflow.control.batch.LingerPolicy;
import io.stageflow.control.retry.RetryBudget;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.scheduler.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Carries batches from writers to partitions, so that the requests and Raft operations of a node do not grow with the
 * cluster. Owned by the event loop.
 *
 * <p>A batch takes three hops, and shares each with other batches: to a relay ({@link RelayGrid}), to the node that
 * leads its partition, and into one Raft operation per partition. A hop within one node costs nothing. Batches are
 * idempotent and a writer has one outstanding per partition, so no hop needs to keep order or durable state.
 *
 * <p>Only the writer's {@link DeliveryRouter} repeats a batch, unless a relay learns of a new leader. A hop that fails
 * reports that, and takes another path the next time: another relay, or {@link RaftGroups#replicate}, which finds the
 * leader.
 */
public final class DeliveryForwarder {
    /** The default node count per row of the grid. Below it, a relay costs more than the requests that it saves. */
    public static final int DEFAULT_MIN_RELAY_NODE_COUNT = 25;

    /** A leader of four partitions sends an entry and its commit to two followers each. */
    private static final int RAFT_REQUEST_COUNT_PER_ROUND = 16;

    private static final Duration RELAY_PROBE_INTERVAL = Duration.ofSeconds(10);
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_PUSHED_BYTES_PER_BATCH = 96 << 10;

    private final NodeEnvironment environment;
    final Membership membership;
    private final Rpc rpc;
    private final RaftGroups groups;
    private final RecordPush recordPush;
    final RetryBudget retryBudget;
    final LingerPolicy writerLinger = new LingerPolicy(0);
    private final HopChannel channel;
    private final DeliveryCredits credits;
    private final LongRoundSchedule relaySchedule = new LongRoundSchedule(1);
    private final BatchOutbox relayOutbox;
    private final BatchOutbox leaderOutbox;
    private final BatchOutbox partitionOutbox;

    /** The partitions whose leader is being looked up. Their batches skip the step to the leader. */
    private final BitSet leaderlessPartitionIds = new BitSet();

    /** The batches behind this node's one outstanding operation for a partition that it does not lead. */
    private final Map<Integer, List<PendingBatch>> waitingBatchesByPartitionId = new HashMap<>();

    /** A partition that commits more slowly than the timeout gets only duplicates, so each failure doubles that. */
    private final Map<Integer, Integer> failureCountsByPartitionId = new HashMap<>();

    /** The relays whose last request failed, or that reported that they are slow. */
    private final Set<Integer> failedRelayIds = new TreeSet<>();

    private int minRelayNodeCount = DEFAULT_MIN_RELAY_NODE_COUNT;
    private Duration maxRound;
    private RelayGrid grid;
    private long operationCount;
    private long retryCount;

    public DeliveryForwarder(
            NodeEnvironment environment, Rpc rpc, Membership membership, RaftGroups groups, RecordPush recordPush) {
        this.recordPush = recordPush;
        this.environment = environment;
        this.membership = membership;
        this.rpc = rpc;
        this.groups = groups;
        EventLoop eventLoop = environment.getEventLoop();
        retryBudget = rpc.getRetryBudget();
        maxRound = environment.isEnabled(Mechanism.DELIVERY_BATCHING) ? ControlSettings.MAX_ROUND : Duration.ZERO;
        credits = new DeliveryCredits(environment, membership, groups);
        channel = new HopChannel(environment, rpc, membership, groups);
        // The relay outbox does not linger, because the router already has.
        relayOutbox = new BatchOutbox(eventLoop, null, this::sendToRelay);
        leaderOutbox = new BatchOutbox(eventLoop, relaySchedule, this::sendToLeader);
        partitionOutbox = new BatchOutbox(eventLoop, new LongRoundSchedule(2), this::replicateBatches);
        updateGrid();
        channel.registerReceiver(HopChannel.TO_RELAY, this::getMaxRelayNanos, this::forwardToLeader);
        channel.registerReceiver(HopChannel.TO_LEADER, partitionOutbox.linger::getMaxDelayNanos, this::mergeIfLeader);
        membership.addMapListener(_ -> updateGrid());
        eventLoop.scheduleRepeatedly(RELAY_PROBE_INTERVAL, this::probeAvoidedRelays);
        Metrics metrics = environment.getMetrics();
        metrics.registerCounter("delivery_requests", "Raft operations with deliveries that this node submitted", () ->
                (double) operationCount);
        metrics.registerCounter("delivery_hop_retries", "Batches that this node sent again", () -> (double) retryCount);
        metrics.registerGauge(
                "delivery_long_rounds", "1 while this relay follows long rounds", () -> hasLongRounds() ? 1.0 : 0.0);
    }

    public DeliveryCredits getCredits() {
        return credits;
    }

    /** Sets the number of active nodes for which this node's grid gains a row. */
    public void setMinRelayNodeCount(int minRelayNodeCount) {
        this.minRelayNodeCount = minRelayNodeCount;
        updateGrid();
    }

    /** Shortens the round, so that a test can tell the delay of a fault from linger. */
    public void setMaxRound(Duration maxRound) {
        this.maxRound = maxRound;
        updateGrid();
    }

    public void setDeferredBacklogAgeNanos(long ageNanos) {
        recordPush.setBacklogAgeNanos(ageNanos);
    }

    /** Returns the records of {@code bodyReferences} that should travel to the partition's leader. */
    List<PushedRecord> listPushedRecords(int partitionId, List<ByteString> bodyReferences) {
        return recordPush.takeAppendedRecords(
                bodyReferences, channel.getLeaderId(partitionId), MAX_PUSHED_BYTES_PER_BATCH);
    }

    /**
     * Sends a batch whose last {@code failureCount} attempts failed. A relay gets two attempts, because it looks up the
     * leader after the first. It may then be cut off from the partition, so the next column gets two.
     */
    void submitBatch(PendingBatch batch, int failureCount) {
        retryCount += failureCount > 0 ? 1 : 0;
        // A writer among 1,000 uses a partition once a minute, so its hint is often outdated. One relay per row gets
        // all of the partition's batches, and so knows its leader.
        int partitionId = batch.getPartitionId();
        int leaderId = hasRelays() ? groups.getPreferredLeaderId(partitionId) : channel.getLeaderId(partitionId);
        int relayId = grid.selectRelayId(leaderId, failureCount / 2 % 2, this::isAvoided);
        if (relayId == environment.getNodeId()) {
            forwardToLeader(batch);
        } else {
            relayOutbox.addBatch(relayId, batch);
        }
    }

    boolean hasRelays() {
        return grid.rowCount > 1;
    }

    /** Whether this node, as a relay, flushes only once in two rounds. The others then probably do too. */
    boolean hasLongRounds() {
        return relaySchedule.hasMajority(environment.getEventLoop().getNanoTime());
    }

    private boolean isAvoided(int relayId) {
        return failedRelayIds.contains(relayId) || membership.getPeerHealth().isAvoided(relayId);
    }

    /** Returns how long a batch may linger at a relay and its leader together. */
    private long getMaxRelayNanos() {
        return leaderOutbox.linger.getMaxDelayNanos() + partitionOutbox.linger.getMaxDelayNanos();
    }

    void forwardToLeader(PendingBatch batch) {
        int partitionId = batch.getPartitionId();
        int leaderId = channel.getLeaderId(partitionId);
        if (groups.isLocalLeader(partitionId)) {
            mergeBatch(batch);
        } else if (credits.listLimitedPartitions().contains(partitionId)) {
            // The limit names the leader, and an operation of this node would bypass the leader's queue.
            leaderlessPartitionIds.clear(partitionId);
            leaderOutbox.addBatch(leaderId, batch);
        } else if (leaderlessPartitionIds.get(partitionId) || isLeaderAvoided(leaderId)) {
            mergeBatch(batch);
        } else {
            int term = groups.getLeaderTerm(partitionId);
            leaderOutbox.addBatch(leaderId, batch.withFailureHandler(() -> handleLeaderFailure(batch, leaderId, term)));
        }
    }

    /** With several rows, a leader has been this node's relay only as a substitute, and perhaps long ago. */
    private boolean isLeaderAvoided(int leaderId) {
        return hasRelays() ? membership.getPeerHealth().isAvoided(leaderId) : isAvoided(leaderId);
    }

    /** Each repetition needs a later term, so an overload causes none. */
    private void handleLeaderFailure(PendingBatch batch, int leaderId, int term) {
        int partitionId = batch.getPartitionId();
        if (groups.getLeaderTerm(partitionId) > term && channel.getLeaderId(partitionId) != leaderId) {
            forwardToLeader(batch.asOverdue());
        } else {
            markLeaderless(partitionId, leaderId);
            batch.onOutcome().accept(BatchOutcome.BATCH_FAILED);
        }
    }

    /** The failure makes the sender look up the leader. */
    private void mergeIfLeader(PendingBatch batch) {
        if (groups.isLocalLeader(batch.getPartitionId())) {
            mergeBatch(batch);
        } else {
            batch.onOutcome().accept(BatchOutcome.BATCH_FAILED);
        }
    }

    private void mergeBatch(PendingBatch batch) {
        List<PushedRecord> records = batch.pushes().takeRecords();
        if (groups.isLocalLeader(batch.getPartitionId())) {
            recordPush.addReceivedRecords(records);
        }
        partitionOutbox.addBatch(batch.getPartitionId(), batch);
    }

    private void sendToRelay(int relayId, List<PendingBatch> batches) {
        channel.sendBatches(relayId, HopChannel.TO_RELAY, batches, getMaxRelayNanos(), isHealthy -> {
            if (!isHealthy) {
                failedRelayIds.add(relayId);
            } else if (failedRelayIds.remove(relayId)) {
                // Its substitutes get no probes, so they are restored with it.
                failedRelayIds.removeIf(nodeId -> grid.getPrimaryRelayId(nodeId) == relayId);
            }
        });
    }

    private void sendToLeader(int leaderId, List<PendingBatch> batches) {
        channel.sendBatches(
                leaderId, HopChannel.TO_LEADER, batches, partitionOutbox.linger.getMaxDelayNanos(), _ -> {});
    }

    private void replicateBatches(int partitionId, List<PendingBatch> batches) {
        if (groups.isLocalLeader(partitionId)) {
            ProposalQueue queue = credits.getProposalQueue(partitionId);
            batches.forEach(queue::addBatch);
            proposeBatches(partitionId, queue);
            return;
        }
        List<PendingBatch> waitingBatches = new ArrayList<>();
        List<PendingBatch> earlierBatches = waitingBatchesByPartitionId.putIfAbsent(partitionId, waitingBatches);
        if (earlierBatches != null) {
            earlierBatches.addAll(batches);
            return;
        }
        int failureCount = failureCountsByPartitionId.getOrDefault(partitionId, 0);
        Duration timeout = Duration.ofNanos(ControlSettings.BACKGROUND_RETRY.getTimeoutNanos(0, failureCount));
        awaitOutcomes(submitOperation(partitionId, batches, timeout), partitionId, batches, isApplied -> {
            failureCountsByPartitionId.put(partitionId, isApplied ? failureCount / 2 : failureCount + 1);
            waitingBatchesByPartitionId.remove(partitionId);
            releaseBatches(waitingBatches, isApplied);
            if (!isApplied) {
                // One member per failure, so that an unavailable partition gets few requests.
                List<Integer> memberIds =
                        membership.getMap().getGroupCopyset(partitionId).nodeIds();
                confirmLeader(partitionId, memberIds.get((failureCount + 1) % memberIds.size()));
            }
        });
    }

    /**
     * An operation that times out stays in the Raft log, and its writers repeat it, so a slow partition would apply
     * mostly duplicates. The leader therefore waits for as long as it leads. If it cannot commit, it steps down.
     */
    private void proposeBatches(int partitionId, ProposalQueue queue) {
        while (groups.isLocalLeader(partitionId)) {
            List<PendingBatch> batches = queue.startProposal();
            if (batches.isEmpty()) {
                return;
            }
            CompletableFuture<byte[]> result =
                    submitOperation(partitionId, batches, LEADER_TIMEOUT).copy();
            failAfterLeadership(partitionId, result);
            // The outcomes, which follow the callback, end the wait of other batches.
            awaitOutcomes(
                    result,
                    partitionId,
                    batches,
                    _ -> environment.getEventLoop().execute(() -> proposeBatches(partitionId, queue)));
        }
    }

    private void failAfterLeadership(int partitionId, CompletableFuture<byte[]> result) {
        EventLoop.Timer timer = environment
                .getEventLoop()
                .schedule(ControlSettings.BACKGROUND_RETRY.minTimeout().toNanos(), () -> {
                    if (groups.isLocalLeader(partitionId)) {
                        failAfterLeadership(partitionId, result);
                    } else {
                        result.completeExceptionally(
                                new UnavailableException("this node no longer leads partitionId=" + partitionId));
                    }
                });
        var _ = result.whenComplete((_, _) -> timer.cancel());
    }

    /** Ends the wait of {@code batches} for an operation on a partition that this node does not lead. */
    private void releaseBatches(List<PendingBatch> batches, boolean isLeaderKnown) {
        batches.forEach(
                isLeaderKnown
                        ? this::forwardToLeader
                        : batch -> batch.onOutcome().accept(BatchOutcome.BATCH_FAILED));
    }

    private CompletableFuture<byte[]> submitOperation(int partitionId, List<PendingBatch> batches, Duration timeout) {
        MergedBatches.Builder merged = MergedBatches.newBuilder();
        for (PendingBatch batch : batches) {
            merged.addBatches(batch.batch().getBatch());
        }
        operationCount++;
        return groups.replicate(
                partitionId,
                PartitionOperation.newBuilder()
                        .setDeliveries(merged)
                        .setFormatVersion(membership.getMap().formatVersion())
                        .build()
                        .toByteArray(),
                timeout);
    }

    /** {@code onEnd} gets whether {@code operation} was applied, before its batches get their outcomes. */
    private void awaitOutcomes(
            CompletableFuture<byte[]> operation, int partitionId, List<PendingBatch> batches, Consumer<Boolean> onEnd) {
        Futures.handleResult(
                environment,
                operation,
                result -> {
                    leaderlessPartitionIds.clear(partitionId);
                    onEnd.accept(true);
                    BatchOutcomes outcomes = Codec.decodeTrusted(BatchOutcomes::parseFrom, result);
                    for (int index = 0; index < batches.size(); index++) {
                        batches.get(index).onOutcome().accept(outcomes.getOutcomes(index));
                    }
                },
                _ -> {
                    onEnd.accept(false);
                    batches.forEach(batch -> batch.onOutcome().accept(BatchOutcome.BATCH_FAILED));
                });
    }

    /** A leader also fails a batch for which it has no memory. */
    private void markLeaderless(int partitionId, int failedLeaderId) {
        if (!leaderlessPartitionIds.get(partitionId)) {
            leaderlessPartitionIds.set(partitionId);
            confirmLeader(partitionId, failedLeaderId);
        }
    }

    /**
     * Sends the partition's next batches to {@code nodeId} if it answers that it leads. Otherwise only a commit would
     * end the lookup, and a slow partition would get a duplicate from this node after every timeout.
     */
    private void confirmLeader(int partitionId, int nodeId) {
        Futures.handleResult(
                environment,
                rpc.call(
                        nodeId,
                        RaftMethods.FIND_LEADER,
                        RaftMethods.createRequest(partitionId, List.of()),
                        ControlSettings.BACKGROUND_RETRY.minTimeout()),
                response -> {
                    if (response.message().hasLeaderId() && response.message().getLeaderId() == nodeId) {
                        groups.recordLeader(
                                partitionId, nodeId, response.message().getTerm());
                        leaderlessPartitionIds.clear(partitionId);
                    }
                },
                _ -> {});
    }

    /** The probe is empty, so a relay that is still down delays no delivery. */
    private void probeAvoidedRelays() {
        // No probe restores the substitutes of a primary relay that has not failed, such as this node itself.
        failedRelayIds.removeIf(nodeId -> !failedRelayIds.contains(grid.getPrimaryRelayId(nodeId)));
        failedRelayIds.stream()
                .filter(relayId -> grid.getPrimaryRelayId(relayId) == relayId)
                .toList()
                .forEach(relayId -> sendToRelay(relayId, List.of()));
    }

    private void updateGrid() {
        grid = new RelayGrid(listGridNodes(membership.getMap()), environment.getNodeId(), minRelayNodeCount);
        int peerCount = grid.columnCount - 1 + grid.rowCount - 1;
        long roundMillis = Math.min(
                maxRound.toMillis(), LingerPolicy.computeRoundMillis(peerCount + RAFT_REQUEST_COUNT_PER_ROUND));
        writerLinger.setInterval(roundMillis, 0);
        leaderOutbox.linger.setInterval(roundMillis, 1);
        partitionOutbox.linger.setInterval(roundMillis, Math.min(2, grid.rowCount));
    }

    private int[] listGridNodes(ClusterMap map) {
        int[] nodeIds = map.nodes().values().stream()
                .filter(node -> node.state() == NodeInfo.State.ACTIVE)
                .mapToInt(NodeInfo::nodeId)
                .toArray();
        return nodeIds.length > 0 ? nodeIds : new int[] {environment.getNodeId()};
    }
}
