package io.stageflow.bench.scenario;

import io.stageflow.bench.load.LoadGenerator;
import io.stageflow.bench.load.LoadStatistics.Counter;
import io.stageflow.bench.load.LoadStatistics.Interval;
import io.stageflow.bench.load.Traffic;
import io.stageflow.bench.mix.InboundMix;
import io.stageflow.bench.mix.Recipients;
import io.stageflow.bench.report.Report;
import io.stageflow.bench.report.TimelinePoint;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Finds the highest goodput with indexing keeping up, and measures latencies at half of it. */
final class PeakScenario {
    private static final Duration STEP_DURATION = Duration.ofSeconds(1);
    private static final Duration SETTLING_DURATION = Duration.ofSeconds(5);
    private static final Duration MEASUREMENT_DURATION = Duration.ofSeconds(30);
    private static final Duration SEARCH_ROUND_DURATION = Duration.ofSeconds(10);
    private static final int MIN_SEARCH_ROUND_COUNT = 2;
    private static final double MAX_COMPILER_SHARE = 0.04;
    private static final int SATURATED_STEP_COUNT = 3;
    /** The JIT compiler counts calls, so a higher rate would only fill the disk. */
    private static final double WARM_UP_RATE_PER_NODE = 1_000;

    private static final double WARM_UP_SIZE_FACTOR = 0.2;
    private static final int WARM_UP_BURST_INTERVAL_SECONDS = 10;
    private static final double WARM_UP_BURST_FACTOR = 6;

    private PeakScenario() {}

