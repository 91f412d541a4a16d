package io.stageflow.cluster.deferred;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DeferralControllerTest {
    private static final long TICK_NANOS = 200_000_000;
    private static final int OUTPUTS_PER_TICK = 200;
    private final DeferralController controller = new DeferralController();
    private long deferredCount;
    private long excessCount;

    @Test
    void holdsTheBacklogWhenContentionChangesTheMeasuredCost() {
        runOverload(200, 500_000, true);
        long cappedCount = deferredCount;
        runOverload(200, 5_000_000, true);
        runOverload(200, 50_000, true);
        assertThat(deferredCount).isEqualTo(cappedCount).isBetween(135_000L, 140_000L);
        assertThat(controller.getPressure()).isEqualTo(1);
    }

    @Test
    void raisesThePressureAboveOneWhenTheStageFallsBehind() {
        runOverload(400, 500_000, true);
        runOverload(12, 500_000, false);
        assertThat(controller.getPressure()).isBetween(1.4, 1.6);
    }

    @Test
    void defersAgainOnceHalfOfTheBacklogIsGone() {
        runOverload(200, 500_000, true);
        deferredCount = 40_000;
        runOverload(10, 500_000, true);
        assertThat(deferredCount).isEqualTo(50_000);
    }

    @Test
    void endsTheOverloadAtTheLoadOfBatchingAlone() {
        runOverload(5, 500_000, true);
        assertThat(controller.isOverloaded()).isTrue();
        for (int tick = 0; tick < 10; tick++) {
            controller.updateState(
                    TICK_NANOS, 0.6, new DeferralController.Backlog(deferredCount, deferredCount, 0), OUTPUTS_PER_TICK);
        }
        assertThat(controller.isOverloaded()).isFalse();
    }

    private void runOverload(int seconds, long costNanos, boolean isProcessing) {
        for (int tick = 0; tick < 5 * seconds; tick++) {
            long totalCount = deferredCount + excessCount;
            controller.updateState(
                    TICK_NANOS,
                    1,
                    new DeferralController.Backlog(totalCount, totalCount, excessCount),
                    OUTPUTS_PER_TICK);
            if (!controller.isAtCap()) {
                deferredCount += OUTPUTS_PER_TICK;
            } else if (isProcessing) {
                controller.recordCost(OUTPUTS_PER_TICK, OUTPUTS_PER_TICK * costNanos);
            } else {
                excessCount += OUTPUTS_PER_TICK;
            }
        }
    }
}
