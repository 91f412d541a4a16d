package io.stageflow.bench.scenario;

import io.stageflow.bench.load.LoadStatistics;
import io.stageflow.bench.load.LoadStatistics.Counter;
import io.stageflow.bench.load.LoadStatistics.Interval;
import io.stageflow.bench.load.LoadStatistics.Latency;
import io.stageflow.bench.mix.Recipients;
import io.stageflow.bench.report.Report;
import io.stageflow.bench.report.TimelinePoint;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Gatherers;

/**
 * The measurements of one part of a scenario.
 *
 * @param totals one per generator
 */
record Phase(String name, List<TimelinePoint> points, List<Interval> totals) {
    private static final double MAX_DELIVERY_P99_MILLIS = 30_000;
    private static final int SECONDS_PER_MINUTE = 60;

    /** Joins consecutive phases of one generator. */
    static Phase concatenate(List<Phase> phases) {
        List<Interval> intervals = phases.stream().map(Phase::getTotal).toList();
        return new Phase(
                phases.getLast().name,
                phases.stream().flatMap(phase -> phase.points.stream()).toList(),
                List.of(Interval.combine(
                        intervals,
                        intervals.stream().mapToDouble(Interval::seconds).sum())));
    }

    /** Returns the messages indexed per second, by least squares, because the backlog falls in steps. */
    static double computeIndexRate(List<TimelinePoint> window) {
        double deliveredCount = 0;
        double covariance = 0;
        double variance = 0;
        for (int index = 0; index < window.size(); index++) {
            TimelinePoint point = window.get(index);
            double offsetSeconds = index - (window.size() - 1) / 2.0;
            deliveredCount += point.goodput();
            covariance += offsetSeconds * (deliveredCount - point.indexBacklog() / Recipients.MEAN_COUNT);
            variance += offsetSeconds * offsetSeconds;
        }
        return variance == 0 ? computeMeanGoodput(window) : covariance / variance;
    }

    /**
     * Returns the lower of the rates of delivery and indexing, so neither a growing nor a shrinking backlog adds to it.
     */
    static double computeIndexedGoodput(List<TimelinePoint> window) {
        return Math.max(0, Math.min(computeMeanGoodput(window), computeIndexRate(window)));
    }

    double computeMean(ToDoubleFunction<TimelinePoint> value) {
        return points.stream().mapToDouble(value).average().orElseThrow();
    }

    private double findMax(ToDoubleFunction<TimelinePoint> value) {
        return points.stream().mapToDouble(value).max().orElseThrow();
    }

    Interval getTotal() {
        return Interval.combine(totals, totals.getFirst().seconds());
    }

    double getGoodput() {
        return computeMeanGoodput(points);
    }

    /** Returns the last third of the phase, in which a deferred index has usually taken its share back. */
    List<TimelinePoint> getLastThird() {
        return points.subList(points.size() * 2 / 3, points.size());
    }

    static double computeMeanGoodput(List<TimelinePoint> window) {
        return window.stream().mapToDouble(TimelinePoint::goodput).average().orElseThrow();
    }

    Phase reportTo(BenchRun run) {
        run.reportedPhases.add(this);
        return reportTo(run.report);
    }

