package io.stageflow.cluster.topology;

import com.google.protobuf.Int32Value;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.MembershipService;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.cluster.rpc.RpcMethod;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Routes keys to the pending partitions that have copied them. Those keys are unavailable meanwhile, so the leader of
 * the map group acts at once. Concurrent requests share a map. Owned by the event loop.
 */
public final class PartitionActivator {
    private static final RpcMethod<Int32Value, Int32Value> ACTIVATE =
            new RpcMethod<>(93, "activate-partition", Int32Value.parser(), Int32Value.parser());

    /** Every node fetches each map from the leader. */
    private static final Duration MIN_COMMIT_INTERVAL = Duration.ofMillis(100);

    private final NodeEnvironment environment;
    private final Rpc rpc;
    private final MembershipService membership;
    private final RaftGroups groups;
    private final Set<Integer> copiedIds = new HashSet<>();
    private boolean isCommitting;

    public PartitionActivator(NodeEnvironment environment, Rpc rpc, MembershipService membership, RaftGroups groups) {
        this.environment = environment;
        this.rpc = rpc;
        this.membership = membership;
        this.groups = groups;
        rpc.registerListener(ACTIVATE, (_, request) -> {
            copiedIds.add(request.message().getValue());
            commitActivations();
        });
    }

    /** The caller repeats this until its map has the change. */
    public void requestActivation(int partitionId) {
        membership
                .getMap()
                .getGroupCopyset(ClusterMap.MAP_GROUP_ID)
                .nodeIds()
                .forEach(nodeId -> rpc.send(nodeId, ACTIVATE, Packet.of(Int32Value.of(partitionId))));
    }

    private void commitActivations() {
        copiedIds.retainAll(membership.getMap().partitioning().pendingIds());
        if (isCommitting || copiedIds.isEmpty() || !groups.isLocalLeader(ClusterMap.MAP_GROUP_ID)) {
            return;
        }
        isCommitting = true;
        Futures.handleResult(
                environment,
                new MapGroup(membership, groups)
                        .changeMap(map -> map.withPartitions(
                                map.copysets(),
                                map.partitionCopysetIds(),
                                map.partitioning().pendingIds().stream()
                                        .filter(id -> !copiedIds.contains(id))
                                        .toList()))
                        .whenComplete(
                                (_, _) -> environment.getEventLoop().schedule(MIN_COMMIT_INTERVAL.toNanos(), () -> {
                                    isCommitting = false;
                                    commitActivations();
                                })),
                _ -> {},
                _ -> {});
    }
}
