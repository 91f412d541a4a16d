package io.stageflow.bench.scenario;

import io.stageflow.bench.cluster.CpuAllowance;
import io.stageflow.bench.cluster.NodeFaults;
import io.stageflow.bench.load.LoadGenerator;
import io.stageflow.bench.load.LoadStatistics;
import io.stageflow.bench.load.LoadStatistics.Counter;
import io.stageflow.bench.report.TimelinePoint;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;

/** Scenarios in which 4% of the nodes, and at least one, are slow. */
final class SlowNodeScenarios {
    private static final double SLOW_NODE_SHARE = 0.04;
    private static final double SLOW_SPEED = 0.1;

    private static final int MIN_NODE_COUNT_FOR_SLOW_PAIR = 16;
    private static final Duration RECOVERY_DURATION = Duration.ofSeconds(10);

    private SlowNodeScenarios() {}

    static void runStragglers(BenchRun run, Duration duration) throws IOException, InterruptedException {
        List<Integer> slowNodeIds = selectSlowNodes(run, 1);
        NodeFaults faults = run.createFaults();
        Map<String, BenchRun.Activity> activities = new LinkedHashMap<>();
        // They come first, so that their times follow from --start-at alone.
        run.options.externalFaults.forEach(name -> activities.put(name, () -> Thread.sleep(duration.minusMillis(900))));
        if (run.getLocalCluster().allowance.hasQuotas()) {
            activities.put("slow_cpu", () -> slowDownNodes(run, slowNodeIds, duration));
        }
        activities.put("short_pauses", () -> faults.pauseRepeatedly(slowNodeIds, duration));
        activities.put("long_pause", () -> faults.pauseNodes(slowNodeIds, duration));
        PeakSearch.Measurement peak = PeakScenario.measureFirstPeak(run);
        run.waitUntilStartTime();
        try (LoadGenerator generator = run.startLoad(run.traffic, peak.messagesPerSecond())) {
            generator.setRate(run.options.stragglerLoadFactor * peak.messagesPerSecond());
            generator.setFaultyNodes(slowNodeIds);
            for (Map.Entry<String, BenchRun.Activity> activity : activities.entrySet()) {
                String name = activity.getKey();
                run.observePhase("before_" + name, RECOVERY_DURATION, generator);
                double ownShare = reportOwnShare(run, name, slowNodeIds, name.equals("slow_cpu") ? SLOW_SPEED : 0);
                run.reportPhase(
                        run.observePhase(name, activity.getValue(), generator),
                        PhaseReport.GoodputRule.forStragglers(ownShare, duration));
            }
            generator.setOrdinaryRate(peak.messagesPerSecond() / 2);
            IndexRecovery.observeRecovery(run, generator);
        }
    }

    static void runBadDay(BenchRun run, Duration duration) throws IOException, InterruptedException {
        List<Integer> slowNodeIds =
                selectSlowNodes(run, run.listNodeIds().size() < MIN_NODE_COUNT_FOR_SLOW_PAIR ? 1 : 2);
        PeakSearch.Measurement peak = PeakScenario.measureFirstPeak(run);
        Phase phase;
        Phase recovery;
        try (LoadGenerator generator = run.startLoad(run.traffic, peak.messagesPerSecond() / 2)) {
            run.observePhase("before", RECOVERY_DURATION, generator);
            generator.setRate(peak.messagesPerSecond() * run.options.overloadFactor);
            generator.setFaultyNodes(slowNodeIds);
            phase = run.reportPhase(
                    run.observePhase("bad_day", () -> slowDownNodes(run, slowNodeIds, duration), generator),
                    PhaseReport.GoodputRule.forOverload(
                            reportOwnShare(run, "bad_day", slowNodeIds, getSlowSpeed(run))));
            generator.setRate(peak.messagesPerSecond() / 2);
            recovery = IndexRecovery.observeRecovery(run, generator);
        }
        run.finalMeasurements.add(() -> reportGoodputPerCore(run, phase, computeDrainSecondsPerItem(recovery, peak)));
    }

