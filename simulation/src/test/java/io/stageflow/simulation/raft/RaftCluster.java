package io.stageflow.simulation.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.io.RestartRequiredException;
import io.stageflow.cluster.io.StoreMonitor;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.membership.MembershipService;
import io.stageflow.cluster.raft.ReplicaStatus;
import io.stageflow.cluster.raft.group.PartnerAbsences;
import io.stageflow.cluster.raft.replica.MicroRaftGroups;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.cluster.topology.MapGroup;
import io.stageflow.cluster.topology.MapStateMachine;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.simulation.SimulatedCluster;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.SimulatedProcess;
import io.stageflow.simulation.Simulation;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Simulated nodes that run membership and Raft only, and clients that check every answer for linearizability. */
final class RaftCluster {
    record Node(NodeEnvironment environment, MembershipService membership, MicroRaftGroups groups) {
        CompletableFuture<ClusterMap> changeMap(UnaryOperator<ClusterMap> change) {
            return new MapGroup(membership, groups).changeMap(change);
        }
    }

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final int MAX_POLL_COUNT = 900;

    final SimulatedCluster<Node> nodes;
    final Simulation simulation;
    final ClusterMap initialMap;
    /** Of each acknowledged request, in order of completion. */
    final List<Long> latenciesNanos = new ArrayList<>();

    /** The nodes in whose Raft log a test has flipped a bit. Only they may find a damaged entry. */
    final Set<Integer> damagedLogNodeIds = new HashSet<>();

    private final Map<Integer, Map<Long, Long>> sequencesByOperationId = new TreeMap<>();
    private final Map<Integer, Long> highestSeenSequences = new HashMap<>();
    private final boolean hasChecksums;
    long applyCpuNanos;
    long lastOperationId;
    private Duration demotionDelay = PartnerAbsences.DEFAULT_DEMOTION_DELAY;
    private int loadGeneration;
    private boolean isRestarting;
    private boolean areNodesLoaded;

    RaftCluster(long seed, int nodeCount, Consumer<SimulatedMachine<Node>> configuration) {
        this(seed, nodeCount, configuration, /* hasChecksums= */ false);
    }

    RaftCluster(long seed, int nodeCount, Consumer<SimulatedMachine<Node>> configuration, boolean hasChecksums) {
        this(seed, SimulatedCluster.createMap(nodeCount), configuration, hasChecksums);
    }

    RaftCluster(long seed, ClusterMap map, Consumer<SimulatedMachine<Node>> configuration, boolean hasChecksums) {
        this.hasChecksums = hasChecksums;
        initialMap = map;
        nodes = new SimulatedCluster<>(seed, map.nodes().size(), this::startNode);
        simulation = nodes.getSimulation();
        nodes.listMachines()
                .forEach(machine -> machine.setHaltHandler(cause -> restartAfterStoreFailure(machine, cause)));
        nodes.listMachines().forEach(configuration);
        nodes.startNodes();
    }

    private Node startNode(NodeEnvironment environment) {
        Rpc rpc = new Rpc(environment);
        MembershipService membership = new MembershipService(environment, rpc, initialMap);
        MicroRaftGroups groups = new MicroRaftGroups(
                environment,
                rpc,
                membership,
                new SequenceStateMachine(() -> SimulatedProcess.consumeCpu(environment, applyCpuNanos), hasChecksums),
                new MapStateMachine());
        groups.setDemotionDelay(demotionDelay);
        if (areNodesLoaded) {
            membership.getPeerHealth().setMinLoadedUtilization(0);
        }
        groups.start();
        membership.startHeartbeats();
        new StoreMonitor(environment).start();
        scheduleLoadTick(environment);
        return new Node(environment, membership, groups);
    }

    private static void scheduleLoadTick(NodeEnvironment environment) {
        long intervalNanos = environment.getRandom().nextLong(25_000_000, 75_000_000);
        long dueNanos = environment.getEventLoop().getNanoTime() + intervalNanos;
        environment.getEventLoop().schedule(intervalNanos, () -> {
            environment.getLoadMonitor().endTick(environment.getEventLoop().getNanoTime() - dueNanos, 0, 0, 0, 0);
            scheduleLoadTick(environment);
        });
    }

