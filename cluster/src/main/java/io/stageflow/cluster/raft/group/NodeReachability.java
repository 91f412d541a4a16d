package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.raft.RaftMethods;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntConsumer;

/**
 * The nodes that do not answer this node's probes. Heartbeats would cover only partners. It affects routing only, never
 * safety. Owned by the event loop.
 */
final class NodeReachability {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);

    private final RaftContext context;
    private final IntConsumer onUnreachable;
    private final Set<Integer> unreachableNodeIds = new TreeSet<>();
    private final Set<Integer> recentlyProbedNodeIds = new HashSet<>();

    NodeReachability(RaftContext context, IntConsumer onUnreachable) {
        this.context = context;
        this.onUnreachable = onUnreachable;
    }

    boolean isReachable(int nodeId) {
        return !unreachableNodeIds.contains(nodeId);
    }

    void onTick() {
        unreachableNodeIds.removeIf(context::isGone);
        unreachableNodeIds.forEach(this::probeNode);
    }

    /** Has no effect until {@link #PROBE_INTERVAL} after the end of the node's previous probe. */
    void probeNode(int nodeId) {
        if (nodeId == context.nodeId || !recentlyProbedNodeIds.add(nodeId)) {
            return;
        }
        Futures.handleResult(
                context.environment,
                context.rpc
                        .call(
                                nodeId,
                                RaftMethods.FIND_LEADER,
                                RaftMethods.createRequest(ClusterMap.MAP_GROUP_ID, List.of()),
                                PROBE_TIMEOUT)
                        .whenComplete((_, _) -> context.environment
                                .getEventLoop()
                                .schedule(PROBE_INTERVAL.toNanos(), () -> recentlyProbedNodeIds.remove(nodeId))),
                _ -> unreachableNodeIds.remove(nodeId),
                _ -> {
                    if (unreachableNodeIds.add(nodeId)) {
                        onUnreachable.accept(nodeId);
                    }
                });
    }
}
