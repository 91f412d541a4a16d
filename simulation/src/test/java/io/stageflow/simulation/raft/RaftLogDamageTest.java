package io.stageflow.simulation.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.DiskFile;
import io.stageflow.simulation.SimulatedMachine;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only nodes 0 and 1 hold the last operations. Node 0's log is then damaged, and node 1's disk is rolled back. */
class RaftLogDamageTest {
    private static final String FIRST_SEGMENT_PATH = "raft/00000001.wal";

    private final RaftCluster cluster = new RaftCluster(1, 3, _ -> {});
    private final SimulatedMachine<RaftCluster.Node> damagedMachine = cluster.nodes.getMachine(0);
    private final SimulatedMachine.StorageImage oldImage;
    private final DiskFile segment;
    private final long sharedSizeBytes;
    private final long finalSizeBytes;

    RaftLogDamageTest() throws IOException {
        // A demotion would flush the store, which then holds the operations without the log.
        cluster.setDemotionDelay(Duration.ofHours(1));
        cluster.waitUntilHealthy();
        oldImage = cluster.nodes.getMachine(1).snapshotStorage();
        cluster.nodes.getNetwork().setNodeIsolated(2, true);
        advanceSeconds(3);
        segment = damagedMachine.getDisk().openFile(FIRST_SEGMENT_PATH);
        sharedSizeBytes = segment.getSizeBytes();
        cluster.startLoad(Duration.ofMillis(20), 1_000);
        advanceSeconds(2);
        cluster.stopLoad();
        finalSizeBytes = segment.getSizeBytes();
    }

    @Test
    void scrubbingRepairsDamageBeforeItIsNeeded() {
        flipBits();
        advanceSeconds(1);
        assertThat(cluster.sumMetric("raft_wal_damaged_segments")).isEqualTo(1);
        damagedMachine.cutPower();
        cluster.nodes.getMachine(1).restoreStorage(oldImage);
        restoreCluster();
        cluster.verifyReplicas();
        assertThat(cluster.listStates(0)).noneMatch(SequenceStateMachine::hasPossibleLoss);
    }

    @ParameterizedTest(name = "isTruncated={0}")
    @ValueSource(booleans = {false, true})
    void damageWhileTheNodeIsDownIsReportedAsPossibleLoss(boolean isTruncated) throws IOException {
        if (isTruncated) {
            segment.truncate(sharedSizeBytes);
            segment.sync();
        } else {
            flipBits();
        }
        damagedMachine.cutPower();
        cluster.nodes.getMachine(1).restoreStorage(oldImage);
        // The evidence must survive a start that finds no other member.
        damagedMachine.start();
        advanceSeconds(3);
        damagedMachine.cutPower();
        restoreCluster();
        assertThat(cluster.listStates(0)).allMatch(SequenceStateMachine::hasPossibleLoss);
    }

    @Test
    void recordsWithinThePaddingOfALargeSegmentSurviveAPowerLoss() throws IOException {
        cluster.startLoad(Duration.ofMillis(20), 1_000);
        advanceSeconds(12);
        cluster.stopLoad();
        assertThat(segment.getSizeBytes() % (256 << 10)).isZero();

        damagedMachine.cutPower();
        cluster.nodes.getMachine(1).restoreStorage(oldImage);
        restoreCluster();

        cluster.verifyReplicas();
        assertThat(cluster.listStates(0)).noneMatch(SequenceStateMachine::hasPossibleLoss);
    }

    @Test
    void damageOnOneMemberAloneIsNoLoss() {
        damagedMachine.cutPower();
        flipBits();
        restoreCluster();
        cluster.verifyReplicas();
        assertThat(cluster.listStates(0)).noneMatch(SequenceStateMachine::hasPossibleLoss);
    }

    @Test
    void rollbackOfTheOnlyCopyThatAProbeFoundIsReportedAsPossibleLoss() {
        SimulatedMachine.StorageImage firstImage = damagedMachine.snapshotStorage();
        SimulatedMachine.StorageImage secondImage = cluster.nodes.getMachine(1).snapshotStorage();
        cluster.startLoad(Duration.ofMillis(20), 1_000);
        advanceSeconds(2);
        cluster.stopLoad();
        damagedMachine.cutPower();
        cluster.nodes.getMachine(1).restoreStorage(secondImage);
        // Node 1 completes its probe, but node 0 cannot, so no leader sends the operations.
        cluster.nodes.getNetwork().clearFaults();
        cluster.nodes.getNetwork().setLinkBlocked(2, 0, true);
        cluster.nodes.startNodes();
        advanceSeconds(3);
        damagedMachine.restoreStorage(firstImage);
        restoreCluster();
        assertThat(cluster.listStates(0)).allMatch(SequenceStateMachine::hasPossibleLoss);
    }

    private void flipBits() {
        for (long offset = sharedSizeBytes; offset < finalSizeBytes; offset += 500) {
            damagedMachine.getDisk().flipBit(FIRST_SEGMENT_PATH, offset);
        }
    }

    private void restoreCluster() {
        cluster.nodes.getNetwork().clearFaults();
        cluster.nodes.startNodes();
        cluster.waitUntilHealthy();
        advanceSeconds(1);
    }

    private void advanceSeconds(int seconds) {
        cluster.simulation.advanceTime(Duration.ofSeconds(seconds));
    }
}
