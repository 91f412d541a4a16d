package io.stageflow.simulation.scenario;

import io.stageflow.simulation.SimulatedMachine;
import java.time.Duration;

/**
 * Isolates a node with appends in progress until the others have replaced it and sealed its stream. It then resumes
 * those appends.
 */
final class ReplacedWriter {
    private static final Duration REPLACEMENT_DELAY = Duration.ofSeconds(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final int MAX_POLL_COUNT = 50;

    private final ScenarioCluster cluster;
    private final Workload workload;
    private boolean isActive;

    ReplacedWriter(ScenarioCluster cluster, Workload workload) {
        this.cluster = cluster;
        this.workload = workload;
    }

    /** Does nothing while another node is isolated in this way, which would prevent both replacements. */
    void isolateWriter(SimulatedMachine<Client> machine) {
        if (!isActive) {
            isActive = true;
            cluster.machines
                    .listRunningNodes()
                    .forEach(client -> client.node.getAdministration().setReplacementDelay(REPLACEMENT_DELAY));
            cluster.machines.getNetwork().setNodeIsolated(machine.getNodeId(), true);
            cluster.runClient(machine, workload::startSession);
            reconnectAfterSealing(machine.getNodeId(), MAX_POLL_COUNT);
        }
    }

    private void reconnectAfterSealing(int nodeId, int remainingPollCount) {
        cluster.simulation.schedule(POLL_INTERVAL, () -> {
            boolean isStreamOpen = cluster.machines.listRunningNodes().stream()
                    .filter(client -> client.environment.getNodeId() != nodeId)
                    .flatMap(client -> client.node.getLog().getRecovery().listOpenStreams().stream())
                    .anyMatch(stream -> stream.streamId().nodeId() == nodeId);
            if (isStreamOpen && remainingPollCount > 0) {
                reconnectAfterSealing(nodeId, remainingPollCount - 1);
            } else {
                cluster.machines.getNetwork().setNodeIsolated(nodeId, false);
                isActive = false;
            }
        });
    }
}
