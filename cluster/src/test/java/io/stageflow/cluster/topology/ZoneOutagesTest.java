package io.stageflow.cluster.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.cluster.membership.Placement;
import io.stageflow.cluster.membership.PlacementTest;
import io.stageflow.cluster.membership.proto.NodeHealth;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ZoneOutagesTest {
    private static final Duration REPLACEMENT_DELAY = Duration.ofMinutes(10);

    private final ZoneOutages outages = new ZoneOutages();
    private ClusterMap map = Placement.createInitialMap(PlacementTest.createNodes(12, 4), 12);

    @Test
    void movesNothingWhileAZoneIsDown() {
        assertThat(planMap(listZoneNodeIds(), Duration.ZERO)).isEqualTo(map);
        assertThat(planMap(listZoneNodeIds(), Duration.ofDays(1))).isEqualTo(map);
    }

    @Test
    void replacesANodeThatStaysDownAfterItsZoneHasReturned() {
        planMap(listZoneNodeIds(), Duration.ZERO);

        assertThat(planMap(List.of(0), REPLACEMENT_DELAY)).isEqualTo(map);
        assertThat(planMap(List.of(0), REPLACEMENT_DELAY.plusSeconds(1)).listCopysets(0))
                .isEmpty();
    }

    @Test
    void replacesOnlyTheDrainedNodeOfAZoneThatIsDown() {
        map = map.withNode(map.getNode(0).withState(NodeInfo.State.DRAINING));

        assertThat(planMap(listZoneNodeIds(), Duration.ZERO).copysets())
                .flatMap(Copyset::listMoveSources)
                .containsOnly(0);
    }

    @Test
    void replacesASmallFailureDomain() {
        map = Placement.createInitialMap(PlacementTest.createNodes(40, 20), 40);

        assertThat(planMap(listZoneNodeIds(), Duration.ZERO).copysets())
                .flatMap(Copyset::listMoveSources)
                .hasSameElementsAs(listZoneNodeIds());
    }

    private List<Integer> listZoneNodeIds() {
        return map.nodes().values().stream()
                .filter(node -> node.failureDomain().equals(map.getNode(0).failureDomain()))
                .map(NodeInfo::nodeId)
                .toList();
    }

    private ClusterMap planMap(List<Integer> downNodeIds, Duration time) {
        Map<Integer, NodeHealth> healthByNodeId = new TreeMap<>();
        map.nodes().keySet().stream()
                .filter(nodeId -> !downNodeIds.contains(nodeId))
                .forEach(nodeId -> healthByNodeId.put(
                        nodeId,
                        NodeHealth.newBuilder()
                                .setMapEpoch(map.epoch())
                                .addAllDownNodeIds(downNodeIds)
                                .addAllCompleteCopysetIds(map.listCopysets(nodeId).stream()
                                        .map(Copyset::copysetId)
                                        .toList())
                                .build()));
        return MovePlanner.planMap(
                map, outages.removeDownReports(map, healthByNodeId, time.toNanos(), REPLACEMENT_DELAY));
    }
}
