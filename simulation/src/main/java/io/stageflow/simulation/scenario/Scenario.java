package io.stageflow.simulation.scenario;

import io.stageflow.cluster.log.StreamRecovery;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.simulation.SimulatedCluster;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One seeded run: load and faults, then the liveness checks on the healed cluster. */
public final class Scenario {
    private static final int[] FAULT_PHASE_SECONDS = {10, 15, 15, 45};
    private static final Duration LIVENESS_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final int[] CLUSTER_SIZES = {3, 3, 4, 4, 5, 5, 6, 7};

    /** The totals of a run that violated no invariant. */
    public record Outcome(
            long traceHash, long eventCount, long faultCount, long acknowledgedCount, Duration virtualTime) {}

    private final ScenarioCluster cluster;
    private final Simulation simulation;
    private final History history;
    private final List<FaultInjector.Fault> faults;
    private final ApplicationUpgrade upgrade;
    private final boolean hasUpgrade;
    private final Optional<ArchiveChecks> archive;

    /** {@code trace} receives one line for each fault, restart and administrative command. */
    public Scenario(long seed, Consumer<String> trace) {
        this(seed, List.of(), trace);
    }

    /** With {@code faultNames}, injects only those kinds, for the longest fault phase. */
    public Scenario(long seed, List<String> faultNames, Consumer<String> trace) {
        this.faults = faultNames.stream().map(FaultInjector.Fault::valueOf).toList();
        this.cluster = new ScenarioCluster(seed, /* hasRandomSettings= */ true, trace);
        this.simulation = cluster.simulation;
        this.history = cluster.history;
        this.upgrade = new ApplicationUpgrade(cluster);
        this.hasUpgrade = seed % 4 == 2;
        history.application.hasThrowingItems = hasUpgrade;
        history.application.needsReleasedBodies = seed % 7 == 3;
        if (seed % 5 == 2) {
            cluster.minPartitionsPerNode = OptionalInt.of(seed % 10 == 2 ? 5 : 9);
        }
        if (seed % 11 >= 4 && seed % 11 <= 6) {
            cluster.erasurePeriod = Optional.of(Duration.ofSeconds(30));
        }
        archive = seed % 11 == 5 || seed % 11 == 6 ? Optional.of(new ArchiveChecks(cluster, seed)) : Optional.empty();
    }

    /**
     * Runs with 3 to 7 nodes, depending on the seed. Throws an {@link AssertionError} that names the seed and the
     * violated invariant.
     */
    public Outcome run() {
        return run(CLUSTER_SIZES[simulation.getRandom().nextInt(CLUSTER_SIZES.length)]);
    }

    public Outcome run(int nodeCount) {
        ClusterMap map = SimulatedCluster.createMap(nodeCount);
        map.nodes().forEach((_, _) -> cluster.addMachine(map));
        cluster.createCluster();
        Duration faultPhaseDuration = Duration.ofSeconds(FAULT_PHASE_SECONDS[
                !faults.isEmpty()
                        ? FAULT_PHASE_SECONDS.length - 1
                        : simulation.getRandom().nextInt(FAULT_PHASE_SECONDS.length)]);
        Workload workload = new Workload(cluster, faultPhaseDuration.dividedBy(80));
        Operator operator = new Operator(cluster);
        FaultInjector injector = new FaultInjector(cluster, workload, operator, faults);
        workload.runActionsRepeatedly();
        if (cluster.minPartitionsPerNode.isPresent()) {
            // No split begins while a node is down.
            simulation.runUntil(
                    () -> cluster.machines
                                    .getNode(0)
                                    .node
                                    .getMembership()
                                    .getMap()
                                    .epoch()
                            > 1,
                    LIVENESS_TIMEOUT);
        }
        injector.injectFaultsRepeatedly();
        if (hasUpgrade) {
            upgrade.scheduleUpgrade(faultPhaseDuration);
        }
        archive.ifPresent(ArchiveChecks::checkEvictionsRepeatedly);
        checkNodesRepeatedly();
        simulation.advanceTime(faultPhaseDuration);
        cluster.traceEvent("all faults end");
        workload.stop();
        archive.ifPresent(ArchiveChecks::endFaults);
        int faultCount = injector.stop();
        awaitLiveness(
                Invariant.I11_EVERY_MEMBER_CATCHES_UP,
                () -> Stream.concat(
                                cluster.listRedundancyGaps().stream(),
                                operator.isIdle() ? Stream.empty() : Stream.of("an administrative command"))
                        .toList());
        checkSplits();
        checkAcceptance();
        checkDelivery();
        checkDeferredCoverage();
        cluster.minPartitionsPerNode.ifPresent(
                _ -> awaitLiveness(Invariant.EVERY_SPLIT_ENDS, cluster::listMovedResults));
        checkReclamation();
        cluster.erasurePeriod.ifPresent(_ -> checkOtherCopies());
        archive.ifPresent(this::checkArchive);
        checkBodies();
        long acknowledgedCount = history.listOperations().stream()
                .filter(operation -> operation.state == Operation.State.ACKNOWLEDGED)
                .count();
        return new Outcome(
                simulation.getTraceHash(),
                simulation.getEventCount(),
                faultCount,
                acknowledgedCount,
                Duration.ofNanos(simulation.getNanoTime()));
    }

