package io.stageflow.simulation.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.cluster.raft.ReplicaStatus;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Two members demote the third, and can then restart without it (I11). */
class VoterDemotionTest {
    private static final int GROUP_ID = 0;
    private static final Duration DEMOTION_DELAY = Duration.ofSeconds(4);

    enum Absence {
        KILL,
        POWER_LOSS,
        PAUSE,
        ISOLATION,
        STALLED_DISK,
        FULL_DISK
    }

    enum Disk {
        CURRENT,
        ROLLED_BACK,
        EMPTY
    }

    private final RaftCluster cluster = new RaftCluster(1, 3, _ -> {});
    private final SimulatedNetwork network = cluster.nodes.getNetwork();
    private final int leaderId;
    private final int partnerId;
    private final int absentId;

    VoterDemotionTest() {
        cluster.setDemotionDelay(DEMOTION_DELAY);
        cluster.waitUntilHealthy();
        cluster.startLoad(Duration.ofMillis(20), 100);
        advanceSeconds(3);
        leaderId = cluster.nodes.getNode(0).groups().getLeaderHint(GROUP_ID);
        partnerId = (leaderId + 1) % 3;
        absentId = (leaderId + 2) % 3;
    }

    @ParameterizedTest
    @EnumSource
    void onlyAnEndedProcessIsDemotedBeforeTheDelay(Absence absence) {
        SimulatedMachine<RaftCluster.Node> machine = getMachine(absentId);
        switch (absence) {
            case KILL -> machine.kill();
            case POWER_LOSS -> machine.cutPower();
            case PAUSE -> machine.pause();
            case ISOLATION -> network.setNodeIsolated(absentId, true);
            case STALLED_DISK -> machine.setDiskStalled(true);
            case FULL_DISK -> machine.getDisk().setCapacityBytes(0);
        }

        advanceSeconds(2);
        assertThat(isDemoted(absentId)).isEqualTo(absence == Absence.KILL);
        advanceSeconds(3);
        assertThat(isDemoted(absentId)).isTrue();
        assertThat(cluster.nodes.getNode(partnerId).groups().listDemotedNodeIds())
                .containsExactly(absentId);

        restartMachine(leaderId, Disk.CURRENT, machine.snapshotStorage());
        advanceSeconds(5);
        assertThat(getStatus(leaderId).phase()).isIn(ReplicaStatus.Phase.FOLLOWER, ReplicaStatus.Phase.LEADER);
    }

    @ParameterizedTest
    @EnumSource
    void eitherVoterRestartsWithoutTheDemotedMember(Disk disk) {
        List<SimulatedMachine.StorageImage> images = cluster.nodes.listMachines().stream()
                .map(SimulatedMachine::snapshotStorage)
                .toList();
        getMachine(absentId).kill();
        advanceSeconds(3);

        for (int nodeId : List.of(leaderId, partnerId)) {
            restartMachine(nodeId, disk, images.get(nodeId));
            advanceSeconds(5);
            assertServing(nodeId);
        }
        cluster.nodes.startNodes();
        verifyNoLoss();
    }

    @Test
    void bothVotersRestartWithoutTheDemotedMember() {
        getMachine(absentId).kill();
        advanceSeconds(3);
        List.of(leaderId, partnerId).forEach(nodeId -> getMachine(nodeId).cutPower());
        List.of(leaderId, partnerId).forEach(nodeId -> getMachine(nodeId).start());
        advanceSeconds(5);

        assertServing(leaderId);
        cluster.nodes.startNodes();
        verifyNoLoss();
    }

    @Test
    void diskFromTheTimeOfAnEarlierDemotionAwaitsBothMembers() {
        network.setNodeIsolated(absentId, true);
        advanceSeconds(8);
        SimulatedMachine.StorageImage image = getMachine(leaderId).snapshotStorage();
        network.setNodeIsolated(absentId, false);
        cluster.waitUntilHealthy();

        // The other two commit entries that the partner never receives.
        network.setNodeIsolated(partnerId, true);
        advanceSeconds(3);
        getMachine(absentId).kill();
        restartMachine(leaderId, Disk.ROLLED_BACK, image);
        network.clearFaults();
        advanceSeconds(5);

        assertThat(getStatus(leaderId).phase()).isEqualTo(ReplicaStatus.Phase.PROBING);
        assertThat(getStatus(leaderId).awaitedNodeIds()).containsExactly(absentId);
        cluster.nodes.startNodes();
        verifyNoLoss();
    }

    /** A rolling restart stops the next node as soon as the previous one is in service. */
    @Test
    void restartedMemberIsInServiceOnlyOnceItCanReplaceAVoter() {
        getMachine(absentId).kill();
        advanceSeconds(3);
        getMachine(absentId).start();
        cluster.simulation.runUntil(
                () -> getStatus(absentId).phase() == ReplicaStatus.Phase.FOLLOWER, Duration.ofSeconds(3));
        getMachine(leaderId).kill();
        advanceSeconds(3);

        assertThat(getStatus(absentId).phase()).isIn(ReplicaStatus.Phase.FOLLOWER, ReplicaStatus.Phase.LEADER);
    }

    @Test
    void twoEmptyVotersAreALostMajority() {
        getMachine(absentId).kill();
        advanceSeconds(3);
        cluster.stopLoad();
        List.of(leaderId, partnerId).forEach(nodeId -> getMachine(nodeId).wipeStorage());
        cluster.nodes.startNodes();
        cluster.waitUntilHealthy();
        advanceSeconds(1);

        assertThat(cluster.listStates(GROUP_ID)).allMatch(SequenceStateMachine::hasLostMajority);
    }