    static void runScenario(BenchRun run, Duration duration) throws IOException, InterruptedException {
        warmUpNodes(run);
        try (LoadGenerator generator = run.startLoad(run.traffic, measurePeak(run, duration) / 2)) {
            run.observePhase("settling", SETTLING_DURATION, generator);
            Phase phase = run.observePhase("half_peak", duration.dividedBy(2), generator)
                    .reportTo(run);
            // Little's law: the mean wait is the mean backlog divided by the rate.
            run.addFigure(
                    "half_peak.mean_seconds_to_index",
                    phase.computeMean(TimelinePoint::indexBacklog) / Recipients.MEAN_COUNT / phase.getGoodput());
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
     * Holds the cluster at the rate that {@link PeakRateController} finds, for {@code duration}. A change of the index
     * backlog is charged or credited at the CPU cost that the final drain shows, so deferring the index gains nothing.
     */
    private static double measurePeak(BenchRun run, Duration duration) throws IOException, InterruptedException {
        run.pinAllButCompilers();
        PeakRateController controller = new PeakRateController(estimatePeak(run));
        ResourceUsage start;
        ResourceUsage end;
        Phase phase;
        try (LoadGenerator generator = run.createGenerator(createEvenTraffic(run), Long.MAX_VALUE)) {
            searchUntilCompiled(run, controller, generator);
            run.observePhase("peak_search", run::limitCpu, generator);
            followController(run, "peak_search", SETTLING_DURATION, controller, generator);
            start = ResourceUsage.measure(run, generator);
            phase = followController(run, "peak", duration, controller, generator)
                    .reportTo(run);
            end = ResourceUsage.measure(run, generator);
        }
        double drainCpuSeconds = run.monitor.waitUntilDrained().sumCpuSeconds() - end.cpuSeconds();
        ResourceUsage used = end.subtract(start);
        double cpuSeconds = used.cpuSeconds()
                + drainCpuSeconds * Math.max(-1, used.indexBacklog() / Math.max(1, end.indexBacklog()));
        double messagesPerCoreSecond = used.deliveredCount() / cpuSeconds;
        double usedCoreCount = used.cpuSeconds() / used.seconds();
        double peak = messagesPerCoreSecond * usedCoreCount;
        run.addFigure(Report.PEAK_FIGURE, peak);
        run.addFigure("peak.indexed_per_second", Phase.computeIndexRate(phase.points()));
        run.addFigure("cpu_micros_per_message", 1e6 / messagesPerCoreSecond);
        run.addFigure("messages_per_core_second", messagesPerCoreSecond);
        run.getAllottedCores().ifPresent(coreCount -> {
            run.addFigure("peak_per_core", peak / coreCount);
            run.addFigure("peak_cpu_utilization", usedCoreCount / coreCount);
        });
        run.addFigure("compiler_share_of_cpu", used.getCompilerShare());
        double acceptedBytes = (double) phase.getTotal().getCount(Counter.ACCEPTED_BYTES);
        run.addFigure("disk_bytes_per_message_byte", used.writtenBytes() / acceptedBytes);
        run.addFigure("network_bytes_per_message_byte", used.sentBytes() / acceptedBytes);
        return peak;
    }

    /**
     * Saturation takes branches that the warm-up did not, so the JIT compiler starts again. Waits for that to end, for
     * at most the length of the warm-up.
     */
    private static void searchUntilCompiled(BenchRun run, PeakRateController controller, LoadGenerator generator)
            throws IOException, InterruptedException {
        ResourceUsage usage = ResourceUsage.measure(run, generator);
        for (int round = 1; ; round++) {
            followController(run, "peak_search", SEARCH_ROUND_DURATION, controller, generator);
            ResourceUsage previous = usage;
            usage = ResourceUsage.measure(run, generator);
            boolean isCompiling = usage.subtract(previous).getCompilerShare() > MAX_COMPILER_SHARE;
            if (round >= MIN_SEARCH_ROUND_COUNT
                    && (!isCompiling || round >= run.options.warmUp.dividedBy(SEARCH_ROUND_DURATION))) {
                return;
            }
        }
    }

    private static Phase followController(
            BenchRun run, String name, Duration duration, PeakRateController controller, LoadGenerator generator)
            throws IOException, InterruptedException {
        List<Phase> steps = new ArrayList<>();
        while (steps.size() < duration.dividedBy(STEP_DURATION)) {
            generator.setRate(controller.getRate());
            steps.add(run.observePhase(name, STEP_DURATION, generator));
            steps.getLast().points().forEach(controller::recordPoint);
        }
        return Phase.concatenate(steps);
    }

    /**
     * Doubles the load until the accepted rate stops growing, and discounts that rate by the time that the index needs
     * to catch up.
     */
    private static double estimatePeak(BenchRun run) throws IOException, InterruptedException {
        double bestRate = run.getModerateRate();
        LoadGenerator generator = run.createGenerator(createEvenTraffic(run), Long.MAX_VALUE);
        try (generator) {
            for (int saturatedStepCount = 0; saturatedStepCount < SATURATED_STEP_COUNT; ) {
                generator.setRate(2 * bestRate);
                double acceptedRate = observeAcceptedRate(run, "ramp", generator);
                saturatedStepCount += acceptedRate < 1.2 * bestRate ? 1 : 0;
                bestRate = Math.max(bestRate, acceptedRate);
            }
        }
        long loadEndNanos = System.nanoTime();
        double drainSeconds = (run.monitor.waitUntilDrained().timeNanos() - loadEndNanos) / 1e9;
        double messageCount = (double) generator.getCompletedCount();
        return messageCount / (messageCount / bestRate + drainSeconds);
    }

    /**
     * Gives the JIT compiler, which needs tens of CPU seconds per node, ordinary load and overload before the CPU is
     * limited.
     */
    private static void warmUpNodes(BenchRun run) throws IOException, InterruptedException {
        Traffic traffic = createEvenTraffic(run);
        if (traffic.mix() instanceof InboundMix mix) {
            traffic = traffic.withMix(mix.withSizeFactor(WARM_UP_SIZE_FACTOR));
        }
        try (LoadGenerator generator = run.createWarmUpGenerator(traffic)) {
            generator.enableDeliverySampling(run.options.samplesPerSecond);
            double maxRate = WARM_UP_RATE_PER_NODE * run.listNodeIds().size();
            double rate = Math.min(maxRate, run.getModerateRate());
            for (int second = 1; second <= run.options.warmUp.toSeconds(); second++) {
                if (second == run.options.warmUp.toSeconds() / 2) {
                    run.pinAllButCompilers();
                }
                generator.setRate(second % WARM_UP_BURST_INTERVAL_SECONDS == 0 ? WARM_UP_BURST_FACTOR * rate : rate);
                rate = Math.clamp(2 * observeAcceptedRate(run, "warm_up", generator), rate, maxRate);
            }
        }
        run.removeCpuLimits();
        run.monitor.waitUntilDrained();
        run.limitCpu();
    }

    private static double observeAcceptedRate(BenchRun run, String phase, LoadGenerator generator)
            throws IOException, InterruptedException {
        Interval total = run.observePhase(phase, STEP_DURATION, generator).getTotal();
        return total.getCount(Counter.ACCEPTED) / Math.max(1, total.seconds());
    }

    private static Traffic createEvenTraffic(BenchRun run) {
        return run.traffic.withEntryNodes(run.monitor.cluster().nodes());
    }
}
