package io.stageflow.simulation.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.membership.NodeExcludedException;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A member that may still run is declared lost, while outages cause demotions and promotions. No disk loses data. */
class LostVoterTest {
    private static final int NODE_COUNT = 3;
    private static final int LOST_ID = 0;
    private static final int OUTAGE_COUNT = 8;

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("io.stageflow.simulation.raft.RaftFaultTest#listSeeds")
    void isASingleLossAtAnyTime(long seed) {
        RaftCluster cluster = new RaftCluster(seed, NODE_COUNT, _ -> {});
        cluster.setDemotionDelay(Duration.ofMillis(500));
        cluster.waitUntilHealthy();
        cluster.startLoad(Duration.ofMillis(20), 100);
        SplittableRandom random = cluster.simulation.getRandom().split();
        SimulatedNetwork network = cluster.nodes.getNetwork();
        SimulatedMachine<RaftCluster.Node> lostMachine = cluster.nodes.getMachine(LOST_ID);
        lostMachine.setHaltHandler(cause -> assertThat(cause).isInstanceOf(NodeExcludedException.class));
        int declarationStep = random.nextInt(1, OUTAGE_COUNT);
        for (int step = 0; step < OUTAGE_COUNT; step++) {
            network.clearFaults();
            cluster.nodes.startNodes();
            advanceRandomTime(cluster, random, 600);
            int nodeId = random.nextInt(NODE_COUNT);
            switch (random.nextInt(4)) {
                case 0 -> cluster.nodes.getMachine(nodeId).cutPower();
                case 1 -> network.setLinkBlocked(nodeId, (nodeId + random.nextInt(1, NODE_COUNT)) % NODE_COUNT, true);
                default -> network.setNodeIsolated(nodeId, true);
            }
            if (step == declarationStep) {
                advanceRandomTime(cluster, random, 1_000);
                cluster.declareLost(nodeId == 1 ? 2 : 1, LOST_ID);
                cluster.simulation.advanceTime(Duration.ofMillis(100));
            }
            advanceRandomTime(cluster, random, 4_000);
        }
        network.clearFaults();
        cluster.nodes.startNodes();
        lostMachine.cutPower();
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        cluster.nodes.addMachine().start();
        cluster.changeMap(1, map -> RaftCluster.replaceNode(map, LOST_ID, NODE_COUNT));

        cluster.verifyReplicas();
        assertThat(cluster.listStates(0)).noneMatch(SequenceStateMachine::hasLostMajority);
    }

    private static void advanceRandomTime(RaftCluster cluster, SplittableRandom random, int maxMillis) {
        cluster.simulation.advanceTime(Duration.ofMillis(random.nextInt(maxMillis)));
    }
}
