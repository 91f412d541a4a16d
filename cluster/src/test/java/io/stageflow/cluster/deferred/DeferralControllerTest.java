package io.stageflow.cluster.deferred;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DeferralControllerTest {
    private static final long TICK_NANOS = 200_000_000;
    private final DeferralController controller = new DeferralController();
    private long backlogCount;

    @Test
    void holdsTheBacklogWhenContentionRaisesTheMeasuredCost() {
        runOverload(400, 500_000, true);
        long settledCount = backlogCount;
        runOverload(200, 5_000_000, true);
        assertThat(settledCount).isBetween(95_000L, 100_000L);
        assertThat(backlogCount).isBetween(settledCount - 100, settledCount + 100);
        assertThat(controller.getPressure()).isBetween(1.0, 1.01);
    }

    @Test
    void raisesThePressureAboveOneWhenTheBudgetIsNotSpent() {
        runOverload(400, 500_000, true);
        runOverload(60, 500_000, false);
        assertThat(controller.getPressure()).isBetween(1.4, 1.6);
    }

    /** Emits 1,000 outputs per second. */
    private void runOverload(int seconds, long costNanos, boolean isProcessing) {
        for (int tick = 0; tick < 5 * seconds; tick++) {
            backlogCount += 200;
            controller.updateState(TICK_NANOS, 1, backlogCount, 200);
            while (isProcessing && backlogCount > 0 && controller.canStartRange()) {
                controller.chargeBudget(controller.getUrgency(), RangeScheduler.MIN_RANGE_LENGTH);
                controller.recordCost(RangeScheduler.MIN_RANGE_LENGTH, RangeScheduler.MIN_RANGE_LENGTH * costNanos);
                backlogCount -= RangeScheduler.MIN_RANGE_LENGTH;
            }
        }
    }
}
