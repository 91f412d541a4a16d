package io.stageflow.cluster.delivery;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.BatchOutcome;
import io.stageflow.cluster.keyed.proto.BatchOutcomes;
import io.stageflow.cluster.keyed.proto.MergedBatches;
import io.stageflow.cluster.keyed.proto.PartitionOperation;
import io.stageflow.cluster.keyed.proto.RoutedBatch;
import io.stageflow.cluster.log.read.RecordPush;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.scheduler.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Carries batches from writers to partitions, so that the requests and Raft operations of a node do not grow with the
 * cluster. Owned by the event loop.
 *
 * <p>A batch takes up to three steps, and shares each with other batches: to a relay ({@link RelayGrid}, in large
 * clusters only), to the node that leads its partition, and into one Raft operation per partition. Any node can take
 * the last step, through {@link RaftGroups#replicate}, and does so when an earlier one fails. Batches are idempotent
 * and a writer has one outstanding per partition, so no step needs to keep order or durable state.
 */
public final class DeliveryForwarder {
    /** Below this size a relay saves no requests at equal latency; see {@code journal/delivery-relay.md}. */
    public static final int DEFAULT_MIN_RELAY_NODE_COUNT = 40;

    private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(3);
    /**
     * A partition that commits more slowly than the timeout gets only duplicates, so each failure doubles the timeout.
     */
    private static final int MAX_TIMEOUT_FACTOR = 8;

    private static final Duration RELAY_PROBE_INTERVAL = Duration.ofSeconds(10);
    /** A writer never contacts a partition itself, because a slow one would then get requests from every node. */
    private static final int RELAY_COLUMN_COUNT = 2;

    private static final int MAX_PUSHED_BYTES_PER_BATCH = 96 << 10;

    private final NodeEnvironment environment;
    private final Membership membership;
    private final RaftGroups groups;
    final RecordPush recordPush;
    private final HopChannel channel;
    private final BatchOutbox relayOutbox;
    private final BatchOutbox leaderOutbox;
    private final BatchOutbox partitionOutbox;

    /** The partitions whose leader is being looked up. Their batches skip the step to the leader. */
    private final BitSet leaderlessPartitionIds = new BitSet();

    /** The batches behind this node's one outstanding operation for a partition that it does not lead. */
    private final Map<Integer, List<PendingBatch>> waitingBatchesByPartitionId = new HashMap<>();

    private final Map<Integer, Integer> timeoutFactorsByPartitionId = new HashMap<>();
    private final DeliverySchedule schedule;
    private RelayGrid grid;
    private long operationCount;
    private long retryCount;

    public DeliveryForwarder(
            NodeEnvironment environment, Rpc rpc, Membership membership, RaftGroups groups, RecordPush recordPush) {
        this.recordPush = recordPush;
        this.environment = environment;
        this.membership = membership;
        this.groups = groups;
        EventLoop eventLoop = environment.getEventLoop();
        grid = new RelayGrid(listGridNodes(membership.getMap()), environment.getNodeId(), environment.getRandom());
        schedule = new DeliverySchedule(eventLoop, environment.isEnabled(Mechanism.DELIVERY_BATCHING));
        schedule.setNodeCount(grid.getNodeCount());
        channel = new HopChannel(environment, rpc, groups);
        // The first step of a batch does not linger, because the router already has.
        relayOutbox = new BatchOutbox(eventLoop, _ -> 0, this::sendToRelay);
        leaderOutbox = new BatchOutbox(eventLoop, _ -> schedule.getRelayDelayNanos(), this::sendToLeader);
        partitionOutbox = new BatchOutbox(eventLoop, schedule::getLeaderDelayNanos, this::replicateBatches);
        channel.registerReceiver(HopChannel.TO_RELAY, schedule::getMaxRelayNanos, this::forwardToLeader);
        channel.registerReceiver(HopChannel.TO_LEADER, schedule::getMaxLeaderNanos, this::mergeIfLeader);
        membership.addMapListener(this::updateGrid);
        eventLoop.scheduleRepeatedly(RELAY_PROBE_INTERVAL, this::probeAvoidedRelays);
        Metrics metrics = environment.getMetrics();
        metrics.registerCounter("delivery_requests", "Raft operations with deliveries that this node submitted", () ->
                (double) operationCount);
        metrics.registerCounter(
                "delivery_hop_retries", "Batches that a relay or a presumed leader did not deliver", () ->
                        (double) retryCount);
    }

    /** Sets the number of active nodes from which this node sends through relays. */
    public void setMinRelayNodeCount(int minRelayNodeCount) {
        schedule.setMinRelayNodeCount(minRelayNodeCount);
    }

    void setSourceLoad(double sourceLoad) {
        schedule.setSourceLoad(sourceLoad);
        groups.setSourceLoad(environment.isEnabled(Mechanism.DELIVERY_BATCHING) ? sourceLoad : 0);
    }

    DeliverySchedule getSchedule() {
        return schedule;
    }

    /** Adds to {@code batch} those records of {@code bodyReferences} that are still in memory. */
    void attachRecords(RoutedBatch.Builder batch, List<ByteString> bodyReferences) {
        int sizeBytes = 0;
        for (ByteString reference : bodyReferences) {
            byte[] record = recordPush.findAppendedRecord(reference);
            if (record != null && sizeBytes + record.length <= MAX_PUSHED_BYTES_PER_BATCH) {
                sizeBytes += record.length;
                batch.addPushedRecords(RecordPush.wrapRecord(reference, record));
            }
        }
    }

    void submitBatch(PendingBatch batch) {
        if (schedule.usesRelays()) {
            forwardToRelay(batch, 0);
        } else {
            forwardToLeader(batch);
        }
    }

    private void forwardToRelay(PendingBatch batch, int columnOffset) {
        int relayId = grid.getRelayId(groups.getPreferredLeaderId(batch.getPartitionId()), columnOffset);
        relayOutbox.addBatch(relayId, batch.withRetry(() -> {
            retryCount++;
            // A silent relay has been replaced. One that answered may be cut off from the partition.
            if (columnOffset + 1 < RELAY_COLUMN_COUNT && grid.getRelayId(relayId, 0) == relayId) {
                forwardToRelay(batch, columnOffset + 1);
            } else {
                batch.onOutcome().accept(BatchOutcome.BATCH_FAILED);
            }
        }));
    }

    private void forwardToLeader(PendingBatch batch) {
        int partitionId = batch.getPartitionId();
        if (partitionId < 0 || partitionId >= membership.getMap().getPartitionCount()) {
            batch.onOutcome().accept(BatchOutcome.BATCH_FAILED);
        } else if (leaderlessPartitionIds.get(partitionId) || groups.isLocalLeader(partitionId)) {
            partitionOutbox.addBatch(partitionId, batch);
        } else {
            leaderOutbox.addBatch(groups.getLeaderHint(partitionId), batch.withRetry(() -> {
                retryCount++;
                leaderlessPartitionIds.set(partitionId);
                partitionOutbox.addBatch(partitionId, batch);
            }));
        }
    }

    /** The failure makes the sender look up the leader. */
    private void mergeIfLeader(PendingBatch batch) {
        if (batch.getPartitionId() >= 0 && groups.isLocalLeader(batch.getPartitionId())) {
            partitionOutbox.addBatch(batch.getPartitionId(), batch);
        } else {
            batch.onOutcome().accept(BatchOutcome.BATCH_FAILED);
        }
    }

    private void sendToRelay(int relayId, List<PendingBatch> batches) {
        channel.sendBatches(relayId, HopChannel.TO_RELAY, batches, schedule.getMaxRelayNanos(), isHealthy -> {
            if (!isHealthy) {
                grid.avoidRelay(relayId);
            }
        });
    }

    private void sendToLeader(int leaderId, List<PendingBatch> batches) {
        channel.sendBatches(leaderId, HopChannel.TO_LEADER, batches, schedule.getMaxLeaderNanos(), _ -> {});
    }

    private void replicateBatches(int partitionId, List<PendingBatch> batches) {
        List<PendingBatch> waitingBatches = new ArrayList<>();
        boolean isLeader = groups.isLocalLeader(partitionId);
        List<PendingBatch> earlierBatches =
                isLeader ? null : waitingBatchesByPartitionId.putIfAbsent(partitionId, waitingBatches);
        if (earlierBatches != null) {
            earlierBatches.addAll(batches);
            return;
        }
        MergedBatches.Builder merged = MergedBatches.newBuilder();
        for (PendingBatch batch : batches) {
            merged.addBatches(batch.batch().getBatch());
            if (isLeader) {
                recordPush.addReceivedRecords(batch.batch().getPushedRecordsList());
            }
        }
        operationCount++;
        // A leader that cannot commit steps down by itself within twice the timeout.
        int timeoutFactor = Math.max(isLeader ? 2 : 1, timeoutFactorsByPartitionId.getOrDefault(partitionId, 1));
        Futures.handleResult(
                environment,
                groups.replicate(
                                partitionId,
                                PartitionOperation.newBuilder()
                                        .setDeliveries(merged)
                                        .build()
                                        .toByteArray(),
                                COMMIT_TIMEOUT.multipliedBy(timeoutFactor))
                        .whenComplete((_, _) -> {
                            if (!isLeader) {
                                waitingBatchesByPartitionId.remove(partitionId);
                            }
                        }),
                result -> {
                    timeoutFactorsByPartitionId.put(partitionId, Math.max(1, timeoutFactor / 2));
                    leaderlessPartitionIds.clear(partitionId);
                    waitingBatches.forEach(this::forwardToLeader);
                    BatchOutcomes outcomes = Codec.decodeTrusted(BatchOutcomes::parseFrom, result);
                    for (int index = 0; index < batches.size(); index++) {
                        batches.get(index).onOutcome().accept(outcomes.getOutcomes(index));
                    }
                },
                _ -> {
                    timeoutFactorsByPartitionId.put(partitionId, Math.min(MAX_TIMEOUT_FACTOR, 2 * timeoutFactor));
                    Stream.concat(batches.stream(), waitingBatches.stream())
                            .forEach(batch -> batch.onOutcome().accept(BatchOutcome.BATCH_FAILED));
                });
    }

    /** The probe is empty, so a relay that is still down delays no delivery. */
    private void probeAvoidedRelays() {
        for (int relayId : grid.listAvoidedHomeRelays()) {
            channel.sendBatches(relayId, HopChannel.TO_RELAY, List.of(), 0, isHealthy -> {
                if (isHealthy) {
                    grid.restoreRelay(relayId);
                }
            });
        }
    }

    private void updateGrid(ClusterMap map) {
        int[] nodeIds = listGridNodes(map);
        if (!grid.hasNodes(nodeIds)) {
            schedule.setNodeCount(nodeIds.length);
            grid = new RelayGrid(nodeIds, environment.getNodeId(), environment.getRandom());
        }
    }

    private int[] listGridNodes(ClusterMap map) {
        int[] nodeIds = map.nodes().values().stream()
                .filter(node -> node.state() == NodeInfo.State.ACTIVE)
                .mapToInt(NodeInfo::nodeId)
                .toArray();
        return nodeIds.length > 0 ? nodeIds : new int[] {environment.getNodeId()};
    }
}
