package io.stageflow.bench.scenario;

import io.stageflow.bench.cluster.NodeFaults;
import io.stageflow.bench.load.LoadGenerator;
import io.stageflow.bench.report.TimelinePoint;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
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
        if (run.getLocalCluster().hasCpuQuotas()) {
            activities.put("slow_cpu", () -> slowDownNodes(run, slowNodeIds, duration));
        }
        activities.put("short_pauses", () -> faults.pauseRepeatedly(slowNodeIds, duration));
        activities.put("long_pause", () -> faults.pauseNodes(slowNodeIds, duration));
        try (LoadGenerator generator =
                run.startLoad(run.traffic, run.options.stragglerLoadFactor * PeakScenario.findPeak(run))) {
            for (Map.Entry<String, BenchRun.Activity> activity : activities.entrySet()) {
                run.observePhase("before_" + activity.getKey(), RECOVERY_DURATION, generator)
                        .reportTo(run);
                generator.setFaultyNodes(slowNodeIds);
                run.observePhase(activity.getKey(), activity.getValue(), generator)
                        .reportTo(run);
                generator.setFaultyNodes(List.of());
                double speed = activity.getKey().equals("slow_cpu") ? SLOW_SPEED : 0;
                run.addFigure(
                        activity.getKey() + ".own_share",
                        1 - slowNodeIds.size() * (1 - speed) / run.listNodeIds().size());
            }
            run.observePhase("fault_free", RECOVERY_DURATION, generator);
        }
    }

    static void runBadDay(BenchRun run, Duration duration) throws IOException, InterruptedException {
        List<Integer> slowNodeIds =
                selectSlowNodes(run, run.listNodeIds().size() < MIN_NODE_COUNT_FOR_SLOW_PAIR ? 1 : 2);
        double peak = PeakScenario.findPeak(run);
        try (LoadGenerator generator = run.startLoad(run.traffic, peak / 2)) {
            run.observePhase("before", RECOVERY_DURATION, generator);
            generator.setRate(peak * run.options.overloadFactor);
            generator.setFaultyNodes(slowNodeIds);
            List<TimelinePoint> lastThird = run.observePhase(
                            "bad_day", () -> slowDownNodes(run, slowNodeIds, duration), generator)
                    .reportTo(run)
                    .getLastThird();
            generator.setRate(peak / 2);
            run.observePhase("after", RECOVERY_DURATION, generator);
            run.getAllottedCores()
                    .ifPresent(coreCount ->
                            run.addFigure(Scenario.BAD_DAY_FIGURE, Phase.computeIndexedGoodput(lastThird) / coreCount));
        }
    }

    /** Without CPU quotas, short pauses take the same share of the nodes' time. */
    static void slowDownNodes(BenchRun run, List<Integer> nodeIds, Duration duration)
            throws IOException, InterruptedException {
        if (run.getLocalCluster().hasCpuQuotas()) {
            run.getLocalCluster().setCpuSpeed(nodeIds, SLOW_SPEED);
            Thread.sleep(duration);
            run.getLocalCluster().setCpuSpeed(nodeIds, 1);
        } else {
            run.createFaults().pauseRepeatedly(nodeIds, duration);
        }
    }

    /** The first {@code sharedCount} slow nodes are members of one copyset, and the others are random. */
    private static List<Integer> selectSlowNodes(BenchRun run, int sharedCount) throws IOException {
        List<Integer> nodeIds = new ArrayList<>(run.listNodeIds());
        Collections.shuffle(nodeIds, new SplittableRandom(run.options.seed));
        long slowCount = Math.max(sharedCount, Math.round(SLOW_NODE_SHARE * nodeIds.size()));
        if (sharedCount > 1) {
            nodeIds.addAll(0, run.monitor.fetchFirstCopyset().subList(0, sharedCount));
        }
        List<Integer> slowNodeIds = nodeIds.stream().distinct().limit(slowCount).toList();
        run.report.figures().put("slow_node_ids", slowNodeIds);
        return slowNodeIds;
    }
}
