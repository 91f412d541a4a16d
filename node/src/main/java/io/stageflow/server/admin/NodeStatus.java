package io.stageflow.server.admin;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /status}.
 *
 * @param ready whether the node accepts requests and all its Raft groups have a leader
 * @param problems why it is not ready, which nodes it awaits, and repairs, during which it is ready
 * @param livePartnerIds the partners from which a recent heartbeat has arrived
 * @param servedPartitionIds the partitions that have a leader and no replay, as far as this node has replicas of them;
 *     null from a node whose build does not report them
 * @param demotedNodeIds the members without a vote in this node's groups with two voters; null from an older build
 * @param metrics by {@code name} or {@code name{label=value}}
 */
public record NodeStatus(
        int nodeId,
        long pid,
        boolean ready,
        List<String> problems,
        List<Integer> livePartnerIds,
        @Nullable List<Integer> servedPartitionIds,
        @Nullable List<Integer> demotedNodeIds,
        double cpuSeconds,
        Map<String, Double> metrics) {}
