package io.stageflow.mail.smtp;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.testsupport.ExpectedFailure;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AcceptBackoffTest {
    private static final long BATCH_NANOS = 50_000_000;

    private final AcceptBackoff backoff = new AcceptBackoff();

    @Test
    void pausesLongerWhileTheBacklogLastsAndRecoversOnceItIsEmpty() {
        assertThat(measurePauseRatio(20, true)).isLessThan(0.05);
        measurePauseRatio(100, true);
        assertThat(measurePauseRatio(20, true)).isEqualTo(12);
        backoff.recordEmptyBacklog();
        assertThat(backoff.getWeight()).isEqualTo(1);
        assertThat(measurePauseRatio(20, true)).isLessThan(0.05);
    }

    @Test
    void onlyLowersTheWeightOfANodeThatAdmitsSenders() {
        assertThat(measurePauseRatio(400, false)).isZero();
        assertThat(backoff.getWeight()).isLessThan(0.1);
    }

    @Test
    void ignoresAPauseOfTheProcess() {
        assertThat(backoff.recordFullBatch(60_000_000_000L, true)).isZero();
        assertThat(measurePauseRatio(20, true)).isLessThan(0.05);
    }

    /**
     * A partner is slow too. Refusing every sender takes a fifth of the thread's time, once the onset of the slowdown
     * has passed.
     */
    @Test
    @ExpectedFailure(issue = "KB24", message = "answered share")
    void answersEverySenderWhenTheCpuSuffices() {
        measurePauseRatio(120, true);
        double workShare = 1 / (1 + measurePauseRatio(1000, true));
        assertThat(workShare / 0.2).as("answered share").isGreaterThanOrEqualTo(1);
    }

    private double measurePauseRatio(int batchCount, boolean mustYieldCpu) {
        return IntStream.range(0, batchCount)
                        .mapToLong(_ -> backoff.recordFullBatch(BATCH_NANOS, mustYieldCpu))
                        .average()
                        .orElseThrow()
                / BATCH_NANOS;
    }
}
