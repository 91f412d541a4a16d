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
    @ExpectedFailure(issue = "TH1", message = "balances after the delayed command arrived")
    void commandThatTimedOutOverwritesNoLaterCommand() {
        List<Integer> memberIds = SimulatedCluster.createMap(3)
                .getGroupCopyset(cluster.partitionId)
                .nodeIds();
        int leaderId = memberIds.get(cluster.partitionId % 3);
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

    private CompletableFuture<byte[]> assignBalance(int nodeId, int balance) {
        return cluster.machines
                .getNode(nodeId)
                .getKeyedClient()
                .executeCommand(LedgerCluster.KEY, INTEGER_CODEC.encode(balance));
    }
}
