package io.stageflow.bench.scenario;

import io.stageflow.bench.cluster.ClusterMonitor;
import io.stageflow.bench.cluster.ClusterMonitor.Sample;
import io.stageflow.bench.load.LoadGenerator;
import io.stageflow.bench.load.LoadStatistics.Counter;
import io.stageflow.bench.load.LoadStatistics.Interval;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;

/** Finds the highest goodput with indexing keeping up, and measures latencies at half of it. */
final class PeakScenario {
    static final int SEARCH_INTERVAL = 100;
    private static final double FIRST_RATE_PER_NODE = 40;
    private static final double RAMP_FACTOR = 1.5;
    private static final double OVERLOAD_FACTOR = 1.3;
    private static final int SATURATED_STEP_COUNT = 5;
    private static final Duration STEP_DURATION = Duration.ofSeconds(4);

    private PeakScenario() {}

    static void runScenario(BenchRun run, Duration duration) throws IOException, InterruptedException {
        double peak = measurePeak(run, duration);
        try (LoadGenerator generator = run.startLoad(peak / 2)) {
            generator.enableDeliverySampling();
            run.observeLoad("warm-up", generator, STEP_DURATION);
            Interval interval = run.observeLoad("half of peak", generator, duration.dividedBy(2));
            run.addLatencies("half_peak", interval);
            run.addFigure(
                    "half_peak_oldest_undelivered_seconds",
                    run.getMonitor().takeSample().findMaxMetric(ClusterMonitor.OLDEST_UNDELIVERED));
            run.requireThat(interval.isValid(), "The run is invalid: the generator could not offer half of peak");
        }
        run.getMonitor().waitUntilDrained();
        run.verifyMailboxes(SEARCH_INTERVAL);
    }

    /**
     * Saturates an idle cluster for {@code duration}. The peak is the accepted messages divided by the time until the
     * last one is delivered and indexed, so deferring the index gains nothing.
     */
    static double measurePeak(BenchRun run, Duration duration) throws IOException, InterruptedException {
        double rate = findSaturatingRate(run, duration);
        Sample start = run.getMonitor().waitUntilDrained();
        LoadGenerator generator = run.startLoad(rate);
        try (generator) {
            System.out.printf(Locale.ROOT, "Measuring at %.0f offered messages/s%n", rate);
            Thread.sleep(duration);
        }
        Interval interval = generator.getStatistics().takeInterval();
        Sample end = run.getMonitor().waitUntilDrained();
        double seconds = (end.timeNanos() - start.timeNanos()) / 1e9;
        double cpuSeconds = end.sumCpuSeconds() - start.sumCpuSeconds();
        double messageCount = (double) interval.getCount(Counter.ACCEPTED);
        run.addFigure("peak_messages_per_second", messageCount / seconds);
        run.addFigure("cpu_micros_per_message", cpuSeconds * 1e6 / messageCount);
        run.addFigure("messages_per_core_second", messageCount / cpuSeconds);
        run.addFigure("cores_used", cpuSeconds / seconds);
        run.addFigure("offered_per_second", interval.getRate(Counter.OFFERED));
        run.addFigure("accepted_per_second", interval.getRate(Counter.ACCEPTED));
        run.addFigure("drain_seconds", seconds - interval.seconds());
        run.addFigure(
                "mean_declared_bytes",
                (double) interval.getCount(Counter.DECLARED_BYTES) / interval.getCount(Counter.DECLARED));
        run.addFigure("mean_accepted_bytes", interval.getCount(Counter.ACCEPTED_BYTES) / messageCount);
        run.requireThat(interval.isValid(), "The run is invalid: the generator could not offer the peak load");
        return messageCount / seconds;
    }

    /**
     * Raises the load until the cluster stops following it, and keeps it saturated for {@code warmUp} so that the JIT
     * compiler finishes.
     */
    private static double findSaturatingRate(BenchRun run, Duration warmUp) throws InterruptedException {
        double rate = FIRST_RATE_PER_NODE * run.listNodeIds().size();
        double bestAcceptedRate = 0;
        try (LoadGenerator generator = run.startLoad(rate)) {
            int saturatedStepCount = 0;
            while (saturatedStepCount < Math.max(SATURATED_STEP_COUNT, warmUp.dividedBy(STEP_DURATION))) {
                double acceptedRate =
                        run.observeLoad("ramp", generator, STEP_DURATION).getRate(Counter.ACCEPTED);
                bestAcceptedRate = Math.max(bestAcceptedRate, acceptedRate);
                boolean isSaturated = acceptedRate < 0.9 * rate;
                saturatedStepCount += isSaturated ? 1 : 0;
                rate = bestAcceptedRate * (isSaturated ? OVERLOAD_FACTOR : RAMP_FACTOR);
                generator.setRate(rate);
            }
        }
        return rate;
    }
}
