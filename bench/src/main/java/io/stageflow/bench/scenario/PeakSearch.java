package io.stageflow.bench.scenario;

import io.stageflow.bench.load.LoadGenerator;
import io.stageflow.bench.load.LoadStatistics.Counter;
import io.stageflow.bench.load.LoadStatistics.Interval;
import io.stageflow.bench.load.Traffic;
import io.stageflow.bench.mix.InboundMix;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Warms the nodes up, and finds the highest goodput at which indexing keeps up. */
final class PeakSearch {
    private static final Duration STEP_DURATION = Duration.ofSeconds(1);
    static final Duration SETTLING_DURATION = Duration.ofSeconds(5);

    private static final Duration SEARCH_ROUND_DURATION = Duration.ofSeconds(10);
    private static final int MIN_SEARCH_ROUND_COUNT = 3;
    private static final double MAX_COMPILER_SHARE = 0.04;
    private static final int SATURATED_STEP_COUNT = 3;
    /** The JIT compiler counts calls, so a higher rate would only fill the disk. */
    private static final double WARM_UP_RATE_PER_NODE = 1_000;

    private static final double UNLIMITED_WARM_UP_SHARE = 0.6;
    private static final double WARM_UP_SIZE_FACTOR = 0.2;
    private static final int WARM_UP_BURST_INTERVAL_STEPS = 10;
    private static final double WARM_UP_BURST_FACTOR = 6;

    /** One peak. */
    record Measurement(double messagesPerSecond, double cpuSecondsPerMessage) {}

    private PeakSearch() {}

    /**
     * Holds the cluster at the rate that {@link PeakRateController} finds, for {@code duration}. A change of the index
     * backlog is charged or credited at the CPU cost that the final drain shows, so deferring the index gains nothing.
     */
    static Measurement measurePeak(BenchRun run, String name, double initialRate, Duration duration)
            throws IOException, InterruptedException {
        run.limitAllButCompilers();
        PeakRateController controller = new PeakRateController(initialRate);
        ResourceUsage start;
        ResourceUsage end;
        Phase phase;
        try (LoadGenerator generator = run.startLoad(createEvenTraffic(run), initialRate)) {
            searchUntilCompiled(run, controller, generator);
            run.observePhase("peak_search", run::limitCpu, generator);
            followController(run, "peak_search", SETTLING_DURATION, controller, generator);
            start = ResourceUsage.measure(run, generator);
            phase = followController(run, name, duration, controller, generator);
            end = ResourceUsage.measure(run, generator);
        }
        run.reportPhase(phase);
        double drainCpuSeconds = run.waitUntilDrained() - end.cpuSeconds();
        ResourceUsage used = end.subtract(start);
        double cpuSeconds = used.cpuSeconds()
                + drainCpuSeconds * Math.max(-1, used.indexBacklog() / Math.max(1, end.indexBacklog()));
        double cpuSecondsPerMessage = cpuSeconds / used.deliveredCount();
        double usedCoreCount = used.cpuSeconds() / used.seconds();
        double acceptedBytes = (double) phase.getTotal().getCount(Counter.ACCEPTED_BYTES);
        run.addFigure(name + ".messages_per_second", usedCoreCount / cpuSecondsPerMessage);
        run.addFigure(name + ".indexed_per_second", Phase.computeIndexRate(phase.points()));
        run.addFigure(name + ".cpu_utilization", usedCoreCount / run.getAllottedCores());
        run.addFigure(name + ".compiler_share_of_cpu", used.getCompilerShare());
        run.addFigure(name + ".disk_bytes_per_message_byte", used.writtenBytes() / acceptedBytes);
        run.addFigure(name + ".network_bytes_per_message_byte", used.sentBytes() / acceptedBytes);
        return new Measurement(usedCoreCount / cpuSecondsPerMessage, cpuSecondsPerMessage);
    }

