package io.stageflow.control.admission;

import static io.stageflow.control.ControlSettings.INITIAL_WINDOW_SIZE;
import static io.stageflow.control.ControlSettings.LOAD_TICK_NANOS;
import static io.stageflow.control.ControlSettings.TARGET_LATENCY_NANOS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.stageflow.control.load.NodeLoad;
import java.util.ArrayDeque;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionControllerTest {
    /** A starved node must close within a third of the 30 s in which its requests are due. */
    private static final long MAX_CLOSING_NANOS = 10_000_000_000L;

    private static final long STORE_NANOS = 40_000_000;

    private final AdmissionController controller = new AdmissionController();
    private final ArrayDeque<Long> admissionNanos = new ArrayDeque<>();
    private long nowNanos;
    private long maxLatencyNanos;

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 20})
    void findsTheWindowOfAnyCapacity(int capacityPerMilli) {
        runQueue(capacityPerMilli, 1);
        int expectedSize = (int) (capacityPerMilli * controller.getTargetLatencyNanos() / 1_000_000);
        assertThat(controller.getWindowSize()).isCloseTo(expectedSize, withinPercentage(10));
        assertThat(controller.getTargetLatencyNanos())
                .isBetween(1.0 * TARGET_LATENCY_NANOS, 1.5 * TARGET_LATENCY_NANOS);
        assertThat(controller.isOverloaded()).isTrue();
        runQueue(capacityPerMilli);
        assertThat(controller.computeCutoff(0)).isZero();
    }

    @Test
    void givesAPriorityNothingWhileAHigherOneIsRefused() {
        runQueue(1, 1, 1.25);
        assertThat(runQueue(1, 1, 1.25)).isZero();
    }

    @Test
    void closesWhileTheEventLoopStaysLateWithoutRequests() {
        NodeLoad starved = new NodeLoad(100_000_000, 0, 0, 0, 0, 0, true, 0);
        IntStream.range(0, 400).forEach(_ -> controller.endTick(starved, 0, 0, 0));
        assertThat(controller.computeCutoff(0)).as("without overload").isZero();
        assertThat(controller.getWindowSize()).isEqualTo(INITIAL_WINDOW_SIZE);
        runQueue(1, 1);
        LongStream.range(0, MAX_CLOSING_NANOS / LOAD_TICK_NANOS).forEach(_ -> controller.endTick(starved, 0, 0, 0));
        assertThat(controller.computeCutoff(0)).isGreaterThan(AdmissionController.MAX_PRIORITY);
    }

    @Test
    void followsTenfoldCapacityStepsInBothDirections() {
        for (double capacityPerMilli : new double[] {20, 2, 0.2, 2, 20}) {
            measureUtilization(2500, capacityPerMilli);
            for (int second = 0; second < 30; second++) {
                assertThat(measureUtilization(1000, capacityPerMilli))
                        .as("utilization at capacityPerMilli=%s second=%d", capacityPerMilli, second)
                        .isGreaterThan(0.95);
                assertThat(maxLatencyNanos)
                        .as("latency at capacityPerMilli=%s second=%d", capacityPerMilli, second)
                        .isLessThan(300_000_000);
            }
        }
    }

    /** Offers unlimited demand to a server behind a fixed delay, and returns the used share of its capacity. */
    private double measureUtilization(int durationMillis, double capacityPerMilli) {
        int completedCount = 0;
        double credit = 0;
        maxLatencyNanos = 0;
        for (int millis = 0; millis < durationMillis; millis++) {
            nowNanos += 1_000_000;
            credit = credit % 1 + capacityPerMilli;
            while (credit >= 1 && !admissionNanos.isEmpty() && nowNanos - admissionNanos.element() >= STORE_NANOS) {
                long latencyNanos = nowNanos - admissionNanos.remove();
                controller.recordCompletion(STORE_NANOS, latencyNanos);
                maxLatencyNanos = Math.max(maxLatencyNanos, latencyNanos);
                completedCount++;
                credit--;
            }
            while (controller.admitPriority(1, admissionNanos.size())) {
                admissionNanos.add(nowNanos);
            }
            if (nowNanos % LOAD_TICK_NANOS == 0) {
                controller.endTick(NodeLoad.IDLE, admissionNanos.size(), 0, 0);
            }
        }
        return completedCount / (capacityPerMilli * durationMillis);
    }

    /**
     * Runs a FIFO queue for 20 s with unlimited demand at each of {@code priorities}, and returns the admissions of the
     * first.
     */
    private int runQueue(int capacityPerMilli, double... priorities) {
        int admittedCount = 0;
        for (int millis = 1; millis <= 20_000; millis++) {
            for (int index = 0; index < priorities.length; index++) {
                while (controller.admitPriority(priorities[index], admissionNanos.size())) {
                    admissionNanos.add(nowNanos);
                    admittedCount += index == 0 ? 1 : 0;
                }
            }
            nowNanos += 1_000_000;
            if (millis % 50 == 0) {
                long delayNanos = 1_000_000L * admissionNanos.size() / capacityPerMilli;
                controller.endTick(new NodeLoad(0, 0, delayNanos, 0, 0, 0, false, 0), admissionNanos.size(), 0, 0);
            }
            for (int count = 0; count < capacityPerMilli && !admissionNanos.isEmpty(); count++) {
                controller.recordCompletion(0, nowNanos - admissionNanos.remove());
            }
        }
        return admittedCount;
    }
}
