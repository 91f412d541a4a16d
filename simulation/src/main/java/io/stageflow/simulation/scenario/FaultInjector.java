package io.stageflow.simulation.scenario;

import io.stageflow.simulation.SimulatedDisk;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.SimulatedNetwork;
import io.stageflow.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Injects a random subset of the fault kinds at random times.
 *
 * <p>Faults that destroy nothing durable hit any number of machines at once. The {@link DataLossGuard} limits the
 * others.
 */
final class FaultInjector {
    enum Fault {
        KILL,
        POWER_LOSS,
        POWER_LOSS_DURING_WRITE,
        CLUSTER_POWER_LOSS,
        PAUSE,
        SLOW_CPU,
        SLOW_DISK,
        STALLED_DISK,
        FULL_DISK,
        CLOCK_JUMP,
        ISOLATION,
        ONE_WAY_PARTITION,
        FLAPPING_PARTITION,
        SLOW_LINK,
        SLOW_NETWORK_INTERFACE,
        FRAME_LOSS,
        FRAME_DUPLICATION,
        FRAME_REORDERING,
        ROLLBACK,
        WIPE,
        BIT_FLIP,
        FAILED_SYNC,
        PERMANENT_LOSS,
        WRONG_LOSS_DECLARATION,
        FILE_DAMAGE,
        DISK_REPLACEMENT,
        STORE_LOSS,
        STORE_LOSS_AFTER_OUTAGE,
        STORE_WRITE_ERROR,
        STORE_READ_ERRORS,
        STORE_STALL,
        REPLACED_WRITER,
        ALTERNATING_OUTAGES,
        RESTART_DURING_OUTAGE,
        CLONE,
        JOIN,
        DRAIN,
        PAUSE_IN_ISOLATION
    }

    private static final Duration MAX_FAULT_DURATION = Duration.ofSeconds(8);

    private final ScenarioCluster cluster;
    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final Workload workload;
    private final Operator operator;
    private final SplittableRandom random;
    private final List<Fault> enabledFaults;
    private final Duration maxFaultInterval;
    private final List<Runnable> pendingRecoveries = new ArrayList<>();
    private final Map<Integer, List<SimulatedMachine.StorageImage>> imagesByNodeId = new TreeMap<>();
    private final DataLossGuard dataLossGuard;
    private final StoreFaults storeFaults;
    private final ReplacedWriter replacedWriter;
    private final AlternatingOutages alternatingOutages;

    private @Nullable RestartDuringOutage restartDuringOutage;
    private boolean isStopped;
    private int faultCount;

    /** Injects {@code faults}, or kinds that the seed selects if that list is empty. */
    FaultInjector(ScenarioCluster cluster, Workload workload, Operator operator, List<Fault> faults) {
        this.cluster = cluster;
        this.simulation = cluster.simulation;
        this.network = cluster.machines.getNetwork();
        this.workload = workload;
        this.operator = operator;
        this.random = simulation.getRandom().split();
        this.enabledFaults = !faults.isEmpty()
                ? faults
                : random.ints(1 + random.nextInt(16), 0, Fault.values().length)
                        .mapToObj(index -> Fault.values()[index])
                        .toList();
        this.maxFaultInterval = Duration.ofMillis(300L << random.nextInt(5));
        this.dataLossGuard = new DataLossGuard(cluster);
        this.replacedWriter = new ReplacedWriter(cluster, workload);
        this.alternatingOutages = new AlternatingOutages(cluster, workload, dataLossGuard, random);
        this.storeFaults = new StoreFaults(cluster, random);
    }

    /** Before each fault, saves an image of every disk for later rollbacks. */
    void injectFaultsRepeatedly() {
        cluster.listMachines()
                .forEach(machine -> imagesByNodeId
                        .computeIfAbsent(machine.getNodeId(), _ -> new ArrayList<>())
                        .add(machine.snapshotStorage()));
        simulation.schedule(cluster.drawDuration(maxFaultInterval), () -> {
            // A fault is most likely to expose a defect while requests are in flight.
            SimulatedMachine<Client> machine = cluster.drawMachine();
            cluster.runClient(machine, workload::startSession);
            cluster.runClient(cluster.drawMachine(), workload::startSession);
            simulation.schedule(cluster.drawLogUniformDuration(Duration.ofMillis(50)), () -> {
                if (!isStopped) {
                    injectFault(enabledFaults.get(random.nextInt(enabledFaults.size())), machine);
                    injectFaultsRepeatedly();
                }
            });
        });
    }

