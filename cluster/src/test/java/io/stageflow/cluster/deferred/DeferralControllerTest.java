package io.stageflow.cluster.deferred;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.stageflow.control.ControlSettings;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeferralControllerTest {
    private static final int OUTPUTS_PER_TICK = 200;
    private final DeferralController controller = new DeferralController();
    private long deferredCount;
    private long excessCount;
    private long nowNanos;
    private double refusedPriority = 1;

    DeferralControllerTest() {
        IntStream.range(0, 200).forEach(_ -> controller.recordCost(1000, 1000 * 500_000L));
    }

    @Test
    void holdsTheBacklogWhenContentionChangesTheMeasuredCost() {
        runOverload(400, 500_000, true);
        long cappedCount = deferredCount;
        runOverload(200, 5_000_000, true);
        runOverload(200, 50_000, true);
        assertThat(deferredCount)
                .isEqualTo(cappedCount)
                .isCloseTo(ControlSettings.MAX_DEFERRED_WORK_NANOS / 500_000, withinPercentage(1));
        assertThat(controller.getPressure()).isEqualTo(1);
    }

    @Test
    void raisesThePressureAboveOneWhenTheStageFallsBehind() {
        runOverload(400, 500_000, true);
        runOverload((int) (ControlSettings.MAX_DEFERRED_WORK_NANOS / 2e9), 500_000, false);
        assertThat(controller.getPressure()).isBetween(1.4, 1.6);
    }

    @Test
    void defersAgainOnceHalfOfTheBacklogIsGone() {
        runOverload(400, 500_000, true);
        deferredCount = 20_000;
        runOverload(10, 500_000, true);
        assertThat(deferredCount).isEqualTo(30_000);
    }

    @Test
    void samplesTheCostOfAGrowingBacklog() {
        runOverload(15, 500_000, true);
        assertThat(controller.isOverloaded()).isTrue();
        controller.updateState(refusedPriority, new DeferralController.Backlog(17_000, 17_000, 0));
        assertThat(controller.isOverloaded()).isFalse();
        controller.endSample();
        assertThat(controller.isOverloaded()).isTrue();
    }

    @Test
    void pacesTheBacklogUntilOrdinaryRequestsAreRefused() {
        refusedPriority = 0.75;
        runOverload(450, 500_000, true);
        assertThat(deferredCount).as("half of the cap").isBetween(38_000L, 46_000L);
        refusedPriority = 1;
        runOverload(60, 500_000, true);
        assertThat(deferredCount).isGreaterThan(79_000);
    }

    private void runOverload(int seconds, long costNanos, boolean isProcessing) {
        for (int tick = 0; tick < 5 * seconds; tick++) {
            nowNanos += 200_000_000;
            controller.advanceTime(nowNanos, nowNanos);
            long totalCount = deferredCount + excessCount;
            controller.updateState(
                    refusedPriority, new DeferralController.Backlog(totalCount, totalCount, excessCount));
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
