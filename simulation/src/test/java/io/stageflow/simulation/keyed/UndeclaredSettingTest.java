package io.stageflow.simulation.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.KeyedView;
import io.stageflow.testsupport.ExpectedFailure;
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
    @ExpectedFailure(issue = "KB12", message = "state mismatches after the restart")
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
    }
}
