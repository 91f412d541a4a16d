package io.stageflow.bench.scenario;

import static io.stageflow.bench.scenario.ZoneFaults.CRASHED_NODE_ID;
import static io.stageflow.bench.scenario.ZoneFaults.SLOW_NODE_IDS;

import io.stageflow.bench.load.LoadGenerator;
import io.stageflow.bench.load.LoadStatistics;
import io.stageflow.bench.load.LoadStatistics.Counter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** At half of peak, the last zone goes down. Then node 0 is slow, node 1 crashes, and the zone returns. */
final class ZoneOutageScenario {
    private static final int EXTERNAL_ZONE_COUNT = 3;
    private static final double MIN_ACCEPTED_SHARE = 0.99;

    static final Duration FAULT_FREE_DURATION = Duration.ofSeconds(10);
    // The times after which every mailbox must be available again. No verdict but the history check covers them.
    static final Duration POWER_LOSS_TIMEOUT = Duration.ofSeconds(5);
    static final Duration RESTART_TIMEOUT = Duration.ofSeconds(30);

    private final BenchRun run;
    private final LoadGenerator generator;
    private final Duration duration;
    private final ZoneFaults faults;
    private final List<Integer> zoneNodeIds;

    private ZoneOutageScenario(
            BenchRun run, LoadGenerator generator, Duration duration, ZoneFaults faults, List<Integer> zoneNodeIds) {
        this.run = run;
        this.generator = generator;
        this.duration = duration;
        this.faults = faults;
        this.zoneNodeIds = zoneNodeIds;
    }

    static void runScenario(BenchRun run, Duration duration) throws IOException, InterruptedException {
        List<Integer> zoneNodeIds = run.hasLocalCluster()
                ? run.getLocalCluster().listNodeIdsOfLastZone()
                : run.listNodeIds().stream()
                        .filter(id -> id % EXTERNAL_ZONE_COUNT == EXTERNAL_ZONE_COUNT - 1)
                        .toList();
        if (run.traffic.entryNodes().stream().allMatch(node -> zoneNodeIds.contains(node.id()))) {
            throw new IOException("Each generator needs an entry node outside zoneNodeIds=" + zoneNodeIds);
        }
        ZoneFaults faults = run.hasLocalCluster()
                ? new ZoneFaults.Local(run, zoneNodeIds, duration)
                : new ScheduledZoneFaults(run, zoneNodeIds, duration);
        double peak = PeakScenario.measureFirstPeak(run).messagesPerSecond();
        if (faults instanceof ScheduledZoneFaults schedule) {
            schedule.awaitStart();
        }
        try (LoadGenerator generator = run.startLoad(run.traffic, peak / 2)) {
            generator.setFaultyNodes(run.hasLocalCluster() ? List.of() : zoneNodeIds);
            run.observePhase("before", FAULT_FREE_DURATION, generator);
            new ZoneOutageScenario(run, generator, duration, faults, zoneNodeIds).applyFaults();
            IndexRecovery.observeRecovery(run, generator);
        }
    }

    private void applyFaults() throws IOException, InterruptedException {
        setFaultyNodes(List.of());
        generator.setUnreachableNodes(zoneNodeIds);
        faults.cutPower();
        reportAcceptedShare(run.observePhase("power_loss", POWER_LOSS_TIMEOUT, generator), 0);
        double outageShare = reportAcceptedShare(observeJudgedPhase("zone_down"), MIN_ACCEPTED_SHARE);

        setFaultyNodes(SLOW_NODE_IDS);
        double survivorShare = 1 - 1.0 / (run.listNodeIds().size() - zoneNodeIds.size());
        Phase slow = run.observePhase("slow_survivor", faults::slowDownSurvivor, generator);
        reportAcceptedShare(run.reportPhase(slow, PhaseReport.GoodputRule.forOverload(survivorShare)), 0);

        setFaultyNodes(List.of(SLOW_NODE_IDS.getFirst(), CRASHED_NODE_ID));
        reportAcceptedShare(run.observePhase("crash", this::crashSurvivor, generator), 0);
        setFaultyNodes(List.of());
        reportAcceptedShare(observeJudgedPhase("after_crash"), MIN_ACCEPTED_SHARE);

        Phase zoneReturn = run.reportPhase(run.observePhase("zone_return", this::restartZone, generator));
        reportAcceptedShare(zoneReturn, Math.min(outageShare, MIN_ACCEPTED_SHARE));
    }

    private void setFaultyNodes(List<Integer> survivorIds) {
        generator.setFaultyNodes(
                Stream.concat(zoneNodeIds.stream(), survivorIds.stream()).toList());
    }

    private Phase observeJudgedPhase(String name) throws IOException, InterruptedException {
        return run.reportPhase(run.observePhase(name, duration, generator));
    }

    private void crashSurvivor() throws IOException, InterruptedException {
        faults.crashSurvivor();
        Thread.sleep(RESTART_TIMEOUT);
    }

    /** The clients return when the zone's nodes are ready, as behind a load balancer. */
    private void restartZone() throws IOException, InterruptedException {
        faults.restartZone();
        run.monitor.waitUntilReady();
        run.group.awaitMembers();
        generator.setFaultyNodes(List.of());
        generator.setUnreachableNodes(List.of());
        Thread.sleep(duration);
    }

    /** The share leaves out the attempts that a node with a fault did not answer. */
    private double reportAcceptedShare(Phase phase, double minShare) {
        LoadStatistics.Interval total = phase.getTotal();
        long acceptedCount = total.getCount(Counter.ACCEPTED);
        double share = (double) acceptedCount
                / Math.max(
                        1,
                        acceptedCount + total.getCount(Counter.REFUSED) + total.getCount(Counter.HEALTHY_UNANSWERED));
        run.addFigure(phase.name() + ".accepted_share", share);
        run.requireThat(
                share >= minShare,
                String.format(
                        Locale.ROOT, "acceptedShare=%.3f in phase=%s; required=%.3f", share, phase.name(), minShare));
        return share;
    }
}
