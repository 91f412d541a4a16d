package io.stageflow.mail.smtp;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RefusalBudgetTest {
    @ParameterizedTest
    @CsvSource({"20000, false, 0.5", "200000, false, 0.5", "90000000, false, 0.5", "200000, true, 0.3"})
    void limitsAnEndlessBacklogToItsShareOfTime(long nanosPerRefusal, boolean isCpuStarved, double expectedShare) {
        RefusalBudget budget = new RefusalBudget(0);
        long refusalNanos = 0;
        long otherWorkNanos = 0;
        while (otherWorkNanos < 10_000_000_000L) {
            for (budget.refillCredit(refusalNanos + otherWorkNanos, isCpuStarved);
                    budget.hasCredit();
                    refusalNanos += nanosPerRefusal) {
                budget.chargeTime(nanosPerRefusal);
            }
            otherWorkNanos += 5_000_000;
        }
        assertThat((double) refusalNanos / (double) (refusalNanos + otherWorkNanos))
                .isBetween(expectedShare - 0.01, expectedShare + 0.01);
    }
}
