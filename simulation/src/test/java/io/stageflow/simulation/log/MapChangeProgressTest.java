package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Slot moves and splits end without an operator while one node is down or full. */
class MapChangeProgressTest {
    @Test
    void fullTargetOfAMoveGivesUpItsSlots() {
        LogCluster cluster = new LogCluster(1, 3);
        IntStream.range(0, 3).forEach(nodeId -> cluster.sendRequests(nodeId, List.of("a"), 60, 100_000));
        cluster.joinMachine();
        cluster.machines
                .listRunningNodes()
                .forEach(node -> node.getAdministration().setReplacementDelay(Duration.ofSeconds(5)));
        SimulatedMachine<ClusterNode<Integer>> target = cluster.machines.getMachine(3);
        target.getDisk().setSlowdown(50);
        cluster.simulation.runUntil(() -> getMap(cluster).holdsData(3), LogCluster.TIMEOUT);
        target.getDisk()
                .setCapacityBytes(
                        target.getDisk().getUsedBytes() + target.getProcess().getMemoryBudgetBytes() / 2);
        cluster.waitUntil(() -> target.getNode().getLog().checkWritable() != null);
        target.getDisk().setSlowdown(1);
        cluster.waitUntil(() -> target.getProcess().sumMetric("membership_replacement_requested") == 1);

        cluster.simulation.advanceTime(LogCluster.TIMEOUT);

        assertThat(getMap(cluster).listCopysets(3))
                .as("copysets of the full target")
                .isEmpty();
    }

    @Test
    @ExpectedFailure(issue = "KB27", message = "move after another member stopped")
    void moveEndsIfAnotherMemberStopsAtItsStart() {
        LogCluster cluster = new LogCluster(1, 4);
        cluster.sendRequests(3, List.of("a"), 20, 1000);
        cluster.awaitElements("a", 20);
        Copyset copyset = cluster.initialMap.listCopysets(3).getFirst();
        int stoppedId = copyset.nodeIds().stream()
                .filter(nodeId -> nodeId != 0 && nodeId != 3)
                .findFirst()
                .orElseThrow();
        cluster.runCall(node -> node.getAdministration().drainNode(3));
        cluster.simulation.runUntil(
                () -> cluster.machines.listRunningNodes().stream()
                        .anyMatch(node -> node.getMembership()
                                        .getMap()
                                        .copysets()
                                        .get(copyset.copysetId())
                                        .move()
                                != null),
                LogCluster.TIMEOUT);
        cluster.machines.getMachine(stoppedId).cutPower();

        cluster.simulation.advanceTime(LogCluster.TIMEOUT);

        Copyset movedCopyset = getMap(cluster).copysets().get(copyset.copysetId());
        assertThat(movedCopyset.nodeIds()).doesNotContain(3);
        assertThat(movedCopyset.move()).as("move after another member stopped").isNull();
    }

    @Test
    @ExpectedFailure(issue = "KB26", message = "pending partitions after a node stopped")
    void splitEndsIfANodeStopsAfterThePlan() {
        LogCluster cluster = new LogCluster(1, 3);
        cluster.machines
                .listRunningNodes()
                .forEach(node -> node.getAdministration().setMinPartitionsPerNode(5));
        IntPredicate hasPlan = nodeId ->
                cluster.machines.getNode(nodeId).getMembership().getMap().getPartitionCount()
                        > cluster.initialMap.getPartitionCount();
        cluster.simulation.runUntil(() -> IntStream.range(0, 3).anyMatch(hasPlan), LogCluster.TIMEOUT);
        int stoppedId =
                IntStream.range(0, 3).filter(hasPlan.negate()).findFirst().orElseThrow();
        cluster.clientNodeId = IntStream.range(0, 3).filter(hasPlan).findFirst().orElseThrow();
        cluster.machines.getMachine(stoppedId).cutPower();

        cluster.simulation.advanceTime(LogCluster.TIMEOUT);

        assertThat(getMap(cluster).partitioning().pendingIds())
                .as("pending partitions after a node stopped")
                .isEmpty();
    }

    @Test
    void stoppedNodeDelaysNoSplitOfOtherCopysets() {
        LogCluster cluster = new LogCluster(1, 5);
        int stoppedId = 4;
        cluster.machines
                .listRunningNodes()
                .forEach(node -> node.getAdministration().setMinPartitionsPerNode(4));
        cluster.simulation.runUntil(
                () -> cluster.machines.sumMetric("membership_pending_partitions") > 0, LogCluster.TIMEOUT);
        cluster.machines.getMachine(stoppedId).cutPower();

        cluster.simulation.advanceTime(Duration.ofSeconds(20));

        ClusterMap map = getMap(cluster);
        assertThat(IntStream.range(cluster.initialMap.getPartitionCount(), map.getPartitionCount())
                        .filter(childId -> !map.getGroupCopyset(childId).holdsData(stoppedId)))
                .as("children without a replica on the stopped node")
                .isNotEmpty()
                .noneMatch(childId -> map.partitioning().pendingIds().contains(childId));
    }

    private static ClusterMap getMap(LogCluster cluster) {
        return cluster.machines.getNode(cluster.clientNodeId).getMembership().getMap();
    }
}
