package io.stageflow.simulation.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.DiskFile;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.simulation.SimulatedMachine;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group reports a lost majority after two losses, and never after one. */
class SingleLossTest {
    private static final int GROUP_ID = 0;

    private final RaftCluster cluster =
            new RaftCluster(1, 3, machine -> machine.setErasurePeriod(Duration.ofSeconds(12)));
    private final SimulatedMachine<RaftCluster.Node> leader;
    private final SimulatedMachine<RaftCluster.Node> follower;
    private final SimulatedMachine<RaftCluster.Node> otherFollower;

    SingleLossTest() {
        cluster.waitUntilHealthy();
        cluster.startLoad(Duration.ofMillis(50), 100);
        // The nodes delete their first log segments, so no log can rebuild a lost store.
        advanceSeconds(10);
        cluster.stopLoad();
        int leaderId = cluster.nodes.getNode(0).groups().getLeaderHint(GROUP_ID);
        leader = cluster.nodes.getMachine(leaderId);
        follower = cluster.nodes.getMachine((leaderId + 1) % 3);
        otherFollower = cluster.nodes.getMachine((leaderId + 2) % 3);
    }

    @Test
    void lostStoreOfALeaderWithAnUncommittedEntryIsNoLoss() {
        appendUncommittedEntry();
        leader.replaceKeyValueStore(null);
        restartCluster();

        assertThat(listStates()).noneMatch(SequenceStateMachine::hasPossibleLoss);
    }

    @Test
    void damagedUncommittedRecordOfALeaderIsNoLoss() throws IOException {
        appendUncommittedEntry();
        for (String path : leader.getDisk().listPaths()) {
            if (path.endsWith(".wal")) {
                DiskFile segment = leader.getDisk().openFile(path);
                segment.truncate(0);
                segment.sync();
            }
        }
        leader.cutPower();
        restartCluster();

        assertThat(listStates()).noneMatch(SequenceStateMachine::hasPossibleLoss);
    }

    @Test
    void lostDiskWhoseUncommittedEntryAProbeHasSeenIsNoLostMajority() {
        appendUncommittedEntry();
        // One follower completes its probe. The leader's node cannot, so it replicates nothing.
        leader.kill();
        cluster.nodes.getNetwork().setLinkBlocked(otherFollower.getNodeId(), leader.getNodeId(), true);
        cluster.nodes.startNodes();
        advanceSeconds(3);
        leader.wipeStorage();
        restartCluster();

        assertThat(listStates()).noneMatch(SequenceStateMachine::hasLostMajority);
    }

    /** The same bytes would remain if the leader had committed the entry and its disk had been rolled back. */
    @Test
    void lostStoreOfTheOnlyFollowerThatSyncedAnEntryIsAPossibleLoss() {
        otherFollower.kill();
        leader.setDiskStalled(true);
        submitOperation();
        leader.cutPower();
        advanceSeconds(2);
        follower.replaceKeyValueStore(null);
        restartCluster();

        assertThat(cluster.listStates(GROUP_ID))
                .allMatch(SequenceStateMachine::hasPossibleLoss)
                .noneMatch(SequenceStateMachine::hasLostMajority);
    }

    @Test
    void probeDoesNotCompareAnOldReportWithALaterMark() {
        // The prober gets the leader's report at once, and the follower's after the entry and the loss.
        cluster.nodes.getNetwork().setLinkBlocked(otherFollower.getNodeId(), follower.getNodeId(), true);
        otherFollower.kill();
        otherFollower.start();
        advanceSeconds(1);
        submitOperation();
        advanceSeconds(2);
        follower.replaceKeyValueStore(null);
        leader.kill();
        cluster.nodes.getNetwork().clearFaults();
        follower.start();
        advanceSeconds(5);
        leader.start();
        cluster.verifyReplicas();

        assertThat(listStates()).noneMatch(SequenceStateMachine::hasPossibleLoss);
    }

    @Test
    void lostStoreOfTheLeaderAndRollbackOfItsFollowerAreALostMajority() {
        loseCommittedEntry(leader, follower);
    }

    @Test
    void lostStoreOfAFollowerAndRollbackOfItsLeaderAreALostMajority() {
        loseCommittedEntry(follower, leader);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 300, 600, 1000, 1500, 2000, 3000})
    void twoEmptyDisksAreALostMajorityAfterOneHasCompletedItsProbe(int delayMillis) {
        otherFollower.kill();
        submitOperation();
        advanceSeconds(2);
        leader.wipeStorage();
        follower.wipeStorage();
        // Only the former leader reaches both others, so it completes its probe first.
        cluster.nodes.getNetwork().setLinkBlocked(follower.getNodeId(), otherFollower.getNodeId(), true);
        cluster.nodes.startNodes();
        advanceSeconds(8);
        cluster.nodes.getNetwork().clearFaults();
        cluster.simulation.advanceTime(Duration.ofMillis(delayMillis));
        leader.pause();
        advanceSeconds(10);
        leader.resume();
        cluster.waitUntilHealthy();
        advanceSeconds(1);

        assertThat(cluster.listStates(GROUP_ID)).allMatch(SequenceStateMachine::hasLostMajority);
    }

    private void loseCommittedEntry(
            SimulatedMachine<RaftCluster.Node> damagedMachine, SimulatedMachine<RaftCluster.Node> restoredMachine) {
        SimulatedMachine.StorageImage image = restoredMachine.snapshotStorage();
        otherFollower.kill();
        submitOperation();
        advanceSeconds(2);
        damagedMachine.replaceKeyValueStore(null);
        restoredMachine.restoreStorage(image);
        cluster.nodes.startNodes();
        cluster.waitUntilHealthy();
        advanceSeconds(1);

        assertThat(cluster.listStates(GROUP_ID)).allMatch(SequenceStateMachine::hasLostMajority);
    }

    private void appendUncommittedEntry() {
        follower.kill();
        otherFollower.kill();
        submitOperation();
        advanceSeconds(2);
    }

    private void submitOperation() {
        RaftCluster.Node node = leader.getNode();
        node.environment().getEventLoop().execute(() -> {
            var _ = node.groups()
                    .replicate(
                            GROUP_ID,
                            SequenceStateMachine.encodeNumber(Integer.MAX_VALUE, Long.BYTES),
                            Duration.ofSeconds(1));
        });
        cluster.simulation.advanceTime(Duration.ofMillis(200));
    }

    private void restartCluster() {
        cluster.nodes.listMachines().forEach(SimulatedMachine::kill);
        cluster.nodes.getNetwork().clearFaults();
        cluster.nodes.startNodes();
        cluster.verifyReplicas();
    }

    private List<KeyValueReader> listStates() {
        return IntStream.range(0, cluster.initialMap.getPartitionCount())
                .mapToObj(cluster::listStates)
                .flatMap(List::stream)
                .toList();
    }

    private void advanceSeconds(int seconds) {
        cluster.simulation.advanceTime(Duration.ofSeconds(seconds));
    }
}
