package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes that cannot reach the cluster confirm nothing that the cluster then lacks. */
class IsolatedNodeTest {
    @Test
    void confirmedDeclarationSurvivesTheNodeThatTookIt() {
        LogCluster cluster = new LogCluster(1, 5);
        cluster.machines.getMachine(4).cutPower();
        cluster.machines.getNetwork().setNodeIsolated(3, true);
        cluster.clientNodeId = 3;
        boolean isConfirmed = cluster.findFailure(
                        node -> node.getAdministration().declareLost(4))
                .isEmpty();

        cluster.machines.getMachine(3).cutPower();
        cluster.clientNodeId = 0;
        cluster.declareLost(3);
        cluster.simulation.advanceTime(Duration.ofSeconds(30));

        assertThat(cluster.machines.getNode(0).getMembership().getMap().isLost(4))
                .as("nodeId=4 is lost if the declaration was confirmed")
                .isEqualTo(isConfirmed);
    }

    @Test
    void isolatedNodeOfThreeConfirmsNoDeclaration() {
        LogCluster cluster = new LogCluster(1, 3);
        cluster.machines.getMachine(2).cutPower();
        cluster.machines.getNetwork().setNodeIsolated(1, true);
        cluster.clientNodeId = 1;
        assertUnconfirmed(cluster, 2);

        cluster.machines.getMachine(1).cutPower();
        cluster.clientNodeId = 0;
        assertUnconfirmed(cluster, 1);
        cluster.declareLost(2);

        cluster.waitUntil(() -> cluster.findFailure(
                        node -> node.getKeyedClient().runQuery("a", new byte[0]))
                .isEmpty());
    }

    @Test
    void halfOfTheRemainingNodesConfirmsOnlyAfterThePartitionEnds() {
        LogCluster cluster = new LogCluster(1, 5);
        cluster.machines.getMachine(4).cutPower();
        List.of(2, 3).forEach(nodeId -> cluster.machines.getNetwork().setNodeIsolated(nodeId, true));
        assertUnconfirmed(cluster, 4);

        cluster.machines.getNetwork().clearFaults();
        cluster.declareLost(4);

        assertThat(cluster.machines.getNode(2).getMembership().getMap().isLost(4))
                .isTrue();
    }

    private static void assertUnconfirmed(LogCluster cluster, int lostNodeId) {
        assertThat(cluster.findFailure(node -> node.getAdministration().declareLost(lostNodeId)))
                .as("failure of the declaration for nodeId=%d", lostNodeId)
                .hasValueSatisfying(failure -> assertThat(failure).hasMessageContaining("stored but not confirmed"));
    }

    @Test
    void minorityOfSurvivorsConfirmsOnceTheOthersAreDeclaredLost() {
        LogCluster cluster = new LogCluster(1, 4);
        List.of(1, 2, 3).forEach(nodeId -> cluster.machines.getMachine(nodeId).cutPower());

        assertThat(cluster.findFailure(node -> node.getAdministration().declareLost(1)))
                .hasValueSatisfying(failure -> assertThat(failure).hasMessageContaining("stored but not confirmed"));
        assertUnconfirmed(cluster, 2);
        cluster.declareLost(3);

        assertThat(cluster.machines.getNode(0).getMembership().getMap().isLost(1))
                .isTrue();
    }

    @Test
    @ExpectedFailure(issue = "KB6", message = "acknowledgment by a removed node")
    void removedNodesWithOldDisksAcknowledgeNoRequest() {
        LogCluster cluster = new LogCluster(1, 3);
        List<SimulatedMachine<ClusterNode<Integer>>> founders = List.copyOf(cluster.machines.listMachines());
        List<SimulatedMachine.StorageImage> images =
                founders.stream().map(SimulatedMachine::snapshotStorage).toList();
        founders.forEach(_ -> cluster.joinMachine());
        cluster.clientNodeId = 3;
        for (SimulatedMachine<ClusterNode<Integer>> founder : founders) {
            cluster.runCall(node -> node.getAdministration().drainNode(founder.getNodeId()));
            cluster.waitUntil(
                    () -> !cluster.machines.getNode(3).getMembership().getMap().holdsData(founder.getNodeId()));
            cluster.awaitReady();
            founder.cutPower();
            cluster.runCall(node -> node.getAdministration().removeNode(founder.getNodeId()));
        }
        for (SimulatedMachine<ClusterNode<Integer>> founder : founders) {
            for (int memberId = 3; memberId < 6; memberId++) {
                cluster.machines.getNetwork().setLinkBlocked(founder.getNodeId(), memberId, true);
                cluster.machines.getNetwork().setLinkBlocked(memberId, founder.getNodeId(), true);
            }
            founder.restoreStorage(images.get(founder.getNodeId()));
        }
        cluster.machines.startNodes();
        cluster.simulation.advanceTime(Duration.ofSeconds(30));

        cluster.clientNodeId = 0;
        boolean isAcknowledged =
                cluster.machines.getNode(0).getSource().openSession().admitRequest(0, 1)
                                instanceof Admission.Admitted<Integer>(Upload<Integer> upload)
                        && cluster.findFailure(_ -> upload.commit(List.of("a"), 0))
                                .isEmpty();

        assertThat(isAcknowledged).as("acknowledgment by a removed node").isFalse();
    }
}
