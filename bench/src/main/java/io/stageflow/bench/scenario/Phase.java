package io.stageflow.bench.scenario;

import io.stageflow.bench.load.LoadStatistics.Counter;
import io.stageflow.bench.load.LoadStatistics.Interval;
import io.stageflow.bench.load.LoadStatistics.Latency;
import io.stageflow.bench.report.Report;
import io.stageflow.bench.report.TimelinePoint;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Gatherers;

/**
 * The measurements of one part of a scenario.
 *
 * @param totals one per generator
 */
record Phase(String name, List<TimelinePoint> points, List<Interval> totals) {
    private static final double MAX_DELIVERY_P99_MILLIS = 30_000;
    private static final int SECONDS_PER_MINUTE = 60;

    static double roundFigure(double value) {
        return Math.round(value * 10_000) / 10_000.0;
    }

    Interval getTotal() {
        return Interval.combine(totals, totals.getFirst().seconds());
    }

    double getGoodput() {
        return averageGoodput(points);
    }

    /** Returns the last third of the phase, in which a deferred index has usually taken its share back. */
    List<TimelinePoint> getLastThird() {
        return points.subList(points.size() * 2 / 3, points.size());
    }

    static double averageGoodput(List<TimelinePoint> window) {
        return window.stream().mapToDouble(TimelinePoint::goodput).average().orElseThrow();
    }

    /** Adds this phase's figures to the report, and checks the promises that hold in every phase. */
    Phase reportTo(BenchRun run) {
        Interval total = getTotal();
        Map<String, Double> numbers = new LinkedHashMap<>();
        numbers.put("offered_per_second", total.getRate(Counter.OFFERED));
        numbers.put("goodput_per_second", getGoodput());
        if (run.report.figures().get(Report.PEAK_FIGURE) instanceof Double peak) {
            numbers.put("share_of_peak", getGoodput() / peak);
            numbers.put(
                    "worst_minute_share_of_peak",
                    points.stream()
                                    .gather(Gatherers.windowSliding(SECONDS_PER_MINUTE))
                                    .mapToDouble(Phase::averageGoodput)
                                    .min()
                                    .orElseThrow()
                            / peak);
        }
        for (Counter counter : List.of(Counter.REFUSED, Counter.REFUSED_CONNECTIONS, Counter.UNANSWERED)) {
            numbers.put(counter.name().toLowerCase(Locale.ROOT) + "_per_second", total.getRate(counter));
        }
        numbers.put(
                "mean_offered_bytes",
                (double) total.getCount(Counter.ATTEMPTED_BYTES) / total.getCount(Counter.ATTEMPTED));
        numbers.put(
                "mean_accepted_bytes",
                (double) total.getCount(Counter.ACCEPTED_BYTES) / total.getCount(Counter.ACCEPTED));
        numbers.put(
                "oldest_undelivered_seconds",
                points.stream()
                        .mapToDouble(TimelinePoint::oldestUndeliveredSeconds)
                        .max()
                        .orElseThrow());
        if (totals.size() > 1) {
            numbers.put(
                    "ordinary_attempts_accepted_share",
                    (double) totals.getFirst().getCount(Counter.ACCEPTED)
                            / totals.getFirst().getCount(Counter.OFFERED));
        }
        numbers.forEach((figure, value) -> run.addFigure(name + "." + figure, value));
        for (Latency latency : Latency.values()) {
            run.report.figures().put(name + "." + latency.name().toLowerCase(Locale.ROOT), total.getLatency(latency));
        }
        run.requireThat(total.isValid(), "The run is invalid: the generator could not offer the load of phase=" + name);
        run.requireThat(
                total.getLatency(Latency.DELIVERY).p99Millis() <= MAX_DELIVERY_P99_MILLIS,
                "Delivery p99 exceeds 30 s in phase=" + name);
        return this;
    }
}
