package io.stageflow.simulation.scenario;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/**
 * Stops one member of a copyset until the others have excluded it, and then restarts another with a current, an old or
 * an empty disk. In between, the absent member may return for a while, with or without the third.
 */
final class RestartDuringOutage {
    private static final Duration MIN_PHASE_DURATION = Duration.ofMillis(1500);

    private final ScenarioCluster cluster;
    private final SimulatedNetwork network;
    private final Workload workload;
    private final DataLossGuard dataLossGuard;
    private final SplittableRandom random;
    private final SimulatedMachine<Client> restarted;
    private final SimulatedMachine<Client> absent;
    private final SimulatedMachine<Client> witness;
    private final List<SimulatedMachine.StorageImage> images = new ArrayList<>();
    private boolean hasEnded;

    /** {@code restarted} is a member of {@code copyset}. */
    RestartDuringOutage(
            ScenarioCluster cluster,
            Workload workload,
            DataLossGuard dataLossGuard,
            SplittableRandom random,
            SimulatedMachine<Client> restarted,
            Copyset copyset) {
        this.cluster = cluster;
        this.network = cluster.machines.getNetwork();
        this.workload = workload;
        this.dataLossGuard = dataLossGuard;
        this.random = random;
        this.restarted = restarted;
        List<Integer> otherIds = copyset.nodeIds().stream()
                .filter(nodeId -> nodeId != restarted.getNodeId())
                .toList();
        int absentIndex = random.nextInt(2);
        this.absent = cluster.machines.getMachine(otherIds.get(absentIndex));
        this.witness = cluster.machines.getMachine(otherIds.get(1 - absentIndex));
    }

    boolean hasEnded() {
        return hasEnded;
    }

    void startOutage() {
        cluster.shortenDemotionDelay();
        images.add(restarted.snapshotStorage());
        startSessions();
        scheduleStep(cluster.drawLogUniformDuration(MIN_PHASE_DURATION), () -> {
            boolean isKilled = random.nextInt(3) == 0;
            cluster.traceEvent("nodeId=" + absent.getNodeId() + (isKilled ? " is killed" : " is isolated"));
            if (isKilled) {
                absent.kill();
            } else {
                network.setNodeIsolated(absent.getNodeId(), true);
            }
            scheduleStep(ScenarioCluster.SHORT_DEMOTION_DELAY.plus(drawPhaseDuration()), () -> {
                images.add(restarted.snapshotStorage());
                if (random.nextBoolean()) {
                    interruptOutage();
                } else {
                    restartMember();
                }
            });
        });
    }

    /** Cancels the remaining steps, and brings both members back. */
    void endOutage() {
        if (!hasEnded) {
            hasEnded = true;
            network.setNodeIsolated(witness.getNodeId(), false);
            resumeAbsentMember();
        }
    }

    private void interruptOutage() {
        boolean isolatesWitness = random.nextInt(4) > 0;
        cluster.traceEvent("nodeId=" + absent.getNodeId() + " returns, with isolatesWitness=" + isolatesWitness);
        SimulatedMachine.StorageImage witnessImage = witness.snapshotStorage();
        resumeAbsentMember();
        network.setNodeIsolated(witness.getNodeId(), isolatesWitness);
        scheduleStep(drawPhaseDuration(), () -> {
            startSessions();
            if (!isolatesWitness && witness.equals(dataLossGuard.selectMachine(witness))) {
                replaceDisk(witness, witnessImage);
            }
            scheduleStep(cluster.drawDuration(MIN_PHASE_DURATION), () -> {
                network.setNodeIsolated(witness.getNodeId(), false);
                network.setNodeIsolated(absent.getNodeId(), true);
                restartMember();
            });
        });
    }

    private void restartMember() {
        List<Operation> earlierOperations = cluster.history.listOperations().stream()
                .filter(operation -> !operation.referencesByKey.isEmpty())
                .toList();
        int diskKind = random.nextInt(6);
        if (diskKind == 0
                || cluster.isRetired(restarted)
                || !restarted.equals(dataLossGuard.selectMachine(restarted))) {
            cluster.traceEvent("power loss of nodeId=" + restarted.getNodeId());
            restarted.cutPower();
            if (random.nextBoolean()) {
                witness.cutPower();
                cluster.ensureRunning(witness);
            }
        } else if (diskKind == 1) {
            cluster.traceEvent("wipe nodeId=" + restarted.getNodeId());
            restarted.wipeStorage();
            cluster.discardDeferredResults(restarted);
        } else {
            replaceDisk(restarted, diskKind == 2 ? images.getFirst() : images.getLast());
        }
        cluster.ensureRunning(restarted);
        scheduleStep(drawPhaseDuration(), () -> {
            startSessions();
            scheduleStep(drawPhaseDuration(), () -> {
                cluster.runClient(
                        restarted, client -> earlierOperations.forEach(operation -> checkCopy(client, operation)));
                if (random.nextInt(4) == 0) {
                    restartMember();
                } else {
                    resumeAbsentMember();
                    scheduleStep(drawPhaseDuration(), () -> hasEnded = true);
                }
            });
        });
    }

    /** The absent member's return would repair a wrong claim, before a move or a read had relied on it. */
    private void checkCopy(Client client, Operation operation) {
        RecordLocation location = RecordLocation.decode(
                operation.referencesByKey.values().iterator().next().encoded());
        BooleanSupplier mustHaveCopy = () -> operation.releasingKeys.isEmpty()
                && cluster.machines.listRunningNodes().stream()
                        .noneMatch(other -> other.node.getLog().isEvicted(location.messageId()))
                && client.node.isCopysetComplete(location.copysetId())
                && location.listNodeIds(client.node.getMembership().getMap()).contains(restarted.getNodeId());
        if (location.isKnownTo(client.node.getMembership().getMap()) && mustHaveCopy.getAsBoolean()) {
            Futures.handleResult(
                    client.environment,
                    client.node.getLog().findLocalCopies(location.messageId()),
                    copies -> Invariant.I11_REPAIRED_MEMBER_HAS_ITS_RECORDS.check(
                            cluster.simulation,
                            copies.contains(location.toReference()) || !mustHaveCopy.getAsBoolean(),
                            () -> "nodeId=" + restarted.getNodeId() + " lacks location=" + location),
                    _ -> {});
        }
    }

    private void replaceDisk(SimulatedMachine<Client> machine, SimulatedMachine.StorageImage image) {
        if (!cluster.isRetired(machine)) {
            cluster.traceEvent("rollback nodeId=" + machine.getNodeId());
            machine.restoreStorage(image);
            cluster.discardDeferredResults(machine);
            cluster.ensureRunning(machine);
        }
    }

    private void resumeAbsentMember() {
        network.setNodeIsolated(absent.getNodeId(), false);
        cluster.ensureRunning(absent);
    }

    private void startSessions() {
        cluster.runClient(restarted, workload::startSession);
        cluster.runClient(absent, workload::startSession);
    }

    private Duration drawPhaseDuration() {
        return MIN_PHASE_DURATION.plus(cluster.drawDuration(MIN_PHASE_DURATION));
    }

    private void scheduleStep(Duration delay, Runnable step) {
        cluster.simulation.schedule(delay, () -> {
            if (!hasEnded) {
                step.run();
            }
        });
    }
}
