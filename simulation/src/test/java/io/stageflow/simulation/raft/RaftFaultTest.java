package io.stageflow.simulation.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.io.Futures;
import io.stageflow.simulation.SimulatedDisk;
import io.stageflow.simulation.SimulatedKeyValueStore;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Random faults under load. {@code -Draft.firstSeed=N -Draft.seedCount=M} runs other seeds. */
class RaftFaultTest {
    private static final int CLUSTER_SIZE = 4;
    private static final int ROUND_COUNT = 4;
    private static final int FAULTS_PER_ROUND = 8;
    private static final int OUTAGE_COUNT = 20;

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("raft.firstSeed", 0);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("raft.seedCount", 12));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void keepsAcknowledgedOperationsAndLinearizability(long seed) {
        runFaults(seed, 1);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void keepsBothWhenOtherThreadsExecuteTheEntries(long seed) {
        runFaults(seed, 4);
    }

    /** Outages begin and end around demotions and promotions, while one node loses its disk again and again. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void keepsBothWhileVotersAreDemoted(long seed) {
        runOutages(seed, _ -> {});
    }

    /** The membership entries of a starved voter stay in its backlog, also across a restart. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void keepsBothWhileStarvedVotersDemoteTheThird(long seed) {
        runOutages(seed, RaftFaultTest::starveMachines);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void keepsBothWithCopiedWritesAndBatchedFollowers(long seed) {
        if (seed % 3 == 2) {
            runOutages(seed, /* hasChecksums= */ true, RaftCluster::treatNodesAsLoaded);
        } else {
            runFaults(seed, seed % 4 < 2 ? 1 : 4, /* hasChecksums= */ true, RaftCluster::treatNodesAsLoaded);
        }
    }

    private static void runOutages(long seed, Consumer<RaftCluster> beforeOutage) {
        runOutages(seed, /* hasChecksums= */ false, beforeOutage);
    }

    private static void runOutages(long seed, boolean hasChecksums, Consumer<RaftCluster> beforeOutage) {
        int nodeCount = seed % 3 == 0 ? CLUSTER_SIZE : 3;
        RaftCluster cluster = new RaftCluster(
                seed,
                nodeCount,
                machine -> {
                    machine.setMemoryBudgetBytes(seed % 5 == 0 ? 200_000 : 4_000_000);
                    machine.setCoreCount(seed % 4 < 2 ? 1 : 4);
                },
                hasChecksums);
        cluster.setDemotionDelay(Duration.ofMillis(500));
        cluster.waitUntilHealthy();
        cluster.startLoad(Duration.ofMillis(20), 100);
        SplittableRandom random = cluster.simulation.getRandom().split();
        SimulatedNetwork network = cluster.nodes.getNetwork();
        List<SimulatedMachine<RaftCluster.Node>> machines = cluster.nodes.listMachines();
        SimulatedMachine<RaftCluster.Node> damagedMachine = machines.getFirst();
        List<SimulatedMachine.StorageImage> images = new ArrayList<>();
        for (int step = 0; step < OUTAGE_COUNT; step++) {
            images.add(damagedMachine.snapshotStorage());
            clearFaults(cluster);
            network.setDuplicationProbability(0.1 * (seed % 2));
            network.setReordering(0.05 * (seed % 2), Duration.ofSeconds(3));
            cluster.simulation.advanceTime(Duration.ofMillis(random.nextBoolean() ? 0 : random.nextInt(1_000)));
            beforeOutage.accept(cluster);
            SimulatedMachine<RaftCluster.Node> absentMachine = machines.get(random.nextInt(nodeCount));
            switch (random.nextInt(5)) {
                case 0 -> absentMachine.kill();
                case 1 -> injectFault(cluster, absentMachine, random);
                default -> network.setNodeIsolated(absentMachine.getNodeId(), true);
            }
            if (random.nextBoolean()) {
                cluster.simulation.advanceTime(Duration.ofMillis(random.nextBoolean() ? 0 : random.nextInt(2_000)));
                switch (random.nextInt(4)) {
                    case 0 -> damagedMachine.wipeStorage();
                    case 1 -> damagedMachine.restoreStorage(images.get(random.nextInt(images.size())));
                    case 2 -> damagedMachine.restoreStorage(images.get(Math.max(0, images.size() - 2)));
                    default -> machines.get(random.nextInt(nodeCount)).cutPower();
                }
                machines.stream()
                        .filter(machine -> !machine.equals(absentMachine))
                        .forEach(RaftFaultTest::startMachine);
            }
            cluster.simulation.advanceTime(Duration.ofMillis(random.nextInt(3_000)));
        }
        clearFaults(cluster);
        cluster.verifyReplicas();
        assertThat(cluster.listStates(0)).noneMatch(SequenceStateMachine::hasLostMajority);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void keepsBothWhileStarvedFollowersLag(long seed) {
        runFaults(seed, seed % 4 == 3 ? 4 : 1, RaftFaultTest::starveMachines);
    }

    @ParameterizedTest(name = "coreCount={0}")
    @ValueSource(ints = {1, 4})
    void seedReproducesTheRun(int coreCount) {
        assertThat(runFaults(1, coreCount)).isEqualTo(runFaults(1, coreCount));
    }

    @Test
    void entriesBehindAFailedWriteAreNotExecuted() {
        RaftCluster cluster = new RaftCluster(1, 3, machine -> {
            machine.setMemoryBudgetBytes(4_000_000);
            machine.setCoreCount(4);
        });
        cluster.applyCpuNanos = 500_000;
        cluster.startLoad(Duration.ofMillis(1), 2_000);
        for (int round = 0; round < 10; round++) {
            cluster.waitUntilHealthy();
            SimulatedKeyValueStore store = cluster.nodes.getMachine(round % 3).getKeyValueStore();
            store.setStalled(true);
            cluster.simulation.advanceTime(Duration.ofMillis(310));
            store.setStalled(false);
            cluster.simulation.advanceTime(Duration.ofMillis(500));
        }
        cluster.verifyReplicas();
    }

    /** Starves up to two machines for seconds at a time, and leaves the others their CPU. */
    private static void starveMachines(RaftCluster cluster) {
        SplittableRandom random = cluster.simulation.getRandom();
        cluster.applyCpuNanos = 300_000;
        if (random.nextInt(3) == 0) {
            cluster.nodes.listMachines().forEach(machine -> machine.setCpuSlowdown(1));
            random.ints(2, 0, cluster.nodes.listMachines().size())
                    .forEach(nodeId -> cluster.nodes.getMachine(nodeId).setCpuSlowdown(100));
            cluster.simulation.advanceTime(Duration.ofSeconds(3));
        }
    }

    static long runFaults(long seed, int coreCount) {
        return runFaults(seed, coreCount, _ -> {});
    }

    private static long runFaults(long seed, int coreCount, Consumer<RaftCluster> beforeFault) {
        return runFaults(seed, coreCount, /* hasChecksums= */ false, beforeFault);
    }

    /** In each round any node may crash, but only one loses durable data: that is the fault model. */
    private static long runFaults(long seed, int coreCount, boolean hasChecksums, Consumer<RaftCluster> beforeFault) {
        // A small budget makes segments roll and lagging followers need state transfers.
        RaftCluster cluster = new RaftCluster(
                seed,
                CLUSTER_SIZE,
                machine -> {
                    machine.setMemoryBudgetBytes(seed % 2 == 0 ? 200_000 : 4_000_000);
                    machine.setCoreCount(coreCount);
                },
                hasChecksums);
        SplittableRandom random = cluster.simulation.getRandom();
        List<SimulatedMachine<RaftCluster.Node>> machines = cluster.nodes.listMachines();
        List<SimulatedMachine.StorageImage> images = new ArrayList<>(
                machines.stream().map(SimulatedMachine::snapshotStorage).toList());
        cluster.startLoad(Duration.ofMillis(10), 200);
        for (int round = 0; round < ROUND_COUNT; round++) {
            SimulatedMachine<RaftCluster.Node> damagedMachine = machines.get(random.nextInt(CLUSTER_SIZE));
            for (int fault = 0; fault < FAULTS_PER_ROUND; fault++) {
                cluster.simulation.advanceTime(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 200 : 2_500)));
                beforeFault.accept(cluster);
                if (random.nextInt(4) == 0) {
                    damageStorage(cluster, damagedMachine, images, random);
                } else {
                    injectFault(cluster, machines.get(random.nextInt(CLUSTER_SIZE)), random);
                }
            }
            cluster.simulation.advanceTime(Duration.ofSeconds(1));
            clearFaults(cluster);
            cluster.waitUntilHealthy();
        }
        cluster.verifyReplicas();
        return cluster.simulation.getTraceHash();
    }

    private static void damageStorage(
            RaftCluster cluster,
            SimulatedMachine<RaftCluster.Node> machine,
            List<SimulatedMachine.StorageImage> images,
            SplittableRandom random) {
        switch (random.nextInt(4)) {
            case 0 -> images.set(machine.getNodeId(), machine.snapshotStorage());
            case 1 -> machine.restoreStorage(images.get(machine.getNodeId()));
            case 2 -> machine.wipeStorage();
            default -> {
                cluster.damagedLogNodeIds.add(machine.getNodeId());
                machine.getDisk().flipRandomBit("raft/");
                if (random.nextBoolean()) {
                    machine.cutPower();
                }
            }
        }
        startMachine(machine);
    }

    private static void injectFault(
            RaftCluster cluster, SimulatedMachine<RaftCluster.Node> machine, SplittableRandom random) {
        SimulatedNetwork network = cluster.nodes.getNetwork();
        int nodeCount = cluster.nodes.listMachines().size();
        int otherNodeId = (machine.getNodeId() + random.nextInt(1, nodeCount)) % nodeCount;
        startMachine(machine);
        switch (random.nextInt(16)) {
            case 0 -> machine.kill();
            case 1 -> {
                machine.cutPowerAfterDiskOperations(random.nextInt(6));
                cluster.simulation.advanceTime(Duration.ofMillis(100));
                machine.cutPower();
                startMachine(machine);
            }
            case 2 -> {
                cluster.nodes.listMachines().forEach(SimulatedMachine::cutPower);
                cluster.nodes.listMachines().forEach(RaftFaultTest::startMachine);
            }
            case 3 -> machine.pause();
            case 4 -> machine.setDiskStalled(true);
            case 5 -> machine.getDisk().setSyncFailureProbability(0.3);
            case 6 -> machine.getDisk().setCapacityBytes(machine.getDisk().getUsedBytes() + random.nextInt(1_000));
            case 7 -> machine.getDisk().setSlowdown(100);
            case 8 -> network.setNodeIsolated(machine.getNodeId(), true);
            case 9 -> network.setLinkBlocked(machine.getNodeId(), otherNodeId, true);
            case 10 -> {
                network.setLossProbability(0.05);
                network.setDuplicationProbability(0.1);
                network.setReordering(0.1, Duration.ofSeconds(1));
            }
            case 11, 12 -> {
                RaftCluster.Node node = machine.getNode();
                node.environment()
                        .getEventLoop()
                        .execute(() -> Futures.handleResult(
                                node.environment(),
                                node.changeMap(map -> RaftCluster.replaceNode(map, machine.getNodeId(), otherNodeId)),
                                _ -> {},
                                _ -> {}));
            }
            default -> clearFaults(cluster);
        }
    }

    private static void clearFaults(RaftCluster cluster) {
        cluster.nodes.getNetwork().clearFaults();
        for (SimulatedMachine<RaftCluster.Node> machine : cluster.nodes.listMachines()) {
            machine.resume();
            machine.setCpuSlowdown(1);
            machine.setDiskStalled(false);
            repairDisk(machine.getDisk());
            startMachine(machine);
        }
    }

    private static void startMachine(SimulatedMachine<RaftCluster.Node> machine) {
        if (!machine.isRunning()) {
            repairDisk(machine.getDisk());
            machine.start();
        }
    }

    private static void repairDisk(SimulatedDisk disk) {
        disk.setSyncFailureProbability(0);
        disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES);
        disk.setSlowdown(1);
    }
}
