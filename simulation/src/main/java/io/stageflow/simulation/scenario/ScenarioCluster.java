package io.stageflow.simulation.scenario;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.archive.ArchiveSettings;
import io.stageflow.cluster.delivery.DeliveryForwarder;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.io.RestartRequiredException;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.membership.NodeExcludedException;
import io.stageflow.cluster.raft.group.PartnerAbsences;
import io.stageflow.cluster.topology.ClusterAdministration;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.simulation.SimulatedCluster;
import io.stageflow.simulation.SimulatedKeyValueStore;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.SimulatedProcess;
import io.stageflow.simulation.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The machines of a scenario, each running a production {@link ClusterNode} with a {@link ListGraph}. */
final class ScenarioCluster {
    /** Lets the faults, which last seconds, cause demotions. */
    static final Duration SHORT_DEMOTION_DELAY = Duration.ofMillis(1500);

    private static final long SMALL_MEMORY_BUDGET_BYTES = 128 << 10;
    private static final int MAX_CREATION_ATTEMPT_COUNT = 10;

    final Simulation simulation;
    final History history;
    final SimulatedCluster<Client> machines;

    /** With a small budget, queues fill, Raft logs are truncated and replicas need state transfers. */
    final boolean hasSmallMemory;

    /** If set before the machines are added, partitions split although the cluster does not grow. */
    OptionalInt minPartitionsPerNode = OptionalInt.empty();

    Optional<Duration> erasurePeriod = Optional.empty();
    Optional<ArchiveSettings> archiveSettings = Optional.empty();

    private final SplittableRandom random;
    private final Consumer<String> trace;
    private final Map<Integer, MachineBootstrap> bootstraps = new TreeMap<>();
    private final Map<Integer, ChecksumStore> stores = new TreeMap<>();
    private final BitSet retiredNodeIds = new BitSet();
    private final BitSet faultyDiskNodeIds = new BitSet();
    private final Duration replacementDelay;
    private final Duration demotionDelay;
    private final int minRelayNodeCount;
    private final boolean areNodesLoaded;
    private final BitSet startingNodeIds = new BitSet();
    private @Nullable SimulatedMachine<Client> latentDamageMachine;

    /**
     * With {@code hasRandomSettings}, the seed also selects the memory budget, the replacement and demotion delays, and
     * the use of relays and of the paths of loaded nodes.
     */
    ScenarioCluster(long seed, boolean hasRandomSettings, Consumer<String> trace) {
        this.machines = new SimulatedCluster<>(seed, 0, this::startClient);
        this.simulation = machines.getSimulation();
        this.history = new History(simulation);
        this.random = simulation.getRandom().split();
        this.trace = trace;
        this.minRelayNodeCount =
                hasRandomSettings && seed % 3 == 0 ? 0 : DeliveryForwarder.DEFAULT_MIN_RELAY_NODE_COUNT;
        this.areNodesLoaded = hasRandomSettings && seed % 5 >= 3;
        this.hasSmallMemory = hasRandomSettings && random.nextInt(4) == 0;
        this.demotionDelay =
                hasRandomSettings && seed % 2 == 1 ? SHORT_DEMOTION_DELAY : PartnerAbsences.DEFAULT_DEMOTION_DELAY;
        this.replacementDelay = hasRandomSettings && random.nextInt(4) == 0
                ? Duration.ofSeconds(2)
                : ClusterAdministration.DEFAULT_REPLACEMENT_DELAY;
    }

    /** Adds and starts the machine with the next node id. Without {@code foundingMap}, it joins the cluster. */
    void addMachine(@Nullable ClusterMap foundingMap) {
        addMachine(foundingMap, 1 + random.nextInt(2));
    }

