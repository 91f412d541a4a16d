package io.stageflow.simulation.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Node 3 replaces node 2, which deletes its replica. */
class RemovedVoterTest {
    private static final int GROUP_ID = 0;
    private static final List<Integer> SURVIVOR_IDS = List.of(0, 3);

    private final RaftCluster cluster = new RaftCluster(1, 3, _ -> {});

    /** The state of each survivor while both nodes are voters. */
    private final Map<Integer, SimulatedMachine.StorageImage> imagesByNodeId = new TreeMap<>();

    @Test
    void deletedReplicaIsNoSecondLoss() {
        cluster.waitUntilHealthy();
        cluster.changeMap(0, map -> RaftCluster.replaceNode(map, 2, 3));
        cluster.nodes.addMachine().start();
        cluster.simulation.runUntil(this::captureImages, Duration.ofMinutes(1));
        cluster.waitUntilHealthy();

        // A crash loses the unflushed state of the survivors.
        imagesByNodeId.forEach(
                (nodeId, image) -> cluster.nodes.getMachine(nodeId).replaceKeyValueStore(image));
        cluster.nodes.getMachine(1).wipeStorage();
        cluster.nodes.startNodes();
        cluster.waitUntilHealthy();
        cluster.simulation.advanceTime(Duration.ofSeconds(1));

        assertThat(cluster.listStates(GROUP_ID)).noneMatch(SequenceStateMachine::hasLostMajority);
    }

    private boolean captureImages() {
        for (int nodeId : SURVIVOR_IDS) {
            SimulatedMachine<RaftCluster.Node> machine = cluster.nodes.getMachine(nodeId);
            if (!imagesByNodeId.containsKey(nodeId)
                    && machine.getNode().groups().listReplicaStatuses().stream()
                            .anyMatch(status -> status.groupId() == GROUP_ID
                                    && status.voterIds().contains(3)
                                    && status.voterIds().contains(2))) {
                machine.getProcess().getKeyValueStore().flush();
                imagesByNodeId.put(nodeId, machine.snapshotStorage());
            }
        }
        return imagesByNodeId.size() == SURVIVOR_IDS.size();
    }
}
