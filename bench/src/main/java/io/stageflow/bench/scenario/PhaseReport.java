package io.stageflow.bench.scenario;

import io.stageflow.bench.load.LoadStatistics.Counter;
import io.stageflow.bench.load.LoadStatistics.Interval;
import io.stageflow.bench.load.LoadStatistics.Latency;
import io.stageflow.bench.report.Report;
import io.stageflow.bench.report.TimelinePoint;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Gatherers;

/** The figures of one phase, and the promises that it must keep. {@code total} sums its generators. */
record PhaseReport(Phase phase, Interval total, GoodputRule rule) {
    static final double MAX_DELIVERY_P99_MILLIS = 30_000;
    private static final double MAX_UNDELIVERED_SECONDS = 30;
    private static final double MAX_IMAP_P99_MILLIS = 500;
    private static final int OVERDUE_POINT_COUNT = 5;
    private static final double MAX_UNANSWERED_SHARE = 1e-4;
    private static final int SECONDS_PER_MINUTE = 60;
    private static final int SETTLED_SECONDS = 3;

    /** In every {@code windowSeconds}, goodput must reach {@code minShare} of the peak, or of a lower offered rate. */
    record GoodputRule(double minShare, int windowSeconds) {
        static final GoodputRule NONE = new GoodputRule(0, SECONDS_PER_MINUTE);

        static GoodputRule forOverload(double ownShare) {
            return new GoodputRule(0.8 * ownShare, SECONDS_PER_MINUTE);
        }

        static GoodputRule forStragglers(double ownShare, Duration duration) {
            return new GoodputRule(ownShare - 0.02, (int) duration.toSeconds());
        }
    }

    PhaseReport withDeliveries(Interval deliveries) {
        return new PhaseReport(phase, Interval.combine(List.of(total, deliveries), total.seconds()), rule);
    }

    /** Adds the figures and verdicts of all phases of a run. An invalid run gets no share of peak. */
    static void reportPhases(List<PhaseReport> phases, Report report) {
        phases.forEach(entry -> report.requireValid(
                entry.total.isValid(), "The generator could not offer the load of phase=" + entry.phase.name()));
        for (PhaseReport entry : phases) {
            entry.addFigures(report);
            report.summary().add(entry.formatSummary());
            entry.checkReplies(report);
            if (report.invalidReasons().isEmpty() && report.figures().get(Report.PEAK_FIGURE) instanceof Double peak) {
                entry.checkGoodput(report, peak);
            }
        }
    }

    private String formatSummary() {
        double unansweredShare = computeFaultyUnansweredShare();
        return String.format(
                        Locale.ROOT,
                        "%s: goodput %.0f/s; oldest undelivered message %.1f s; IMAP p99 %.0f ms, with %d of %d sessions failed",
                        phase.name(),
                        phase.getGoodput(),
                        phase.findMax(TimelinePoint::oldestUndeliveredSeconds),
                        total.getLatency(Latency.IMAP_COMMAND).p99Millis(),
                        total.getCount(Counter.FAILED_SESSIONS),
                        total.getCount(Counter.FAILED_SESSIONS) + total.getCount(Counter.SESSIONS))
                + (Double.isFinite(unansweredShare)
                        ? String.format(
                                Locale.ROOT,
                                "; attempts on slow or faulty nodes without a reply %.2f%%",
                                100 * unansweredShare)
                        : "");
    }

    private void checkReplies(Report report) {
        report.requireThat(
                total.getLatency(Latency.IMAP_COMMAND).p99Millis() <= MAX_IMAP_P99_MILLIS,
                "IMAP p99 on healthy nodes exceeds 500 ms in phase=" + phase.name());
        report.requireThat(
                total.getLatency(Latency.DELIVERY).p99Millis() <= MAX_DELIVERY_P99_MILLIS,
                "Delivery p99 exceeds 30 s in phase=" + phase.name());
        report.requireThat(
                !hasOverdueMessage(), "An accepted message was undelivered for over 30 s in phase=" + phase.name());
        report.requireThat(
                total.getCount(Counter.HEALTHY_UNANSWERED) <= MAX_UNANSWERED_SHARE * countHealthyAttempts(),
                "Healthy nodes left attemptCount=%d of %.0f without a reply in phase=%s"
                        .formatted(total.getCount(Counter.HEALTHY_UNANSWERED), countHealthyAttempts(), phase.name()));
    }

    /** The age must last, because a node that resumes reports its old messages until it learns of their takeover. */
    private boolean hasOverdueMessage() {
        return phase.points().stream()
                .map(TimelinePoint::oldestUndeliveredSeconds)
                .gather(Gatherers.windowSliding(OVERDUE_POINT_COUNT))
                .anyMatch(ages -> ages.getLast() > MAX_UNDELIVERED_SECONDS
                        && Collections.min(ages) > MAX_UNDELIVERED_SECONDS / 2);
    }

    private void checkGoodput(Report report, double peak) {
        report.addFigure(phase.name() + ".share_of_peak", phase.getGoodput() / peak);
        if (rule.minShare() > 0) {
            report.addFigure(phase.name() + ".worst_minute_share_of_peak", findMinGoodput(SECONDS_PER_MINUTE) / peak);
            double required = rule.minShare() * Math.min(peak, total.getRate(Counter.OFFERED));
            double lowest = findMinGoodput(rule.windowSeconds());
            report.requireThat(
                    lowest >= required,
                    String.format(
                            Locale.ROOT,
                            "Goodput fell to %.0f/s over %d s of phase=%s; required=%.0f/s",
                            lowest,
                            Math.min(rule.windowSeconds(), phase.points().size()),
                            phase.name(),
                            required));
        }
    }

