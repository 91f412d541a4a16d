package io.stageflow.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

public class PlacementTest {
    public static List<NodeInfo> createNodes(int nodeCount, int domainCount) {
        return IntStream.range(0, nodeCount)
                .mapToObj(nodeId -> new NodeInfo(
                        nodeId, "node" + nodeId + ":1", "domain" + nodeId % domainCount, 1, NodeInfo.State.ACTIVE))
                .toList();
    }

    public static void assertDistinctDomains(ClusterMap map) {
        assertThat(map.copysets())
                .allMatch(copyset -> copyset.nodeIds().stream()
                                .map(nodeId -> map.getNode(nodeId).failureDomain())
                                .distinct()
                                .count()
                        == 3);
    }

    public static int computeSlotCountSpread(ClusterMap map) {
        var slotCounts = map.nodes().values().stream()
                .filter(node -> node.state() == NodeInfo.State.ACTIVE)
                .mapToInt(node -> map.listCopysets(node.nodeId()).size())
                .summaryStatistics();
        return slotCounts.getMax() - slotCounts.getMin();
    }

    @Test
    void balancesSlotsAcrossFailureDomains() {
        for (int[] shape :
                new int[][] {{3, 3}, {4, 4}, {5, 5}, {7, 7}, {10, 5}, {11, 11}, {30, 3}, {300, 10}, {1000, 1000}}) {
            ClusterMap map = Placement.createInitialMap(createNodes(shape[0], shape[1]), shape[0]);
            assertDistinctDomains(map);
            assertThat(computeSlotCountSpread(map)).isLessThanOrEqualTo(shape[0] < 10 ? 0 : 1);
            assertThat(MapCodec.decodeMap(MapCodec.encodeMap(map))).isEqualTo(map);
        }
    }

    @Test
    void givesNodesOfALargeClusterAboutEightPartners() {
        ClusterMap map = Placement.createInitialMap(createNodes(300, 10), 300);
        assertThat(map.nodes().keySet())
                .allSatisfy(nodeId -> assertThat(map.listPartners(nodeId)).hasSizeBetween(6, 8));
    }

    @Test
    void assignsSlotsInProportionToWeight() {
        List<NodeInfo> nodes = new ArrayList<>(createNodes(30, 30));
        nodes.set(0, new NodeInfo(0, "host0:1", "domain0", 2, NodeInfo.State.ACTIVE));
        assertThat(Placement.createInitialMap(nodes, 30).listCopysets(0)).hasSizeBetween(7, 8);
    }

    @Test
    void createsPartitionsForThePlannedSizeWhateverTheNodeOrder() {
        ClusterMap map = Placement.createInitialMap(createNodes(30, 30), 300);
        assertThat(map.getPartitionCount()).isEqualTo(1200);
        assertThat(map.listPartners(0)).hasSizeLessThanOrEqualTo(8);
        assertThat(Placement.createInitialMap(createNodes(30, 30).reversed(), 300))
                .isEqualTo(map);
    }

    @Test
    void refusesFewerThanThreeFailureDomains() {
        assertThatThrownBy(() -> Placement.createInitialMap(createNodes(6, 2), 6))
                .hasMessageContaining("failureDomainCount=2");
    }
}
