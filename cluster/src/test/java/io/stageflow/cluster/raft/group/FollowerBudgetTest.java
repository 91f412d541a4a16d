package io.stageflow.cluster.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FollowerBudgetTest {
    private static final long TICK_NANOS = RaftContext.TICK_INTERVAL.toNanos();

    private final FollowerBudget budget = new FollowerBudget();

    @Test
    void lateTicksAloneAreNoStarvation() {
        runTicks(20, 4 * TICK_NANOS, /* isNodeSlow= */ false);

        assertThat(budget.isStarved()).isFalse();
    }

    @Test
    void starvationOutlastsTheDelayAndTheThrottleOutlastsStarvation() {
        runTicks(20, 4 * TICK_NANOS, /* isNodeSlow= */ true);
        runTicks(40, TICK_NANOS, /* isNodeSlow= */ true);
        assertThat(budget.isStarved()).isTrue();

        runTicks(30, TICK_NANOS, /* isNodeSlow= */ true);
        assertThat(budget.isStarved()).isFalse();
        assertThat(budget.isCongested()).isTrue();
    }

    private void runTicks(int tickCount, long tickNanos, boolean isNodeSlow) {
        for (int index = 0; index < tickCount; index++) {
            budget.recordMessages(1_000, 10_000_000);
            budget.onTick(tickNanos, isNodeSlow, 10);
        }
    }
}
