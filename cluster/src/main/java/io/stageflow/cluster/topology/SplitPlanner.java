package io.stageflow.cluster.topology;

import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.cluster.membership.Placement;
import io.stageflow.cluster.membership.proto.NodeHealth;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Doubles the partitions of a cluster that has outgrown them.
 *
 * <p>The new partitions get new copysets on the nodes of their parents. Slot moves then spread both.
 */
final class SplitPlanner {
    /** A split cannot be undone, so a few more nodes than at the creation, which has three or four, cause none. */
    static final int DEFAULT_MIN_PARTITIONS_PER_NODE = 2;

    private SplitPlanner() {}

    static boolean isOutgrown(ClusterMap map, int minPartitionsPerNode) {
        long activeCount = map.nodes().values().stream()
                .filter(node -> node.state() == NodeInfo.State.ACTIVE)
                .count();
        return map.getPartitionCount() < minPartitionsPerNode * activeCount;
    }

    /** Waits for the moves and splits in progress, and for every node, because a new Raft group needs all answers. */
    static ClusterMap doubleIfOutgrown(
            ClusterMap map, Map<Integer, NodeHealth> healthByNodeId, int minPartitionsPerNode) {
        int count = map.getPartitionCount();
        if (!isOutgrown(map, minPartitionsPerNode)
                || !map.partitioning().pendingIds().isEmpty()
                || !map.copysets().stream().allMatch(copyset -> copyset.isSettled(map))
                || !map.nodes().keySet().stream()
                        .allMatch(nodeId -> map.isLost(nodeId) || isComplete(map, nodeId, healthByNodeId))) {
            return map;
        }
        List<Copyset> copysets = new ArrayList<>(map.copysets());
        List<Integer> partitionCopysetIds = new ArrayList<>(map.partitionCopysetIds());
        for (int parentId = 0; parentId < count; parentId++) {
            if (parentId % Placement.COPYSET_SIZE == 0) {
                copysets.add(new Copyset(
                        copysets.size(), map.getGroupCopyset(parentId).nodeIds()));
            }
            partitionCopysetIds.add(copysets.size() - 1);
        }
        return map.withPartitions(
                copysets,
                partitionCopysetIds,
                IntStream.range(count, 2 * count).boxed().toList());
    }

    private static boolean isComplete(ClusterMap map, int nodeId, Map<Integer, NodeHealth> healthByNodeId) {
        NodeHealth health = healthByNodeId.getOrDefault(nodeId, NodeHealth.getDefaultInstance());
        return health.getMapEpoch() == map.epoch()
                && health.getCompleteCopysetIdsCount()
                        == map.listCopysets(nodeId).size();
    }
}
