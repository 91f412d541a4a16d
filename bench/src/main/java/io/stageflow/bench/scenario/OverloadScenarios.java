package io.stageflow.bench.scenario;

import io.stageflow.bench.load.LoadGenerator;
import io.stageflow.bench.load.Traffic;
import io.stageflow.bench.mix.InboundMix;
import io.stageflow.bench.mix.Recipients;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Scenarios that change the load and inject no fault, so they run against any cluster. */
final class OverloadScenarios {
    private static final Duration NORMAL_DURATION = Duration.ofSeconds(10);

    private OverloadScenarios() {}

    /** Offers the rates of the command line, one phase each. Faults may come from elsewhere meanwhile. */
    static void runLoad(BenchRun run, Duration duration) throws IOException, InterruptedException {
        run.waitUntilStartTime();
        List<Double> rates = run.options.rates.isEmpty() ? List.of(run.getModerateRate()) : run.options.rates;
        try (LoadGenerator generator = run.startLoad(run.traffic, rates.getFirst());
                LoadGenerator spam = run.createGenerator(createInboundTraffic(run, 1), Long.MAX_VALUE)) {
            for (int index = 0; index < rates.size(); index++) {
                generator.setRate(rates.get(index));
                if (index < run.options.spamRates.size()) {
                    spam.setRate(run.options.spamRates.get(index));
                }
                run.reportPhase(run.observePhase(
                        "load_" + (index + 1),
                        index < run.options.phaseDurations.size() ? run.options.phaseDurations.get(index) : duration,
                        generator,
                        spam));
            }
        }
    }

    static void runSurge(BenchRun run, Duration duration) throws IOException, InterruptedException {
        double peak = PeakScenario.measureFirstPeak(run).messagesPerSecond();
        try (LoadGenerator generator = run.startLoad(run.traffic, peak / 2)) {
            run.observePhase("before", NORMAL_DURATION, generator);
            for (int cycle = 1; cycle <= run.options.cycleCount; cycle++) {
                generator.setRate(peak * run.options.overloadFactor);
                run.reportPhase(
                        run.observePhase("surge_" + cycle, duration, generator),
                        PhaseReport.GoodputRule.forOverload(1));
                generator.setRate(peak / 2);
                if (cycle < run.options.cycleCount) {
                    run.reportPhase(run.observePhase("after_" + cycle, duration, generator));
                }
            }
            IndexRecovery.observeRecovery(run, generator);
        }
    }

    static void runStorm(BenchRun run, Duration duration) throws IOException, InterruptedException {
        addExcessTraffic(
                run,
                "storm",
                duration,
                createInboundTraffic(run, 0),
                createInboundTraffic(run, 1),
                PhaseReport.GoodputRule.forOverload(1));
    }

    static void runFlood(BenchRun run, Duration duration) throws IOException, InterruptedException {
        addExcessTraffic(
                run,
                "flood",
                duration,
                run.traffic,
                run.traffic.withRecipients(new Recipients(1, run.options.seed)),
                PhaseReport.GoodputRule.NONE);
    }

    /** Keeps {@code ordinaryTraffic} at half of peak, while {@code excessTraffic} raises the total to the overload. */
    private static void addExcessTraffic(
            BenchRun run,
            String name,
            Duration duration,
            Traffic ordinaryTraffic,
            Traffic excessTraffic,
            PhaseReport.GoodputRule rule)
            throws IOException, InterruptedException {
        double peak = PeakScenario.measureFirstPeak(run).messagesPerSecond();
        try (LoadGenerator ordinary = run.startLoad(ordinaryTraffic, peak / 2);
                LoadGenerator excess = run.createGenerator(excessTraffic, Long.MAX_VALUE)) {
            run.observePhase("before", NORMAL_DURATION, ordinary, excess);
            excess.setRate(peak * (run.options.overloadFactor - 0.5));
            run.reportPhase(run.observePhase(name, duration, ordinary, excess), rule);
        }
        try (LoadGenerator generator = run.startLoad(run.traffic, peak / 2)) {
            IndexRecovery.observeRecovery(run, generator);
        }
    }

    static Traffic createInboundTraffic(BenchRun run, double spamShare) {
        return run.traffic.withMix(new InboundMix(run.options.seed, spamShare, 1));
    }
}
