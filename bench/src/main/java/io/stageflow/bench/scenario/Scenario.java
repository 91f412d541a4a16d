package io.stageflow.bench.scenario;

import io.stageflow.bench.cluster.ClusterMonitor;
import io.stageflow.bench.load.LoadStatistics;
import io.stageflow.bench.report.Report;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;

/** The scenarios of {@code stageflow bench}. {@code docs/benchmarks.md} describes them. */
public enum Scenario {
    DEMO(10, 10),
    PEAK(30, 100),
    LOAD(30, 100),
    SURGE(120, 100),
    STORM(600, 100),
    FLOOD(60, 1_000),
    STRAGGLERS(60, 100),
    BAD_DAY(600, 100),
    CARABAO_DAY(180, 100),
    ZONE_OUTAGE(60, 100),
    PROVIDER_DAY(60, 100),
    ABLATION(15, 100),
    FAILOVER(10, 100),
    REPAIR(20, 100),
    FAULTS(5, 10),
    ROUND_TRIP(20, 1),
    SWEEP(600, 100),
    KILL_ALL(20, 10),
    KILL_ONE(20, 10);

    static final String BAD_DAY_FIGURE = "bad_day_goodput_per_core";

    /** The check searches for one message in this many. */
    final int searchInterval;

    private final Duration defaultDuration;

    Scenario(int defaultSeconds, int searchInterval) {
        this.defaultDuration = Duration.ofSeconds(defaultSeconds);
        this.searchInterval = searchInterval;
    }

    /** Whether the scenario needs processes that the benchmark started. */
    public boolean injectsFaults() {
        return Set.of(
                        STRAGGLERS,
                        BAD_DAY,
                        CARABAO_DAY,
                        ZONE_OUTAGE,
                        PROVIDER_DAY,
                        ABLATION,
                        FAILOVER,
                        REPAIR,
                        FAULTS,
                        KILL_ALL,
                        KILL_ONE)
                .contains(this);
    }

    /** Whether the scenario can run with a generator on each of several machines. */
    public boolean supportsHosts() {
        return Set.of(
                        DEMO,
                        PEAK,
                        LOAD,
                        SURGE,
                        STORM,
                        FLOOD,
                        STRAGGLERS,
                        BAD_DAY,
                        CARABAO_DAY,
                        ZONE_OUTAGE,
                        PROVIDER_DAY,
                        FAILOVER,
                        FAULTS)
                .contains(this);
    }

    /** Whether the scenario can share one cluster and one pair of peaks with others. */
    public boolean sharesPeaks() {
        return Set.of(SURGE, STORM, FLOOD, STRAGGLERS, BAD_DAY, CARABAO_DAY).contains(this);
    }

    private void applyLoadAndFaults(BenchRun run) throws IOException, InterruptedException {
        Duration duration = Objects.requireNonNullElse(run.options.duration, defaultDuration);
        // The other scenarios limit the CPU after their warm-up.
        if (Set.of(DEMO, LOAD, FAULTS, ROUND_TRIP, SWEEP, KILL_ALL, KILL_ONE).contains(this)) {
            run.limitCpu();
        }
        switch (this) {
            case DEMO -> DeliveryScenarios.runDemo(run, duration);
            case PEAK -> PeakScenario.runScenario(run, duration);
            case LOAD -> OverloadScenarios.runLoad(run, duration);
            case SURGE -> OverloadScenarios.runSurge(run, duration);
            case STORM -> OverloadScenarios.runStorm(run, duration);
            case FLOOD -> OverloadScenarios.runFlood(run, duration);
            case STRAGGLERS -> SlowNodeScenarios.runStragglers(run, duration);
            case BAD_DAY -> SlowNodeScenarios.runBadDay(run, duration);
            case CARABAO_DAY -> CarabaoDayScenario.runScenario(run, duration);
            case ZONE_OUTAGE -> ZoneOutageScenario.runScenario(run, duration);
            case PROVIDER_DAY -> ProviderDayScenario.runScenario(run, duration);
            case ABLATION -> AblationScenario.runScenario(run, duration);
            case FAILOVER -> DeliveryScenarios.runFailover(run, duration);
            case REPAIR -> DeliveryScenarios.runRepair(run, duration);
            case FAULTS -> DeliveryScenarios.runFaults(run, duration);
            case ROUND_TRIP -> DeliveryScenarios.runRoundTrip(run, duration);
            case SWEEP -> DeliveryScenarios.runSweep(run, duration);
            case KILL_ALL -> DeliveryScenarios.runKillAll(run, duration);
            case KILL_ONE -> DeliveryScenarios.runKillOne(run, duration);
        }
    }

    /** Applies the load and the faults of {@code scenarios} in turn, and then checks the whole history. */
    public static Report runScenarios(List<Scenario> scenarios, BenchRun run) throws IOException, InterruptedException {
        for (Scenario scenario : scenarios) {
            scenario.applyLoadAndFaults(run);
        }
        if (scenarios.getLast() != REPAIR) { // It ends with a node less.
            PeakScenario.measureSecondPeak(run);
        }
        for (BenchRun.Activity measurement : run.finalMeasurements) {
            measurement.run();
        }
        run.finishReport();
        return scenarios.getLast().checkHistory(run);
    }

    private Report checkHistory(BenchRun run) throws IOException, InterruptedException {
        run.removeCpuLimits();
        // In `load`, a fault from elsewhere may have destroyed nodes.
        run.monitor.waitUntilZero(
                this == LOAD ? 1 : run.monitor.cluster().nodes().size() - (this == REPAIR ? 1 : 0),
                ClusterMonitor.BACKLOGS);
        run.group.awaitMembers();
        IndexRecovery.checkLateReadings(run);
        run.addTimeTable();
        int failureCount = run.report.failures().size();
        run.verifyMailboxes(searchInterval);
        boolean isDeliveryLate =
                run.report.figures().get("bad_day.delivery") instanceof LoadStatistics.Percentiles delivery
                        && delivery.p99Millis() > PhaseReport.MAX_DELIVERY_P99_MILLIS;
        if (isDeliveryLate || run.report.failures().size() > failureCount) {
            run.report.figures().replaceAll((name, value) -> name.startsWith(BAD_DAY_FIGURE) ? (Object) 0.0 : value);
        }
        return run.report;
    }

    /** Returns the name on the command line. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
