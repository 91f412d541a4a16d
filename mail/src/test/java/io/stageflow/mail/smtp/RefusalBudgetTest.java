package io.stageflow.mail.smtp;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RefusalBudgetTest {
    @ParameterizedTest
    @ValueSource(longs = {20_000, 200_000, 90_000_000})
    void limitsAnEndlessBacklogToItsShareOfTime(long nanosPerRefusal) {
        RefusalBudget budget = new RefusalBudget(0);
        long refusalNanos = 0;
        long otherWorkNanos = 0;
        while (otherWorkNanos < 10_000_000_000L) {
            for (budget.refillCredit(refusalNanos + otherWorkNanos, /* isCpuStarved= */ false);
                    budget.hasCredit();
                    refusalNanos += nanosPerRefusal) {
                budget.chargeTime(nanosPerRefusal);
            }
            otherWorkNanos += 5_000_000;
        }
        assertThat((double) refusalNanos / (double) (refusalNanos + otherWorkNanos))
                .isBetween(RefusalBudget.MAX_TIME_SHARE - 0.01, RefusalBudget.MAX_TIME_SHARE + 0.01);
    }
}
