package io.stageflow.simulation.keyed;

import static io.stageflow.simulation.SimulatedCluster.INTEGER_CODEC;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.KeyedView;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.testsupport.ExpectedFailure;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A keyed stage learns that its partition has lost confirmed commands. */
class LossReportTest {
    private record Report(int balance, long lossNumber, long lossEpochSeconds) {}

    private static final class ReportingStage extends LedgerStage {
        @Override
        public byte[] runQuery(KeyedView state, byte[] query) {
            return ByteBuffer.allocate(Integer.BYTES + 2 * Long.BYTES)
                    .putInt(state.findValue("balance", INTEGER_CODEC).orElse(0))
                    .putLong(state.getLossNumber())
                    .putLong(state.getLossEpochSeconds())
                    .array();
        }
    }

    private final LedgerCluster cluster =
            new LedgerCluster(new ReportingStage(), new ReportingStage(), new ReportingStage());
    private List<SimulatedMachine.StorageImage> images;

    @BeforeEach
    void takeSnapshots() {
        cluster.sendAmounts(1);
        images = cluster.machines.listMachines().stream()
                .map(SimulatedMachine::snapshotStorage)
                .toList();
    }

    @Test
    void twoDeclaredRestoresOfOneSnapshotHaveDifferentTimes() {
        Report first = declareRestore();
        Report second = declareRestore();

        assertThat(List.of(first.lossNumber(), second.lossNumber())).containsOnly(1L);
        assertThat(second.lossEpochSeconds() - first.lossEpochSeconds()).isBetween(1L, 59L);
    }

    @Test
    void reportsTwoEmptyDisks() {
        executeCommandWithoutNode0();
        List.of(1, 2).forEach(nodeId -> cluster.machines.getMachine(nodeId).wipeStorage());

        assertCommandIsKeptOrLossIsReported();
    }

    @Test
    @ExpectedFailure(issue = "KB20", message = "the confirmed command or a loss number")
    void reportsOneEmptyDiskAndOneRollback() {
        executeCommandWithoutNode0();
        cluster.machines.getMachine(1).wipeStorage();
        rollBackDisks(2);

        assertCommandIsKeptOrLossIsReported();
    }

    @Test
    @ExpectedFailure(issue = "KB20", message = "the confirmed command or a loss number")
    void reportsTwoRollbacks() {
        executeCommandWithoutNode0();
        rollBackDisks(1, 2);

        assertCommandIsKeptOrLossIsReported();
    }

    @Test
    void reportsTwoRollbacksThatTheThirdMemberHasWitnessed() {
        cluster.machines.getMachine(0).setDiskStalled(true);
        cluster.simulation.advanceTime(Duration.ofSeconds(10));
        executeCommand();
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
        rollBackDisks(1, 2);
        cluster.machines.getMachine(0).setDiskStalled(false);

        assertCommandIsKeptOrLossIsReported();
    }

    @Test
    @ExpectedFailure(issue = "KB20", message = "the confirmed command or a loss number")
    void reportsARollbackOfAllDisks() {
        executeCommand();
        rollBackDisks(0, 1, 2);

        assertCommandIsKeptOrLossIsReported();
    }

    private void executeCommandWithoutNode0() {
        cluster.machines.getMachine(0).kill();
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
        executeCommand();
    }

    private void executeCommand() {
        cluster.runCall(node -> node.getKeyedClient().executeCommand(LedgerCluster.KEY, INTEGER_CODEC.encode(1)));
    }

    private void rollBackDisks(int... nodeIds) {
        for (int nodeId : nodeIds) {
            cluster.machines.getMachine(nodeId).restoreStorage(images.get(nodeId));
        }
    }

    private Report declareRestore() {
        rollBackDisks(0, 1, 2);
        cluster.machines.startNodes();
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
        cluster.simulation.awaitResult(
                cluster.machines.getNode(2).getKeyedClient().declareRestore(cluster.partitionId));
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
        return readReport();
    }

    private void assertCommandIsKeptOrLossIsReported() {
        cluster.machines.startNodes();
        cluster.simulation.advanceTime(Duration.ofSeconds(30));
        assertThat(readReport())
                .matches(
                        report -> report.balance() == 2 || report.lossNumber() > 0,
                        "the confirmed command or a loss number");
    }

    private Report readReport() {
        ByteBuffer result = ByteBuffer.wrap(
                cluster.runCall(node -> node.getKeyedClient().runQuery(LedgerCluster.KEY, new byte[0])));
        return new Report(result.getInt(), result.getLong(), result.getLong());
    }
}