    private double findMinGoodput(int windowSeconds) {
        return phase.points().stream()
                .gather(Gatherers.windowSliding(windowSeconds))
                .mapToDouble(Phase::computeMeanGoodput)
                .min()
                .orElseThrow();
    }

    private double countHealthyAttempts() {
        return (double) (total.getCount(Counter.HEALTHY_ANSWERED) + total.getCount(Counter.HEALTHY_UNANSWERED));
    }

    /** Returns NaN if no node had a fault. */
    private double computeFaultyUnansweredShare() {
        long unansweredCount = total.getCount(Counter.UNANSWERED);
        return (unansweredCount - total.getCount(Counter.HEALTHY_UNANSWERED))
                / (total.getCount(Counter.ACCEPTED)
                        + total.getCount(Counter.REFUSED)
                        + unansweredCount
                        - countHealthyAttempts());
    }

    void addFigures(Report report) {
        Map<String, Double> numbers = new LinkedHashMap<>();
        double goodput = phase.getGoodput();
        numbers.put("goodput_per_second", goodput);
        numbers.put(
                "accepted_legitimate_per_second",
                total.getRate(Counter.ACCEPTED) - total.getRate(Counter.ACCEPTED_SPAM));
        for (Counter counter : List.of(
                Counter.OFFERED,
                Counter.REFUSED,
                Counter.REFUSED_CONNECTIONS,
                Counter.SESSIONS,
                Counter.FAILED_SESSIONS)) {
            numbers.put(counter.name().toLowerCase(Locale.ROOT) + "_per_second", total.getRate(counter));
        }
        numbers.put("mean_offered_bytes", total.getRatio(Counter.ATTEMPTED_BYTES, Counter.ATTEMPTED));
        numbers.put("mean_accepted_bytes", total.getRatio(Counter.ACCEPTED_BYTES, Counter.ACCEPTED));
        numbers.put("accepted_spam_share", total.getRatio(Counter.ACCEPTED_SPAM, Counter.ACCEPTED));
        double firstShare = total.getRatio(Counter.FIRST_ATTEMPTS_ACCEPTED, Counter.FIRST_ATTEMPTS);
        numbers.put(
                "good_history_accepted_at_first_attempt",
                total.getRatio(Counter.GOOD_HISTORY_ATTEMPTS_ACCEPTED, Counter.GOOD_HISTORY_ATTEMPTS));
        numbers.put("legitimate_accepted_at_first_attempt", firstShare);
        numbers.put(
                "legitimate_accepted_by_second_attempt",
                firstShare
                        + (1 - firstShare) * total.getRatio(Counter.SECOND_ATTEMPTS_ACCEPTED, Counter.SECOND_ATTEMPTS));
        if (phase.totals().size() > 1) {
            numbers.put(
                    "ordinary_legitimate_accepted_at_first_attempt",
                    phase.totals().getFirst().getRatio(Counter.FIRST_ATTEMPTS_ACCEPTED, Counter.FIRST_ATTEMPTS));
        }
        numbers.put("healthy_unanswered_share", total.getCount(Counter.HEALTHY_UNANSWERED) / countHealthyAttempts());
        numbers.put("faulty_unanswered_share", computeFaultyUnansweredShare());
        List<Boolean> areSecondsNearMean = phase.points().stream()
                .map(point -> Math.abs(point.accepted() - goodput) <= 0.1 * goodput)
                .toList();
        int settlingSeconds =
                Collections.indexOfSubList(areSecondsNearMean, Collections.nCopies(SETTLED_SECONDS, true));
        numbers.put(
                "share_of_seconds_within_10_percent",
                (double) Collections.frequency(areSecondsNearMean, true) / areSecondsNearMean.size());
        numbers.put("settling_seconds", (double) (settlingSeconds < 0 ? areSecondsNearMean.size() : settlingSeconds));
        numbers.put("oldest_undelivered_seconds", phase.findMax(TimelinePoint::oldestUndeliveredSeconds));
        numbers.put("oldest_unindexed_seconds", phase.findMax(TimelinePoint::oldestUnindexedSeconds));
        numbers.put("final_index_backlog", phase.points().getLast().indexBacklog());
        numbers.put("node_cores_used", phase.computeMean(TimelinePoint::nodeCores));
        numbers.put("generator_cores_used", phase.computeMean(TimelinePoint::generatorCores));
        numbers.forEach((figure, value) -> report.addFigure(phase.name() + "." + figure, value));
        if (phase.points().size() >= 2 * SECONDS_PER_MINUTE) {
            report.figures()
                    .put(
                            phase.name() + ".goodput_by_minute",
                            phase.points().stream()
                                    .gather(Gatherers.windowFixed(SECONDS_PER_MINUTE))
                                    .filter(minute -> minute.size() == SECONDS_PER_MINUTE)
                                    .map(minute -> Math.round(Phase.computeMeanGoodput(minute)))
                                    .toList());
        }
        for (Latency latency : Latency.values()) {
            if (latency != Latency.COMPLETED_DELIVERY
                    && total.getLatency(latency).count() > 0) {
                report.figures()
                        .put(phase.name() + "." + latency.name().toLowerCase(Locale.ROOT), total.getLatency(latency));
            }
        }
    }
}
