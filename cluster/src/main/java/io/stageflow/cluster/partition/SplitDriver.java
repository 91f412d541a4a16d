package io.stageflow.cluster.partition;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Int32Value;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.IncomingSplit;
import io.stageflow.cluster.keyed.proto.KeyedQuery;
import io.stageflow.cluster.keyed.proto.OutgoingSplit;
import io.stageflow.cluster.keyed.proto.PartitionOperation;
import io.stageflow.cluster.keyed.proto.SplitChunk;
import io.stageflow.cluster.keyed.proto.SplitChunkRequest;
import io.stageflow.cluster.keyed.proto.SplitState;
import io.stageflow.cluster.keyed.proto.SplitStep;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.membership.Partitioning;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.cluster.rpc.RpcMethod;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyValueReader;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Advances the splits of the partitions that this node leads. A child's leader copies from the parent and asks for the
 * handover, and the parent's leader cleans up. Each step is an idempotent operation of one partition, so a new leader
 * continues, and a former one does no harm. Owned by the event loop.
 */
public final class SplitDriver {
    private static final RpcMethod<Int32Value, BoolValue> IS_COPIED =
            new RpcMethod<>(92, "is-partition-copied", Int32Value.parser(), BoolValue.parser());
    private static final Duration POLL_INTERVAL = Membership.HEARTBEAT_INTERVAL;
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_STEP_SIZE_BYTES = 128 << 10;
    private static final int MEMORY_BUDGET_DIVISOR = 512;

    /** At the handover, the child's deferred stages are about this far behind at most. */
    private static final long MAX_DEFERRED_LAG_NANOS = Duration.ofSeconds(30).toNanos();

    private static final Logger LOGGER = LoggerFactory.getLogger(SplitDriver.class);

    /** A child's last output at some time. */
    private record OutputMark(long sequence, long timeNanos) {}

    private final NodeEnvironment environment;
    private final Rpc rpc;
    private final Membership membership;
    private final RaftGroups groups;
    private final IntToLongFunction processedSequences;

    private final IntConsumer activator;
    private final int stepSizeBytes;
    private final Set<Integer> busyPartitionIds = new HashSet<>();
    private final Map<Integer, OutputMark> marksByChildId = new HashMap<>();

    /**
     * {@code processedSequences} maps a partition to the output up to which its deferred stages have run.
     * {@code activator} asks for a map that routes keys to a pending partition.
     */
    public SplitDriver(
            NodeEnvironment environment,
            Rpc rpc,
            Membership membership,
            RaftGroups groups,
            IntToLongFunction processedSequences,
            IntConsumer activator) {
        this.activator = activator;
        this.environment = environment;
        this.rpc = rpc;
        this.membership = membership;
        this.groups = groups;
        this.processedSequences = processedSequences;

        this.stepSizeBytes =
                Math.clamp(environment.getMemoryBudgetBytes() / MEMORY_BUDGET_DIVISOR, 1, MAX_STEP_SIZE_BYTES);
        rpc.registerHandler(
                IS_COPIED,
                (_, request) -> CompletableFuture.completedFuture(
                        Packet.of(BoolValue.of(isCopied(request.message().getValue())))));
        environment
                .getMetrics()
                .registerGauge(
                        "keyed_splitting_replicas",
                        "Replicas on this node that still hold the keys of a new partition",
                        () -> (double) groups.listLocalGroups().stream()
                                .filter(groupId -> groupId != ClusterMap.MAP_GROUP_ID && hasSplit())
                                .flatMap(partitionId -> Stream.ofNullable(groups.getLocalState(partitionId)))
                                .filter(state ->
                                        PartitionLayout.readSplitState(state).hasOutgoing())
                                .count());
    }

    public void start() {
        environment.scheduleMaintenance(POLL_INTERVAL, () -> {
            for (int groupId : hasSplit() ? groups.listLocalGroups() : List.<Integer>of()) {
                if (groupId != ClusterMap.MAP_GROUP_ID
                        && groups.isLocalLeader(groupId)
                        && busyPartitionIds.add(groupId)) {
                    Futures.handleResult(
                            environment,
                            Futures.repeatWhileTrue(environment, () -> runStep(groupId)),
                            _ -> busyPartitionIds.remove(groupId),
                            _ -> busyPartitionIds.remove(groupId));
                }
            }
        });
    }

    /** Whether this node's replica of the partition has the whole state of its keys. */
    public boolean isCopied(int partitionId) {
        KeyValueReader state = groups.getLocalState(partitionId);
        return state != null
                && !KeyRange.readRange(getPartitioning(), partitionId, state).isEmpty();
    }

    /** Returns whether the next step need not wait for the next poll. */
    private CompletableFuture<Boolean> runStep(int partitionId) {
        KeyValueReader state = groups.isLocalLeader(partitionId) ? groups.getLocalState(partitionId) : null;
        if (state == null) {
            return CompletableFuture.completedFuture(false);
        }
        SplitState split = PartitionLayout.readSplitState(state);
        KeyRange range = KeyRange.readRange(getPartitioning(), partitionId, state);
        int mappedRangeCount = getPartitioning().getRangeCount(partitionId);
        if (range.isEmpty()) {
            return copyChunk(partitionId, split.getIncoming());
        }
        if (mappedRangeCount == 0) {
            activator.accept(partitionId);
        }
        if (split.getOutgoing().hasHandover() && mappedRangeCount >= range.rangeCount()) {
            return cleanUp(partitionId, split.getOutgoing());
        }
        return mappedRangeCount > range.rangeCount()
                ? replicateStep(range.getNextChildId(), SplitStep.Action.REPEAT_HANDOVER)
                        .thenApply(_ -> false)
                : CompletableFuture.completedFuture(false);
    }

