package io.stageflow.core.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.control.batch.ConcurrencyController;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import org.junit.jupiter.api.Test;

/** A service of unlimited capacity with a mean time of 273 ms, which needs 6 concurrent calls for 20 calls a second. */
class VariableServiceTimeTest {
    @Test
    void keepsConcurrencyWithConstantServiceTimes() {
        assertMinLimit(273, 273);
    }

    @Test
    void keepsConcurrencyIfEveryEleventhCallIsSlow() {
        assertMinLimit(100, 2000);
    }

    private static void assertMinLimit(long usualMillis, long eleventhMillis) {
        ConcurrencyController controller = new ConcurrencyController(1, 1024);
        IntSummaryStatistics limits = new IntSummaryStatistics();
        for (int number = 1; number <= 1200; number++) {
            int limit = controller.getLimit();
            limits.accept(limit);
            Duration serviceTime = Duration.ofMillis(number % 11 == 0 ? eleventhMillis : usualMillis);
            controller.recordCompletion(serviceTime.toNanos(), Math.min(limit, 6), limit < 6);
        }
        // A periodic probe may halve the limit.
        assertThat(limits.getMin()).as("lowest concurrency limit").isGreaterThanOrEqualTo(3);
    }
}