    private void checkNodesRepeatedly() {
        for (Client client : cluster.machines.listRunningNodes()) {
            double usedBytes = client.environment.getMetrics().listMetrics().stream()
                    .filter(metric -> metric.name().endsWith("_memory_bytes"))
                    .mapToDouble(metric -> metric.supplier().getAsDouble())
                    .sum();
            Invariant.I1_MEMORY_WITHIN_BUDGET.check(
                    simulation,
                    usedBytes >= 0 && usedBytes <= client.environment.getMemoryBudgetBytes(),
                    () -> "nodeId=" + client.environment.getNodeId() + " usedBytes=" + usedBytes);
            List<String> mismatches = client.node.listStateMismatches();
            Invariant.I14_STATE_CHECKSUMS_AGREE.check(simulation, mismatches.isEmpty(), mismatches::toString);
        }
        simulation.schedule(Duration.ofSeconds(1), this::checkNodesRepeatedly);
    }

    private void checkSplits() {
        awaitLiveness(
                Invariant.EVERY_SPLIT_ENDS,
                () -> listNodeIds(client -> client.environment.sumMetric("membership_pending_partitions")
                                + client.environment.sumMetric("keyed_splitting_replicas")
                        > 0));
    }

    /** Searches the files for each request that all its keys have released, or that none has applied. */
    private void checkOtherCopies() {
        awaitLiveness(
                Invariant.I5_EVERY_COPY_RECLAIMED,
                () -> cluster.listMachines().stream()
                        .flatMap(machine -> history.findBodies(machine.getDisk().readFiles("log")).stream())
                        .filter(Operation::isUnreferenced)
                        .toList());
    }

    private void checkArchive(ArchiveChecks checks) {
        awaitLiveness(Invariant.REFERENCED_BODY_ARCHIVED, checks::listUnarchivedOperations);
        awaitLiveness(Invariant.RELEASED_BODY_ERASED_FROM_ARCHIVE, checks::listUnerasedOperations);
        awaitLiveness(Invariant.ARCHIVED_BODY_LEAVES_NODES, checks::listUnevictedProbes);
        awaitLiveness(Invariant.ARCHIVED_BODY_LEAVES_NODES, checks::listUndeletedOperations);
        awaitLiveness(Invariant.ARCHIVE_MATCHES_CATALOG, checks::verifyArchive);
    }

    private void checkAcceptance() {
        List<Operation> probes = new ArrayList<>();
        awaitLiveness(Invariant.EVERY_NODE_ACCEPTS_AFTER_FAULTS, () -> {
            List<Integer> nodeIds = listNodeIds(client -> probes.stream()
                    .noneMatch(probe -> probe.nodeId == client.environment.getNodeId()
                            && probe.state == Operation.State.ACKNOWLEDGED));
            nodeIds.forEach(nodeId -> cluster.runClient(cluster.machines.getMachine(nodeId), client -> {
                Operation probe =
                        history.createOperation(Operation.Kind.REQUEST, Workload.KEYS, Operation.MIN_BODY_SIZE_BYTES);
                probes.add(probe);
                client.uploadBody(client.openSession(), probe, upload -> client.commitUpload(upload, probe));
            }));
            return nodeIds;
        });
    }

    private void checkDelivery() {
        awaitLiveness(
                Invariant.I3_EVERY_COMMIT_ENDS,
                () -> listNodeIds(client -> !client.getPendingCommits().isEmpty()));
        awaitLiveness(
                Invariant.I14_NEW_VERSION_TAKES_EFFECT,
                () -> listNodeIds(client -> client.environment.sumMetric("keyed_outdated_replicas") > 0));
        awaitLiveness(
                Invariant.I10_ACKNOWLEDGED_REQUEST_APPLIED,
                () -> Stream.concat(
                                upgrade.retryFailedItems().stream(),
                                history.listOperations().stream()
                                        .filter(operation -> operation.state == Operation.State.ACKNOWLEDGED
                                                && !operation.isApplied()))
                        .toList());
        awaitLiveness(
                Invariant.I10_SUPERSEDED_STREAMS_CLOSE,
                () -> listNodeIds(client -> client.node.getLog().getRecovery().listOpenStreams().stream()
                        .anyMatch(StreamRecovery.OpenStream::isSuperseded)));
    }

