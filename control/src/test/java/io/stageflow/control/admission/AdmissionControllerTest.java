package io.stageflow.control.admission;

import static io.stageflow.control.ControlSettings.INITIAL_WINDOW_SIZE;
import static io.stageflow.control.ControlSettings.TARGET_LATENCY_NANOS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.stageflow.control.load.NodeLoad;
import java.util.ArrayDeque;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionControllerTest {
    private final AdmissionController controller = new AdmissionController();
    private final ArrayDeque<Long> admissionNanos = new ArrayDeque<>();
    private long nowNanos;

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
        NodeLoad starved = new NodeLoad(100_000_000, 0, 0, 0, 0, 0, true);
        IntStream.range(0, 400).forEach(_ -> controller.endTick(starved, 0, 0, 0));
        assertThat(controller.computeCutoff(0)).as("without overload").isZero();
        assertThat(controller.getWindowSize()).isEqualTo(INITIAL_WINDOW_SIZE);
        runQueue(1, 1);
        IntStream.range(0, 400).forEach(_ -> controller.endTick(starved, 0, 0, 0));
        assertThat(controller.computeCutoff(0)).isGreaterThan(AdmissionController.MAX_PRIORITY);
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
                controller.endTick(new NodeLoad(0, 0, delayNanos, 0, 0, 0, false), admissionNanos.size(), 0, 0);
            }
            for (int count = 0; count < capacityPerMilli && !admissionNanos.isEmpty(); count++) {
                controller.recordCompletion(0, nowNanos - admissionNanos.remove());
            }
        }
        return admittedCount;
    }
}
