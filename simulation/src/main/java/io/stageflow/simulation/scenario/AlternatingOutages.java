package io.stageflow.simulation.scenario;

import io.stageflow.cluster.membership.Copyset;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * Isolates two members of a copyset in turn, around the time at which the first is demoted. The first then leaves
 * again, and the third member loses its disk, so only the first holds what was committed without the second.
 */
final class AlternatingOutages {
    private static final Duration MAX_DEMOTION_OFFSET = Duration.ofMillis(300);
    private static final Duration MIN_PHASE_DURATION = Duration.ofMillis(1500);

    private final ScenarioCluster cluster;
    private final SimulatedNetwork network;
    private final Workload workload;
    private final DataLossGuard dataLossGuard;
    private final SplittableRandom random;
    private boolean isActive;

    AlternatingOutages(
            ScenarioCluster cluster, Workload workload, DataLossGuard dataLossGuard, SplittableRandom random) {
        this.cluster = cluster;
        this.network = cluster.machines.getNetwork();
        this.workload = workload;
        this.dataLossGuard = dataLossGuard;
        this.random = random;
    }

    /** Does nothing while an earlier sequence runs. */
    void startOutages(SimulatedMachine<Client> third) {
        Optional<Copyset> copyset = isActive ? Optional.empty() : cluster.drawCopyset(third, random);
        if (copyset.isEmpty()) {
            return;
        }
        isActive = true;
        cluster.shortenDemotionDelay();
        List<Integer> otherIds = copyset.get().nodeIds().stream()
                .filter(nodeId -> nodeId != third.getNodeId())
                .toList();
        int firstIndex = random.nextInt(2);
        int firstId = otherIds.get(firstIndex);
        network.setNodeIsolated(firstId, true);
        scheduleStep(
                ScenarioCluster.SHORT_DEMOTION_DELAY.plus(
                        random.nextBoolean()
                                ? cluster.drawDuration(MAX_DEMOTION_OFFSET).negated()
                                : drawPhaseDuration()),
                () -> swapIsolatedMember(firstId, otherIds.get(1 - firstIndex), third));
    }

    /** Cancels the remaining steps. The caller heals the network. */
    void stopOutages() {
        isActive = false;
    }

    /** The second member still hears the third for a moment, so it can append a demotion that nobody receives. */
    private void swapIsolatedMember(int firstId, int secondId, SimulatedMachine<Client> third) {
        SimulatedMachine.StorageImage image = third.snapshotStorage();
        network.setLinkBlocked(secondId, third.getNodeId(), true);
        scheduleStep(cluster.drawDuration(MAX_DEMOTION_OFFSET.multipliedBy(2)), () -> {
            cluster.traceEvent("nodeId=" + firstId + " returns, and nodeId=" + secondId + " is isolated");
            network.setNodeIsolated(firstId, false);
            network.setNodeIsolated(secondId, true);
            // Across this link, the first member receives a demotion that cannot commit.
            boolean isLinkBlocked = random.nextInt(3) > 0;
            network.setLinkBlocked(firstId, secondId, isLinkBlocked);
            network.setLinkBlocked(secondId, firstId, isLinkBlocked);
            scheduleStep(drawPhaseDuration(), () -> {
                cluster.runClient(third, workload::startSession);
                scheduleStep(cluster.drawDuration(MIN_PHASE_DURATION), () -> {
                    network.setNodeIsolated(secondId, false);
                    network.setNodeIsolated(firstId, true);
                    restartWithOldDisk(third, image);
                    scheduleStep(drawPhaseDuration(), () -> {
                        network.setNodeIsolated(firstId, false);
                        scheduleStep(drawPhaseDuration(), this::stopOutages);
                    });
                });
            });
        });
    }

    private void restartWithOldDisk(SimulatedMachine<Client> machine, SimulatedMachine.StorageImage image) {
        if (cluster.isRetired(machine) || !machine.equals(dataLossGuard.selectMachine(machine))) {
            return;
        }
        boolean isWiped = random.nextBoolean();
        cluster.traceEvent((isWiped ? "wipe" : "rollback") + " nodeId=" + machine.getNodeId());
        if (isWiped) {
            machine.wipeStorage();
        } else {
            machine.restoreStorage(image);
        }
        cluster.discardDeferredResults(machine);
        cluster.ensureRunning(machine);
    }

    private Duration drawPhaseDuration() {
        return MIN_PHASE_DURATION.plus(cluster.drawDuration(MIN_PHASE_DURATION));
    }

    private void scheduleStep(Duration delay, Runnable step) {
        cluster.simulation.schedule(delay, () -> {
            if (isActive) {
                step.run();
            }
        });
    }
}
