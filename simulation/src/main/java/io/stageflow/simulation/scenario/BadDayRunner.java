package io.stageflow.simulation.scenario;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedCluster;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Offers ten times the capacity of a cluster in which one node in 25 is paused for 90 ms of every 100, while the
 * {@link History} checks the safety invariants. The stages are slow, so that 1,000 nodes fit in one process.
 */
public final class BadDayRunner {
    /** The two stages of the {@link ListGraph} then take 50 ms together. */
    private static final double CPU_SLOWDOWN = 125;

    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(5);
    private static final int NODE_COUNT_PER_SLOW_NODE = 25;
    private static final Duration PAUSE_DURATION = Duration.ofMillis(90);
    private static final Duration RUN_DURATION = Duration.ofMillis(10);
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);
    private static final int REPORT_COUNT = 4;
    private static final int KEY_COUNT = 40_000_000;

    private final ScenarioCluster cluster = new ScenarioCluster(0, false, _ -> {});
    private final Simulation simulation = cluster.simulation;
    private boolean isLoadRunning = true;

    public static void main(String[] arguments) {
        new BadDayRunner().runCluster(Integer.parseInt(arguments[0]));
    }

    private void runCluster(int nodeCount) {
        ClusterMap map = SimulatedCluster.createMap(nodeCount);
        map.nodes().forEach((_, _) -> cluster.addMachine(map, 1));
        simulation.advanceTime(Duration.ofSeconds(2));
        for (SimulatedMachine<Client> machine : cluster.listMachines()) {
            machine.setCpuSlowdown(CPU_SLOWDOWN);
            machine.getProcess().scheduleRepeatedly(REQUEST_INTERVAL, () -> offerRequest(machine.getNode()));
        }
        List<SimulatedMachine<Client>> slowMachines = Stream.concat(
                        map.copysets().getLast().nodeIds().stream().limit(2), map.nodes().keySet().stream())
                .distinct()
                .limit(Math.max(2, nodeCount / NODE_COUNT_PER_SLOW_NODE))
                .map(cluster.machines::getMachine)
                .toList();
        for (int index = 0; index < REPORT_COUNT; index++) {
            runInterval(slowMachines, nodeCount);
        }
        isLoadRunning = false;
        simulation.advanceTime(REPORT_INTERVAL);
        for (Operation operation : cluster.history.listOperations()) {
            Invariant.I10_ACKNOWLEDGED_REQUEST_APPLIED.check(simulation, operation.isApplied(), operation::toString);
        }
        simulation.throwIfFailed();
        System.out.println("All accepted requests were applied once: requestCount="
                + cluster.history.listOperations().size());
    }

    private void runInterval(List<SimulatedMachine<Client>> slowMachines, int nodeCount) {
        double startCount = cluster.machines.sumMetric("source_delivered_requests");
        double oldestSeconds = 0;
        for (int cycle = 0; cycle < REPORT_INTERVAL.dividedBy(PAUSE_DURATION.plus(RUN_DURATION)); cycle++) {
            slowMachines.forEach(SimulatedMachine::pause);
            simulation.advanceTime(PAUSE_DURATION);
            slowMachines.forEach(SimulatedMachine::resume);
            simulation.advanceTime(RUN_DURATION);
            oldestSeconds = cluster.machines
                    .readMetric("source_oldest_undelivered_seconds")
                    .reduce(oldestSeconds, Math::max);
        }
        double deliveredCount = cluster.machines.sumMetric("source_delivered_requests") - startCount;
        System.out.println(String.format(
                Locale.ROOT,
                "deliveriesPerNodeSecond=%.1f oldestUndeliveredSeconds=%.1f",
                deliveredCount / nodeCount / (double) REPORT_INTERVAL.toSeconds(),
                oldestSeconds));
    }

    /** A refused request does not enter the history, which would otherwise grow ten times as fast. */
    private void offerRequest(Client client) {
        String key = "key" + simulation.getRandom().nextInt(KEY_COUNT);
        if (isLoadRunning
                && client.node.getSource().checkKey(key) == null
                && client.openSession().admitRequest(Operation.MIN_BODY_SIZE_BYTES, 1)
                        instanceof Admission.Admitted<Integer>(Upload<Integer> upload)) {
            Operation operation = cluster.history.createOperation(
                    Operation.Kind.REQUEST, List.of(key), Operation.MIN_BODY_SIZE_BYTES);
            Futures.handleResult(
                    client.environment,
                    upload.writeBody(ByteBuffer.wrap(operation.body)),
                    _ -> client.commitUpload(upload, operation),
                    _ -> upload.abort());
        }
    }
}
