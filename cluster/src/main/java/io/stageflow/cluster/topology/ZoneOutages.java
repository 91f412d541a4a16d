package io.stageflow.cluster.topology;

import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.cluster.membership.proto.NodeHealth;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the nodes of a zone that is down from being replaced automatically. Their disks are almost always intact, and
 * the other zones would copy all of them while they carry that zone's load. Owned by the event loop.
 *
 * <p>A zone is a failure domain with at least a tenth of the nodes. It is down while two or more of its nodes, and more
 * than half, are silent. The replacement delay of its nodes starts when that ends, since they return one by one.
 */
final class ZoneOutages {
    private static final Logger LOGGER = LoggerFactory.getLogger(ZoneOutages.class);
    private static final int MAX_ZONE_COUNT = 10;

    /** When each zone was last seen down. A new leader of the map group knows only the present outages. */
    private final Map<String, Long> downNanosByZone = new HashMap<>();

    /** Returns {@code healthByNodeId} without the reports that a node of such a zone is down. */
    Map<Integer, NodeHealth> removeDownReports(
            ClusterMap map, Map<Integer, NodeHealth> healthByNodeId, long nowNanos, Duration replacementDelay) {
        List<NodeInfo> nodes = map.nodes().values().stream()
                .filter(node -> !map.isLost(node.nodeId()))
                .toList();
        downNanosByZone.values().removeIf(downNanos -> nowNanos - downNanos > replacementDelay.toNanos());
        nodes.stream().collect(Collectors.groupingBy(NodeInfo::failureDomain)).forEach((domain, members) -> {
            long silentCount = members.stream()
                    .filter(node -> !healthByNodeId.containsKey(node.nodeId()))
                    .count();
            if (members.size() * MAX_ZONE_COUNT >= nodes.size()
                    && silentCount >= 2
                    && 2 * silentCount > members.size()
                    && downNanosByZone.put(domain, nowNanos) == null) {
                LOGGER.warn(
                        "failureDomain={} is down. Its nodes are replaced only if they are drained or declared lost",
                        domain);
            }
        });
        Map<Integer, NodeHealth> filteredHealth = new TreeMap<>(healthByNodeId);
        filteredHealth.replaceAll((_, health) -> health.toBuilder()
                .clearDownNodeIds()
                .addAllDownNodeIds(health.getDownNodeIdsList().stream()
                        .filter(nodeId -> map.isLost(nodeId)
                                || !downNanosByZone.containsKey(
                                        map.getNode(nodeId).failureDomain()))
                        .toList())
                .build());
        return filteredHealth;
    }
}