    @Test
    void returningMemberCannotReplaceAnAbsentVoter() {
        getMachine(absentId).pause();
        advanceSeconds(8);
        getMachine(partnerId).cutPower();
        getMachine(absentId).resume();
        advanceSeconds(5);

        assertThat(getStatus(leaderId).phase()).isEqualTo(ReplicaStatus.Phase.WITHOUT_LEADER);
        assertThat(getStatus(leaderId).awaitedNodeIds()).containsExactly(partnerId);
        cluster.nodes.startNodes();
        verifyNoLoss();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void lostVoterIsASingleLoss(boolean isLeaderLost, boolean restartsSurvivor) {
        int lostId = isLeaderLost ? leaderId : partnerId;
        int survivorId = isLeaderLost ? partnerId : leaderId;
        getMachine(absentId).kill();
        advanceSeconds(3);
        getMachine(lostId).wipeStorage();
        if (restartsSurvivor) {
            getMachine(survivorId).kill();
            getMachine(survivorId).start();
        }
        getMachine(absentId).start();
        advanceSeconds(3);

        cluster.declareLost(survivorId, lostId);
        advanceSeconds(10);

        assertServing(survivorId);
        assertThat(getStatus(survivorId).voterIds()).containsExactlyInAnyOrder(survivorId, absentId);
        cluster.nodes.addMachine().start();
        cluster.changeMap(survivorId, map -> RaftCluster.replaceNode(map, lostId, 3));
        cluster.verifyReplicas();
        assertThat(cluster.listStates(GROUP_ID))
                .noneMatch(SequenceStateMachine::hasLostMajority)
                .allMatch(state -> SequenceStateMachine.hasPossibleLoss(state) == restartsSurvivor);
    }

    @Test
    void nobodyIsDemotedWhileANodeMayRunTheFormerRelease() {
        ClusterMap map = cluster.initialMap.withFormatVersion(FormatVersions.FORMAT_2);
        RaftCluster mixedCluster = new RaftCluster(1, map, _ -> {}, /* hasChecksums= */ false);
        mixedCluster.waitUntilHealthy();
        mixedCluster.nodes.getMachine(0).kill();
        mixedCluster.simulation.advanceTime(Duration.ofMinutes(1));

        assertThat(mixedCluster.sumMetric("raft_two_voter_replicas")).isZero();
    }

    @Test
    void failedLinkDemotesNobody() {
        network.setLinkBlocked(leaderId, absentId, true);
        advanceSeconds(10);
        assertThat(cluster.sumMetric("raft_two_voter_replicas")).isZero();
        network.setLinkBlocked(absentId, leaderId, true);
        advanceSeconds(10);
        assertThat(cluster.sumMetric("raft_two_voter_replicas")).isZero();
    }

    @Test
    void slowMemberThatAcknowledgesKeepsItsVote() {
        getMachine(absentId).getDisk().setSlowdown(3_000);
        network.setNodeDelay(absentId, Duration.ofMillis(300));
        for (int second = 0; second < 20; second++) {
            advanceSeconds(1);
            assertThat(cluster.sumMetric("raft_two_voter_replicas")).isZero();
        }
    }

    @Test
    void eachReturnDoublesTheDelay() {
        List<Boolean> demotions = IntStream.of(6, 6, 10, 10)
                .mapToObj(pauseSeconds -> {
                    getMachine(absentId).pause();
                    advanceSeconds(pauseSeconds);
                    boolean isDemoted = isDemoted(absentId);
                    getMachine(absentId).resume();
                    advanceSeconds(5);
                    assertThat(isDemoted(absentId)).isFalse();
                    return isDemoted;
                })
                .toList();

        assertThat(demotions).containsExactly(true, false, true, false);
    }

    private boolean isDemoted(int nodeId) {
        return !getStatus(partnerId).voterIds().contains(nodeId);
    }

    /** Checks the map group too. */
    private void assertServing(int nodeId) {
        assertThat(cluster.nodes.getNode(nodeId).groups().listReplicaStatuses())
                .anyMatch(status -> status.groupId() == ClusterMap.MAP_GROUP_ID)
                .allMatch(status -> status.phase().compareTo(ReplicaStatus.Phase.FOLLOWER) >= 0);
        assertThat(cluster.measureLatency(Duration.ofSeconds(2), 0.9)).isLessThan(Duration.ofMillis(100));
    }

    private void restartMachine(int nodeId, Disk disk, SimulatedMachine.StorageImage image) {
        SimulatedMachine<RaftCluster.Node> machine = getMachine(nodeId);
        switch (disk) {
            case CURRENT -> machine.cutPower();
            case ROLLED_BACK -> machine.restoreStorage(image);
            case EMPTY -> machine.wipeStorage();
        }
        machine.start();
    }

    private ReplicaStatus getStatus(int nodeId) {
        return cluster.nodes.getNode(nodeId).groups().listReplicaStatuses().stream()
                .filter(status -> status.groupId() == GROUP_ID)
                .findFirst()
                .orElseThrow();
    }

    private SimulatedMachine<RaftCluster.Node> getMachine(int nodeId) {
        return cluster.nodes.getMachine(nodeId);
    }

    private void verifyNoLoss() {
        cluster.verifyReplicas();
        assertThat(cluster.listStates(GROUP_ID)).noneMatch(SequenceStateMachine::hasPossibleLoss);
    }

    private void advanceSeconds(int seconds) {
        cluster.simulation.advanceTime(Duration.ofSeconds(seconds));
    }
}
