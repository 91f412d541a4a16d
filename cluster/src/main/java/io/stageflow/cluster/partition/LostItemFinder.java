package io.stageflow.cluster.partition;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.LostItem;
import io.stageflow.cluster.keyed.proto.LostItemsRequest;
import io.stageflow.cluster.keyed.proto.LostItemsResponse;
import io.stageflow.cluster.keyed.proto.StreamDeliveries;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.StreamGaps;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.replicated.BodyStatus;
import io.stageflow.cluster.log.replicated.ReplicatedLog;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.raft.ReplicaStatus;
import io.stageflow.cluster.raft.replica.MicroRaftGroups;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.cluster.rpc.RpcMethod;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyValueTransaction;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.util.SequenceSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Lists the outputs of the keyed stage whose body has no copy left, and the sequences that a replay could not find.
 * Owned by the event loop.
 */
public final class LostItemFinder {
    private static final RpcMethod<LostItemsRequest, LostItemsResponse> FIND =
            new RpcMethod<>(95, "find-lost-items", LostItemsRequest.parser(), LostItemsResponse.parser());
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final int MAX_ATTEMPT_COUNT = 5;
    private static final int PAGE_SIZE = 32;
    private static final int MAX_OUTPUT_COUNT = 2048;

    private final NodeEnvironment environment;
    private final Rpc rpc;
    private final MicroRaftGroups groups;
    private final ReplicatedLog log;
    private final PartitionOutputs partitionOutputs;

    public LostItemFinder(
            NodeEnvironment environment,
            Rpc rpc,
            MicroRaftGroups groups,
            ReplicatedLog log,
            PartitionOutputs partitionOutputs) {
        this.partitionOutputs = partitionOutputs;
        this.environment = environment;
        this.rpc = rpc;
        this.groups = groups;
        this.log = log;
        rpc.registerHandler(FIND, (_, request) -> checkPage(request.message()).thenApply(Packet::of));
    }

    /**
     * Has the partition's leader read the bodies of a limited number of outputs from {@code startSequence}. Fails if a
     * body is unreadable and one of its nodes may still return.
     */
    public CompletableFuture<LostItemsResponse> listLostItems(int partitionId, long startSequence) {
        LostItemsResponse.Builder response = LostItemsResponse.newBuilder();
        LostItemsRequest.Builder request =
                LostItemsRequest.newBuilder().setPartitionId(partitionId).setStartSequence(startSequence);
        return Futures.repeatWhileTrue(
                        environment,
                        () -> requestPage(request.build(), 1).thenApply(page -> {
                            response.mergeFrom(page.message());
                            request.setStartSequence(page.message().getNextSequence());
                            return request.getStartSequence() != 0
                                    && request.getStartSequence() < startSequence + MAX_OUTPUT_COUNT;
                        }))
                .thenApply(_ ->
                        response.setNextSequence(request.getStartSequence()).build());
    }

    /** Returns the partitions whose replica on this node is in service. */
    public List<PartitionStatus> listPartitions() {
        List<PartitionStatus> partitions = new ArrayList<>();
        for (ReplicaStatus replica : groups.listReplicaStatuses()) {
            boolean isLeader = replica.phase() == ReplicaStatus.Phase.LEADER;
            int partitionId = replica.groupId();
            KeyValueReader state = groups.getLocalState(partitionId);
            if (partitionId != ClusterMap.MAP_GROUP_ID
                    && state != null
                    && (isLeader || replica.phase() == ReplicaStatus.Phase.FOLLOWER)) {
                partitions.add(new PartitionStatus(
                        partitionId,
                        isLeader,
                        KeyedStateMachine.getReplayId(state) != 0,
                        partitionOutputs.getLastSequence(partitionId),
                        PartitionLayout.readNumber(state, PartitionLayout.LOSS_GENERATION_KEY)));
            }
        }
        return partitions;
    }

    /**
     * Reads the body of one output of a local replica. In place of an evicted one, whose read the store would charge
     * for, it takes a random later output. Fails while a holder may still return. Thread-safe.
     */
    public CompletableFuture<Boolean> isOutputLost(int partitionId, long sequence) {
        return CompletableFuture.supplyAsync(
                        () -> partitionOutputs.readOutputs(partitionId, sequence, sequence + 1),
                        environment.getEventLoop())
                .thenComposeAsync(
                        outputs -> outputs.isEmpty()
                                ? CompletableFuture.completedFuture(false)
                                : log.isBodyEvicted(outputs.getFirst().body())
                                        .thenCompose(isEvicted -> isEvicted
                                                ? isLaterOutputLost(partitionId, sequence)
                                                : log.isBodyLost(
                                                        outputs.getFirst().body())),
                        environment.getEventLoop());
    }

