package io.stageflow.bench.scenario;

import io.stageflow.bench.cluster.ClusterFile;
import io.stageflow.bench.load.LoadGenerator;
import io.stageflow.bench.load.Traffic;
import io.stageflow.bench.mix.Recipients;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/**
 * A short phase of each kind of load and fault, for comparing nodes that have {@code disabled_mechanisms}. Each phase
 * has new connections, and starts once the mail of the previous one is delivered and indexed.
 */
final class AblationScenario {
    private static final double HIGH_LOAD_FACTOR = 0.8;
    private static final double FLOOD_LOAD_FACTOR = 3.5;

    private AblationScenario() {}

    static void runScenario(BenchRun run, Duration duration) throws IOException, InterruptedException {
        double peak = PeakScenario.measureFirstPeak(run).messagesPerSecond();
        List<ClusterFile.Node> nodes = run.monitor.cluster().nodes();
        List<Integer> slowNodeIds = List.of(run.listNodeIds().getLast());
        Traffic unevenTraffic = run.traffic.withEntryNodes(nodes.subList(0, Math.ceilDiv(nodes.size(), 4)));
        runPhase(run, "fault_free", duration, run.traffic, peak, HIGH_LOAD_FACTOR, List.of());
        runPhase(run, "uneven_entry", duration, unevenTraffic, peak, HIGH_LOAD_FACTOR, List.of());
        try (LoadGenerator ordinary = run.startLoad(run.traffic, peak / 2);
                LoadGenerator flood = run.createGenerator(
                        run.traffic.withRecipients(new Recipients(1, run.options.seed)), Long.MAX_VALUE)) {
            flood.setRate(FLOOD_LOAD_FACTOR * peak);
            run.reportPhase(run.observePhase("flood", duration, ordinary, flood));
        }
        var _ = run.waitUntilDrained();
        runPhase(run, "slow_node", duration, run.traffic, peak, HIGH_LOAD_FACTOR, slowNodeIds);
        runPhase(run, "slow_node_surge", duration, run.traffic, peak, run.options.overloadFactor, slowNodeIds);
    }

    private static void runPhase(
            BenchRun run,
            String name,
            Duration duration,
            Traffic traffic,
            double peak,
            double loadFactor,
            List<Integer> slowNodeIds)
            throws IOException, InterruptedException {
        try (LoadGenerator generator = run.startLoad(traffic, HIGH_LOAD_FACTOR * peak)) {
            // An overload adds no readers.
            generator.setRate(loadFactor * peak);
            generator.setFaultyNodes(slowNodeIds);
            Phase phase = slowNodeIds.isEmpty()
                    ? run.observePhase(name, duration, generator)
                    : run.observePhase(
                            name, () -> SlowNodeScenarios.slowDownNodes(run, slowNodeIds, duration), generator);
            run.reportPhase(phase);
        }
    }
}