    /** Adds this phase's figures to the report, and checks that the load was offered. */
    Phase reportTo(Report report) {
        Interval total = getTotal();
        report.totalsByPhase().put(name, total.encode());
        double meanOfferedBytes = (double) total.getCount(Counter.ATTEMPTED_BYTES) / total.getCount(Counter.ATTEMPTED);
        double meanAcceptedBytes = (double) total.getCount(Counter.ACCEPTED_BYTES) / total.getCount(Counter.ACCEPTED);
        Map<String, Double> numbers = new LinkedHashMap<>();
        numbers.put("offered_per_second", total.getRate(Counter.OFFERED));
        numbers.put("goodput_per_second", getGoodput());
        if (report.figures().get(Report.PEAK_FIGURE) instanceof Double peak) {
            numbers.put("share_of_peak", getGoodput() / peak);
            numbers.put("byte_share_of_peak", getGoodput() / peak * meanAcceptedBytes / meanOfferedBytes);
            if (points.size() >= 2 * SECONDS_PER_MINUTE) {
                numbers.put("last_third.goodput_per_second", computeMeanGoodput(getLastThird()));
                numbers.put("last_third.indexed_share_of_peak", computeIndexedGoodput(getLastThird()) / peak);
                report.figures()
                        .put(
                                name + ".share_of_peak_by_minute",
                                points.stream()
                                        .gather(Gatherers.windowFixed(SECONDS_PER_MINUTE))
                                        .filter(minute -> minute.size() == SECONDS_PER_MINUTE)
                                        .map(minute -> Report.roundFigure(computeMeanGoodput(minute) / peak))
                                        .toList());
            }
            numbers.put(
                    "worst_minute_share_of_peak",
                    points.stream()
                                    .gather(Gatherers.windowSliding(SECONDS_PER_MINUTE))
                                    .mapToDouble(Phase::computeMeanGoodput)
                                    .min()
                                    .orElseThrow()
                            / peak);
        }
        for (Counter counter : List.of(Counter.REFUSED, Counter.REFUSED_CONNECTIONS, Counter.UNANSWERED)) {
            numbers.put(counter.name().toLowerCase(Locale.ROOT) + "_per_second", total.getRate(counter));
        }
        numbers.put(
                "accepted_legitimate_per_second",
                total.getRate(Counter.ACCEPTED) - total.getRate(Counter.ACCEPTED_SPAM));
        numbers.put("mean_offered_bytes", meanOfferedBytes);
        numbers.put("mean_accepted_bytes", meanAcceptedBytes);
        numbers.put(
                "accepted_spam_share",
                (double) total.getCount(Counter.ACCEPTED_SPAM) / total.getCount(Counter.ACCEPTED));
        double goodput = getGoodput();
        numbers.put(
                "share_of_seconds_within_10_percent",
                computeMean(point -> Math.abs(point.goodput() - goodput) <= 0.1 * goodput ? 1 : 0));
        numbers.put("oldest_undelivered_seconds", findMax(TimelinePoint::oldestUndeliveredSeconds));
        numbers.put("oldest_unindexed_seconds", findMax(TimelinePoint::oldestUnindexedSeconds));
        numbers.put("node_cores_used", computeMean(TimelinePoint::nodeCores));
        numbers.put("generator_cores_used", computeMean(TimelinePoint::generatorCores));
        if (total.getLatency(Latency.OTHER_NODES_ACKNOWLEDGMENT).count() > 0) {
            numbers.put("other_nodes_unanswered_per_second", total.getRate(Counter.OTHER_NODES_UNANSWERED));
        }
        if (totals.size() > 1) {
            Interval ordinary = totals.getFirst();
            double acceptedCount = (double) ordinary.getCount(Counter.ACCEPTED);
            numbers.put("ordinary_attempts_accepted_share", acceptedCount / ordinary.getCount(Counter.OFFERED));
            numbers.put(
                    "legitimate_attempts_accepted_share",
                    (acceptedCount - ordinary.getCount(Counter.ACCEPTED_SPAM))
                            / (ordinary.getCount(Counter.OFFERED) - ordinary.getCount(Counter.ATTEMPTED_SPAM)));
        }
        numbers.forEach((figure, value) -> report.addFigure(name + "." + figure, value));
        for (Latency latency : Latency.values()) {
            if (total.getLatency(latency).count() > 0) {
                report.figures().put(name + "." + latency.name().toLowerCase(Locale.ROOT), total.getLatency(latency));
            }
        }
        report.requireThat(
                total.isValid(), "The run is invalid: the generator could not offer the load of phase=" + name);
        return this;
    }

    /**
     * Replaces the delivery latency in {@code report} with that of the messages accepted in this phase, which may
     * arrive after it, and checks its limit.
     */
    void reportDeliveries(Report report, List<LoadStatistics.DeliverySample> samples) {
        long startMillis = 1_000 * (points.getFirst().epochSecond() - 1);
        long endMillis = 1_000 * points.getLast().epochSecond();
        Interval total = getTotal()
                .withDeliveries(samples.stream()
                        .filter(sample ->
                                sample.acceptedEpochMillis() >= startMillis && sample.acceptedEpochMillis() < endMillis)
                        .toList());
        LoadStatistics.Percentiles latency = total.getLatency(Latency.DELIVERY);
        report.totalsByPhase().put(name, total.encode());
        report.figures().compute(name + ".delivery", (_, _) -> latency.count() > 0 ? latency : null);
        report.requireThat(
                latency.p99Millis() <= MAX_DELIVERY_P99_MILLIS, "Delivery p99 exceeds 30 s in phase=" + name);
    }
}
