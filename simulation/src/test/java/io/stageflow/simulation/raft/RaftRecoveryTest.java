package io.stageflow.simulation.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RaftRecoveryTest {
    private static final long MEMORY_BUDGET_BYTES = 1 << 20;
    private static final String STATE_SENT_BYTES = "raft_state_sent_bytes";

    private final RaftCluster cluster =
            new RaftCluster(1, 3, machine -> machine.setMemoryBudgetBytes(MEMORY_BUDGET_BYTES));

    RaftRecoveryTest() {
        cluster.waitUntilHealthy();
        cluster.startLoad(Duration.ofMillis(20), 1_000);
        advanceSeconds(10);
    }

    @Test
    void shortAbsenceCatchesUpFromTheLog() {
        cluster.nodes.getMachine(1).cutPower();
        advanceSeconds(15);
        cluster.nodes.startNodes();
        cluster.verifyReplicas();
        assertThat(cluster.sumMetric(STATE_SENT_BYTES)).isZero();
        assertThat(cluster.listStates(0)).noneMatch(SequenceStateMachine::hasPossibleLoss);
    }

    @Test
    void tenMinutePauseBoundsMemoryAndDiskAndEndsInAStateTransfer() {
        cluster.nodes.getMachine(1).pause();
        for (int minute = 0; minute < 10; minute++) {
            advanceSeconds(60);
            assertThat(cluster.sumMetric("raft_log_memory_bytes")).isLessThan(MEMORY_BUDGET_BYTES / 10.0);
            assertThat(cluster.nodes.getMachine(0).getDisk().getUsedBytes()).isLessThan(2 * MEMORY_BUDGET_BYTES);
        }
        cluster.nodes.getMachine(1).resume();
        cluster.waitUntilHealthy();
        cluster.verifyReplicas();
        assertThat(cluster.sumMetric(STATE_SENT_BYTES)).isPositive();
    }

    @Test
    void stateTransferThatOutlastsTheLogCompletesUnderLoad() {
        cluster.startLoad(Duration.ofMillis(10), 10_000);
        advanceSeconds(20);
        // The log retains about 2 s of this load, and the copy of group 0 takes about 10 s.
        cluster.nodes.getNetwork().setNodeDelay(1, Duration.ofMillis(30));
        cluster.nodes.getMachine(1).wipeStorage();
        cluster.nodes.startNodes();
        advanceSeconds(30);
        double sentBytes = cluster.sumMetric(STATE_SENT_BYTES);
        advanceSeconds(5);
        assertThat(cluster.sumMetric(STATE_SENT_BYTES)).isPositive().isEqualTo(sentBytes);
        cluster.verifyReplicas();
    }

    @Test
    void operationsLargerThanALogSegmentCommitWithoutRetransmission() {
        cluster.nodes.listMachines().forEach(machine -> machine.getDisk().setSlowdown(1 + 3 * machine.getNodeId()));
        cluster.startLoad(Duration.ofMillis(5), 128 << 10);
        assertThat(cluster.measureLatency(Duration.ofSeconds(2), 0.9)).isLessThan(Duration.ofMillis(50));
    }

    @Test
    void wipedMemberWaitsForTheOnlyOtherCopy() {
        cluster.nodes.getNetwork().setNodeIsolated(2, true);
        advanceSeconds(5);
        cluster.nodes.getMachine(0).cutPower();
        cluster.nodes.getMachine(1).wipeStorage();
        cluster.nodes.getMachine(1).start();
        cluster.nodes.getNetwork().clearFaults();
        advanceSeconds(10);
        assertThat(cluster.nodes.getNode(1).groups().listReplicaStatuses())
                .allSatisfy(status -> assertThat(status.awaitedNodeIds()).containsExactly(0));
        assertThat(cluster.countLedPartitions(2)).isZero();
        cluster.nodes.startNodes();
        cluster.verifyReplicas();
    }

    @Test
    void fullDiskStopsOnlyItsOwnNode() {
        SimulatedDisk disk = cluster.nodes.getMachine(0).getDisk();
        disk.setCapacityBytes(disk.getUsedBytes());
        advanceSeconds(3);
        assertThat(cluster.countLedPartitions(0)).isZero();
        assertThat(cluster.measureLatency(Duration.ofSeconds(5), 0.9)).isLessThan(Duration.ofMillis(50));
        disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
        cluster.verifyReplicas();
    }

    @Test
    void groupsMoveToThreeNewNodesAtOnce() {
        IntStream.range(0, 3).forEach(_ -> cluster.nodes.addMachine().start());
        cluster.changeMap(
                0,
                map -> RaftCluster.replaceNode(
                        RaftCluster.replaceNode(RaftCluster.replaceNode(map, 0, 3), 1, 4), 2, 5));
        cluster.waitUntilHealthy();
        cluster.verifyReplicas();
        assertThat(cluster.nodes.getMachine(0).getKeyValueStore().getEntryCount())
                .isZero();
        cluster.nodes.getMachine(0).cutPower();
        cluster.nodes.startNodes();
        assertThat(cluster.nodes.getNode(0).groups().listLocalGroups()).isEmpty();
    }

    @Test
    void newMemberGetsTheStateInsteadOfALongLog() {
        RaftCluster largeLogCluster = new RaftCluster(1, 3, _ -> {});
        largeLogCluster.startLoad(Duration.ofMillis(4), 100);
        largeLogCluster.simulation.advanceTime(Duration.ofSeconds(5));

        largeLogCluster.nodes.addMachine().start();
        largeLogCluster.changeMap(0, map -> RaftCluster.replaceNode(map, 0, 3));

        largeLogCluster.verifyReplicas();
        assertThat(largeLogCluster.sumMetric(STATE_SENT_BYTES)).isPositive();
    }

    private void advanceSeconds(int seconds) {
        cluster.simulation.advanceTime(Duration.ofSeconds(seconds));
    }
}
