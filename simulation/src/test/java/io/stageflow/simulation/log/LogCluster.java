package io.stageflow.simulation.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.archive.ArchiveSettings;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.Upload;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.simulation.SimulatedCluster;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.Simulation;
import io.stageflow.simulation.log.ReferenceStage.Element;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Simulated production nodes that run a {@link ReferenceStage}, with blocking client calls. */
final class LogCluster {
    static final Duration TIMEOUT = Duration.ofSeconds(90);

    final ClusterMap initialMap;
    final SimulatedCluster<ClusterNode<Integer>> machines;
    final Simulation simulation;
    /** The node that takes queries, commands and reads. */
    int clientNodeId;

    /** For the processes that start from now on. */
    Optional<ArchiveSettings> archiveSettings = Optional.empty();

    private final List<byte[]> bodies = new ArrayList<>();

    /** The map with which joined nodes start. */
    private ClusterMap startMap;

    LogCluster(long seed, int nodeCount) {
        ClusterMap map = SimulatedCluster.createMap(nodeCount);
        initialMap = map;
        startMap = map;
        machines = new SimulatedCluster<>(seed, nodeCount, environment -> {
            ClusterNode<Integer> node = new ClusterNode<>(
                    environment, environment.getNodeId() < nodeCount ? map : startMap, ReferenceStage.createGraph());
            archiveSettings.ifPresent(node::enableArchive);
            node.start();
            return node;
        });
        simulation = machines.getSimulation();
        machines.startNodes();
        awaitReady();
    }

