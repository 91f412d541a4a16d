package io.stageflow.simulation.execution;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyedStage;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedCluster;
import io.stageflow.simulation.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** A simulated cluster with one blocking stage, whose work the test defines. The fallback negates the request id. */
final class StageCluster {
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    final ClusterMap map;
    final SimulatedCluster<ClusterNode<Integer>> machines;
    final Simulation simulation;

    /** The inputs of the keyed stage, in the order of their first application. */
    final Set<Integer> appliedItems = new LinkedHashSet<>();

    BiConsumer<NodeEnvironment, Integer> work = (_, _) -> {};
    BooleanSupplier isStageAvailable = () -> true;
    Duration stageTimeout = StatelessStage.DEFAULT_TIMEOUT;

    StageCluster(int nodeCount) {
        ClusterMap initialMap = SimulatedCluster.createMap(nodeCount);
        map = initialMap;
        machines = new SimulatedCluster<>(1, nodeCount, environment -> {
            ClusterNode<Integer> node = new ClusterNode<>(environment, initialMap, createGraph(environment));
            node.start();
            return node;
        });
        simulation = machines.getSimulation();
        machines.startNodes();
        simulation.advanceTime(Duration.ofSeconds(5));
    }

    SourceSession<Integer> openSession(int nodeId) {
        return machines.getNode(nodeId).getSource().openSession();
    }

    Upload<Integer> startUpload(SourceSession<Integer> session) {
        Upload<Integer> upload = ((Admission.Admitted<Integer>) session.admitRequest(0, 1)).upload();
        upload.writeBody(ByteBuffer.allocate(100));
        return upload;
    }

    /** Returns once the request is acknowledged. */
    void sendRequest(SourceSession<Integer> session, int requestId) {
        simulation.awaitResult(startUpload(session).commit(List.of("key"), requestId));
    }

    <T> CompletableFuture<T> startCall(int nodeId, Function<ClusterNode<Integer>, CompletableFuture<T>> call) {
        return CompletableFuture.supplyAsync(
                        () -> call.apply(machines.getNode(nodeId)),
                        machines.getMachine(nodeId).getProcess().getEventLoop())
                .thenCompose(Function.identity());
    }

    void awaitItemCount(int itemCount) {
        simulation.runUntil(() -> appliedItems.size() >= itemCount, TIMEOUT);
    }

    private Graph<Integer> createGraph(NodeEnvironment environment) {
        StatelessStage<Integer, Integer> workStage = new StatelessStage<>() {
            @Override
            public Integer processItem(Integer requestId, Body body) {
                work.accept(environment, requestId);
                return requestId;
            }

            @Override
            public Integer createFallback(Integer requestId) {
                return -requestId;
            }

            @Override
            public boolean isBlocking() {
                return true;
            }

            @Override
            public Duration getTimeout() {
                return stageTimeout;
            }

            @Override
            public boolean isAvailable() {
                return isStageAvailable.getAsBoolean();
            }
        };
        return Graph.fromSource("submit", SimulatedCluster.INTEGER_CODEC)
                .addStatelessStage("work", workStage, SimulatedCluster.INTEGER_CODEC)
                .addKeyedStage("record", new KeyedStage<>() {
                    @Override
                    public void applyItem(KeyedState state, Integer item, BodyReference body) {
                        appliedItems.add(item);
                    }

                    // Increments and returns the counter that the command names.
                    @Override
                    public byte[] applyCommand(KeyedState state, byte[] command) {
                        byte[] previous = state.get(command);
                        byte[] counter = {(byte) (previous == null ? 1 : previous[0] + 1)};
                        state.put(command, counter);
                        return counter;
                    }

                    @Override
                    public byte[] runQuery(KeyedView state, byte[] query) {
                        return query;
                    }
                });
    }
}