    void addMachine(@Nullable ClusterMap foundingMap, int coreCount) {
        SimulatedMachine<Client> machine = machines.addMachine();
        int nodeId = machine.getNodeId();
        bootstraps.put(nodeId, new MachineBootstrap(this, SimulatedCluster.createNodeInfo(nodeId), foundingMap));
        machine.setBootstrap((environment, startNode) -> {
            startingNodeIds.set(nodeId);
            getBootstrap(nodeId).runBootstrap(environment, () -> {
                startNode.run();
                startingNodeIds.clear(nodeId);
            });
        });
        machine.setCoreCount(coreCount);
        erasurePeriod.ifPresent(machine::setErasurePeriod);
        if (hasSmallMemory) {
            machine.setMemoryBudgetBytes(SMALL_MEMORY_BUDGET_BYTES);
        }
        machine.getDisk().setSyncListener(sectors -> history.onSync(machine.getNodeId(), sectors));
        machine.setHaltHandler(cause -> onHalt(machine, cause));
        ensureRunning(machine);
    }

    MachineBootstrap getBootstrap(int nodeId) {
        return Objects.requireNonNull(bootstraps.get(nodeId));
    }

    CompletableFuture<ClusterMap> requestCreation(int nodeId) {
        return CompletableFuture.supplyAsync(
                        getBootstrap(nodeId).getBootstrap()::createCluster,
                        machines.getMachine(nodeId).getProcess())
                .thenCompose(Function.identity());
    }

    /** Creates the cluster, and advances the time until every founder runs. */
    void createCluster() {
        for (int attempt = 0;
                attempt < MAX_CREATION_ATTEMPT_COUNT && !machines.getMachine(0).isRunning();
                attempt++) {
            simulation.runUntil(requestCreation(0)::isDone, Duration.ofMinutes(1));
        }
        listMachines().forEach(machine -> simulation.runUntil(machine::isRunning, Duration.ofMinutes(1)));
    }

    void ensureRunning(SimulatedMachine<Client> machine) {
        if (!machine.hasProcess() && !isRetired(machine)) {
            traceEvent("start nodeId=" + machine.getNodeId());
            machine.start();
        }
    }

    /** The machine is never started again. */
    void retireMachine(SimulatedMachine<Client> machine) {
        retiredNodeIds.set(machine.getNodeId());
    }

    boolean isRetired(SimulatedMachine<Client> machine) {
        return retiredNodeIds.get(machine.getNodeId());
    }

    /** From now on, an I/O error is a valid reason for the machine's process to halt while it starts. */
    void markDiskFaulty(SimulatedMachine<Client> machine) {
        faultyDiskNodeIds.set(machine.getNodeId());
    }

    /** Records damage that the node may not have detected yet, so that its reports no longer prove redundancy. */
    void markLatentDamage(SimulatedMachine<Client> machine) {
        latentDamageMachine = machine;
    }

    Optional<SimulatedMachine<Client>> getLatentDamageMachine() {
        return Optional.ofNullable(latentDamageMachine);
    }

    void discardDeferredResults(SimulatedMachine<Client> machine) {
        stores.remove(machine.getNodeId());
    }

    /** Returns the machines that are not retired. */
    List<SimulatedMachine<Client>> listMachines() {
        return machines.listMachines().stream()
                .filter(machine -> !isRetired(machine))
                .toList();
    }

    SimulatedMachine<Client> drawMachine() {
        List<SimulatedMachine<Client>> candidates = listMachines();
        return candidates.get(random.nextInt(candidates.size()));
    }

    Duration drawDuration(Duration maxDuration) {
        return Duration.ofNanos(random.nextLong(maxDuration.toNanos()));
    }

    /** Makes each order of magnitude from 10 microseconds to {@code maxDuration} equally likely. */
    Duration drawLogUniformDuration(Duration maxDuration) {
        return Duration.ofNanos((long) (1e4 * StrictMath.pow(maxDuration.toNanos() / 1e4, random.nextDouble())));
    }

    /** Runs {@code action} on the machine's event loop, unless the machine is down. */
    void runClient(SimulatedMachine<Client> machine, Consumer<Client> action) {
        if (machine.isRunning()) {
            Client client = machine.getNode();
            client.environment.execute(() -> action.accept(client));
        }
    }

