package io.stageflow.bench.scenario;

import io.stageflow.bench.cluster.GeneratorGroup;
import io.stageflow.bench.load.LoadStatistics;
import io.stageflow.bench.load.LoadStatistics.Interval;
import io.stageflow.bench.mix.Recipients;
import io.stageflow.bench.report.TimelinePoint;
import java.io.IOException;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The measurements of one part of a scenario.
 *
 * @param totals one per generator
 */
record Phase(String name, List<TimelinePoint> points, List<Interval> totals) {
    /** A phase as the members of a {@link GeneratorGroup} exchange it. */
    record Encoded(List<TimelinePoint> points, List<LoadStatistics.EncodedInterval> totals) {}

    /** Returns the phase of the whole cluster, of which each member of {@code group} has measured its own nodes. */
    Phase mergeOverGroup(GeneratorGroup group) throws IOException {
        return decodePhase(group.combineValues(
                encodePhase(),
                Encoded.class,
                phases -> phases.stream()
                        .map(this::decodePhase)
                        .reduce(Phase::mergeWith)
                        .orElseThrow()
                        .encodePhase()));
    }

    private Phase mergeWith(Phase other) {
        return new Phase(
                name,
                IntStream.range(0, Math.min(points.size(), other.points.size()))
                        .mapToObj(index ->
                                points.get(index).mergeWith(other.points.get(index), /* areNodesShared= */ false))
                        .toList(),
                IntStream.range(0, totals.size())
                        .mapToObj(index -> Interval.combine(
                                List.of(totals.get(index), other.totals.get(index)),
                                totals.get(index).seconds()))
                        .toList());
    }

    private Encoded encodePhase() {
        return new Encoded(points, totals.stream().map(Interval::encode).toList());
    }

    private Phase decodePhase(Encoded encoded) {
        return new Phase(
                name,
                encoded.points(),
                encoded.totals().stream()
                        .map(LoadStatistics.EncodedInterval::decode)
                        .toList());
    }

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

    double computeMean(ToDoubleFunction<TimelinePoint> value) {
        return points.stream().mapToDouble(value).average().orElseThrow();
    }

    double findMax(ToDoubleFunction<TimelinePoint> value) {
        return points.stream().mapToDouble(value).max().orElseThrow();
    }

    long getStartEpochSecond() {
        return points.getFirst().epochSecond() - 1;
    }

    long getEndEpochSecond() {
        return points.getLast().epochSecond();
    }

    Interval getTotal() {
        return Interval.combine(totals, totals.getFirst().seconds());
    }

    double getGoodput() {
        return computeMeanGoodput(points);
    }

    static double computeMeanGoodput(List<TimelinePoint> window) {
        return window.stream().mapToDouble(TimelinePoint::goodput).average().orElseThrow();
    }

    /** Returns only the delivery latencies of the messages accepted in this phase, which may arrive after it. */
    Interval selectDeliveries(List<LoadStatistics.DeliverySample> samples) {
        long startMillis = 1_000 * getStartEpochSecond();
        long endMillis = 1_000 * getEndEpochSecond();
        return Interval.fromDeliveries(samples.stream()
                .filter(sample ->
                        sample.acceptedEpochMillis() >= startMillis && sample.acceptedEpochMillis() < endMillis)
                .toList());
    }
}
