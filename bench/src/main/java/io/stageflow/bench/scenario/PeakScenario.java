package io.stageflow.bench.scenario;

import io.stageflow.bench.load.LoadGenerator;
import io.stageflow.bench.mix.Recipients;
import io.stageflow.bench.report.Report;
import io.stageflow.bench.report.TimelinePoint;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Measures the peak, by itself or before and after a scenario whose load derives from it. */
final class PeakScenario {
    static final String ASSUMED_PEAK_REASON = "The peak was assumed, not measured";

    private static final Duration MEASUREMENT_DURATION = Duration.ofSeconds(60);
    private static final double MAX_PEAK_DIFFERENCE = 0.1;

    private PeakScenario() {}

    static void runScenario(BenchRun run, Duration duration) throws IOException, InterruptedException {
        PeakSearch.warmUpNodes(run);
        PeakSearch.Measurement peak = PeakSearch.measurePeak(run, "peak", PeakSearch.estimatePeak(run), duration);
        reportPeak(run, peak.messagesPerSecond());
        try (LoadGenerator generator = run.startLoad(run.traffic, peak.messagesPerSecond() / 2)) {
            run.observePhase("settling", PeakSearch.SETTLING_DURATION, generator);
            Phase phase = run.reportPhase(run.observePhase("half_peak", duration.dividedBy(2), generator));
            // Little's law: the mean wait is the mean backlog divided by the rate.
            run.addFigure(
                    "half_peak.mean_seconds_to_index",
                    phase.computeMean(TimelinePoint::indexBacklog) / Recipients.MEAN_COUNT / phase.getGoodput());
            generator.setOrdinaryRate(peak.messagesPerSecond() / 10);
            run.observePhase("settling", PeakSearch.SETTLING_DURATION, generator);
            run.reportPhase(run.observePhase("tenth_peak", duration.dividedBy(2), generator));
        }
        run.addFigure(
                "cpu_micros_per_message",
                1e6 * (peak.cpuSecondsPerMessage() + PostponedWrites.measureSecondsPerMessage(run)));
    }

    /** Warms the nodes up and measures the first peak, once per run. The timeline has neither. */
    static PeakSearch.Measurement measureFirstPeak(BenchRun run) throws IOException, InterruptedException {
        if (run.firstPeak != null) {
            return run.firstPeak;
        }
        List<TimelinePoint> timeline = List.copyOf(run.report.timeline());
        PeakSearch.warmUpNodes(run);
        PeakSearch.Measurement peak = run.options.assumedPeak == null
                ? PeakSearch.measurePeak(run, "first_peak", PeakSearch.estimatePeak(run), MEASUREMENT_DURATION)
                : new PeakSearch.Measurement(run.options.assumedPeak, run.getAllottedCores() / run.options.assumedPeak);
        run.report.requireValid(run.options.assumedPeak == null, ASSUMED_PEAK_REASON);
        restoreTimeline(run, timeline);
        run.firstPeak = peak;
        return peak;
    }

    /** Measures the peak again, once the load and the faults have ended, and reports the mean of both. */
    static void measureSecondPeak(BenchRun run) throws IOException, InterruptedException {
        PeakSearch.Measurement first = run.firstPeak;
        if (first == null || run.options.assumedPeak != null) {
            return;
        }
        List<TimelinePoint> timeline = List.copyOf(run.report.timeline());
        run.removeCpuLimits();
        var _ = run.waitUntilDrained();
        run.limitCpu();
        double firstRate = first.messagesPerSecond();
        double secondRate = PeakSearch.measurePeak(run, "second_peak", firstRate, MEASUREMENT_DURATION)
                .messagesPerSecond();
        double meanRate = (firstRate + secondRate) / 2;
        run.report.requireValid(
                Math.abs(firstRate - secondRate) <= MAX_PEAK_DIFFERENCE * meanRate,
                "firstPeak=%d/s and secondPeak=%d/s differ by more than 10%%"
                        .formatted(Math.round(firstRate), Math.round(secondRate)));
        reportPeak(run, meanRate);
        restoreTimeline(run, timeline);
    }

    private static void reportPeak(BenchRun run, double messagesPerSecond) {
        run.addFigure(Report.PEAK_FIGURE, messagesPerSecond);
        run.addFigure("peak_per_core", messagesPerSecond / run.getAllottedCores());
    }

    private static void restoreTimeline(BenchRun run, List<TimelinePoint> points) {
        run.report.timeline().clear();
        run.report.timeline().addAll(points);
    }
}
