package io.stageflow.simulation.keyed;

import static io.stageflow.simulation.SimulatedCluster.INTEGER_CODEC;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.KeyedView;
import io.stageflow.simulation.SimulatedCluster;
import io.stageflow.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The effect of a confirmed command stays. */
class CommandDurabilityTest {
    /** Each item or command replaces the balance. */
    private static final class AssigningStage extends LedgerStage {
        @Override
        int computeBalance(KeyedView state, int balance, int amount) {
            return amount;
        }
    }

    private final LedgerCluster cluster =
            new LedgerCluster(new AssigningStage(), new AssigningStage(), new AssigningStage());

    @Test
    void commandThatTimedOutOverwritesNoLaterCommand() {
        int leaderId = findLeaderId();
        int senderId = (leaderId + 1) % 3;
        cluster.machines.getNetwork().setLinkDelay(senderId, leaderId, Duration.ofSeconds(16));
        cluster.simulation.awaitResult(assignBalance(senderId, 1).exceptionally(_ -> new byte[0]));
        cluster.simulation.awaitResult(assignBalance(leaderId, 2));
        assertThat(cluster.readBalances().get(leaderId)).isEqualTo(2);

        cluster.simulation.advanceTime(Duration.ofSeconds(20));
        cluster.machines.getNetwork().clearFaults();
        cluster.simulation.advanceTime(Duration.ofSeconds(20));

        assertThat(cluster.readBalances())
                .as("balances after the delayed command arrived")
                .containsExactly(2, 2, 2);
    }

    @Test
    void commandWithAValidClockSampleExpiresDespiteWallClockSteps() {
        int leaderId = findLeaderId();
        int senderId = (leaderId + 1) % 3;
        cluster.simulation.awaitResult(assignBalance(senderId, 0));
        for (int targetId : List.of(leaderId, (leaderId + 2) % 3)) {
            cluster.machines.getNetwork().setLinkDelay(senderId, targetId, Duration.ofSeconds(11));
        }
        cluster.machines.getMachine(leaderId).shiftWallClock(Duration.ofHours(-1));
        CompletableFuture<byte[]> delayedCommand = assignBalance(senderId, 1);
        cluster.simulation.awaitResult(delayedCommand.exceptionally(_ -> new byte[0]));
        assertThat(delayedCommand).isCompletedExceptionally();
        cluster.simulation.awaitResult(assignBalance(leaderId, 2));

        cluster.simulation.advanceTime(Duration.ofSeconds(20));

        assertThat(cluster.simulation.awaitResult(queryBalance(leaderId))).isEqualTo(INTEGER_CODEC.encode(2));
    }

    @Test
    void queryAfterATimeoutWaitsForTheUncommittedCommand() {
        int leaderId = findLeaderId();
        cluster.simulation.awaitResult(assignBalance(leaderId, 0));
        int senderId = (leaderId + 1) % 3;
        cluster.simulation.awaitResult(queryBalance(senderId));
        for (int targetId : List.of(leaderId, (leaderId + 2) % 3)) {
            cluster.machines.getNetwork().setLinkDelay(senderId, targetId, Duration.ofMillis(8950));
        }
        CompletableFuture<byte[]> command = assignBalance(senderId, 1);
        cluster.simulation.advanceTime(Duration.ofMillis(8900));
        cluster.machines.listMachines().forEach(machine -> machine.setDiskStalled(true));
        cluster.simulation.awaitResult(command.exceptionally(_ -> new byte[0]));
        assertThat(command).isCompletedExceptionally();

        CompletableFuture<byte[]> firstBalance = queryBalance(leaderId);
        cluster.simulation.advanceTime(Duration.ofMillis(50));
        cluster.machines.listMachines().forEach(machine -> machine.setDiskStalled(false));
        cluster.simulation.advanceTime(Duration.ofSeconds(10));

        assertThat(cluster.simulation.awaitResult(firstBalance))
                .isEqualTo(cluster.simulation.awaitResult(queryBalance(leaderId)));
    }

    @Test
    @ExpectedFailure(issue = "KB21", message = "balances after two disk losses")
    void confirmedCommandSurvivesTwoDiskLosses() {
        cluster.sendAmounts(1);
        cluster.machines.getNetwork().setNodeIsolated(0, true);
        cluster.simulation.advanceTime(Duration.ofSeconds(5));
        cluster.simulation.awaitResult(assignBalance(2, 2));

        List.of(1, 2).forEach(nodeId -> cluster.machines.getMachine(nodeId).wipeStorage());
        cluster.machines.getNetwork().clearFaults();
        cluster.machines.startNodes();
        cluster.simulation.advanceTime(Duration.ofMinutes(1));

        assertThat(cluster.machines.listRunningNodes())
                .allMatch(node -> node.listProblems().isEmpty());
        assertThat(cluster.readBalances()).as("balances after two disk losses").containsExactly(2, 2, 2);
    }

    private int findLeaderId() {
        return SimulatedCluster.createMap(3)
                .getGroupCopyset(cluster.partitionId)
                .nodeIds()
                .get(cluster.partitionId % 3);
    }

    private CompletableFuture<byte[]> queryBalance(int nodeId) {
        return cluster.machines.getNode(nodeId).getKeyedClient().runQuery(LedgerCluster.KEY, new byte[0]);
    }

    private CompletableFuture<byte[]> assignBalance(int nodeId, int balance) {
        return cluster.machines
                .getNode(nodeId)
                .getKeyedClient()
                .executeCommand(LedgerCluster.KEY, INTEGER_CODEC.encode(balance));
    }
}