    /** Any other halt fails the test. The restart itself may meet the failing disk. */
    private void restartAfterStoreFailure(SimulatedMachine<Node> machine, Throwable cause) {
        boolean hasDamagedBacklog = damagedLogNodeIds.contains(machine.getNodeId())
                && cause instanceof RestartRequiredException
                && String.valueOf(cause.getMessage()).contains("damaged entry");
        if (!(machine.hasInjectedWriteError() || hasDamagedBacklog)
                || !(isRestarting
                        ? cause instanceof UncheckedIOException
                        : cause instanceof RestartRequiredException)) {
            simulation.reportFailure("nodeId=" + machine.getNodeId() + " halted: " + cause, cause);
        }
        simulation.schedule(Duration.ZERO, () -> {
            if (!machine.isRunning()) {
                isRestarting = true;
                machine.start();
                isRestarting = false;
            }
        });
    }

    /** From now on, leaders batch the entries of one follower, and followers store the leader's writes. */
    void treatNodesAsLoaded() {
        areNodesLoaded = true;
        nodes.listRunningNodes()
                .forEach(node -> node.membership().getPeerHealth().setMinLoadedUtilization(0));
    }

    void setDemotionDelay(Duration delay) {
        demotionDelay = delay;
        nodes.listRunningNodes().forEach(node -> node.groups().setDemotionDelay(delay));
    }

    /** The declaration reaches the other nodes with the heartbeats of {@code nodeId}. */
    void declareLost(int nodeId, int lostNodeId) {
        Node node = nodes.getNode(nodeId);
        node.environment().getEventLoop().execute(() -> {
            var _ = node.membership().storeDeclaration(lostNodeId, List.of());
        });
    }

    ClusterMap getNewestMap() {
        return nodes.listRunningNodes().stream()
                .map(node -> node.membership().getMap())
                .max(Comparator.comparingLong(ClusterMap::epoch))
                .orElseThrow();
    }

    /** Sends a request from a random node to a random partition every {@code interval}. One in four is a query. */
    void startLoad(Duration interval, int operationSizeBytes) {
        scheduleRequest(++loadGeneration, interval, operationSizeBytes);
    }

    private void scheduleRequest(int generation, Duration interval, int operationSizeBytes) {
        simulation.schedule(interval, () -> {
            List<Node> running = nodes.listRunningNodes();
            if (!running.isEmpty()) {
                Node node = running.get(simulation.getRandom().nextInt(running.size()));
                node.environment().getEventLoop().execute(() -> sendRequest(node, operationSizeBytes));
            }
            if (generation == loadGeneration) {
                scheduleRequest(generation, interval, operationSizeBytes);
            }
        });
    }

    private void sendRequest(Node node, int operationSizeBytes) {
        SplittableRandom random = simulation.getRandom();
        int groupId = random.nextBoolean() ? 0 : random.nextInt(initialMap.getPartitionCount());
        sendRequest(node, groupId, /* isQuery= */ random.nextInt(4) == 0, operationSizeBytes);
    }

    /** Must run on the event loop of {@code node}. */
    void sendRequest(Node node, int groupId, boolean isQuery, int operationSizeBytes) {
        long operationId = ++lastOperationId;
        long minSequence = highestSeenSequences.getOrDefault(groupId, 0L) + (isQuery ? 0 : 1);
        long startNanos = simulation.getNanoTime();
        CompletableFuture<byte[]> result = isQuery
                ? node.groups().runQuery(groupId, new byte[0], REQUEST_TIMEOUT)
                : node.groups()
                        .replicate(
                                groupId,
                                SequenceStateMachine.encodeNumber(operationId, operationSizeBytes),
                                REQUEST_TIMEOUT);
        Futures.handleResult(
                node.environment(),
                result,
                answer -> {
                    long sequence = SequenceStateMachine.decodeNumber(answer);
                    assertThat(sequence)
                            .as("groupId=%d isQuery=%s", groupId, isQuery)
                            .isGreaterThanOrEqualTo(minSequence);
                    highestSeenSequences.merge(groupId, sequence, Math::max);
                    latenciesNanos.add(simulation.getNanoTime() - startNanos);
                    if (!isQuery) {
                        sequencesByOperationId
                                .computeIfAbsent(groupId, _ -> new HashMap<>())
                                .put(operationId, sequence);
                    }
                },
                _ -> {});
    }

    void stopLoad() {
        loadGeneration++;
        simulation.advanceTime(REQUEST_TIMEOUT.plusSeconds(1));
    }

    /** Waits until every group runs on exactly its copyset, with all members caught up. */
    void waitUntilHealthy() {
        for (int pollCount = 0;
                pollCount < MAX_POLL_COUNT && !listUnhealthyGroups().isEmpty();
                pollCount++) {
            simulation.advanceTime(POLL_INTERVAL);
        }
        assertThat(listUnhealthyGroups()).isEmpty();
    }

