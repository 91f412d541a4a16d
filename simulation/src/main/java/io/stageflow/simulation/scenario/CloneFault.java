package io.stageflow.simulation.scenario;

import io.stageflow.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A second process with a node's id, on another machine with a copy of its disk. Clients send it requests too. */
final class CloneFault {
    private static final Duration REQUEST_INTERVAL = Duration.ofMillis(300);

    private final ScenarioCluster cluster;
    private final SimulatedMachine<Client> clone;
    private @Nullable Throwable haltCause;

    /** With {@code isAddressEdited}, the copy's configuration names its own address instead of the original's. */
    CloneFault(ScenarioCluster cluster, int nodeId, SimulatedMachine.StorageImage image, boolean isAddressEdited) {
        this.cluster = cluster;
        MachineBootstrap bootstrap = cluster.getBootstrap(nodeId).copyConfiguration();
        // Before the original has joined, a machine with another address is no copy: it can rightly take the id.
        if (isAddressEdited && cluster.getBootstrap(nodeId).hasObtainedMap()) {
            bootstrap.changeAddress("copy" + nodeId + ":7000");
        }
        clone = cluster.machines.createClone(
                nodeId,
                image,
                environment -> cluster.startClient(environment, bootstrap.getObtainedMap(), new ChecksumStore()));
        clone.setBootstrap(bootstrap::runBootstrap);
    }

    /** Starts the copy, and returns the action that stops it. */
    Runnable start(Consumer<Client> request) {
        clone.setHaltHandler(cause -> {
            haltCause = cause;
            cluster.traceEvent("halt of a clone of nodeId=" + clone.getNodeId() + ": " + cause);
        });
        clone.start();
        sendRequestsRepeatedly(request);
        return clone::cutPower;
    }

    Optional<Throwable> getHaltCause() {
        return Optional.ofNullable(haltCause);
    }

    private void sendRequestsRepeatedly(Consumer<Client> request) {
        if (clone.hasProcess()) {
            cluster.runClient(clone, request);
            Invariant.I13_ONE_PROCESS_PER_NODE.check(
                    cluster.simulation,
                    !clone.isRunning() || !clone.getNode().node.isAccepting(),
                    () -> "a clone of nodeId=" + clone.getNodeId() + " accepts requests");
            cluster.simulation.schedule(REQUEST_INTERVAL, () -> sendRequestsRepeatedly(request));
        }
    }
}
