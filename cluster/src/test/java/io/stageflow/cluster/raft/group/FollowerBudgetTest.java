package io.stageflow.cluster.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FollowerBudgetTest {
    private static final long TICK_NANOS = RaftContext.TICK_INTERVAL.toNanos();

    private final FollowerBudget budget = new FollowerBudget();

    @Test
    void lateTicksAloneCauseNoThrottle() {
        runTicks(20, 4 * TICK_NANOS, /* isNodeSlow= */ false);

        assertThat(budget.getLimits().getBytesPerSecond()).isZero();
    }

    @Test
    void throttleOutlastsTheDelayAndTheSlowness() {
        runTicks(20, 4 * TICK_NANOS, /* isNodeSlow= */ true);
        runTicks(250, TICK_NANOS, /* isNodeSlow= */ false);
        assertThat(budget.getLimits().getBytesPerSecond()).isPositive();

        runTicks(60, TICK_NANOS, /* isNodeSlow= */ false);
        assertThat(budget.getLimits().getBytesPerSecond()).isZero();
    }

    private void runTicks(int tickCount, long tickNanos, boolean isNodeSlow) {
        for (int index = 0; index < tickCount; index++) {
            budget.recordMessages(1_000, 10_000_000);
            budget.onTick(tickNanos, tickNanos - TICK_NANOS, isNodeSlow, 10);
        }
    }
}
