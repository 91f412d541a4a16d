package io.stageflow.simulation.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.KeyedView;
import io.stageflow.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import org.junit.jupiter.api.Test;

class UndeclaredSettingTest {
    /** Its results depend on {@code fee}, which {@code describeParameters} omits. */
    private static final class FeeStage extends LedgerStage {
        private final int fee;

        FeeStage(int fee) {
            this.fee = fee;
        }

        @Override
        int computeBalance(KeyedView state, int balance, int amount) {
            return balance + amount - fee;
        }
    }

    @Test
    void changedSettingCausesNoDivergence() {
        LedgerCluster cluster = new LedgerCluster(new FeeStage(0), new FeeStage(0), new FeeStage(0));
        cluster.sendAmounts(900);
        cluster.restartNode(0, new FeeStage(0));
        assertThat(cluster.readBalances()).containsExactly(900, 900, 900);

        cluster.restartNode(0, new FeeStage(1));
        cluster.sendAmounts(10);

        assertThat(cluster.machines.listRunningNodes().stream().flatMap(node -> node.listStateMismatches().stream()))
                .as("state mismatches after the restart")
                .isEmpty();
        assertThat(cluster.haltCauses).singleElement().asString().contains("values of its fields");

        cluster.restartNode(0, new FeeStage(0));
        assertThat(cluster.readBalances()).containsExactly(910, 910, 910);
    }

    @Test
    void fieldThatDiffersBetweenNodesPreventsNoStart() {
        LedgerCluster cluster = new LedgerCluster(new LabeledStage("a"), new LabeledStage("b"), new LabeledStage("c"));
        cluster.restartNode(0, new LabeledStage("d"));
        cluster.sendAmounts(10);

        assertThat(cluster.readBalances()).containsExactly(10, 10, 10);
    }

    @Test
    void replicaWithAChangedSettingBehindAnInterfaceIsOutvoted() {
        LedgerCluster cluster = new LedgerCluster(createStage(() -> 0), createStage(() -> 0), createStage(() -> 0));
        cluster.restartNode(0, createStage(() -> 1));
        cluster.sendAmounts(10);
        cluster.simulation.advanceTime(Duration.ofSeconds(10));

        assertThat(cluster.machines.listRunningNodes().stream().flatMap(node -> node.listStateMismatches().stream()))
                .as("state mismatches after the restart")
                .isEmpty();
        assertThat(cluster.readBalances()).containsExactly(10, 10, 10);

        cluster.sendAmounts(10);
        assertThat(cluster.readBalances()).containsExactly(20, 20, 20);
    }

    @Test
    @ExpectedFailure(issue = "KB12", message = "balances that clients read before the replica is outvoted")
    void replicaWithAChangedSettingBehindAnInterfaceGivesNoWrongAnswer() {
        List<Integer> balances = new ArrayList<>();
        for (int changedNodeId = 0; changedNodeId < 3; changedNodeId++) {
            int[] fees = new int[3];
            LedgerCluster cluster = new LedgerCluster(
                    createStage(() -> fees[0]), createStage(() -> fees[1]), createStage(() -> fees[2]));
            fees[changedNodeId] = 1;
            balances.add(cluster.addAmountAndReadBalance(10));
        }

        assertThat(balances)
                .as("balances that clients read before the replica is outvoted")
                .containsOnly(10);
    }

    private static LedgerStage createStage(IntSupplier fee) {
        return new LedgerStage() {
            @Override
            int computeBalance(KeyedView state, int balance, int amount) {
                return balance + amount - fee.getAsInt();
            }
        };
    }

    /** Its results do not depend on {@code label}. */
    private static final class LabeledStage extends LedgerStage {
        private final String label;

        LabeledStage(String label) {
            this.label = label;
        }

        @Override
        public String toString() {
            return label;
        }
    }
}
