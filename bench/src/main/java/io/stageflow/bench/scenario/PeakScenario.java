package io.stageflow.bench.scenario;

import io.stageflow.bench.cluster.ClusterMonitor.Sample;
import io.stageflow.bench.load.LoadGenerator;
import io.stageflow.bench.load.LoadStatistics.Counter;
import io.stageflow.bench.load.Traffic;
import io.stageflow.bench.report.Report;
import java.io.IOException;
import java.time.Duration;

/** Finds the highest goodput with indexing keeping up, and measures latencies at half of it. */
final class PeakScenario {
    static final Duration STEP_DURATION = Duration.ofSeconds(4);
    private static final Duration MEASUREMENT_DURATION = Duration.ofSeconds(30);
    private static final double RAMP_FACTOR = 1.5;
    private static final double OVERLOAD_FACTOR = 1.3;
    private static final int SATURATED_STEP_COUNT = 5;

    private PeakScenario() {}

    static void runScenario(BenchRun run, Duration duration) throws IOException, InterruptedException {
        try (LoadGenerator generator = run.startLoad(run.traffic, measurePeak(run, duration) / 2)) {
            run.observePhase("warm_up", STEP_DURATION, generator);
            run.observePhase("half_peak", duration.dividedBy(2), generator).reportTo(run);
        }
    }

    /** Returns the peak for a scenario whose load derives from it. The timeline starts afterwards. */
    static double findPeak(BenchRun run) throws IOException, InterruptedException {
        double peak =
                run.options.assumedPeak == null ? measurePeak(run, MEASUREMENT_DURATION) : run.options.assumedPeak;
        run.addFigure(Report.PEAK_FIGURE, peak);
        run.report.figures().put("is_peak_measured", run.options.assumedPeak == null);
        run.report.timeline().clear();
        return peak;
    }

    /**
     * Saturates an idle cluster for {@code duration}. The peak is the accepted messages divided by the time until the
     * last one is delivered and indexed, so deferring the index gains nothing.
     */
    private static double measurePeak(BenchRun run, Duration duration) throws IOException, InterruptedException {
        Traffic traffic = new Traffic(
                run.traffic.mix(),
                run.traffic.recipients(),
                run.monitor.cluster().nodes());
        double rate = findSaturatingRate(run, traffic, duration);
        Sample start = run.monitor.waitUntilDrained();
        LoadGenerator generator = run.createGenerator(traffic, Long.MAX_VALUE);
        double messageCount;
        try (generator) {
            generator.setRate(rate);
            messageCount = (double) run.observePhase("saturation", duration, generator)
                    .reportTo(run)
                    .getTotal()
                    .getCount(Counter.ACCEPTED);
        }
        messageCount += (double) generator.getStatistics().takeInterval().getCount(Counter.ACCEPTED);
        Sample end = run.monitor.waitUntilDrained();
        double seconds = (end.timeNanos() - start.timeNanos()) / 1e9;
        double cpuSeconds = end.sumCpuSeconds() - start.sumCpuSeconds();
        run.addFigure(Report.PEAK_FIGURE, messageCount / seconds);
        run.addFigure("cpu_micros_per_message", cpuSeconds * 1e6 / messageCount);
        run.addFigure("messages_per_core_second", messageCount / cpuSeconds);
        run.addFigure("cores_used", cpuSeconds / seconds);
        return messageCount / seconds;
    }

    /**
     * Raises the load until the cluster stops following it, and keeps it saturated for {@code warmUp} so that the JIT
     * compiler finishes.
     */
    private static double findSaturatingRate(BenchRun run, Traffic traffic, Duration warmUp)
            throws IOException, InterruptedException {
        double rate = run.getModerateRate();
        double bestAcceptedRate = 1;
        try (LoadGenerator generator = run.createGenerator(traffic, Long.MAX_VALUE)) {
            int saturatedStepCount = 0;
            while (saturatedStepCount < Math.max(SATURATED_STEP_COUNT, warmUp.dividedBy(STEP_DURATION))) {
                generator.setRate(rate);
                double acceptedRate = run.observePhase("ramp", STEP_DURATION, generator)
                        .getTotal()
                        .getRate(Counter.ACCEPTED);
                // While the rate still grows, the nodes are warming up.
                boolean isSaturated = acceptedRate < 1.1 * bestAcceptedRate;
                bestAcceptedRate = Math.max(bestAcceptedRate, acceptedRate);
                saturatedStepCount += isSaturated ? 1 : 0;
                rate = bestAcceptedRate * (isSaturated ? OVERLOAD_FACTOR : RAMP_FACTOR);
            }
        }
        return rate;
    }
}
