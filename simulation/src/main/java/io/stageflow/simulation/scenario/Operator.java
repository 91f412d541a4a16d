package io.stageflow.simulation.scenario;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.simulation.SimulatedMachine;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs administrative commands on random nodes, and repeats each until it succeeds. */
final class Operator {
    private static final int MAX_CHANGE_COUNT = 5;
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(1500);

    private final ScenarioCluster cluster;
    private int pendingCommandCount;
    private int changeCount;

    Operator(ScenarioCluster cluster) {
        this.cluster = cluster;
    }

    boolean isIdle() {
        return pendingCommandCount == 0;
    }

    void joinMachine() {
        if (changeCount++ < MAX_CHANGE_COUNT) {
            requestJoin();
        }
    }

    /** Drains and removes {@code machine} and adds another. */
    void drainMachine(SimulatedMachine<Client> machine) {
        if (changeCount++ >= MAX_CHANGE_COUNT) {
            return;
        }
        int nodeId = machine.getNodeId();
        requestJoin();
        repeatCommand(
                "drain nodeId=" + nodeId,
                node -> {
                    ClusterMap map = node.getMembership().getMap();
                    boolean isActive = map.nodes().containsKey(nodeId)
                            ? map.getNode(nodeId).state() == NodeInfo.State.ACTIVE
                            : !map.removedNodeIds().contains(nodeId);
                    return isActive
                            ? node.getAdministration().drainNode(nodeId)
                            : CompletableFuture.completedFuture(map);
                },
                map -> !map.holdsData(nodeId),
                _ -> {
                    cluster.retireMachine(machine);
                    repeatCommand(
                            "remove nodeId=" + nodeId,
                            node -> node.getAdministration().removeNode(nodeId),
                            _ -> true,
                            _ -> {});
                });
    }

    /** Destroys {@code machine}. The returned action declares it lost and adds another machine. */
    Runnable destroyMachine(SimulatedMachine<Client> machine) {
        if (changeCount++ >= MAX_CHANGE_COUNT) {
            return () -> {};
        }

        machine.wipeStorage();
        cluster.retireMachine(machine);
        return () -> declareLost(machine, this::requestJoin);
    }

    /** Declares {@code machine} lost while it is only paused, and resumes it when its stream may have been sealed. */
    void declarePausedMachineLost(SimulatedMachine<Client> machine) {
        if (changeCount++ >= MAX_CHANGE_COUNT) {
            return;
        }
        cluster.retireMachine(machine);
        declareLost(machine, () -> {
            requestJoin();
            cluster.simulation.schedule(cluster.drawDuration(RETRY_INTERVAL), machine::resume);
        });
    }

    private void declareLost(SimulatedMachine<Client> machine, Runnable onDeclared) {
        repeatCommand(
                "declare-lost nodeId=" + machine.getNodeId(),
                node -> {
                    machine.pause();
                    return node.getAdministration().declareLost(machine.getNodeId());
                },
                _ -> true,
                _ -> onDeclared.run());
    }

    private void requestJoin() {
        cluster.addMachine(null);
    }

    private void repeatCommand(
            String description,
            Function<ClusterNode<Integer>, CompletableFuture<ClusterMap>> command,
            Predicate<ClusterMap> isDone,
            Consumer<ClusterMap> onDone) {
        pendingCommandCount++;
        cluster.simulation.schedule(Duration.ZERO, new Runnable() {
            private @Nullable ClusterMap result;

            @Override
            public void run() {
                if (result != null && isDone.test(result)) {
                    cluster.traceEvent(description + " succeeded");
                    pendingCommandCount--;
                    onDone.accept(result);
                } else {
                    cluster.runClient(cluster.drawMachine(), client -> {
                        var _ = command.apply(client.node).thenAccept(map -> result = map);
                    });
                    cluster.simulation.schedule(RETRY_INTERVAL, this);
                }
            }
        });
    }
}
