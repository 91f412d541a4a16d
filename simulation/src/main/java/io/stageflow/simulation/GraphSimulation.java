package io.stageflow.simulation;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.metrics.Metrics;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Runs any graph on simulated nodes, under seeded faults that stay within the condition of the guarantees. */
public final class GraphSimulation<I> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(3);
    private static final List<String> BACKLOG_METRICS = List.of(
            "source_undelivered_requests",
            "takeover_unsealed_streams",
            "delivery_queued_items",
            "keyed_outbox_items",
            "keyed_splitting_replicas",
            "membership_pending_partitions",
            "deferred_backlog_items");

    /** A new leader or a takeover finds its work within this many polls. */
    private static final int IDLE_POLL_COUNT = 10;

    private final SimulatedCluster<ClusterNode<I>> machines;
    private final Simulation simulation;
    private final SplittableRandom random;

    /** Starts the nodes, each of which calls {@code graphFactory} at every start, and waits until they are idle. */
    public GraphSimulation(long seed, int nodeCount, Function<NodeEnvironment, Graph<I>> graphFactory) {
        ClusterMap map = SimulatedCluster.createMap(nodeCount);
        machines = new SimulatedCluster<>(seed, nodeCount, environment -> {
            ClusterNode<I> node = new ClusterNode<>(environment, map, graphFactory.apply(environment));
            node.start();
            return node;
        });
        simulation = machines.getSimulation();
        random = simulation.getRandom().split();
        machines.startNodes();
        waitUntilIdle();
    }

    public Simulation getSimulation() {
        return simulation;
    }

    public SimulatedCluster<ClusterNode<I>> getMachines() {
        return machines;
    }

    /** Runs {@code client} on the event loop of a random running node, at a random time within {@code duration}. */
    public void scheduleClient(Duration duration, Consumer<GraphRuntime<I>> client) {
        simulation.schedule(drawDuration(duration), () -> {
            List<ClusterNode<I>> nodes = machines.listRunningNodes();
            if (!nodes.isEmpty()) {
                ClusterNode<I> node = nodes.get(random.nextInt(nodes.size()));
                node.getEventLoop().execute(() -> client.accept(node));
            }
        });
    }

    /** Runs {@code call} on node 0, and advances the time until it has completed. */
    public <T> T runCall(Function<ClusterNode<I>, CompletableFuture<T>> call) {
        ClusterNode<I> node = machines.getNode(0);
        return simulation.awaitResult(
                CompletableFuture.completedFuture(node).thenComposeAsync(call, node.getEventLoop()));
    }

    /** Advances the time by {@code duration}, in which {@code faultCount} faults begin and end. They may overlap. */
    public void runFaults(Duration duration, int faultCount) {
        SimulatedMachine<?> lossMachine = drawMachine();
        SimulatedMachine.StorageImage image = lossMachine.snapshotStorage();
        for (int index = 0; index < faultCount; index++) {
            Duration length = drawDuration(duration.dividedBy(3));
            simulation.schedule(
                    drawDuration(duration.minus(length)),
                    () -> simulation.schedule(length, beginFault(lossMachine, image)));
        }
        simulation.advanceTime(duration);
    }

    /** Advances the time until every node is in service and no item waits anywhere. */
    public void waitUntilIdle() {
        long deadlineNanos = simulation.getNanoTime() + IDLE_TIMEOUT.toNanos();
        int idleCount = 0;
        while (idleCount < IDLE_POLL_COUNT) {
            simulation.advanceTime(POLL_INTERVAL);
            List<String> pending = Stream.concat(
                            machines.listRunningNodes().stream().flatMap(node -> node.listProblems().stream()),
                            machines.listMachines().stream()
                                    .filter(SimulatedMachine::isRunning)
                                    .flatMap(machine -> machine.getProcess().getMetrics().listMetrics().stream())
                                    .filter(metric -> BACKLOG_METRICS.contains(metric.name())
                                            && metric.supplier().getAsDouble() > 0)
                                    .map(Metrics.Metric::name))
                    .toList();
            idleCount = pending.isEmpty() ? idleCount + 1 : 0;
            if (idleCount == 0 && simulation.getNanoTime() > deadlineNanos) {
                simulation.reportFailure(
                        "The cluster is not idle after timeout=" + IDLE_TIMEOUT + ": " + pending, null);
            }
        }
    }

    /** Returns the action that ends the fault. Only {@code lossMachine} loses durable data. */
    private Runnable beginFault(SimulatedMachine<?> lossMachine, SimulatedMachine.StorageImage image) {
        SimulatedMachine<?> machine = drawMachine();
        SimulatedNetwork network = machines.getNetwork();
        record Fault(Runnable begin, Runnable end) {}
        List<Fault> faults = List.of(
                new Fault(machine::kill, machines::startNodes),
                new Fault(machine::cutPower, machines::startNodes),
                new Fault(() -> machines.listMachines().forEach(SimulatedMachine::cutPower), machines::startNodes),
                new Fault(() -> lossMachine.restoreStorage(image), machines::startNodes),
                new Fault(machine::pause, machine::resume),
                new Fault(() -> machine.setCpuSlowdown(50), () -> machine.setCpuSlowdown(1)),
                new Fault(
                        () -> network.setNodeIsolated(machine.getNodeId(), true),
                        () -> network.setNodeIsolated(machine.getNodeId(), false)),
                new Fault(() -> network.setLossProbability(0.2), () -> network.setLossProbability(0)),
                new Fault(() -> network.setDuplicationProbability(0.5), () -> network.setDuplicationProbability(0)),
                new Fault(
                        () -> network.setReordering(0.2, Duration.ofSeconds(2)),
                        () -> network.setReordering(0, Duration.ZERO)));
        Fault fault = faults.get(random.nextInt(faults.size()));
        fault.begin().run();
        return fault.end();
    }

    private SimulatedMachine<?> drawMachine() {
        return machines.getMachine(random.nextInt(machines.listMachines().size()));
    }

    private Duration drawDuration(Duration maxDuration) {
        return Duration.ofNanos(random.nextLong(maxDuration.toNanos()));
    }
}
