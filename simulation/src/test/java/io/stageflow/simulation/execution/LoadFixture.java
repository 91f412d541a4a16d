package io.stageflow.simulation.execution;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyedStage;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.core.graph.Source;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.simulation.SimulatedCluster;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** A simulated cluster under open-loop load, whose stateless stage the test defines. */
final class LoadFixture {
    /** The outcome of one period of load. */
    static final class Period {
        final Map<String, Integer> offeredCounts = new HashMap<>();
        final Map<String, Integer> admittedCounts = new HashMap<>();
        final List<Long> acknowledgmentMillis = new ArrayList<>();
        final List<Long> deliveryMillis = new ArrayList<>();
        double goodput;

        double getAdmittedShare(Predicate<String> keyFilter) {
            return sumCounts(admittedCounts, keyFilter) / sumCounts(offeredCounts, keyFilter);
        }

        private static double sumCounts(Map<String, Integer> counts, Predicate<String> keyFilter) {
            return counts.keySet().stream()
                    .filter(keyFilter)
                    .mapToInt(counts::get)
                    .sum();
        }
    }

    final ClusterMap map;
    final SimulatedCluster<ClusterNode<Integer>> cluster;
    final Simulation simulation;
    final Map<Integer, Long> undeliveredAcknowledgmentNanos = new HashMap<>();
    final Set<Integer> fallbackIds = new HashSet<>();
    Supplier<String> keys;
    ToDoubleFunction<String> keyPriority = _ -> 1;
    double maxLoad = 1;
    int entryNodeCount;
    int lastRequestId;
    boolean reusesSessions;
    /** Runs on each replica that applies an item. */
    Consumer<NodeEnvironment> onItemApplied = _ -> {};

    private final Map<Source<Integer>, SourceSession<Integer>> sessions = new HashMap<>();

    private Period period = new Period();

    LoadFixture(
            int nodeCount,
            boolean isBlocking,
            BiConsumer<NodeEnvironment, Integer> work,
            Mechanism... disabledMechanisms) {
        this(
                nodeCount,
                isBlocking,
                work,
                machine -> Stream.of(disabledMechanisms).forEach(machine::disableMechanism));
    }

    LoadFixture(
            int nodeCount,
            boolean isBlocking,
            BiConsumer<NodeEnvironment, Integer> work,
            Consumer<SimulatedMachine<?>> configureMachine) {
        map = SimulatedCluster.createMap(nodeCount);
        cluster = new SimulatedCluster<>(1, nodeCount, environment -> {
            ClusterNode<Integer> node = new ClusterNode<>(
                    environment,
                    map,
                    createGraph(environment, isBlocking, requestId -> work.accept(environment, requestId)));
            node.start();
            return node;
        });
        simulation = cluster.getSimulation();
        keys = () -> "key" + simulation.getRandom().nextInt(10_000);
        entryNodeCount = nodeCount;
        cluster.listMachines().forEach(machine -> {
            machine.setCoreCount(1);
            configureMachine.accept(machine);
        });
        cluster.startNodes();
        simulation.advanceTime(Duration.ofSeconds(5));
    }

    static long computePercentile(List<Long> values, double fraction) {
        return values.stream().sorted().toList().get((int) (fraction * (values.size() - 1)));
    }

    /** Makes linger small against the delays that a test measures, and each second a whole number of rounds. */
    void shortenRounds() {
        cluster.listRunningNodes().forEach(node -> node.getDeliveryForwarder().setMaxRound(Duration.ofMillis(100)));
    }

    Period runLoad(double requestsPerSecond, int seconds) {
        period = new Period();
        for (int index = 0; index < requestsPerSecond * seconds; index++) {
            SimulatedMachine<ClusterNode<Integer>> machine =
                    cluster.getMachine(simulation.getRandom().nextInt(entryNodeCount));
            if (machine.isRunning()) {
                submitRequest(machine.getNode().getSource(), keys.get(), ++lastRequestId);
            }
            simulation.advanceTime(Duration.ofNanos((long) (1e9 / requestsPerSecond)));
        }
        period.goodput = (double) period.deliveryMillis.size() / seconds;
        return period;
    }

    double sumMetric(String name, IntPredicate nodeFilter) {
        return cluster.listMachines().stream()
                .filter(machine -> nodeFilter.test(machine.getNodeId()))
                .mapToDouble(machine -> machine.getProcess().sumMetric(name))
                .sum();
    }

    int countLedGroups(int nodeId) {
        return (int) cluster.getMachine(nodeId).getProcess().getMetrics().listMetrics().stream()
                .filter(metric ->
                        metric.name().equals("raft_replicas") && metric.labels().contains("leader"))
                .mapToDouble(metric -> metric.supplier().getAsDouble())
                .sum();
    }

    private void submitRequest(Source<Integer> source, String key, int requestId) {
        period.offeredCounts.merge(key, 1, Integer::sum);
        if (source.checkKey(key, keyPriority.applyAsDouble(key)) == null
                && (reusesSessions ? sessions.computeIfAbsent(source, Source::openSession) : source.openSession())
                                .admitRequest(0, maxLoad)
                        instanceof Admission.Admitted<Integer>(var upload)) {
            period.admittedCounts.merge(key, 1, Integer::sum);
            long startNanos = simulation.getNanoTime();
            upload.writeBody(ByteBuffer.allocate(100));
            upload.commit(List.of(key), requestId).thenRun(() -> {
                period.acknowledgmentMillis.add((simulation.getNanoTime() - startNanos) / 1_000_000);
                undeliveredAcknowledgmentNanos.put(requestId, simulation.getNanoTime());
            });
        }
    }

    private Graph<Integer> createGraph(NodeEnvironment environment, boolean isBlocking, IntConsumer work) {
        StatelessStage<Integer, Integer> workStage = new StatelessStage<>() {
            @Override
            public Integer processItem(Integer requestId, Body body) {
                work.accept(requestId);
                return requestId;
            }

            @Override
            public Integer createFallback(Integer requestId) {
                return -requestId;
            }

            @Override
            public boolean isBlocking() {
                return isBlocking;
            }
        };
        return Graph.fromSource("submit", SimulatedCluster.INTEGER_CODEC)
                .addStatelessStage("work", workStage, SimulatedCluster.INTEGER_CODEC)
                .addKeyedStage("record", new KeyedStage<>() {
                    @Override
                    public void applyItem(KeyedState state, Integer item, BodyReference body) {
                        onItemApplied.accept(environment);
                        if (item < 0) {
                            fallbackIds.add(-item);
                        }
                        Long acknowledgmentNanos = undeliveredAcknowledgmentNanos.remove(item < 0 ? -item : item);
                        if (acknowledgmentNanos != null) {
                            period.deliveryMillis.add((simulation.getNanoTime() - acknowledgmentNanos) / 1_000_000);
                        }
                    }

                    @Override
                    public byte[] runQuery(KeyedView state, byte[] query) {
                        return query;
                    }
                });
    }
}
