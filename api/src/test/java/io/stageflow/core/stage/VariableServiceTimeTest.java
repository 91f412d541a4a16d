package io.stageflow.core.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.control.batch.ConcurrencyController;
import java.time.Duration;
import java.util.IntSummaryStatistics;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** A service of unlimited capacity with a mean time of 273 ms, which needs 6 concurrent calls for 20 calls a second. */
class VariableServiceTimeTest {
    @Test
    void keepsConcurrencyWithConstantServiceTimes() {
        assertMinLimit(_ -> 273);
    }

    @Test
    void keepsConcurrencyIfEveryEleventhCallIsSlow() {
        assertMinLimit(number -> number % 11 == 0 ? 2000 : 100);
    }

    /** Repeated attempts of a slow item follow each other. */
    @Test
    void keepsConcurrencyIfTwoCallsInTwelveAreSlow() {
        assertMinLimit(number -> number % 12 >= 10 ? 2000 : 100);
    }

    private static void assertMinLimit(IntUnaryOperator millisByCallNumber) {
        ConcurrencyController controller = new ConcurrencyController(1, 1024);
        IntSummaryStatistics limits = new IntSummaryStatistics();
        for (int number = 1; number <= 1200; number++) {
            int limit = controller.getLimit();
            limits.accept(limit);
            Duration serviceTime = Duration.ofMillis(millisByCallNumber.applyAsInt(number));
            controller.recordCompletion(serviceTime.toNanos(), Math.min(limit, 6), limit < 6);
        }
        // A periodic probe may halve the limit.
        assertThat(limits.getMin()).as("lowest concurrency limit").isGreaterThanOrEqualTo(3);
    }
}
