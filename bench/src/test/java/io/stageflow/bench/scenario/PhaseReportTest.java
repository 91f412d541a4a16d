package io.stageflow.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.bench.load.LoadStatistics;
import io.stageflow.bench.load.LoadStatistics.Counter;
import io.stageflow.bench.load.LoadStatistics.DeliverySample;
import io.stageflow.bench.load.LoadStatistics.Interval;
import io.stageflow.bench.load.LoadStatistics.Latency;
import io.stageflow.bench.report.Report;
import io.stageflow.bench.report.TimelinePoint;
import io.stageflow.bench.report.Verdict;
import io.stageflow.bench.scenario.PhaseReport.GoodputRule;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PhaseReportTest {
    private static final int DURATION_SECONDS = 300;

    private final Report report = Report.createEmpty("surge", List.of(0));
    private final Map<Counter, Long> counts =
            new EnumMap<>(Map.of(Counter.OFFERED, 3_000_000L, Counter.HEALTHY_ANSWERED, 3_000_000L));
    private IntToDoubleFunction oldestSecondsBySecond = _ -> 0;

    /** The last case is a node that resumes after a long pause. */
    @ParameterizedTest
    @CsvSource({"0, 30, PASSED", "0, 31, FAILED", "60, 61, PASSED"})
    void limitsTheAgeOfTheOldestUndeliveredMessage(int firstSecond, int lastSecond, Verdict expected) {
        oldestSecondsBySecond = second -> second >= firstSecond && second <= lastSecond ? second : 0;
        assertThat(computeVerdict(createReport(_ -> 1_000, GoodputRule.NONE))).isEqualTo(expected);
    }

    @Test
    void failsOnAnyMinuteBelowTheRequiredShare() {
        // The mean is 98% of peak, and no minute that starts at a multiple of 60 s is below 89%.
        assertThat(computeVerdict(
                        createReport(second -> second >= 90 && second < 150 ? 790 : 1_000, GoodputRule.forOverload(1))))
                .isEqualTo(Verdict.FAILED);
        assertThat(report.failures()).containsExactly("Goodput fell to 790/s over 60 s of phase=load; required=800/s");
    }

    @Test
    void scalesTheRequiredShareByTheOwnShare() {
        assertThat(computeVerdict(createReport(_ -> 790, GoodputRule.forOverload(0.96))))
                .isEqualTo(Verdict.PASSED);
    }

    @ParameterizedTest
    @CsvSource({"945, PASSED", "935, FAILED"})
    void allowsStragglersTwoPointsBelowTheOwnShare(double goodput, Verdict expected) {
        assertThat(computeVerdict(createReport(
                        _ -> goodput, GoodputRule.forStragglers(0.96, Duration.ofSeconds(DURATION_SECONDS)))))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"299, PASSED", "302, FAILED"})
    void limitsUnansweredAttemptsOnHealthyNodes(long unansweredCount, Verdict expected) {
        counts.put(Counter.HEALTHY_UNANSWERED, unansweredCount);
        assertThat(computeVerdict(createReport(_ -> 1_000, GoodputRule.NONE))).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"490, PASSED", "510, FAILED"})
    void limitsTheLatencyOfImapCommands(long latencyMillis, Verdict expected) {
        PhaseReport entry = createReport(_ -> 1_000, GoodputRule.NONE);
        Histogram micros = Objects.requireNonNull(entry.total().latencies().get(Latency.IMAP_COMMAND));
        micros.recordValueWithCount(1_000, 98);
        micros.recordValueWithCount(1_000 * latencyMillis, 2);
        assertThat(computeVerdict(entry)).isEqualTo(expected);
    }

    @Test
    void printsTheOldestMessageAndUnansweredAttemptsBeforeAFailure() {
        oldestSecondsBySecond = _ -> 49;
        counts.putAll(Map.of(Counter.REFUSED, 3_000_032L, Counter.UNANSWERED, 68L));
        assertThat(computeVerdict(createReport(_ -> 1_000, GoodputRule.NONE))).isEqualTo(Verdict.FAILED);
        assertThat(report.formatText())
                .containsSubsequence("oldest undelivered message 49.0 s", "without a reply 68.00%", "FAILED");
    }

    @Test
    void publishesNoShareOfPeakIfTheLoadWasNotOffered() {
        counts.put(Counter.NOT_OFFERED, 100_000L);
        assertThat(computeVerdict(createReport(_ -> 1_000, GoodputRule.forOverload(1))))
                .isEqualTo(Verdict.INVALID);
        assertThat(report.figures().keySet()).noneMatch(name -> name.contains("share_of_peak"));
    }

    @Test
    void countsADeliveryInThePhaseThatAcceptedItsMessage() {
        PhaseReport entry = createReport(_ -> 1_000, GoodputRule.NONE);
        Interval deliveries = entry.phase()
                .selectDeliveries(List.of(
                        new DeliverySample(98_999, 1_000),
                        new DeliverySample(99_999, 45_000_000),
                        new DeliverySample(399_000, 1_000)));
        assertThat(computeVerdict(entry.withDeliveries(deliveries))).isEqualTo(Verdict.FAILED);
        assertThat(report.figures().get("load.delivery")).hasFieldOrPropertyWithValue("count", 1L);
        assertThat(report.failures()).containsExactly("Delivery p99 exceeds 30 s in phase=load");
    }

    private PhaseReport createReport(IntToDoubleFunction goodputBySecond, GoodputRule rule) {
        Interval total = new Interval(
                DURATION_SECONDS, counts, new LoadStatistics().takeInterval().latencies());
        List<TimelinePoint> points = IntStream.range(0, DURATION_SECONDS)
                .mapToObj(second -> new TimelinePoint(
                        100 + second,
                        "load",
                        0,
                        0,
                        goodputBySecond.applyAsDouble(second),
                        0,
                        0,
                        0,
                        0,
                        oldestSecondsBySecond.applyAsDouble(second),
                        0,
                        0,
                        0,
                        0,
                        0))
                .toList();
        return new PhaseReport(new Phase("load", points, List.of(total)), total, rule);
    }

    private Verdict computeVerdict(PhaseReport entry) {
        report.addFigure(Report.PEAK_FIGURE, 1_000);
        PhaseReport.reportPhases(List.of(entry), report);
        return report.computeVerdict();
    }
}