    /** Attributes to the index backlog all CPU time of {@code recovery} beyond what its new mail would cost at peak. */
    private static double computeDrainSecondsPerItem(Phase recovery, PeakSearch.Measurement peak) {
        double drainCores =
                recovery.computeMean(TimelinePoint::nodeCores) - recovery.getGoodput() * peak.cpuSecondsPerMessage();
        return Math.max(0, drainCores) * recovery.getTotal().seconds() / Math.max(1, -computeBacklogGrowth(recovery));
    }

    private static double computeBacklogGrowth(Phase phase) {
        return phase.points().getLast().indexBacklog()
                - phase.points().getFirst().indexBacklog();
    }

    /** Charges the index backlog and the postponed mailbox writes at the CPU cost of completing them. */
    private static void reportGoodputPerCore(BenchRun run, Phase phase, double drainSecondsPerItem)
            throws IOException, InterruptedException {
        LoadStatistics.Interval total = phase.getTotal();
        double messageCount = phase.getGoodput() * total.seconds();
        double postponedSeconds = Math.max(0, computeBacklogGrowth(phase)) * drainSecondsPerItem
                + messageCount * PostponedWrites.measureSecondsPerMessage(run);
        double goodputPerCore = messageCount / (run.getAllottedCores() * total.seconds() + postponedSeconds);
        run.addFigure(phase.name() + BenchRun.POSTPONED_FIGURE, postponedSeconds);
        double legitimatePerCore = goodputPerCore * (1 - total.getRatio(Counter.ACCEPTED_SPAM, Counter.ACCEPTED));
        run.addFigure("bad_day.legitimate_per_core_before_verdict", legitimatePerCore);
        run.report
                .summary()
                .add(String.format(
                        Locale.ROOT,
                        "%s: %.0f legitimate messages/s per core, before the verdict",
                        phase.name(),
                        legitimatePerCore));
        run.addFigure(Scenario.BAD_DAY_FIGURE, legitimatePerCore);
        run.addFigure(Scenario.BAD_DAY_FIGURE + "_with_spam", goodputPerCore);
    }

    /** Returns the speed of a node under {@link #slowDownNodes}, as it counts toward the own share. */
    static double getSlowSpeed(BenchRun run) {
        return run.getLocalCluster().allowance.hasQuotas() ? SLOW_SPEED : 0;
    }

    static double reportOwnShare(BenchRun run, String phaseName, List<Integer> slowNodeIds, double speed) {
        CpuAllowance allowance = run.getLocalCluster().allowance;
        double ownShare = 1
                - (1 - speed)
                        * slowNodeIds.stream()
                                .mapToDouble(allowance::getNodeSpeed)
                                .sum()
                        / run.listNodeIds().stream()
                                .mapToDouble(allowance::getNodeSpeed)
                                .sum();
        run.addFigure(phaseName + ".own_share", ownShare);
        return ownShare;
    }

    /** Without CPU quotas, short pauses take the same share of the nodes' time. */
    static void slowDownNodes(BenchRun run, List<Integer> nodeIds, Duration duration)
            throws IOException, InterruptedException {
        if (run.getLocalCluster().allowance.hasQuotas()) {
            run.getLocalCluster().allowance.setSpeed(nodeIds, SLOW_SPEED);
            Thread.sleep(duration);
            run.getLocalCluster().allowance.setSpeed(nodeIds, 1);
        } else {
            run.createFaults().pauseRepeatedly(nodeIds, duration);
        }
    }

    /** The first {@code sharedCount} slow nodes are members of one copyset, and the others are random. */
    static List<Integer> selectSlowNodes(BenchRun run, int sharedCount) throws IOException {
        List<Integer> nodeIds = new ArrayList<>(run.listNodeIds());
        Collections.shuffle(nodeIds, new SplittableRandom(run.options.seed));
        long slowCount = Math.max(sharedCount, Math.round(SLOW_NODE_SHARE * nodeIds.size()));
        if (sharedCount > 1) {
            nodeIds.addAll(0, run.monitor.fetchFirstCopyset().subList(0, sharedCount));
        }
        List<Integer> slowNodeIds = nodeIds.stream().distinct().limit(slowCount).toList();
        run.report.figures().put(run.createUniqueName("slow_node_ids"), slowNodeIds);
        System.out.println("slow_node_ids " + slowNodeIds);
        return slowNodeIds;
    }
}