    /** Returns why not every copyset has three complete members. Empty if the cluster can afford to lose a disk. */
    List<String> listRedundancyGaps() {
        List<String> gaps = new ArrayList<>();
        Set<Long> epochs = new TreeSet<>();
        for (SimulatedMachine<Client> machine : listMachines()) {
            if (!machine.isRunning()) {
                return List.of("nodeId=" + machine.getNodeId() + " is down");
            }
            ClusterNode<Integer> node = machine.getNode().node;
            ClusterMap map = node.getMembership().getMap();
            epochs.add(map.epoch());
            for (Copyset copyset : map.listCopysets(machine.getNodeId())) {
                if (copyset.move() != null
                        || copyset.nodeIds().stream().anyMatch(retiredNodeIds::get)
                        || !node.isCopysetIntact(copyset.copysetId())) {
                    gaps.add("nodeId=" + machine.getNodeId() + " " + copyset);
                }
            }
        }
        return epochs.size() > 1 ? List.of("mapEpochs=" + epochs) : gaps;
    }

    /** Returns the deferred results that a member still stores for a partition that their key has left. */
    List<DeferredStore.Result> listMovedResults() {
        return machines.listRunningNodes().stream()
                .flatMap(client -> stores.getOrDefault(client.environment.getNodeId(), new ChecksumStore())
                        .streamMovedResults(client.node.getMembership().getMap()))
                .toList();
    }

    void traceEvent(String description) {
        trace.accept(simulation.getNanoTime() / 1_000_000 + " ms: " + description);
    }

    private Client startClient(NodeEnvironment environment) {
        ChecksumStore store = stores.computeIfAbsent(environment.getNodeId(), _ -> new ChecksumStore());
        store.discardUncommittedResults();
        return startClient(environment, getBootstrap(environment.getNodeId()).getObtainedMap(), store);
    }

    Client startClient(NodeEnvironment environment, ClusterMap map, ChecksumStore store) {
        ClusterNode<Integer> node =
                new ClusterNode<>(environment, map, ListGraph.createGraph(environment, history, store));
        node.getAdministration().setReplacementDelay(replacementDelay);
        minPartitionsPerNode.ifPresent(node.getAdministration()::setMinPartitionsPerNode);
        node.getDeliveryForwarder().setMinRelayNodeCount(minRelayNodeCount);
        node.getAdministration().setDemotionDelay(demotionDelay);
        if (areNodesLoaded) {
            node.getMembership().getPeerHealth().setMinLoadedUtilization(0);
        }
        archiveSettings.ifPresent(node::enableArchive);
        node.start();
        return new Client((SimulatedProcess) environment, node, history);
    }

    private void onHalt(SimulatedMachine<Client> machine, Throwable cause) {
        traceEvent("halt nodeId=" + machine.getNodeId() + ": " + cause);
        boolean isExpected = cause instanceof NodeExcludedException
                ? isRetired(machine)
                : faultyDiskNodeIds.get(machine.getNodeId())
                        && machine.hasInjectedWriteError()
                        && (cause instanceof RestartRequiredException
                                || (startingNodeIds.get(machine.getNodeId())
                                        && (cause instanceof IOException || cause.getCause() instanceof IOException)));
        if (isExpected || Futures.unwrapFailure(cause) instanceof SimulatedKeyValueStore.ReadException) {
            simulation.schedule(Duration.ofSeconds(1), () -> ensureRunning(machine));
        } else {
            simulation.reportFailure("A node halted: " + cause + " nodeId=" + machine.getNodeId(), cause);
        }
    }

    /** Returns one of the copysets that {@code machine} is a member of by its own map, if it runs and has any. */
    Optional<Copyset> drawCopyset(SimulatedMachine<Client> machine, SplittableRandom random) {
        List<Copyset> copysets = machine.isRunning()
                ? machine.getNode().node.getMembership().getMap().listCopysets(machine.getNodeId())
                : List.of();
        return copysets.isEmpty() ? Optional.empty() : Optional.of(copysets.get(random.nextInt(copysets.size())));
    }

    void shortenDemotionDelay() {
        machines.listRunningNodes()
                .forEach(client -> client.node.getAdministration().setDemotionDelay(SHORT_DEMOTION_DELAY));
    }
}
