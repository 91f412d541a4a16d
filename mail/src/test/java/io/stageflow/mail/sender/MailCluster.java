package io.stageflow.mail.sender;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.DeferredStage;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.graph.KeyedStage;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.core.graph.Source;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.simulation.SimulatedCluster;
import io.stageflow.simulation.SimulatedProcess;
import io.stageflow.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * Simulated one-core nodes with the production runtime and sender policy. The stages only consume CPU time, on threads
 * that compete for the core. A request is the CPU cost of its message, in microseconds.
 */
final class MailCluster {
    static final int MACHINE_COUNT = 3;

    /** The event loop's share of a message's cost. Scoring has what the index leaves. */
    static final double RECEIVE_SHARE = 0.25;

    private static final double INDEX_SHARE = 0.3;

    record Node(
            NodeEnvironment environment,
            Source<Integer> source,
            SenderRegistry registry,
            SenderAdmission admission,
            WaitingMessages waitingMessages) {}

    final SimulatedCluster<Node> machines;
    final Simulation simulation;

    /** Multiplies all CPU costs. Slower nodes shorten a test, but their few connections vary more. */
    final int costFactor;

    /** The index stage is blocking, so it has threads of its own and takes no CPU time from other work. */
    MailCluster(int costFactor, Mechanism... disabledMechanisms) {
        this(costFactor, true, disabledMechanisms);
    }

    /** The index stage runs on the shared workers and competes for the core, as in production. */
    static MailCluster createWithIndexOnWorkers(int costFactor, Mechanism... disabledMechanisms) {
        return new MailCluster(costFactor, false, disabledMechanisms);
    }

    private MailCluster(int costFactor, boolean isIndexBlocking, Mechanism[] disabledMechanisms) {
        this.costFactor = costFactor;
        ClusterMap map = SimulatedCluster.createMap(MACHINE_COUNT);
        machines =
                new SimulatedCluster<>(1, MACHINE_COUNT, environment -> startNode(environment, map, isIndexBlocking));
        simulation = machines.getSimulation();
        machines.listMachines().forEach(machine -> {
            machine.setSharesCores(true);
            List.of(disabledMechanisms).forEach(machine::disableMechanism);
        });
        machines.startNodes();
        simulation.advanceTime(Duration.ofSeconds(5));
    }

    /** Runs for {@code seconds}, and returns the increase of a metric per second. */
    double measureRate(String metricName, int seconds) {
        double startValue = machines.sumMetric(metricName);
        simulation.advanceTime(Duration.ofSeconds(seconds));
        return (machines.sumMetric(metricName) - startValue) / seconds;
    }

    private static Node startNode(NodeEnvironment environment, ClusterMap map, boolean isIndexBlocking) {
        ClusterNode<Integer> node = new ClusterNode<>(environment, map, createGraph(environment, isIndexBlocking));
        node.start();
        SenderRegistry registry = new SenderRegistry(
                List.of(), () -> Instant.ofEpochMilli(environment.getEventLoop().getEpochMillis()));
        registry.startGossip(node);
        return new Node(
                environment,
                node.getSource(),
                registry,
                new SenderAdmission(registry, node.getSource(), 4096, environment.getEventLoop()::getNanoTime),
                new WaitingMessages(
                        node.getSource(),
                        environment.getEventLoop()::getNanoTime,
                        environment.getEventLoop()::schedule));
    }

    private static Graph<Integer> createGraph(NodeEnvironment environment, boolean isIndexBlocking) {
        StatelessStage<Integer, Integer> scoreStage = new StatelessStage<>() {
            @Override
            public Integer processItem(Integer costMicros, Body body) {
                SimulatedProcess.consumeCpu(environment, (long) (1e3 * (1 - RECEIVE_SHARE - INDEX_SHARE) * costMicros));
                return costMicros;
            }

            @Override
            public Integer createFallback(Integer costMicros) {
                return costMicros;
            }
        };
        return Graph.fromSource("receive", SimulatedCluster.INTEGER_CODEC)
                .addStatelessStage("score", scoreStage, SimulatedCluster.INTEGER_CODEC)
                .addKeyedStage("mailbox", new KeyedStage<Integer>() {
                    @Override
                    public void applyItem(KeyedState state, Integer costMicros, BodyReference body) {
                        state.emitOutput(SimulatedCluster.INTEGER_CODEC.encode(costMicros), body);
                    }

                    @Override
                    public byte[] runQuery(KeyedView state, byte[] query) {
                        return query;
                    }
                })
                .addDeferredStage("index", new DeferredStage() {
                    @Override
                    public byte[] processOutput(KeyedOutput output, Body body) throws IOException {
                        SimulatedProcess.consumeCpu(environment, (long)
                                (1e3 * INDEX_SHARE * SimulatedCluster.INTEGER_CODEC.decode(output.value())));
                        return new byte[0];
                    }

                    @Override
                    public boolean isBlocking() {
                        return isIndexBlocking;
                    }
                });
    }
}