    /** Ends all faults, and returns how many were injected. */
    int stop() {
        isStopped = true;
        alternatingOutages.stopOutages();
        if (restartDuringOutage != null) {
            restartDuringOutage.endOutage();
        }
        pendingRecoveries.forEach(Runnable::run);
        pendingRecoveries.clear();
        network.clearFaults();
        return faultCount;
    }

    private void injectFault(Fault fault, SimulatedMachine<Client> drawnMachine) {
        SimulatedMachine<Client> machine = switch (fault) {
            case ROLLBACK,
                    WIPE,
                    FILE_DAMAGE,
                    STORE_LOSS,
                    STORE_LOSS_AFTER_OUTAGE,
                    BIT_FLIP,
                    FAILED_SYNC,
                    PERMANENT_LOSS,
                    ALTERNATING_OUTAGES,
                    RESTART_DURING_OUTAGE,
                    WRONG_LOSS_DECLARATION -> dataLossGuard.selectMachine(drawnMachine);
            default -> drawnMachine;
        };
        if (machine == null || cluster.isRetired(machine)) {
            return;
        }
        Duration duration = cluster.drawDuration(MAX_FAULT_DURATION.dividedBy(1L << random.nextInt(8)));
        cluster.traceEvent(fault + " nodeId=" + machine.getNodeId() + " durationMillis=" + duration.toMillis());
        faultCount++;
        Runnable recovery = beginFault(fault, machine, duration);
        pendingRecoveries.add(recovery);
        simulation.schedule(duration, () -> {
            if (pendingRecoveries.remove(recovery)) {
                recovery.run();
            }
        });
    }

    /** Returns the action that ends the fault. */
    private Runnable beginFault(Fault fault, SimulatedMachine<Client> machine, Duration duration) {
        int nodeId = machine.getNodeId();
        SimulatedDisk disk = machine.getDisk();
        if (fault == Fault.BIT_FLIP || fault == Fault.FAILED_SYNC) {
            cluster.markLatentDamage(machine);
        }
        if (fault == Fault.FULL_DISK || fault == Fault.FAILED_SYNC) {
            cluster.markDiskFaulty(machine);
        }
        Runnable restart = () -> cluster.ensureRunning(machine);
        return switch (fault) {
            case KILL -> applyFault(machine::kill, restart);
            case POWER_LOSS -> applyFault(machine::cutPower, restart);
            case POWER_LOSS_DURING_WRITE ->
                applyFault(() -> machine.cutPowerAfterDiskOperations(random.nextInt(6)), () -> {
                    machine.cutPower();
                    restart.run();
                });
            case CLUSTER_POWER_LOSS ->
                applyFault(
                        () -> cluster.listMachines().forEach(SimulatedMachine::cutPower),
                        () -> cluster.listMachines().forEach(cluster::ensureRunning));
            case PAUSE -> applyFault(machine::pause, machine::resume);
            case SLOW_CPU ->
                applyFault(() -> machine.setCpuSlowdown(random.nextInt(10, 500)), () -> machine.setCpuSlowdown(1));
            case SLOW_DISK ->
                applyFault(() -> disk.setSlowdown(random.nextInt(10, 2000), duration), () -> disk.setSlowdown(1));
            case STALLED_DISK -> applyFault(() -> machine.setDiskStalled(true), () -> machine.setDiskStalled(false));
            case FULL_DISK ->
                applyFault(
                        () -> disk.setCapacityBytes(disk.getUsedBytes() + random.nextInt(2000)),
                        () -> disk.setCapacityBytes(SimulatedDisk.DEFAULT_CAPACITY_BYTES));
            case CLOCK_JUMP ->
                applyFault(() -> machine.shiftWallClock(Duration.ofSeconds(random.nextInt(-86_400, 86_400))), () -> {});
            case ISOLATION ->
                applyFault(() -> network.setNodeIsolated(nodeId, true), () -> network.setNodeIsolated(nodeId, false));
            case PAUSE_IN_ISOLATION -> pauseInIsolation(machine, duration);
            case ONE_WAY_PARTITION -> new RandomPartition(cluster, random, RandomPartition.Mode.ONE_WAY)::heal;
            case FLAPPING_PARTITION -> new RandomPartition(cluster, random, RandomPartition.Mode.FLAPPING)::heal;
            case SLOW_LINK -> {
                int senderId = cluster.drawMachine().getNodeId();
                network.setLinkDelay(senderId, nodeId, cluster.drawDuration(Duration.ofSeconds(2)));
                yield () -> network.setLinkDelay(senderId, nodeId, Duration.ZERO);
            }
            case SLOW_NETWORK_INTERFACE ->
                applyFault(
                        () -> network.setNodeDelay(nodeId, cluster.drawLogUniformDuration(Duration.ofSeconds(5))),
                        () -> network.setNodeDelay(nodeId, Duration.ZERO));
            case FRAME_LOSS ->
                applyFault(
                        () -> network.setLossProbability(random.nextDouble(0.5)), () -> network.setLossProbability(0));
            case FRAME_DUPLICATION ->
                applyFault(
                        () -> network.setDuplicationProbability(random.nextDouble()),
                        () -> network.setDuplicationProbability(0));
            case FRAME_REORDERING ->
                applyFault(
                        () -> network.setReordering(
                                random.nextDouble(0.5), cluster.drawLogUniformDuration(MAX_FAULT_DURATION)),
                        () -> network.setReordering(0, Duration.ZERO));
            case ROLLBACK -> applyFault(() -> rollBackStorage(machine), restart);
            case WIPE ->
                applyFault(
                        () -> {
                            machine.wipeStorage();
                            cluster.discardDeferredResults(machine);
                        },
                        restart);
            case BIT_FLIP -> applyFault(() -> disk.flipRandomBit(""), () -> {});
            case FAILED_SYNC ->
                applyFault(
                        () -> disk.setSyncFailureProbability(random.nextDouble()),
                        () -> disk.setSyncFailureProbability(0));
            case FILE_DAMAGE ->
                applyFault(() -> new FileDamage(cluster, dataLossGuard, random).damageRandomFile(machine), restart);
            case DISK_REPLACEMENT -> new DiskReplacement(cluster, dataLossGuard, machine)::end;
            case STORE_LOSS -> storeFaults.replaceStore(machine, drawImage(machine));
            case STORE_LOSS_AFTER_OUTAGE -> storeFaults.loseStoreAfterOutage(machine, dataLossGuard);
            case STORE_WRITE_ERROR -> storeFaults.failWrites(machine);
            case STORE_READ_ERRORS -> storeFaults.failReads(machine);
            case STORE_STALL -> storeFaults.stallWrites(machine);
            case PERMANENT_LOSS -> operator.destroyMachine(machine);
            case WRONG_LOSS_DECLARATION -> applyFault(() -> operator.declarePausedMachineLost(machine), () -> {});
            case CLONE ->
                new CloneFault(cluster, nodeId, drawImage(machine), random.nextBoolean()).start(workload::startSession);
            case REPLACED_WRITER -> applyFault(() -> replacedWriter.isolateWriter(machine), () -> {});
            case ALTERNATING_OUTAGES -> applyFault(() -> alternatingOutages.startOutages(machine), () -> {});
            case RESTART_DURING_OUTAGE -> applyFault(() -> restartDuringOutage(machine), () -> {});
            case JOIN -> applyFault(operator::joinMachine, () -> {});
            case DRAIN -> applyFault(() -> operator.drainMachine(machine), () -> {});
        };
    }

