package io.stageflow.simulation.keyed;

import static io.stageflow.simulation.SimulatedCluster.INTEGER_CODEC;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.SimulatedCluster;
import io.stageflow.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Three simulated nodes with one account of a {@link LedgerStage}, and a deferred stage that records the outputs. */
final class LedgerCluster {
    static final String KEY = "account";

    final int partitionId;
    final SimulatedCluster<ClusterNode<Integer>> machines;
    final Simulation simulation;
    final List<Throwable> haltCauses = new ArrayList<>();
    final Map<Long, KeyedOutput> exportedOutputs = new TreeMap<>();
    boolean isExportFailing;

    private LedgerStage installedStage = new LedgerStage();

    LedgerCluster() {
        this(new LedgerStage(), new LedgerStage(), new LedgerStage());
    }

    LedgerCluster(LedgerStage... stages) {
        this(SimulatedCluster.createMap(3), false, stages);
    }

    /**
     * Starts one node for each of {@code stages}. Further nodes of {@code map} stay down, or with
     * {@code startsAllNodes} run version 1 and stop before the format version can rise.
     */
    LedgerCluster(ClusterMap map, boolean startsAllNodes, LedgerStage... stages) {
        partitionId = map.findPartitionId(KEY);
        machines = new SimulatedCluster<>(1, map.nodes().size(), environment -> {
            ClusterNode<Integer> node = new ClusterNode<>(environment, map, createGraph());
            node.start();
            return node;
        });
        simulation = machines.getSimulation();
        machines.listMachines().forEach(machine -> machine.setHaltHandler(haltCauses::add));
        for (int nodeId = 0; nodeId < (startsAllNodes ? map.nodes().size() : stages.length); nodeId++) {
            installedStage = nodeId < stages.length ? stages[nodeId] : new LedgerStage();
            machines.getMachine(nodeId).start();
            if (nodeId >= stages.length) {
                simulation.schedule(Duration.ofMillis(500), machines.getMachine(nodeId)::kill);
            }
        }
        simulation.advanceTime(Duration.ofSeconds(5));
    }

    void restartNode(int nodeId, LedgerStage stage) {
        installedStage = stage;
        machines.getMachine(nodeId).restoreStorage(machines.getMachine(nodeId).snapshotStorage());
        machines.getMachine(nodeId).start();
        simulation.advanceTime(Duration.ofSeconds(10));
    }

    /** Runs {@code call} on node 2. */
    <T> T runCall(Function<ClusterNode<Integer>, CompletableFuture<T>> call) {
        return simulation.awaitResult(CompletableFuture.completedFuture(machines.getNode(2))
                .thenComposeAsync(call, machines.getNode(2).getEventLoop()));
    }

    void sendAmounts(int... amounts) {
        var session = machines.getNode(2).getSource().openSession();
        for (int amount : amounts) {
            Upload<Integer> upload = ((Admission.Admitted<Integer>) session.admitRequest(0, 1)).upload();
            runCall(_ -> upload.commit(List.of(KEY), amount));
        }
        simulation.advanceTime(Duration.ofSeconds(2));
    }

    /** Sends a linearizable query as soon as the command is confirmed. */
    int addAmountAndReadBalance(int amount) {
        runCall(node -> node.getKeyedClient().executeCommand(KEY, INTEGER_CODEC.encode(amount)));
        return decodeAmount(runCall(node -> node.getKeyedClient().runQuery(KEY, new byte[0])));
    }

    /** Returns the balance on each running replica. */
    List<Integer> readBalances() {
        return machines.listRunningNodes().stream()
                .map(node -> simulation.awaitResult(node.getKeyedClient().runStaleQuery(KEY, new byte[0])))
                .map(LedgerCluster::decodeAmount)
                .toList();
    }

    List<Integer> listExportedAmounts() {
        return exportedOutputs.values().stream()
                .map(output -> decodeAmount(output.value()))
                .toList();
    }

    private static int decodeAmount(byte[] bytes) {
        return Codec.decodeTrusted(INTEGER_CODEC::decode, bytes);
    }

    private Graph<Integer> createGraph() {
        return Graph.fromSource("submit", INTEGER_CODEC)
                .addKeyedStage("ledger", installedStage)
                .addDeferredStage("export", (output, _) -> {
                    if (isExportFailing) {
                        throw new IOException("the export's target is down");
                    }
                    exportedOutputs.put(output.sequence(), output);
                    return new byte[0];
                });
    }
}