    private CompletableFuture<Boolean> isLaterOutputLost(int partitionId, long sequence) {
        long laterCount = partitionOutputs.getLastSequence(partitionId) - sequence;
        return laterCount <= 0
                ? CompletableFuture.completedFuture(false)
                : isOutputLost(
                        partitionId, sequence + 1 + environment.getRandom().nextLong(laterCount));
    }

    /** Retries, because slot moves and leader changes follow a loss. */
    private CompletableFuture<Packet<LostItemsResponse>> requestPage(LostItemsRequest request, int attempt) {
        // The empty query updates the leader hint.
        return groups.runQuery(request.getPartitionId(), new byte[0], TIMEOUT)
                .thenCompose(_ -> rpc.call(
                                groups.getLeaderHint(request.getPartitionId()), FIND, Packet.of(request), TIMEOUT)
                        .exceptionallyCompose(failure -> attempt == MAX_ATTEMPT_COUNT
                                ? CompletableFuture.failedFuture(failure)
                                : Futures.awaitDelay(environment, RETRY_DELAY)
                                        .thenCompose(_ -> requestPage(request, attempt + 1))));
    }

    public static List<StreamGaps> decodeGaps(LostItemsResponse response) {
        return response.getGapsList().stream()
                .map(gaps -> new StreamGaps(
                        new StreamId(
                                gaps.getStream().getNodeId(), gaps.getStream().getEpoch()),
                        SequenceSet.fromDeltas(gaps.getMissingDeltasList()),
                        0))
                .toList();
    }

    /** Adds the missing sequences of {@code deliveries} to those of earlier windows and replays. */
    static void storeGaps(KeyValueTransaction state, StreamDeliveries deliveries) {
        byte[] key = PartitionLayout.createGapsKey(deliveries.getStream());
        SequenceSet missing = SequenceSet.fromDeltas(
                Codec.decodeTrusted(StreamDeliveries::parseFrom, state.get(key)).getMissingDeltasList());
        missing.addAll(SequenceSet.fromDeltas(deliveries.getMissingDeltasList()));
        state.put(
                key,
                StreamDeliveries.newBuilder()
                        .setStream(deliveries.getStream())
                        .addAllMissingDeltas(missing.toDeltas())
                        .build()
                        .toByteArray());
    }

    private CompletableFuture<LostItemsResponse> checkPage(LostItemsRequest request) {
        KeyValueReader state = groups.getLocalState(request.getPartitionId());
        if (state == null
                || !groups.isLocalLeader(request.getPartitionId())
                || KeyedStateMachine.getReplayId(state) != 0) {
            throw new UnavailableException(
                    "partitionId=" + request.getPartitionId() + " is replaying, or its leader has changed");
        }
        long endSequence = request.getStartSequence() + PAGE_SIZE;
        List<KeyedOutput> outputs =
                partitionOutputs.readOutputs(request.getPartitionId(), request.getStartSequence(), endSequence);
        LostItemsResponse.Builder response = LostItemsResponse.newBuilder();
        if (outputs.size() < PAGE_SIZE) {
            state.scan(PartitionLayout.GAPS_START_KEY, PartitionLayout.GAPS_END_KEY, (_, value) -> {
                response.addGaps(Codec.<StreamDeliveries>decodeTrusted(StreamDeliveries::parseFrom, value));
                return true;
            });
        } else {
            response.setNextSequence(endSequence);
        }
        // No partition notices a rollback of all disks, which the archive does not follow.
        boolean mayLackReleases =
                log.hasArchive() || PartitionLayout.readNumber(state, PartitionLayout.REPLAY_COUNT_KEY) > 0;
        return Futures.collectResults(outputs.stream()
                        .map(output -> log.readBodyStatus(output.body()))
                        .toList())
                .thenApply(results -> {
                    for (int index = 0; index < outputs.size(); index++) {
                        if (results.get(index) == BodyStatus.LOST) {
                            response.addItems(createItem(outputs.get(index)));
                        } else if (results.get(index) == BodyStatus.RECLAIMED && mayLackReleases) {
                            response.addReclaimedItems(createItem(outputs.get(index)));
                        }
                    }
                    return response.build();
                });
    }

    private static LostItem createItem(KeyedOutput output) {
        return LostItem.newBuilder()
                .setKey(output.key())
                .setMessageId(MessageId.fromReference(output.body()).toString())
                .build();
    }
}
