package io.stageflow.simulation.scenario;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.delivery.DeliveryForwarder;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.simulation.SimulatedCluster;
import io.stageflow.simulation.SimulatedNetwork;
import io.stageflow.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Measures how the counts of socket writes, syncs and Raft operations grow with the cluster size, with one row of
 * relays and with the default grid.
 */
public final class ScaleRunner {
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(2);
    private static final Duration WARMUP_DURATION = Duration.ofSeconds(2);
    private static final Duration MEASUREMENT_DURATION = Duration.ofSeconds(3);
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int KEY_COUNT = 40_000_000;

    private record Counts(
            double writes, double sentBytes, double syncs, double operations, double hopRequests, double deliveries) {}

    private final ScenarioCluster cluster = new ScenarioCluster(0, false, _ -> {});
    private final Simulation simulation = cluster.simulation;

    public static void main(String[] arguments) {
        Stream.of(arguments)
                .mapToInt(Integer::parseInt)
                .forEach(nodeCount -> new ScaleRunner().measureCluster(nodeCount));
    }

    private void measureCluster(int nodeCount) {
        ClusterMap map = SimulatedCluster.createMap(nodeCount);
        map.nodes().forEach((_, _) -> cluster.addMachine(map));
        cluster.createCluster();
        long coldStartMillis = awaitEveryNode(node -> node.listProblems().isEmpty());
        long epoch = simulation
                .awaitResult(cluster.machines
                        .getNode(0)
                        .node
                        .getAdministration()
                        .getMapGroup()
                        .changeMap(current -> current))
                .epoch();
        long mapSpreadMillis =
                awaitEveryNode(node -> node.getMembership().getMap().epoch() == epoch);
        Counts idle = measureCounts();
        for (Client client : cluster.machines.listRunningNodes()) {
            client.environment.scheduleRepeatedly(REQUEST_INTERVAL, () -> sendRequest(client));
        }

        System.out.println(String.format(
                Locale.ROOT,
                "nodes=%d coldStartMillis=%d mapSpreadMillis=%d idleWritesPerNodeSecond=%.1f",
                nodeCount,
                coldStartMillis,
                mapSpreadMillis,
                idle.writes() / nodeCount / (double) MEASUREMENT_DURATION.toSeconds()));
        System.out.println(measureLoad("one row", Integer.MAX_VALUE));
        System.out.println(measureLoad("default grid", DeliveryForwarder.DEFAULT_MIN_RELAY_NODE_COUNT));
    }

    private String measureLoad(String phaseName, int minRelayNodeCount) {
        List<Client> clients = cluster.machines.listRunningNodes();
        clients.forEach(client -> client.node.getDeliveryForwarder().setMinRelayNodeCount(minRelayNodeCount));
        simulation.advanceTime(WARMUP_DURATION);
        Counts loaded = measureCounts();
        // Deliveries complete in rounds, so their count varies with the phase of the measurement.
        double requestCount = (double) clients.size() * (double) MEASUREMENT_DURATION.dividedBy(REQUEST_INTERVAL);
        return String.format(
                Locale.ROOT,
                "%s: deliveriesPerNodeSecond=%.0f; per request: socketWrites=%.2f hopRequests=%.2f bytes=%.0f syncs=%.2f raftOperations=%.2f",
                phaseName,
                loaded.deliveries() / clients.size() / (double) MEASUREMENT_DURATION.toSeconds(),
                loaded.writes() / requestCount,
                loaded.hopRequests() / requestCount,
                loaded.sentBytes() / requestCount,
                loaded.syncs() / requestCount,
                loaded.operations() / requestCount);
    }

    private void sendRequest(Client client) {
        Operation operation = cluster.history.createOperation(
                Operation.Kind.REQUEST,
                List.of("key" + simulation.getRandom().nextInt(KEY_COUNT)),
                Operation.MIN_BODY_SIZE_BYTES);
        client.uploadBody(client.openSession(), operation, upload -> client.commitUpload(upload, operation));
    }

    /** Returns the virtual time that it took, in milliseconds. */
    private long awaitEveryNode(Predicate<ClusterNode<Integer>> condition) {
        long startNanos = simulation.getNanoTime();
        cluster.machines
                .listRunningNodes()
                .forEach(client -> simulation.runUntil(() -> condition.test(client.node), TIMEOUT));
        return Duration.ofNanos(simulation.getNanoTime() - startNanos).toMillis();
    }

    private Counts measureCounts() {
        Counts start = readCounts();
        simulation.advanceTime(MEASUREMENT_DURATION);
        Counts end = readCounts();
        return new Counts(
                end.writes() - start.writes(),
                end.sentBytes() - start.sentBytes(),
                end.syncs() - start.syncs(),
                end.operations() - start.operations(),
                end.hopRequests() - start.hopRequests(),
                end.deliveries() - start.deliveries());
    }

    private Counts readCounts() {
        SimulatedNetwork network = cluster.machines.getNetwork();
        return new Counts(
                (double) network.getWriteCount(),
                (double) network.getSentBytes(),
                (double) cluster.listMachines().stream()
                        .mapToLong(machine -> machine.getDisk().getSyncCount())
                        .sum(),
                cluster.machines.sumMetric("delivery_requests"),
                cluster.machines.sumMetric("delivery_hop_requests"),
                cluster.machines.sumMetric("source_delivered_requests"));
    }
}