    private void checkReclamation() {
        Set<Operation> storedOperations = new LinkedHashSet<>(history.listOperations().stream()
                .filter(Operation::isReclaimable)
                .toList());
        awaitLiveness(Invariant.I5_RELEASED_BODY_RECLAIMED, () -> {
            storedOperations.forEach(operation -> cluster.runClient(
                    cluster.drawMachine(),
                    client -> client.probeReclamation(
                            operation.referencesByKey.values().iterator().next(),
                            () -> storedOperations.remove(operation))));
            return storedOperations;
        });
    }

    private void checkDeferredCoverage() {
        Set<String> uncoveredKeys = new TreeSet<>(Workload.KEYS);
        awaitLiveness(Invariant.I12_EVERY_OUTPUT_COVERED, () -> {
            uncoveredKeys.forEach(key -> cluster.runClient(
                    cluster.drawMachine(),
                    client -> client.queryDeferredStage(key, coverage -> {
                        if (history.getOutputs(key).keySet().stream().allMatch(coverage::contains)) {
                            uncoveredKeys.remove(key);
                        }
                    })));
            return uncoveredKeys;
        });
    }

    /** Reads every referenced body while one more machine is down, which shows that repair has restored both copies. */
    private void checkBodies() {
        awaitLiveness(Invariant.I11_EVERY_MEMBER_CATCHES_UP, cluster::listRedundancyGaps);
        SimulatedMachine<Client> machine = cluster.getLatentDamageMachine().orElseGet(cluster::drawMachine);
        if (!cluster.isRetired(machine)) {
            awaitSafeStop(machine);
        }
        cluster.traceEvent("final kill nodeId=" + machine.getNodeId());
        machine.kill();
        cluster.retireMachine(machine);
        Set<Operation> unreadOperations = new LinkedHashSet<>(history.listOperations());
        awaitLiveness(Invariant.I5_REFERENCED_BODY_READABLE, () -> {
            unreadOperations.removeIf(operation -> operation.kind == Operation.Kind.RELEASE
                    || operation.releasingKeys.size() == operation.referencesByKey.size());
            for (Operation operation : unreadOperations) {
                Set<String> unreadKeys = new TreeSet<>(operation.referencesByKey.keySet());
                unreadKeys.removeAll(operation.releasingKeys);
                unreadKeys.forEach(key -> cluster.runClient(
                        cluster.drawMachine(),
                        client -> client.readBody(key, operation, () -> {
                            if (unreadKeys.remove(key) && unreadKeys.isEmpty()) {
                                unreadOperations.remove(operation);
                            }
                        })));
            }
            return unreadOperations;
        });
    }

    private void awaitSafeStop(SimulatedMachine<Client> machine) {
        List<List<String>> answers = new ArrayList<>(List.of(List.of("check-stop has not answered")));
        awaitLiveness(Invariant.I11_EVERY_MEMBER_CATCHES_UP, () -> {
            cluster.runClient(machine, client -> {
                // checkStop would repair the copies that the caller is about to test.
                var _ = client.node.checkRestart(machine.getNodeId()).thenAccept(answers::add);
            });
            return answers.getLast();
        });
    }

    /** Returns the nodes that are down or whose client satisfies {@code isPending}. */
    private List<Integer> listNodeIds(Predicate<Client> isPending) {
        return cluster.listMachines().stream()
                .filter(machine -> !machine.isRunning() || isPending.test(machine.getNode()))
                .map(SimulatedMachine::getNodeId)
                .toList();
    }

    /** Advances the time until {@code pendingItems} returns nothing. */
    private void awaitLiveness(Invariant invariant, Supplier<Collection<?>> pendingItems) {
        long deadlineNanos = simulation.getNanoTime() + LIVENESS_TIMEOUT.toNanos();
        while (true) {
            Collection<?> items = pendingItems.get();
            if (items.isEmpty()) {
                cluster.traceEvent(invariant + " holds");
                return;
            }
            invariant.check(
                    simulation,
                    simulation.getNanoTime() < deadlineNanos,
                    () -> "pendingCount=" + items.size() + " "
                            + items.stream().limit(4).toList() + " problems="
                            + cluster.machines.listRunningNodes().stream()
                                    .map(client -> client.node.listProblems())
                                    .toList());
            simulation.advanceTime(POLL_INTERVAL);
        }
    }
}
