package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A partition answers while two of its members run and reach each other. */
class MajorityAvailabilityTest {
    private final LogCluster cluster = new LogCluster(1, 3);

    @Test
    void partitionsAnswerWhileOneMemberIsDown() {
        cluster.machines.getMachine(0).kill();
        cluster.simulation.advanceTime(Duration.ofSeconds(16));

        assertThat(listUnavailablePartitionIds(2)).isEmpty();
    }

    @Test
    void partitionsAnswerThroughEveryNodeWhileOneLinkIsDown() {
        cluster.machines.getNetwork().setLinkBlocked(0, 1, true);
        cluster.machines.getNetwork().setLinkBlocked(1, 0, true);
        cluster.simulation.advanceTime(Duration.ofSeconds(16));

        assertThat(listUnavailablePartitionIds(2)).isEmpty();
        for (int nodeId : List.of(0, 1)) {
            assertThat(listUnavailablePartitionIds(nodeId))
                    .as("unavailable partitions through an end of the link")
                    .isEmpty();
        }
    }

    @Test
    void partitionsAnswerAfterARestartWhileAnotherMemberIsDown() {
        cluster.machines.getMachine(0).kill();
        cluster.simulation.advanceTime(Duration.ofSeconds(16));
        cluster.machines.getMachine(1).kill();
        cluster.machines.getMachine(1).start();
        cluster.simulation.advanceTime(LogCluster.TIMEOUT);

        assertThat(listUnavailablePartitionIds(2))
                .as("unavailable partitions after the restart")
                .isEmpty();
    }

    @ParameterizedTest(name = "isDiskEmpty={0}")
    @ValueSource(booleans = {false, true})
    void keyTakesRequestsAndCommandsAfterACrashWhileAnotherMemberIsDown(boolean isDiskEmpty) {
        LogCluster nineNodes = new LogCluster(1, 9);
        List<Integer> memberIds = nineNodes.listMemberIds("a");
        int writerId = memberIds.get(2);
        nineNodes.clientNodeId = writerId;
        nineNodes.sendRequests(writerId, List.of("a"), 5, 100);
        nineNodes.machines.getMachine(memberIds.get(0)).cutPower();
        nineNodes.simulation.advanceTime(Duration.ofSeconds(16));
        SimulatedMachine<ClusterNode<Integer>> partner = nineNodes.machines.getMachine(memberIds.get(1));
        partner.kill();
        if (isDiskEmpty) {
            partner.wipeStorage();
        }
        partner.start();
        nineNodes.simulation.advanceTime(Duration.ofSeconds(10));

        nineNodes.sendRequests(writerId, List.of("a"), 5, 100);
        nineNodes.sendRequests(memberIds.get(1), List.of("a"), 5, 100);
        assertThat(nineNodes.awaitElements("a", 15)).hasSize(15);
        nineNodes.clientNodeId = memberIds.get(1);
        assertThat(nineNodes.findFailure(node -> node.getKeyedClient().executeCommand("a", new byte[] {1})))
                .isEmpty();
    }

    @Test
    void partitionsAnswerAfterCleanRestartsWhileAnotherMemberIsDown() {
        cluster.sendRequests(1, List.of("a"), 20, 1000);
        var elements = cluster.awaitElements("a", 20);
        cluster.machines.getMachine(0).kill();
        cluster.simulation.advanceTime(Duration.ofSeconds(5));

        for (int nodeId : List.of(1, 2)) {
            cluster.simulation.awaitResult(cluster.startCall(nodeId, ClusterNode::prepareStop));
            cluster.machines.getMachine(nodeId).cutPower();
            cluster.machines.getMachine(nodeId).start();
            cluster.simulation.advanceTime(Duration.ofSeconds(5));

            assertThat(listUnavailablePartitionIds(1)).isEmpty();
            assertThat(listUnavailablePartitionIds(2)).isEmpty();
            cluster.assertReadable(elements);
            cluster.clientNodeId = nodeId;
            assertThat(cluster.findFailure(node -> node.getKeyedClient().executeCommand("a", new byte[] {1})))
                    .as("failure of a command through the restarted node")
                    .isEmpty();
        }
    }

    @Test
    void restartedNodeRunsCommandsWithoutAMajorityOfItsPartners() {
        LogCluster fiveNodes = new LogCluster(1, 5);
        List<Integer> memberIds = fiveNodes.initialMap.getGroupCopyset(0).nodeIds();
        fiveNodes.simulation.advanceTime(Duration.ofSeconds(5));
        IntStream.range(0, 5)
                .filter(nodeId -> !memberIds.contains(nodeId))
                .forEach(nodeId -> fiveNodes.machines.getMachine(nodeId).kill());
        fiveNodes.clientNodeId = memberIds.getFirst();
        fiveNodes.machines.getMachine(fiveNodes.clientNodeId).kill();
        fiveNodes.machines.getMachine(fiveNodes.clientNodeId).start();
        fiveNodes.simulation.advanceTime(Duration.ofSeconds(10));

        assertThat(fiveNodes.findFailure(
                        node -> node.getKeyedClient().executeCommand(fiveNodes.findKey(0), new byte[] {1})))
                .isEmpty();
    }

    private List<Integer> listUnavailablePartitionIds(int clientNodeId) {
        cluster.clientNodeId = clientNodeId;
        return IntStream.range(0, cluster.initialMap.getPartitionCount())
                .filter(partitionId -> cluster.findFailure(
                                node -> node.getKeyedClient().runQuery(cluster.findKey(partitionId), new byte[0]))
                        .isPresent())
                .boxed()
                .toList();
    }
}
