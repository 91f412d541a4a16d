package io.stageflow.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kills real node processes under load and checks the history. */
class KilledNodesIT {
    @ParameterizedTest
    @ValueSource(strings = {"kill-one", "kill-all"})
    void deliversEveryAcceptedMessageOnce(String scenario) {
        assertThat(BenchMain.runCommand(scenario, "--nodes", "3", "--duration", "16s"))
                .isZero();
    }

    @Test
    void keepsEveryPromiseThroughPausesAndDamagedDisks() {
        assertThat(BenchMain.runCommand("faults", "--nodes", "3", "--duration", "2s", "--rate", "60"))
                .isZero();
    }
}
