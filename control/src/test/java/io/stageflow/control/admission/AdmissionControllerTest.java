package io.stageflow.control.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

class AdmissionControllerTest {
    private static final Duration TARGET_DELAY = Duration.ofMillis(200);

    private final AdmissionController controller = new AdmissionController(0, TARGET_DELAY);
    private final ArrayDeque<Long> admissionMillis = new ArrayDeque<>();
    private long nowMillis;
    private long maxLatencyMillis;
    /** The load up to which the clients are admitted. */
    private double maxLoad = 1;

    /** Offers unlimited load to a server behind a fixed delay, and returns the share of its capacity that was used. */
    private double runOverload(int durationMillis, double capacityPerMilli, int fixedDelayMillis) {
        int completedCount = 0;
        double credit = 0;
        maxLatencyMillis = 0;
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
            credit = credit % 1 + capacityPerMilli;
            while (credit >= 1
                    && !admissionMillis.isEmpty()
                    && nowMillis - admissionMillis.element() >= fixedDelayMillis) {
                long latencyMillis = nowMillis - admissionMillis.remove();
                controller.recordCompletion(latencyMillis * 1_000_000, admissionMillis.size());
                maxLatencyMillis = Math.max(maxLatencyMillis, latencyMillis);
                completedCount++;
                credit--;
            }
            while (admissionMillis.size() < maxLoad * controller.getWindowSize()) {
                admissionMillis.add(nowMillis);
            }
            if (nowMillis % 50 == 49) {
                controller.updateWindow(nowMillis * 1_000_000, admissionMillis.size(), 0, 0, 0);
            }
        }
        return completedCount / (capacityPerMilli * durationMillis);
    }

    @Test
    void followsTenfoldCapacityStepsInBothDirections() {
        for (double capacityPerMilli : new double[] {20, 2, 0.2, 2, 20}) {
            runOverload(2500, capacityPerMilli, 40);
            for (int second = 0; second < 30; second++) {
                assertThat(runOverload(1000, capacityPerMilli, 40)).isGreaterThan(0.95);
                assertThat(maxLatencyMillis).isLessThan(300);
            }
        }
    }

    @Test
    void ignoresOneSlowRequestInAnEmptyWindow() {
        for (int inFlightCount = 0; inFlightCount < 1000; inFlightCount += 100) {
            controller.recordCompletion(800_000_000, inFlightCount);
        }
        controller.updateWindow(10_000_000_000L, 0, 0, 0, 0);
        assertThat(controller.getTargetDelayNanos()).isEqualTo(TARGET_DELAY.toNanos());
    }

    @Test
    void restoresTheWindowAfterAStallForClientsThatDoNotFillIt() {
        maxLoad = 0.75;
        runOverload(5000, 2, 40);
        runOverload(1000, 0.1, 130);
        runOverload(1500, 2, 130);
        assertThat(runOverload(1000, 2, 130)).isGreaterThan(0.95);
    }

    @Test
    void learnsADelayThatAFewRequestsAvoid() {
        maxLoad = 0.75;
        double usedShare = 0;
        for (int second = 0; second < 75; second++) {
            controller.recordCompletion(50_000_000, admissionMillis.size());
            double share = runOverload(1000, 1, 300);
            usedShare += second < 15 ? 0 : share / 60;
        }
        assertThat(usedShare).isGreaterThan(0.9);
    }

    @Test
    void forgetsADelayThatEndsUnderOverload() {
        runOverload(30_000, 2, 400);
        runOverload(50_000, 2, 40);
        assertThat(runOverload(1000, 2, 40)).isGreaterThan(0.95);
        assertThat(maxLatencyMillis).isLessThan(300);
    }

    @Test
    void ignoresTheOnsetOfASurge() {
        for (long nowNanos = 0; nowNanos < 12_000_000_000L; nowNanos += 5_000_000) {
            controller.recordCompletion(nowNanos < 10_000_000_000L ? 50_000_000 : 500_000_000, 10);
            controller.updateWindow(nowNanos, 10, 0, 0, 50_000);
        }
        assertThat(controller.getTargetDelayNanos()).isEqualTo(TARGET_DELAY.toNanos());
    }

    @Test
    void learnsFixedDelayAboveTarget() {
        runOverload(30_000, 2, 400);
        assertThat(runOverload(10_000, 2, 400)).isGreaterThan(0.95);
        assertThat(maxLatencyMillis).isLessThan(1300);
    }
}
