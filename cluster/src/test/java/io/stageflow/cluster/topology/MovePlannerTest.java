package io.stageflow.cluster.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.cluster.membership.MapCodec;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.cluster.membership.Placement;
import io.stageflow.cluster.membership.PlacementTest;
import io.stageflow.cluster.membership.proto.NodeHealth;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class MovePlannerTest {
    private ClusterMap map = Placement.createInitialMap(PlacementTest.createNodes(30, 5), 30);

    @Test
    void leavesABalancedMapUnchanged() {
        assertThat(MovePlanner.planMap(map, createHealth())).isEqualTo(map);
    }

    @Test
    void drainMovesOnlyTheSlotsOfTheDrainedNode() {
        map = map.withNode(map.getNode(7).withState(NodeInfo.State.DRAINING));
        assertThat(countMovesUntilStable()).isEqualTo(4);
        assertThat(map.holdsData(7)).isFalse();
    }

    @Test
    void doublingMovesHalfOfTheSlots() {
        PlacementTest.createNodes(60, 5).forEach(node -> map = map.withNode(node));
        assertThat(countMovesUntilStable()).isBetween(60L, 63L);
        assertThat(PlacementTest.computeSlotCountSpread(map)).isZero();
    }

    @Test
    void tenfoldGrowthLeavesNoIdleNode() {
        map = Placement.createInitialMap(PlacementTest.createNodes(30, 5), 300);
        PlacementTest.createNodes(300, 5).forEach(node -> map = map.withNode(node));
        assertThat(countMovesUntilStable()).isBetween(1080L, 1134L);
        assertThat(PlacementTest.computeSlotCountSpread(map)).isZero();
    }

    @Test
    void replacesASilentNodeOnlyWhenItsPartnersReportItDown() {
        Map<Integer, NodeHealth> health = createHealth();
        health.remove(7);
        assertThat(MovePlanner.planMap(map, health)).isEqualTo(map);
        health.replaceAll((_, report) -> report.toBuilder().addDownNodeIds(7).build());
        assertThat(MovePlanner.planMap(map, health).listCopysets(7)).isEmpty();
    }

    @Test
    void startsNoSecondMoveInACopysetBeforeTheFirstIsCopied() {
        List<Integer> memberIds = map.copysets().getFirst().nodeIds();
        memberIds.forEach(memberId -> map = map.withNode(map.getNode(memberId).withState(NodeInfo.State.DRAINING)));
        Map<Integer, NodeHealth> healthBeforeCopy = createHealth();
        map = MovePlanner.planMap(map, healthBeforeCopy);
        Copyset moving = map.copysets().getFirst();
        assertThat(moving.nodeIds()).filteredOn(memberIds::contains).hasSize(2);
        assertThat(MovePlanner.planMap(map, healthBeforeCopy).copysets().getFirst())
                .isEqualTo(moving);
        assertThat(MapCodec.decodeMap(MapCodec.encodeMap(map))).isEqualTo(map);
    }

    @Test
    void keepsADrainingMemberWhileAnotherMemberIsDown() {
        Copyset copyset = map.copysets().getFirst();
        map = map.withNode(map.getNode(copyset.nodeIds().get(0)).withState(NodeInfo.State.DRAINING));
        Map<Integer, NodeHealth> health = createHealth();
        health.remove(copyset.nodeIds().get(1));
        assertThat(MovePlanner.planMap(map, health).copysets().getFirst()).isEqualTo(copyset);
    }

    @Test
    void keepsTheTargetOfAMoveWhenAnEmptyNodeJoins() {
        map = Placement.createInitialMap(PlacementTest.createNodes(3, 3), 3);
        PlacementTest.createNodes(5, 5).forEach(node -> map = map.withNode(node));
        Map<Integer, NodeHealth> healthBeforeCopy = createHealth();
        map.copysets()
                .forEach(copyset -> map = map.withCopyset(copyset.replaceMember(0, 3, /* targetIncarnation= */ 0)));
        assertThat(MovePlanner.planMap(map, healthBeforeCopy)).isEqualTo(map);
    }

    @Test
    void unplannedTenfoldGrowthSpreadsThePartitionsEvenly() {
        PlacementTest.createNodes(300, 5).forEach(node -> map = map.withNode(node));
        assertThat(countMovesUntilStable()).isLessThanOrEqualTo(567L);
        assertThat(map.nodes().keySet())
                .allMatch(nodeId ->
                        List.of(3, 4).contains(map.listCopysets(nodeId).size()));
        assertThat(map.getPartitionCount())
                .isEqualTo(960)
                .isEqualTo(3 * map.copysets().size());
    }

    @Test
    void replacesDegradedNodesOnlyWhileTheyAreFew() {
        Map<Integer, NodeHealth> health = createHealth();
        health.replaceAll((nodeId, report) -> report.toBuilder()
                .setIsDegraded(nodeId < 3)
                .setRequestsReplacement(nodeId == 0)
                .build());
        assertThat(MovePlanner.planMap(map, health)).isEqualTo(map);

        health.replaceAll(
                (nodeId, report) -> report.toBuilder().setIsDegraded(nodeId < 2).build());
        ClusterMap plannedMap = MovePlanner.planMap(map, health);
        assertThat(plannedMap.listCopysets(0)).isEmpty();
        assertThat(plannedMap.listCopysets(1)).hasSize(4);
    }

    @Test
    void threeNodesGrowTo300ThatAllHoldPartitions() {
        map = Placement.createInitialMap(PlacementTest.createNodes(3, 5), 3);
        for (int nodeCount : List.of(10, 30, 100, 300)) {
            PlacementTest.createNodes(nodeCount, 5).forEach(node -> map = map.withNode(node));
            countMovesUntilStable();
            assertThat(map.partitionCopysetIds().stream()
                            .flatMap(copysetId -> map.copysets().get(copysetId).nodeIds().stream())
                            .distinct())
                    .hasSize(nodeCount);
        }
    }

    @Test
    void raisesTheFormatOnlyOnceEveryNodeReadsIt() {
        map = Placement.createInitialMap(PlacementTest.createNodes(3, 5), 3).withFormatVersion(0);
        PlacementTest.createNodes(8, 5).forEach(node -> map = map.withNode(node));
        for (int round = 0; round < 20; round++) {
            Map<Integer, NodeHealth> health = createHealth();
            boolean isSilent = round >= 10;
            health.computeIfPresent(
                    7,
                    (_, report) -> isSilent
                            ? null
                            : report.toBuilder().clearNewestFormatVersion().build());
            map = planMap(health);
        }
        assertThat(map.formatVersion()).isZero();

        countMovesUntilStable();

        assertThat(map.formatVersion()).isEqualTo(FormatVersions.NEWEST);
        assertThat(map.getPartitionCount()).isEqualTo(24);
        assertThat(MapCodec.decodeMap(MapCodec.encodeMap(map))).isEqualTo(map);
        assertThatThrownBy(() -> FormatUpgrade.checkVersion(map, 0)).hasMessageContaining("Install the newer release");
    }

    private ClusterMap planMap(Map<Integer, NodeHealth> health) {
        return MapController.planMap(map, health, SplitPlanner.DEFAULT_MIN_PARTITIONS_PER_NODE);
    }

    private long countMovesUntilStable() {
        long moveCount = 0;
        for (int round = 0; round < 1000; round++) {
            ClusterMap nextMap = planMap(createHealth());
            if (nextMap.equals(map)) {
                return moveCount;
            }
            map = nextMap.withPartitions(
                    nextMap.copysets(), nextMap.partitionCopysetIds(), /* pendingIds= */ List.of());
            PlacementTest.assertDistinctDomains(map);
            moveCount += map.copysets().stream()
                    .filter(copyset -> copyset.move() != null)
                    .count();
        }
        throw new AssertionError("The plan does not converge");
    }

    private Map<Integer, NodeHealth> createHealth() {
        Map<Integer, NodeHealth> health = new TreeMap<>();
        for (int nodeId : map.nodes().keySet()) {
            health.put(
                    nodeId,
                    NodeHealth.newBuilder()
                            .setMapEpoch(map.epoch())
                            .setNewestFormatVersion(FormatVersions.NEWEST)
                            .addAllCompleteCopysetIds(map.listCopysets(nodeId).stream()
                                    .map(Copyset::copysetId)
                                    .toList())
                            .build());
        }
        return health;
    }
}
