package io.stageflow.simulation.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveredPartitionTest {
    /** Node 0 is the only writer, so the partition is not behind for the holders of its stream. */
    @Test
    void liveWriterIsNotTakenOverWhenItsStalledPartitionRecovers() {
        LoadFixture fixture = new LoadFixture(16, false, (_, _) -> {});
        fixture.entryNodeCount = 1;
        fixture.reusesSessions = true;
        List<Integer> pausedNodeIds = fixture.map.copysets().stream()
                .map(Copyset::nodeIds)
                .filter(nodeIds -> !nodeIds.contains(0))
                .findFirst()
                .orElseThrow()
                .subList(0, 2);

        pausedNodeIds.forEach(nodeId -> fixture.cluster.getMachine(nodeId).pause());
        fixture.runLoad(100, 12);
        pausedNodeIds.forEach(nodeId -> fixture.cluster.getMachine(nodeId).resume());
        fixture.simulation.advanceTime(Duration.ofSeconds(10));

        assertThat(fixture.undeliveredAcknowledgmentNanos).isEmpty();
        assertThat(fixture.sumMetric("takeover_passes", _ -> true)).isZero();
    }

    @Test
    void drainedNodeIgnoresTheLastReportOfAFormerPartner() {
        LoadFixture fixture = new LoadFixture(16, false, (_, _) -> {});
        fixture.reusesSessions = true;
        List<Integer> mapNodeIds =
                fixture.map.getGroupCopyset(ClusterMap.MAP_GROUP_ID).nodeIds();
        List<Integer> pausedNodeIds = fixture.map.copysets().stream()
                .map(copyset -> copyset.nodeIds().subList(0, 2))
                .filter(nodeIds -> Collections.disjoint(nodeIds, mapNodeIds))
                .findFirst()
                .orElseThrow();
        int drainedNodeId = fixture.map.nodes().keySet().stream()
                .filter(nodeId -> Collections.disjoint(fixture.map.listPartners(nodeId), pausedNodeIds))
                .sorted()
                .findFirst()
                .orElseThrow();
        pausedNodeIds.forEach(nodeId -> fixture.cluster.getMachine(nodeId).pause());
        fixture.runLoad(200, 8);
        var drainedNode = fixture.cluster.getNode(drainedNodeId);
        drainedNode.getAdministration().drainNode(drainedNodeId);
        fixture.simulation.runUntil(
                () -> drainedNode
                        .getMembership()
                        .getMap()
                        .listPartners(drainedNodeId)
                        .isEmpty(),
                Duration.ofMinutes(1));
        pausedNodeIds.forEach(nodeId -> fixture.cluster.getMachine(nodeId).resume());
        fixture.simulation.advanceTime(Duration.ofSeconds(10));
        double passCount = fixture.cluster.sumMetric("takeover_passes");

        fixture.runLoad(200, 10);

        assertThat(fixture.cluster.sumMetric("takeover_passes")).isEqualTo(passCount);
    }
}
