package io.stageflow.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.bench.cluster.Backlog;
import io.stageflow.bench.report.TimelinePoint;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class IndexRecoveryTest {
    private static final int OVERLOAD_END_SECOND = 1_000;

    @Test
    void continuesWhileANewLeaderReportsNoAge() {
        IntPredicate isReported = second -> second < 173 || second > 176;
        assertThat(IndexRecovery.isDecided(createRecovery(175, isReported))).isFalse();
        assertThat(IndexRecovery.isDecided(createRecovery(295, isReported))).isFalse();
        assertThat(IndexRecovery.isDecided(createRecovery(300, isReported))).isTrue();
        assertThat(IndexRecovery.findLastUnindexedSecond(createRecovery(300, isReported)))
                .isEqualTo(300);
    }

    @Test
    void endsWhenOnlyNewMailIsUnindexedFor15Seconds() {
        IntPredicate isReported = second -> second <= 100;
        assertThat(IndexRecovery.isDecided(createRecovery(114, isReported))).isFalse();
        assertThat(IndexRecovery.isDecided(createRecovery(115, isReported))).isTrue();
        assertThat(IndexRecovery.findLastUnindexedSecond(createRecovery(115, isReported)))
                .isEqualTo(100);
    }

    /** The cases are a late backlog, one in time, a failed request to a holder, and mail that followed the overload. */
    @ParameterizedTest
    @CsvSource({"275, 310, 750, true", "275, 299, 750, false", "400, 401, 750, false", "400, 450, 146, false"})
    void findsALastingBacklogAfterTheDeadline(int firstSecond, int lastSecond, int ageSeconds, boolean expected) {
        List<Backlog.Reading> readings = IntStream.range(0, 1_000)
                .mapToDouble(index -> index / 2.0)
                .mapToObj(second -> new Backlog.Reading(
                        OVERLOAD_END_SECOND + second,
                        80_000,
                        second >= firstSecond && second <= lastSecond ? ageSeconds : 0))
                .toList();
        assertThat(IndexRecovery.hasLateReadings(readings, OVERLOAD_END_SECOND)).isEqualTo(expected);
    }

    private static Phase createRecovery(int seconds, IntPredicate isReported) {
        return new Phase(
                "recovery",
                IntStream.rangeClosed(1, seconds)
                        .mapToObj(second -> createPoint(second, isReported.test(second) ? second + 400 : 3))
                        .toList(),
                List.of());
    }

    private static TimelinePoint createPoint(int second, double ageSeconds) {
        return new TimelinePoint(
                OVERLOAD_END_SECOND + second, "recovery", 0, 0, 0, 0, 0, 0, 0, 0, 0, ageSeconds, 0, 0, 0);
    }
}
