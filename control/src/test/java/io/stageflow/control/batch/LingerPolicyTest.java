package io.stageflow.control.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.control.ControlSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LingerPolicyTest {
    private static final long NANOS_PER_MILLI = 1_000_000;

    private final LingerPolicy policy = new LingerPolicy(400);
    private long nowMillis = 1;

    @Test
    void idleHopFlushesAtOnce() {
        assertThat(listFlushMillis(900, 100).getLast()).isEqualTo(1 + 900 * 100);
    }

    @Test
    void busyHopFlushesOncePerIntervalAndBecomesIdleAgain() {
        assertThat(listFlushMillis(1, 100).subList(ControlSettings.IDLE_FLUSH_COUNT + 1, 100))
                .allMatch(millis -> millis % 400 == 0)
                .doesNotHaveDuplicates();
        long startMillis = nowMillis;
        assertThat(listFlushMillis(10_001, 1)).containsExactly(startMillis + 10_001);
    }

    @Test
    void laterHopFlushesAfterEarlierHopsAndAgainForLateBatches() {
        policy.setInterval(400, 2);
        assertThat(listFlushMillis(1, 100).subList(50, 100))
                .map(millis -> millis % 400)
                .containsOnly(100L, 300L);
    }

    @Test
    void roundGrowsWithRequestsUpToBudget() {
        assertThat(LingerPolicy.computeRoundMillis(18)).isEqualTo(400);
        assertThat(LingerPolicy.computeRoundMillis(1000)).isEqualTo(ControlSettings.MAX_ROUND.toMillis());
    }

    /** Each batch starts {@code gapMillis} after the previous flush. */
    private List<Long> listFlushMillis(long gapMillis, int flushCount) {
        List<Long> flushMillis = new ArrayList<>();
        while (flushMillis.size() < flushCount) {
            nowMillis += gapMillis;
            nowMillis += policy.getDelayNanos(nowMillis * NANOS_PER_MILLI, nowMillis) / NANOS_PER_MILLI;
            policy.recordFlush(nowMillis * NANOS_PER_MILLI);
            flushMillis.add(nowMillis);
        }
        return flushMillis;
    }
}
