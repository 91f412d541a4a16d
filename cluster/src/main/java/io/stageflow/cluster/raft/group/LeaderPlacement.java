package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.membership.NodeInfo;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * Chooses each group's preferred leader so that nodes lead partitions in proportion to their weight. Every node
 * computes the same choice from the same map. Owned by the event loop.
 */
public final class LeaderPlacement {
    private static final int PASS_COUNT = 3;

    private final Membership membership;
    private long mapEpoch = -1;
    private int[] leaderIds = new int[0];

    LeaderPlacement(Membership membership) {
        this.membership = membership;
    }

    public int getPreferredLeaderId(int groupId) {
        ClusterMap map = membership.getMap();
        if (map.epoch() != mapEpoch) {
            mapEpoch = map.epoch();
            leaderIds = assignLeaders(map);
        }
        return leaderIds[groupId == ClusterMap.MAP_GROUP_ID ? map.getPartitionCount() : groupId];
    }

    /** Each pass moves every partition to its least loaded active member. The last element is for the map group. */
    private static int[] assignLeaders(ClusterMap map) {
        int[] leaderIds = new int[map.getPartitionCount() + 1];
        Map<Integer, Integer> leaderCounts = new HashMap<>();
        for (int pass = 0; pass < PASS_COUNT; pass++) {
            for (int partitionId = 0; partitionId < map.getPartitionCount(); partitionId++) {
                if (pass > 0) {
                    leaderCounts.merge(leaderIds[partitionId], -1, Integer::sum);
                }
                leaderIds[partitionId] = findLeastLoadedMember(map, partitionId, leaderCounts);
                leaderCounts.merge(leaderIds[partitionId], 1, Integer::sum);
            }
        }
        leaderIds[map.getPartitionCount()] = findLeastLoadedMember(map, ClusterMap.MAP_GROUP_ID, leaderCounts);
        return leaderIds;
    }

    private static int findLeastLoadedMember(ClusterMap map, int groupId, Map<Integer, Integer> leaderCounts) {
        return Collections.min(map.getGroupCopyset(groupId).nodeIds(), Comparator.comparingDouble(nodeId -> {
            NodeInfo node = map.nodes().get(nodeId);
            if (node == null || node.state() == NodeInfo.State.LOST) {
                return Double.POSITIVE_INFINITY;
            }
            return node.state() == NodeInfo.State.ACTIVE
                    ? (leaderCounts.getOrDefault(nodeId, 0) + 1) / node.weight()
                    : Double.MAX_VALUE;
        }));
    }
}
