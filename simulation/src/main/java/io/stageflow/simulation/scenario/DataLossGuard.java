package io.stageflow.simulation.scenario;

import io.stageflow.cluster.io.Futures;
import io.stageflow.simulation.SimulatedMachine;
import io.stageflow.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the faults within the condition of the guarantees: at most one member of each copyset has lost durable data.
 */
final class DataLossGuard {
    private final ScenarioCluster cluster;

    /** The processes whose files were cut short or deleted while they ran, and that may not have noticed. */
    private final List<SimulatedProcess> unverifiedProcesses = new ArrayList<>();

    /** The machine that may lose more data, or null while several machines are recovering. */
    private @Nullable SimulatedMachine<Client> lossMachine;

    private long lossCount;

    DataLossGuard(ScenarioCluster cluster) {
        this.cluster = cluster;
        lossMachine = cluster.drawMachine();
    }

    /**
     * Returns the machine that loses data next: {@code drawnMachine} if the cluster has recovered from all earlier
     * losses.
     */
    @Nullable
    SimulatedMachine<Client> selectMachine(SimulatedMachine<Client> drawnMachine) {
        if (cluster.getLatentDamageMachine().isEmpty()
                && unverifiedProcesses.stream().noneMatch(SimulatedProcess::isAlive)
                && cluster.listRedundancyGaps().isEmpty()) {
            lossMachine = drawnMachine;
        }
        lossCount++;
        return lossMachine;
    }

    void markUnverified(SimulatedMachine<Client> machine) {
        if (machine.isRunning()) {
            unverifiedProcesses.add(machine.getProcess());
        }
    }

    /**
     * Runs {@code loss} if the production check-stop allows {@code machine} to stop. Only that check protects the data
     * here.
     */
    void runIfSafeToStop(SimulatedMachine<Client> machine, Runnable loss) {
        long startLossCount = lossCount;
        cluster.runClient(cluster.drawMachine(), client -> {
            List<Integer> partnerIds = client.node.getMembership().getMap().listPartners(machine.getNodeId());
            Futures.handleResult(
                    client.environment,
                    // Without latent damage, the form of the check that reads no data must suffice.
                    cluster.getLatentDamageMachine().isEmpty()
                            ? client.node.checkRestart(machine.getNodeId())
                            : client.node.checkStop(machine.getNodeId()),
                    obstacles -> cluster.simulation.schedule(Duration.ZERO, () -> {
                        // A retired partner may still run, but is about to be declared lost.
                        if (obstacles.isEmpty()
                                && partnerIds.stream()
                                        .map(cluster.machines::getMachine)
                                        .noneMatch(cluster::isRetired)
                                && lossCount == startLossCount) {
                            unverifiedProcesses.removeIf(process -> partnerIds.contains(process.getNodeId()));
                            lossMachine = null;
                            lossCount++;
                            loss.run();
                        }
                    }),
                    _ -> {});
        });
    }
}
