package io.stageflow.simulation.scenario;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedCluster;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.SimulatedProcess;
import io.stageflow.simulation.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Overloads a cluster in which one node in 25 is paused for 90 ms of every 100, while the {@link History} checks the
 * safety invariants.
 */
public final class BadDayRunner {
    /** One report interval: the requests per second that each node is offered, and the factor on all its CPU times. */
    private record Step(int requestRate, double cpuSlowdown, boolean hasSlowNodes) {}

    /**
     * Ten times the capacity. The stages of the {@link ListGraph} take 50 ms, so that 1,000 nodes fit in one process.
     */
    private static final List<Step> SLOW_STAGE_STEPS = Collections.nCopies(4, new Step(200, 125, true));

    /** A surge while the JIT compiler is still at work. */
    private static final List<Step> COLD_START_STEPS = List.of(
            new Step(50, 4, false),
            new Step(500, 3, true),
            new Step(500, 2, true),
            new Step(500, 1.5, true),
            new Step(500, 1, true),
            new Step(500, 1, true));

    // The event loop's costs in a cold start. They approximate a one-core virtual machine with a tunneled network.
    private static final Duration WRITE_CPU = Duration.ofNanos(250_000);
    private static final Duration CONNECT_CPU = Duration.ofMillis(3);
    private static final Duration OFFER_CPU = Duration.ofNanos(200_000);
    private static final Duration REQUEST_CPU = Duration.ofMillis(2);

    private static final int NODE_COUNT_PER_SLOW_NODE = 25;
    private static final Duration PAUSE_DURATION = Duration.ofMillis(90);
    private static final Duration RUN_DURATION = Duration.ofMillis(10);
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);
    private static final int LISTEN_BACKLOG = 32;
    private static final int KEY_COUNT = 40_000_000;

    private final ScenarioCluster cluster = new ScenarioCluster(0, false, _ -> {});
    private final Simulation simulation = cluster.simulation;
    private final boolean isColdStart;

    private BadDayRunner(boolean isColdStart) {
        this.isColdStart = isColdStart;
    }

    public static void main(String[] arguments) {
        new BadDayRunner(List.of(arguments).contains("--cold")).runCluster(Integer.parseInt(arguments[0]));
    }

    private void runCluster(int nodeCount) {
        ClusterMap map = SimulatedCluster.createMap(nodeCount);
        map.nodes().forEach((_, _) -> cluster.addMachine(map, 1));
        cluster.createCluster();
        simulation.advanceTime(Duration.ofSeconds(2));
        if (isColdStart) {
            cluster.machines.getNetwork().setCpuCosts(WRITE_CPU, CONNECT_CPU);
        }
        List<SimulatedMachine<Client>> slowMachines = Stream.concat(
                        map.copysets().getLast().nodeIds().stream().limit(2), map.nodes().keySet().stream())
                .distinct()
                .limit(Math.max(2, nodeCount / NODE_COUNT_PER_SLOW_NODE))
                .map(cluster.machines::getMachine)
                .toList();
        for (Step step : isColdStart ? COLD_START_STEPS : SLOW_STAGE_STEPS) {
            long endNanos = simulation.getNanoTime() + REPORT_INTERVAL.toNanos();
            for (SimulatedMachine<Client> machine : cluster.listMachines()) {
                machine.setCpuSlowdown(step.cpuSlowdown());
                offerLoad(machine, Duration.ofSeconds(1).dividedBy(step.requestRate()), endNanos);
            }
            runInterval(step.hasSlowNodes() ? slowMachines : List.of(), nodeCount);
        }
        simulation.advanceTime(REPORT_INTERVAL);
        for (Operation operation : cluster.history.listOperations()) {
            Invariant.I10_ACKNOWLEDGED_REQUEST_APPLIED.check(simulation, operation.isApplied(), operation::toString);
        }
        simulation.throwIfFailed();
        System.out.println("All accepted requests were applied once: requestCount="
                + cluster.history.listOperations().size());
    }

    private void runInterval(List<SimulatedMachine<Client>> slowMachines, int nodeCount) {
        double[] startCounts = readCounts();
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
        double[] rates = readCounts();
        Arrays.setAll(
                rates, index -> (rates[index] - startCounts[index]) / nodeCount / (double) REPORT_INTERVAL.toSeconds());
        System.out.println(String.format(
                Locale.ROOT,
                "oldestUndeliveredSeconds=%.1f; per node and second: deliveries=%.1f socketWrites=%.0f retries=%.1f duplicates=%.1f takeovers=%.3f",
                oldestSeconds,
                rates[0],
                rates[1],
                rates[2],
                rates[3],
                rates[4]));
    }

    private double[] readCounts() {
        return new double[] {
            cluster.machines.sumMetric("source_delivered_requests"),
            (double) cluster.machines.getNetwork().getWriteCount(),
            cluster.machines.sumMetric("delivery_hop_retries"),
            cluster.machines.sumMetric("keyed_duplicate_items"),
            cluster.machines.sumMetric("takeover_passes")
        };
    }

    /** The requests that arrive while the event loop is busy wait for it, up to {@link #LISTEN_BACKLOG}. */
    private void offerLoad(SimulatedMachine<Client> machine, Duration requestInterval, long endNanos) {
        long startNanos = simulation.getNanoTime();
        machine.getProcess().schedule(requestInterval.toNanos(), () -> {
            if (simulation.getNanoTime() < endNanos) {
                long dueCount =
                        simulation.getNanoTime() / requestInterval.toNanos() - startNanos / requestInterval.toNanos();
                offerLoad(machine, requestInterval, endNanos);
                for (int index = 0; index < Math.min(dueCount, LISTEN_BACKLOG); index++) {
                    offerRequest(machine.getNode());
                }
            }
        });
    }

    private void consumeCpu(Client client, Duration cpu) {
        SimulatedProcess.consumeCpu(client.environment, isColdStart ? cpu.toNanos() : 0);
    }

    /** A refused request does not enter the history, which would otherwise grow ten times as fast. */
    private void offerRequest(Client client) {
        String key = "key" + simulation.getRandom().nextInt(KEY_COUNT);
        consumeCpu(client, OFFER_CPU);
        if (client.node.getSource().checkKey(key) == null
                && client.openSession().admitRequest(Operation.MIN_BODY_SIZE_BYTES, 1)
                        instanceof Admission.Admitted<Integer>(Upload<Integer> upload)) {
            consumeCpu(client, REQUEST_CPU);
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
