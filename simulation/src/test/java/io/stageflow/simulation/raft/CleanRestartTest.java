package io.stageflow.simulation.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.raft.ReplicaStatus;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A clean restart does without a silent member only if the disk is current (I11). */
class CleanRestartTest {
    private static final Duration STEP_DURATION = Duration.ofSeconds(3);

    @Test
    void diskFromBeforeTheStopAwaitsBothMembers() {
        RaftCluster cluster = startCluster(1);
        SimulatedMachine.StorageImage image = cluster.nodes.getMachine(1).snapshotStorage();
        cluster.nodes.getMachine(0).kill();
        cluster.simulation.advanceTime(STEP_DURATION);
        stopCleanly(cluster, 1);

        assertRollbackAwaitsSilentMember(cluster, image);
    }

    @Test
    void diskOfAnEarlierCleanStopAwaitsBothMembers() {
        RaftCluster cluster = startCluster(1);
        SimulatedNetwork network = cluster.nodes.getNetwork();
        network.setNodeIsolated(0, true);
        cluster.simulation.advanceTime(STEP_DURATION);
        stopCleanly(cluster, 1);
        SimulatedMachine.StorageImage image = cluster.nodes.getMachine(1).snapshotStorage();
        cluster.nodes.getMachine(1).start();
        cluster.simulation.advanceTime(STEP_DURATION);
        assertThat(getStatus(cluster).phase()).isIn(ReplicaStatus.Phase.FOLLOWER, ReplicaStatus.Phase.LEADER);

        // Nodes 0 and 1 commit entries that the witness, node 2, never receives.
        network.setNodeIsolated(0, false);
        network.setNodeIsolated(2, true);
        cluster.simulation.advanceTime(STEP_DURATION);
        cluster.nodes.getMachine(0).kill();

        assertRollbackAwaitsSilentMember(cluster, image);
    }

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("raft.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("raft.seedCount", 2));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void keepsAcknowledgedOperationsUnderRandomStopsAndRollbacks(long seed) {
        RaftCluster cluster = startCluster(seed);
        SplittableRandom random = cluster.simulation.getRandom().split();
        SimulatedNetwork network = cluster.nodes.getNetwork();
        network.setDuplicationProbability(0.1 * (seed % 2));
        network.setReordering(0.05 * (seed % 2), STEP_DURATION);
        SimulatedMachine<RaftCluster.Node> damagedMachine = cluster.nodes.getMachine(1);
        List<SimulatedMachine.StorageImage> images = new ArrayList<>(List.of(damagedMachine.snapshotStorage()));
        for (int step = 0; step < 16; step++) {
            int nodeId = random.nextBoolean() ? 1 : random.nextInt(3);
            if (random.nextInt(4) == 0) {
                cluster.nodes.getMachine(nodeId).cutPower();
            } else if (random.nextInt(4) > 0) {
                stopCleanly(cluster, nodeId);
            }
            if (!damagedMachine.isRunning() && random.nextInt(3) == 0) {
                damagedMachine.restoreStorage(images.get(Math.max(0, images.size() - random.nextInt(1, 3))));
            } else if (!damagedMachine.isRunning()) {
                images.add(damagedMachine.snapshotStorage());
            }
            int isolatedId = random.nextInt(4);
            List.of(0, 1, 2).forEach(id -> network.setNodeIsolated(id, id == isolatedId));
            cluster.nodes.startNodes();
            cluster.simulation.advanceTime(Duration.ofMillis(random.nextInt(4_000)));
        }
        network.clearFaults();

        verifyNoLoss(cluster);
    }

    private static RaftCluster startCluster(long seed) {
        RaftCluster cluster = new RaftCluster(seed, 3, machine -> machine.setCoreCount(seed % 4 < 2 ? 1 : 4));
        cluster.waitUntilHealthy();
        cluster.startLoad(Duration.ofMillis(20), 100);
        cluster.simulation.advanceTime(Duration.ofSeconds(1));
        return cluster;
    }

    private static void stopCleanly(RaftCluster cluster, int nodeId) {
        RaftCluster.Node node = cluster.nodes.getNode(nodeId);
        cluster.simulation.awaitResult(CompletableFuture.completedFuture(node)
                .thenComposeAsync(
                        _ -> node.groups().prepareStop(), node.environment().getEventLoop()));
        cluster.nodes.getMachine(nodeId).cutPower();
    }

    private static void assertRollbackAwaitsSilentMember(RaftCluster cluster, SimulatedMachine.StorageImage image) {
        cluster.nodes.getMachine(1).restoreStorage(image);
        cluster.nodes.getNetwork().clearFaults();
        cluster.nodes.getMachine(1).start();
        cluster.simulation.advanceTime(STEP_DURATION);

        assertThat(getStatus(cluster).phase()).isEqualTo(ReplicaStatus.Phase.PROBING);
        assertThat(getStatus(cluster).awaitedNodeIds()).containsExactly(0);
        cluster.nodes.getMachine(0).start();
        verifyNoLoss(cluster);
    }

    /** Returns the status of node 1 in the group that gets half of the load. */
    private static ReplicaStatus getStatus(RaftCluster cluster) {
        return cluster.nodes.getNode(1).groups().listReplicaStatuses().stream()
                .filter(status -> status.groupId() == 0)
                .findFirst()
                .orElseThrow();
    }

    private static void verifyNoLoss(RaftCluster cluster) {
        cluster.verifyReplicas();
        assertThat(cluster.listStates(0)).noneMatch(SequenceStateMachine::hasLostMajority);
    }
}