    /**
     * Saturation takes branches that the warm-up did not, so the JIT compiler starts again. Waits for that to end, for
     * at most the length of the warm-up.
     */
    private static void searchUntilCompiled(BenchRun run, PeakRateController controller, LoadGenerator generator)
            throws IOException, InterruptedException {
        ResourceUsage usage = ResourceUsage.measure(run, generator);
        for (int round = 1; ; round++) {
            for (double seconds = 0.5; seconds < SEARCH_ROUND_DURATION.toSeconds(); ) {
                run.limitAllButCompilers();
                seconds += followController(run, "peak_search", STEP_DURATION, controller, generator)
                        .getTotal()
                        .seconds();
            }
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
        for (double seconds = 0.5;
                seconds < duration.toSeconds();
                seconds += steps.getLast().getTotal().seconds()) {
            generator.setOrdinaryRate(controller.getRate());
            steps.add(run.observePhase(name, STEP_DURATION, generator));
            steps.getLast().points().forEach(controller::recordPoint);
        }
        return Phase.concatenate(steps);
    }

    /**
     * Doubles the load until the accepted rate stops growing, and discounts that rate by the time that the index needs
     * to catch up.
     */
    static double estimatePeak(BenchRun run) throws IOException, InterruptedException {
        run.limitAllButCompilers();
        double bestRate = run.getModerateRate();
        LoadGenerator generator = run.createGenerator(createEvenTraffic(run), Long.MAX_VALUE);
        try (generator) {
            for (int saturatedStepCount = 0; saturatedStepCount < SATURATED_STEP_COUNT; ) {
                run.limitAllButCompilers();
                generator.setOrdinaryRate(2 * bestRate);
                double acceptedRate = computeAcceptedRate(
                        run.observePhase("ramp", STEP_DURATION, generator).getTotal());
                saturatedStepCount += acceptedRate < 1.2 * bestRate ? 1 : 0;
                bestRate = Math.max(bestRate, acceptedRate);
            }
        }
        long loadEndNanos = System.nanoTime();
        var _ = run.waitUntilDrained();
        double drainSeconds = run.group.reduceNumbers((System.nanoTime() - loadEndNanos) / 1e9, Math::max);
        double messageCount = run.group.reduceNumbers((double) generator.getCompletedCount(), Double::sum);
        return messageCount / (messageCount / bestRate + drainSeconds);
    }

    /**
     * Gives the JIT compiler, which needs tens of CPU seconds per node, ordinary load and overload before the CPU is
     * limited.
     */
    static void warmUpNodes(BenchRun run) throws IOException, InterruptedException {
        Traffic traffic = createEvenTraffic(run);
        if (traffic.mix() instanceof InboundMix mix) {
            traffic = traffic.withMix(mix.withSizeFactor(WARM_UP_SIZE_FACTOR));
        }
        try (LoadGenerator generator = run.startLoad(traffic, run.getModerateRate())) {

            double maxRate = WARM_UP_RATE_PER_NODE * run.listNodeIds().size();
            double rate = Math.min(maxRate, run.getModerateRate());
            double seconds = 0.5;
            // In a large group, a step can take two seconds.
            for (int step = 1; seconds < run.options.warmUp.toSeconds(); step++) {
                if (seconds >= UNLIMITED_WARM_UP_SHARE * run.options.warmUp.toSeconds()) {
                    run.limitAllButCompilers();
                }
                generator.setOrdinaryRate(rate);
                if (step % WARM_UP_BURST_INTERVAL_STEPS == 0) {
                    generator.setRate(WARM_UP_BURST_FACTOR * rate);
                }
                Interval total =
                        run.observePhase("warm_up", STEP_DURATION, generator).getTotal();
                seconds += total.seconds();
                rate = Math.clamp(2 * computeAcceptedRate(total), rate, maxRate);
            }
        }
        run.removeCpuLimits();
        var _ = run.waitUntilDrained();
        run.limitCpu();
    }

    private static double computeAcceptedRate(Interval total) {
        return total.getCount(Counter.ACCEPTED) / Math.max(1, total.seconds());
    }

    private static Traffic createEvenTraffic(BenchRun run) {
        return run.traffic.withEntryNodes(run.monitor.cluster().nodes());
    }
}
