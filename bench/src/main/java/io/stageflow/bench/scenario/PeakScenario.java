package io.stageflow.bench.scenario;

import io.stageflow.bench.cluster.ClusterMonitor.Sample;
import io.stageflow.bench.load.LoadGenerator;
import io.stageflow.bench.load.LoadStatistics.Counter;
import io.stageflow.bench.load.LoadStatistics.Interval;
import io.stageflow.bench.load.Traffic;
import io.stageflow.bench.report.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Finds the highest goodput with indexing keeping up, and measures latencies at half of it. */
final class PeakScenario {
    static final Duration STEP_DURATION = Duration.ofSeconds(3);
    private static final Duration MEASUREMENT_DURATION = Duration.ofSeconds(30);
    private static final double RAMP_FACTOR = 2;
    private static final double OVERLOAD_FACTOR = 1.3;
    private static final int SATURATED_STEP_COUNT = 3;

    private PeakScenario() {}

    static void runScenario(BenchRun run, Duration duration) throws IOException, InterruptedException {
        warmUpNodes(run);
        try (LoadGenerator generator = run.startLoad(run.traffic, measurePeak(run, duration) / 2)) {
            run.observePhase("settling", STEP_DURATION, generator);
            run.observePhase("half_peak", duration.dividedBy(2), generator).reportTo(run);
        }
    }

    /** Returns the peak for a scenario whose load derives from it. The timeline starts afterwards. */
    static double findPeak(BenchRun run) throws IOException, InterruptedException {
        warmUpNodes(run);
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
        Traffic traffic = createEvenTraffic(run);
        double rate =
                findSaturatingRate(run, "ramp", run.createGenerator(traffic, Long.MAX_VALUE), SATURATED_STEP_COUNT);
        Sample start = run.monitor.waitUntilDrained();
        double startWrittenBytes = run.sumWrittenBytes();
        LoadGenerator generator = run.createGenerator(traffic, Long.MAX_VALUE);
        Interval saturation;
        try (generator) {
            generator.setRate(rate);
            saturation = run.observePhase("saturation", duration, generator)
                    .reportTo(run)
                    .getTotal();
        }
        Interval total =
                Interval.combine(List.of(saturation, generator.getStatistics().takeInterval()), saturation.seconds());
        double messageCount = (double) total.getCount(Counter.ACCEPTED);
        Sample end = run.monitor.waitUntilDrained();
        double seconds = (end.timeNanos() - start.timeNanos()) / 1e9;
        double cpuSeconds = end.sumCpuSeconds() - start.sumCpuSeconds();
        run.addFigure(Report.PEAK_FIGURE, messageCount / seconds);
        run.addFigure("cpu_micros_per_message", cpuSeconds * 1e6 / messageCount);
        run.addFigure("messages_per_core_second", messageCount / cpuSeconds);
        run.addFigure("cores_used", cpuSeconds / seconds);
        run.addFigure(
                "disk_bytes_per_message_byte",
                (run.sumWrittenBytes() - startWrittenBytes) / total.getCount(Counter.ACCEPTED_BYTES));
        return messageCount / seconds;
    }

    /** Lets the JIT compiler finish, which takes tens of CPU seconds per node, before the CPU is limited. */
    private static void warmUpNodes(BenchRun run) throws IOException, InterruptedException {
        findSaturatingRate(
                run,
                "warm_up",
                run.createWarmUpGenerator(createEvenTraffic(run)),
                run.options.warmUp.dividedBy(STEP_DURATION));
        run.monitor.waitUntilDrained();
        run.limitCpu();
    }

    private static Traffic createEvenTraffic(BenchRun run) {
        return new Traffic(
                run.traffic.mix(),
                run.traffic.recipients(),
                run.monitor.cluster().nodes());
    }

    /**
     * Raises the load until the accepted rate has not grown in {@code stepCount} steps, and closes {@code generator}.
     */
    private static double findSaturatingRate(BenchRun run, String phase, LoadGenerator generator, long stepCount)
            throws IOException, InterruptedException {
        double rate = run.getModerateRate();
        double bestAcceptedRate = rate / RAMP_FACTOR;
        try (generator) {
            int saturatedStepCount = 0;
            while (saturatedStepCount < stepCount) {
                generator.setRate(rate);
                double acceptedRate = run.observePhase(phase, STEP_DURATION, generator)
                        .getTotal()
                        .getRate(Counter.ACCEPTED);
                boolean isSaturated = acceptedRate < 1.1 * bestAcceptedRate;
                bestAcceptedRate = Math.max(bestAcceptedRate, acceptedRate);
                saturatedStepCount += isSaturated ? 1 : 0;
                rate = bestAcceptedRate * (isSaturated ? OVERLOAD_FACTOR : RAMP_FACTOR);
            }
        }
        return rate;
    }
}
