package io.stageflow.simulation;

import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.cluster.membership.Placement;
import io.stageflow.core.graph.Codec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Simulated machines on one network. {@code N} is the object that runs in a node's process.
 *
 * <pre>{@code
 * ClusterMap map = SimulatedCluster.createMap(5);
 * var cluster = new SimulatedCluster<>(seed, 5, environment -> new TestNode(environment, map));
 * cluster.startNodes();
 * cluster.getMachine(1).cutPower();
 * Result result = cluster.getSimulation().awaitResult(cluster.getNode(0).submitRequest());
 * }</pre>
 */
public final class SimulatedCluster<N> {
    /** Encodes the request ids of test graphs in four bytes. */
    public static final Codec<Integer> INTEGER_CODEC = Codec.of(
            value -> ByteBuffer.allocate(Integer.BYTES).putInt(value).array(),
            bytes -> ByteBuffer.wrap(bytes).getInt());

    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final Function<NodeEnvironment, N> nodeFactory;
    private final List<SimulatedMachine<N>> machines = new ArrayList<>();

    /**
     * Creates machines {@code 0} to {@code machineCount - 1} without starting them. {@code nodeFactory} runs at every
     * process start.
     */
    public SimulatedCluster(long seed, int machineCount, Function<NodeEnvironment, N> nodeFactory) {
        this.simulation = new Simulation(seed);
        this.network = new SimulatedNetwork(simulation);
        this.nodeFactory = nodeFactory;
        while (machines.size() < machineCount) {
            addMachine();
        }
    }

    /** Returns the initial map of {@code nodeCount} equal nodes, each in its own failure domain. */
    public static ClusterMap createMap(int nodeCount) {
        return Placement.createInitialMap(
                IntStream.range(0, nodeCount)
                        .mapToObj(SimulatedCluster::createNodeInfo)
                        .toList(),
                nodeCount);
    }

    public static NodeInfo createNodeInfo(int nodeId) {
        return new NodeInfo(nodeId, "node" + nodeId + ":7000", "domain" + nodeId, 1, NodeInfo.State.ACTIVE);
    }

    /** Adds a stopped machine with the next node id. */
    public SimulatedMachine<N> addMachine() {
        SimulatedMachine<N> machine = new SimulatedMachine<>(simulation, network.addEndpoint(), nodeFactory);
        machines.add(machine);
        return machine;
    }

    /** Returns a stopped machine at another address, with the id {@code nodeId} and the storage {@code image}. */
    public SimulatedMachine<N> createClone(
            int nodeId, SimulatedMachine.StorageImage image, Function<NodeEnvironment, N> cloneFactory) {
        SimulatedMachine<N> clone =
                new SimulatedMachine<>(simulation, network.createCloneEndpoint(nodeId), cloneFactory);
        clone.restoreStorage(image);
        return clone;
    }

    /** Starts a process on each machine that has none. */
    public void startNodes() {
        machines.stream().filter(machine -> !machine.hasProcess()).forEach(SimulatedMachine::start);
    }

    public Simulation getSimulation() {
        return simulation;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    public SimulatedMachine<N> getMachine(int nodeId) {
        return machines.get(nodeId);
    }

    public List<SimulatedMachine<N>> listMachines() {
        return Collections.unmodifiableList(machines);
    }

    /** Returns the object of the running process of {@code nodeId}. */
    public N getNode(int nodeId) {
        return getMachine(nodeId).getNode();
    }

    public List<N> listRunningNodes() {
        return machines.stream()
                .filter(SimulatedMachine::isRunning)
                .map(SimulatedMachine::getNode)
                .toList();
    }

    /** Returns the value of the metric {@code name} on each running node. */
    public DoubleStream readMetric(String name) {
        return machines.stream()
                .filter(SimulatedMachine::isRunning)
                .mapToDouble(machine -> machine.getProcess().sumMetric(name));
    }

    public double sumMetric(String name) {
        return readMetric(name).sum();
    }
}
