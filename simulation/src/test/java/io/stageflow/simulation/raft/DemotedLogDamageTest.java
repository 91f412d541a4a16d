package io.stageflow.simulation.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.DiskFile;
import io.stageflow.simulation.SimulatedMachine;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The double losses of {@link RaftLogDamageTest}, after nodes 0 and 1 have demoted node 2. */
class DemotedLogDamageTest {
    private static final String FIRST_SEGMENT_PATH = "raft/00000001.wal";

    private final RaftCluster cluster = new RaftCluster(1, 3, _ -> {});
    private final SimulatedMachine<RaftCluster.Node> damagedMachine = cluster.nodes.getMachine(0);
    private final SimulatedMachine<RaftCluster.Node> rolledBackMachine = cluster.nodes.getMachine(1);

    @ParameterizedTest(name = "isTruncated={0} isImageDemoted={1}")
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void damageOnOneVoterAndARollbackOfTheOtherIsReported(boolean isTruncated, boolean isImageDemoted)
            throws IOException {
        cluster.waitUntilHealthy();
        SimulatedMachine.StorageImage earlyImage = rolledBackMachine.snapshotStorage();
        cluster.nodes.getNetwork().setNodeIsolated(2, true);
        advanceSeconds(15);
        assertThat(damagedMachine.getNode().groups().listDemotedNodeIds()).containsExactly(2);
        SimulatedMachine.StorageImage image = isImageDemoted ? rolledBackMachine.snapshotStorage() : earlyImage;
        DiskFile segment = damagedMachine.getDisk().openFile(FIRST_SEGMENT_PATH);
        long sharedSizeBytes = segment.getSizeBytes();
        cluster.startLoad(Duration.ofMillis(20), 1_000);
        advanceSeconds(2);
        cluster.stopLoad();

        if (isTruncated) {
            segment.truncate(sharedSizeBytes);
            segment.sync();
        }
        for (long offset = sharedSizeBytes; offset < segment.getSizeBytes(); offset += 500) {
            damagedMachine.getDisk().flipBit(FIRST_SEGMENT_PATH, offset);
        }
        damagedMachine.cutPower();
        rolledBackMachine.restoreStorage(image);
        // The two voters resume without node 2.
        cluster.nodes.startNodes();
        advanceSeconds(5);
        cluster.nodes.getNetwork().clearFaults();
        cluster.waitUntilHealthy();
        advanceSeconds(1);

        assertThat(cluster.listStates(0)).allMatch(SequenceStateMachine::hasPossibleLoss);
    }

    private void advanceSeconds(int seconds) {
        cluster.simulation.advanceTime(Duration.ofSeconds(seconds));
    }
}