    void waitUntil(BooleanSupplier condition) {
        long deadlineNanos = simulation.getNanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(simulation.getNanoTime())
                    .as(() -> "timeout; problems="
                            + machines.listRunningNodes().stream()
                                    .map(ClusterNode::listProblems)
                                    .toList())
                    .isLessThan(deadlineNanos);
            simulation.advanceTime(Duration.ofMillis(100));
        }
    }

    void awaitReady() {
        waitUntil(() -> machines.listMachines().stream()
                        .filter(machine -> machine.isRunning()
                                && machine.getNode().getMembership().getMap().holdsData(machine.getNodeId()))
                        .allMatch(machine -> machine.getNode().listProblems().isEmpty())
                && machines.sumMetric("log_unrepaired_copysets") == 0);
    }

    <T> CompletableFuture<T> startCall(int nodeId, Function<ClusterNode<Integer>, CompletableFuture<T>> call) {
        return CompletableFuture.supplyAsync(
                        () -> call.apply(machines.getNode(nodeId)),
                        machines.getMachine(nodeId).getProcess().getEventLoop())
                .thenCompose(Function.identity());
    }

    <T> T runCall(Function<ClusterNode<Integer>, CompletableFuture<T>> call) {
        return simulation.awaitResult(startCall(clientNodeId, call));
    }

    /** Returns the failure of {@code call}, or empty if it succeeds. */
    <T> Optional<Throwable> findFailure(Function<ClusterNode<Integer>, CompletableFuture<T>> call) {
        return runCall(node -> call.apply(node)
                .handle((_, failure) -> Optional.ofNullable(failure).map(Futures::unwrapFailure)));
    }

    /** Sends requests in one session, and returns their ids once all are acknowledged. */
    List<Integer> sendRequests(int nodeId, List<String> keys, int requestCount, int sizeBytes) {
        return sendRequests(nodeId, machines.getNode(nodeId).getSource().openSession(), keys, requestCount, sizeBytes);
    }

    List<Integer> sendRequests(
            int nodeId, SourceSession<Integer> session, List<String> keys, int requestCount, int sizeBytes) {
        List<Integer> requestIds = new ArrayList<>();
        while (requestIds.size() < requestCount) {
            int requestId = bodies.size();
            Upload<Integer> upload = uploadBody(nodeId, session, sizeBytes);
            simulation.awaitResult(startCall(nodeId, _ -> upload.commit(keys, requestId)));
            requestIds.add(requestId);
        }
        return requestIds;
    }

    Upload<Integer> uploadBody(int nodeId, SourceSession<Integer> session, int sizeBytes) {

        List<Upload<Integer>> uploads = new ArrayList<>();
        waitUntil(() -> session.admitRequest(0, 1) instanceof Admission.Admitted<Integer>(Upload<Integer> upload)
                && uploads.add(upload));
        writeBody(nodeId, uploads.getFirst(), sizeBytes);
        return uploads.getFirst();
    }

    /** Writes a random body, and returns the id of its request. */
    int writeBody(int nodeId, Upload<Integer> upload, int sizeBytes) {
        byte[] body = new byte[sizeBytes];
        simulation.getRandom().nextBytes(body);
        bodies.add(body);
        simulation.awaitResult(startCall(nodeId, _ -> upload.writeBody(ByteBuffer.wrap(body))));
        return bodies.size() - 1;
    }

    ReferenceStage.Listing queryKey(String key) {
        List<byte[]> results = new ArrayList<>();
        waitUntil(() -> findFailure(
                        node -> node.getKeyedClient().runQuery(key, new byte[0]).thenAccept(results::add))
                .isEmpty());
        return ReferenceStage.decodeListing(results.getFirst());
    }

    List<Element> awaitElements(String key, int elementCount) {
        waitUntil(() -> queryKey(key).elements().size() >= elementCount);
        return queryKey(key).elements();
    }

    void releaseElements(String key, List<Element> elements) {
        elements.forEach(element -> runCall(node ->
                node.getKeyedClient().executeCommand(key, element.reference().encoded())));
    }

    static CompletableFuture<byte[]> readBody(ClusterNode<Integer> node, Element element) {
        return node.getLog()
                .openBody(element.reference(), Priority.ACCEPTED)
                .thenCompose(body -> body.readRange(0, (int) body.getSizeBytes()));
    }

    void assertReadable(List<Element> elements) {
        for (Element element : elements) {
            assertThat(Arrays.mismatch(
                            this.<byte[]>runCall(node -> readBody(node, element)), bodies.get(element.requestId())))
                    .as("%s", element)
                    .isEqualTo(-1);
        }
    }

    /** Reads the bodies with each node down in turn, which requires two intact copies. */
    void assertTwoCopies(List<Element> elements) {
        for (SimulatedMachine<ClusterNode<Integer>> machine : machines.listMachines()) {
            machine.cutPower();
            clientNodeId = (machine.getNodeId() + 1) % machines.listMachines().size();
            assertReadable(elements);
            machine.start();
            awaitReady();
        }
    }

    void joinMachine() {
        SimulatedMachine<ClusterNode<Integer>> machine = machines.addMachine();
        startMap = runCall(
                node -> node.getAdministration().joinNode(SimulatedCluster.createNodeInfo(machine.getNodeId())));
        machine.start();
    }

    void declareLost(int nodeId) {
        waitUntil(() -> findFailure(node -> node.getAdministration().declareLost(nodeId))
                .isEmpty());
    }

    List<Integer> listMemberIds(String key) {
        return initialMap.getGroupCopyset(initialMap.findPartitionId(key)).nodeIds();
    }

    String findKey(int partitionId) {
        return IntStream.range(0, 10_000)
                .mapToObj(index -> "key" + index)
                .filter(key -> initialMap.findPartitionId(key) == partitionId)
                .findFirst()
                .orElseThrow();
    }

    long getLogSizeBytes(int nodeId) {
        return readLogFiles(nodeId).length();
    }

    /** Searches the files themselves, whatever the index says. Random bodies are stored uncompressed. */
    boolean hasBodyBytes(int nodeId, int requestId) {
        return readLogFiles(nodeId).contains(new String(bodies.get(requestId), StandardCharsets.ISO_8859_1));
    }

    /** Returns one character for each byte. */
    private String readLogFiles(int nodeId) {
        return new String(machines.getMachine(nodeId).getDisk().readFiles("log"), StandardCharsets.ISO_8859_1);
    }

    long getTotalLogSizeBytes() {
        return machines.listMachines().stream()
                .mapToLong(machine -> getLogSizeBytes(machine.getNodeId()))
                .sum();
    }
}