    private CompletableFuture<Boolean> copyChunk(int childId, IncomingSplit progress) {
        long startNanos = environment.getEventLoop().getNanoTime();
        KeyedQuery query = KeyedQuery.newBuilder()
                .setSplitChunk(SplitChunkRequest.newBuilder()
                        .setChildId(childId)
                        .setProgress(progress)
                        .setMaxSizeBytes(stepSizeBytes))
                .build();
        return groups.runQuery(getPartitioning().getParentId(childId), query.toByteArray(), TIMEOUT)
                .thenCompose(result -> {
                    SplitChunk chunk = Codec.decodeTrusted(SplitChunk::parseFrom, result);
                    if (!chunk.hasPrevious()) {
                        return replicateStep(childId, SplitStep.Action.START).thenApply(_ -> false);
                    }
                    return groups.replicate(
                                    childId,
                                    PartitionOperation.newBuilder()
                                            .setSplitChunk(chunk)
                                            .build()
                                            .toByteArray(),
                                    TIMEOUT)
                            .thenCompose(_ -> continueAfter(childId, chunk, startNanos));
                });
    }

    private CompletableFuture<Boolean> continueAfter(int childId, SplitChunk chunk, long startNanos) {
        if (chunk.getFollowsHandover()) {
            return CompletableFuture.completedFuture(true); // The keys are unavailable, so there is no pause.
        }
        if (!chunk.getIsAtEnd()) {
            return pauseAfterStep(startNanos);
        }
        return haveDeferredStagesCaughtUp(childId)
                ? replicateStep(childId, SplitStep.Action.HAND_OVER)
                        .thenApply(split -> split.getOutgoing().hasHandover())
                : CompletableFuture.completedFuture(false);
    }

    private boolean haveDeferredStagesCaughtUp(int childId) {
        KeyValueReader state = groups.getLocalState(childId);
        if (state == null) {
            return false;
        }
        long nowNanos = environment.getEventLoop().getNanoTime();
        long lastSequence = PartitionLayout.readNumber(state, PartitionLayout.LAST_OUTPUT_KEY);
        OutputMark mark = marksByChildId.computeIfAbsent(childId, _ -> new OutputMark(lastSequence, nowNanos));
        if (processedSequences.applyAsLong(childId) < Math.min(mark.sequence(), lastSequence)) {
            return false;
        }
        marksByChildId.remove(childId);
        return nowNanos - mark.timeNanos() <= MAX_DEFERRED_LAG_NANOS;
    }

    /** A child that loses two members copies again, so the cleanup waits until each member has the copy. */
    private CompletableFuture<Boolean> cleanUp(int parentId, OutgoingSplit outgoing) {

        long startNanos = environment.getEventLoop().getNanoTime();
        int childId = outgoing.getChildId();
        ClusterMap map = membership.getMap();
        List<Integer> memberIds = map.getGroupCopyset(childId).nodeIds().stream()
                .filter(nodeId -> !map.isLost(nodeId))
                .toList();
        return rpc.callAll(memberIds, IS_COPIED, Int32Value.of(childId), TIMEOUT, _ -> false)
                .thenCompose(answers -> Collections.frequency(answers.values(), BoolValue.of(true)) < memberIds.size()
                        ? CompletableFuture.completedFuture(false)
                        : replicateStep(childId, SplitStep.Action.CLEAN_UP).thenCompose(split -> {
                            if (!split.hasOutgoing()) {
                                LOGGER.info("Split partitionId={} from parentId={}", childId, parentId);
                            }
                            return pauseAfterStep(startNanos);
                        }));
    }

    private CompletableFuture<SplitState> replicateStep(int childId, SplitStep.Action action) {
        PartitionOperation operation = PartitionOperation.newBuilder()
                .setSplitStep(SplitStep.newBuilder()
                        .setChildId(childId)
                        .setAction(action)
                        .setMaxSizeBytes(stepSizeBytes))
                .build();
        return groups.replicate(getPartitioning().getParentId(childId), operation.toByteArray(), TIMEOUT)
                .thenApply(result -> Codec.decodeTrusted(SplitState::parseFrom, result));
    }

    /** Pauses for as long as the step took, so the rate falls when a member is busy. */
    private CompletableFuture<Boolean> pauseAfterStep(long startNanos) {
        return Futures.awaitDelay(
                        environment, Duration.ofNanos(environment.getEventLoop().getNanoTime() - startNanos))
                .thenApply(_ -> true);
    }

    private boolean hasSplit() {
        return getPartitioning().count() > getPartitioning().rootCount();
    }

    private Partitioning getPartitioning() {
        return membership.getMap().partitioning();
    }
}