    /** The node resumes after half of the isolation, and reads every key while it still takes itself for a leader. */
    private Runnable pauseInIsolation(SimulatedMachine<Client> machine, Duration duration) {
        network.setNodeIsolated(machine.getNodeId(), true);
        machine.pause();
        simulation.schedule(duration.dividedBy(2), () -> {
            machine.resume();
            cluster.runClient(machine, client -> Workload.KEYS.forEach(client::queryLength));
        });
        return () -> {
            machine.resume();
            network.setNodeIsolated(machine.getNodeId(), false);
        };
    }

    /** Does nothing while an earlier sequence runs. */
    private void restartDuringOutage(SimulatedMachine<Client> machine) {
        if (restartDuringOutage == null || restartDuringOutage.hasEnded()) {
            cluster.drawCopyset(machine, random).ifPresent(copyset -> {
                restartDuringOutage =
                        new RestartDuringOutage(cluster, workload, dataLossGuard, random, machine, copyset);
                restartDuringOutage.startOutage();
            });
        }
    }

    private static Runnable applyFault(Runnable fault, Runnable recovery) {
        fault.run();
        return recovery;
    }

    private SimulatedMachine.StorageImage drawImage(SimulatedMachine<Client> machine) {
        List<SimulatedMachine.StorageImage> images =
                imagesByNodeId.getOrDefault(machine.getNodeId(), List.of(machine.snapshotStorage()));
        return images.get(random.nextInt(images.size()));
    }

    private void rollBackStorage(SimulatedMachine<Client> machine) {
        machine.restoreStorage(drawImage(machine));
        cluster.discardDeferredResults(machine);
    }
}