    private List<String> listUnhealthyGroups() {
        ClusterMap map = getNewestMap();
        List<String> descriptions = new ArrayList<>();
        Map<Integer, Map<Integer, ReplicaStatus>> statusesByGroupId = new TreeMap<>();
        for (Node node : nodes.listRunningNodes()) {
            node.groups()
                    .listReplicaStatuses()
                    .forEach(status -> statusesByGroupId
                            .computeIfAbsent(status.groupId(), _ -> new TreeMap<>())
                            .put(node.environment().getNodeId(), status));
        }
        statusesByGroupId.forEach((groupId, statuses) -> {
            Set<Integer> copyset = new TreeSet<>(map.getGroupCopyset(groupId).nodeIds());
            if (!statuses.keySet().equals(copyset)
                    || !statuses.values().stream()
                            .allMatch(status -> status.phase().compareTo(ReplicaStatus.Phase.FOLLOWER) >= 0
                                    && copyset.equals(new TreeSet<>(status.voterIds())))) {
                descriptions.add("copyset=" + copyset + " " + statuses);
            }
        });
        return descriptions;
    }

    /** Stops the load, and checks that the replicas are identical and hold every acknowledged operation. */
    void verifyReplicas() {
        stopLoad();
        waitUntilHealthy();
        simulation.advanceTime(Duration.ofSeconds(2));
        assertThat(sequencesByOperationId).isNotEmpty();
        sequencesByOperationId.forEach((groupId, sequences) -> {
            List<KeyValueReader> states = listStates(groupId);
            assertThat(states.stream().map(RaftCluster::hashEntries).distinct())
                    .as("groupId=%d", groupId)
                    .hasSize(1);
            sequences.forEach((operationId, sequence) -> assertThat(
                            SequenceStateMachine.findSequence(states.getFirst(), operationId))
                    .as("groupId=%d operationId=%d", groupId, operationId)
                    .isEqualTo(sequence));
        });
    }

    List<KeyValueReader> listStates(int groupId) {
        return getNewestMap().getGroupCopyset(groupId).nodeIds().stream()
                .map(nodeId -> nodes.getNode(nodeId).groups().getLocalState(groupId))
                .toList();
    }

    private static long hashEntries(KeyValueReader state) {
        AtomicLong hash = new AtomicLong();
        state.scan(new byte[0], new byte[] {-1, -1}, (key, value) -> {
            hash.set(hash.get() * 1_000_003 + 31L * Arrays.hashCode(key) + Arrays.hashCode(value));
            return true;
        });
        return hash.get();
    }

    /** Commits an idempotent {@code change} through {@code nodeId}, retrying while the map group is unavailable. */
    void changeMap(int nodeId, UnaryOperator<ClusterMap> change) {
        ClusterMap changedMap = null;
        for (int attempt = 0; attempt < 20 && changedMap == null; attempt++) {
            changedMap = simulation.awaitResult(
                    nodes.getNode(nodeId).changeMap(change).exceptionally(_ -> null));
        }
        assertThat(changedMap).isNotNull();
    }

    /** Gives the slots of {@code oldNodeId} to {@code newNodeId}, in the copysets that lack it. */
    static ClusterMap replaceNode(ClusterMap map, int oldNodeId, int newNodeId) {
        ClusterMap result = map.withNode(SimulatedCluster.createNodeInfo(newNodeId));
        for (Copyset copyset : map.copysets()) {
            if (!copyset.nodeIds().contains(newNodeId)) {
                result = result.withCopyset(new Copyset(
                        copyset.copysetId(),
                        copyset.nodeIds().stream()
                                .map(id -> id == oldNodeId ? newNodeId : id)
                                .toList()));
            }
        }
        return result;
    }

    long countLedPartitions(int nodeId) {
        return IntStream.range(0, initialMap.getPartitionCount())
                .filter(nodes.getNode(nodeId).groups()::isLocalLeader)
                .count();
    }

    double sumMetric(String name) {
        return nodes.sumMetric(name);
    }

    /** Returns the {@code quantile} of the latencies of the requests that complete during {@code duration}. */
    Duration measureLatency(Duration duration, double quantile) {
        latenciesNanos.clear();
        simulation.advanceTime(duration);
        Collections.sort(latenciesNanos);
        return Duration.ofNanos(latenciesNanos.get((int) (quantile * (latenciesNanos.size() - 1))));
    }
}
