package io.stageflow.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IdleCostTest {
    @Test
    void steadyDriftIsNotChargedToTheSessions() {
        assertThat(IdleCost.subtractBaselines(new double[] {90, 81, 70, 61, 50, 41, 30}))
                .containsExactly(1, 1, 1);
    }

    @Test
    void burstAfterTheLoadChangesOnlyTheFirstRound() {
        assertThat(IdleCost.subtractBaselines(new double[] {90, 41, 30, 31, 30, 31, 30}))
                .containsExactly(-19, 1, 1);
    }
}
