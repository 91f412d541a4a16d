package io.stageflow.simulation.scenario;

import io.stageflow.simulation.SimulatedMachine;
import java.time.Duration;

/** An operator who repeats check-stop, and replaces the machine's disk the moment that it reports a safe stop. */
final class DiskReplacement {
    private static final Duration MAX_CHECK_INTERVAL = Duration.ofMillis(600);

    private final ScenarioCluster cluster;
    private final DataLossGuard guard;
    private final SimulatedMachine<Client> machine;
    private boolean hasEnded;

    DiskReplacement(ScenarioCluster cluster, DataLossGuard guard, SimulatedMachine<Client> machine) {
        this.cluster = cluster;
        this.guard = guard;
        this.machine = machine;
        checkRepeatedly();
    }

    void end() {
        hasEnded = true;
        cluster.ensureRunning(machine);
    }

    private void checkRepeatedly() {
        if (!hasEnded) {
            guard.runIfSafeToStop(machine, this::replaceDisk);
            cluster.simulation.schedule(cluster.drawDuration(MAX_CHECK_INTERVAL), this::checkRepeatedly);
        }
    }

    private void replaceDisk() {
        if (!hasEnded && !cluster.isRetired(machine)) {
            hasEnded = true;
            cluster.traceEvent("replace the disk of nodeId=" + machine.getNodeId());
            machine.wipeStorage();
            cluster.discardDeferredResults(machine);
        }
    }
}
