package io.stageflow.control.retry;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.control.ControlSettings;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetryPolicyTest {
    private final RetryPolicy policy = new RetryPolicy(Duration.ofNanos(400), Duration.ofNanos(4000));

    @Test
    void timeoutFollowsLatencyAndDoublesUpToMaximum() {
        assertThat(IntStream.of(0, 1, 2, 3, Integer.MAX_VALUE).mapToLong(count -> policy.getTimeoutNanos(100, count)))
                .containsExactly(700L, 1400L, 2800L, 4000L, 4000L);
    }

    @Test
    void backoffStartsAtFirstFailure() {
        assertThat(IntStream.of(0, 1, 2, 100).mapToLong(policy::getBackoffNanos))
                .containsExactly(0L, 100L, 200L, 1000L);
    }

    @Test
    void budgetLimitsRetriesToShareOfRequestsAfterBurst() {
        RetryBudget budget = new RetryBudget();
        assertThat(budget.tryAcquire(ControlSettings.RETRY_BURST_COUNT + 1)).isFalse();
        assertThat(budget.tryAcquire(ControlSettings.RETRY_BURST_COUNT)).isTrue();
        int retryCount = 0;
        for (int index = 0; index < 10_000; index++) {
            budget.recordRequests(1);
            retryCount += budget.tryAcquire(1) ? 1 : 0;
        }
        assertThat(retryCount).isBetween(499, 500);
    }
}
