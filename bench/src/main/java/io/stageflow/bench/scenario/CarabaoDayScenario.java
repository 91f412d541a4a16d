package io.stageflow.bench.scenario;

import io.stageflow.bench.load.LoadGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** A provider's daily peak and its spam storm at fixed rates per node, with slow nodes and one that is killed. */
final class CarabaoDayScenario {
    private static final double INBOUND_RATE_PER_NODE = 50;
    private static final double STORM_RATE_PER_NODE = 450;
    private static final Duration OUTAGE_DURATION = Duration.ofSeconds(15);

    private CarabaoDayScenario() {}

    static void runScenario(BenchRun run, Duration duration) throws IOException, InterruptedException {
        if (!run.options.startsCold) {
            var _ = PeakScenario.measureFirstPeak(run);
        }
        run.limitCpu();
        applyLoad(run, duration);
        // Measuring a peak would warm the nodes up, so both peaks follow a cold run.
        var _ = PeakScenario.measureFirstPeak(run);
    }

    private static void applyLoad(BenchRun run, Duration duration) throws IOException, InterruptedException {
        List<Integer> slowNodeIds = SlowNodeScenarios.selectSlowNodes(run, 1);
        int nodeCount = run.listNodeIds().size();
        int killedNodeId = run.listNodeIds().reversed().stream()
                .filter(id -> !slowNodeIds.contains(id))
                .findFirst()
                .orElseThrow();
        List<Integer> faultyNodeIds =
                Stream.concat(slowNodeIds.stream(), Stream.of(killedNodeId)).toList();
        double ownShare =
                SlowNodeScenarios.reportOwnShare(run, "storm", slowNodeIds, SlowNodeScenarios.getSlowSpeed(run));
        Duration partDuration = duration.dividedBy(3);
        try (LoadGenerator inbound = run.startLoad(run.traffic, INBOUND_RATE_PER_NODE * nodeCount);
                LoadGenerator spam =
                        run.createGenerator(OverloadScenarios.createInboundTraffic(run, 1), Long.MAX_VALUE)) {
            BenchRun.Activity slowDown = () -> SlowNodeScenarios.slowDownNodes(run, slowNodeIds, partDuration);
            inbound.setFaultyNodes(slowNodeIds);
            spam.setFaultyNodes(slowNodeIds);
            run.reportPhase(run.observePhase("day", slowDown, inbound, spam));
            spam.setRate(STORM_RATE_PER_NODE * nodeCount);
            run.reportPhase(
                    run.observePhase("storm", slowDown, inbound, spam), PhaseReport.GoodputRule.forOverload(ownShare));
            inbound.setFaultyNodes(faultyNodeIds);
            spam.setFaultyNodes(faultyNodeIds);
            BenchRun.Activity killAndRestart = () -> {
                run.getLocalCluster().killNodes(List.of(killedNodeId));
                SlowNodeScenarios.slowDownNodes(run, slowNodeIds, OUTAGE_DURATION);
                run.getLocalCluster().restartNode(killedNodeId);
                slowDown.run();
            };
            run.reportPhase(
                    run.observePhase("storm_with_kill", killAndRestart, inbound, spam),
                    PhaseReport.GoodputRule.forOverload(ownShare - 1.0 / nodeCount));
            spam.setRate(0);
            IndexRecovery.observeRecovery(run, inbound);
        }
    }
}
