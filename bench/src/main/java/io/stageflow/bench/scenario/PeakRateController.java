package io.stageflow.bench.scenario;

import io.stageflow.bench.mix.Recipients;
import io.stageflow.bench.report.TimelinePoint;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * Finds the offered rate at which a cluster is busy but not overloaded. Overload would not do: the nodes then refuse
 * spam first, which changes the mix, and they spend CPU on refusals.
 *
 * <p>Once a second it sets the rate to that of indexing, plus a correction that moves the index backlog toward
 * {@link #TARGET_BACKLOG_SECONDS} of mail, so that indexing never lacks work. The rate stays near the accepted one,
 * which bounds refusals when something other than the index is the limit.
 */
final class PeakRateController {
    private static final double TARGET_BACKLOG_SECONDS = 6;
    private static final double CORRECTION_SECONDS = 10;
    private static final int INDEX_WINDOW_SECONDS = 4;
    private static final int ACCEPTANCE_WINDOW_SECONDS = 2;
    private static final double MAX_CHANGE = 0.1;
    private static final double GAIN = 0.1;
    /** With less backlog than this and almost no refusals, as after a stall, the nodes have idle time. */
    private static final double IDLE_BACKLOG_SECONDS = 1;

    private static final double MAX_IDLE_REFUSED_SHARE = 0.01;
    private static final double IDLE_GROWTH_FACTOR = 1.2;

    private final List<TimelinePoint> points = new ArrayList<>();
    private double rate;

    PeakRateController(double initialRate) {
        rate = initialRate;
    }

    double getRate() {
        return rate;
    }

    void recordPoint(TimelinePoint point) {
        points.add(point);
        if (points.size() <= INDEX_WINDOW_SECONDS) {
            return;
        }
        double acceptedRate = computeRecentMean(TimelinePoint::accepted);
        if (point.indexBacklog() / Recipients.MEAN_COUNT < IDLE_BACKLOG_SECONDS * acceptedRate
                && point.refused() < MAX_IDLE_REFUSED_SHARE * rate) {
            rate = Math.max(rate, IDLE_GROWTH_FACTOR * acceptedRate);
            return;
        }
        double missingBacklog = TARGET_BACKLOG_SECONDS * acceptedRate - point.indexBacklog() / Recipients.MEAN_COUNT;
        double proposedRate =
                Phase.computeIndexRate(getLastPoints(INDEX_WINDOW_SECONDS)) + missingBacklog / CORRECTION_SECONDS;
        // The accepted rate itself would lower the rate after every second that had few arrivals by chance.
        double acceptedShare = acceptedRate / Math.max(1, computeRecentMean(TimelinePoint::offered));
        rate = Math.max(
                (1 - MAX_CHANGE / 2) * rate,
                Math.min(rate + GAIN * (proposedRate - rate), (1 + MAX_CHANGE) * acceptedShare * rate));
    }

    private double computeRecentMean(ToDoubleFunction<TimelinePoint> value) {
        return getLastPoints(ACCEPTANCE_WINDOW_SECONDS).stream()
                .mapToDouble(value)
                .average()
                .orElseThrow();
    }

    private List<TimelinePoint> getLastPoints(int count) {
        return points.subList(points.size() - count, points.size());
    }
}
