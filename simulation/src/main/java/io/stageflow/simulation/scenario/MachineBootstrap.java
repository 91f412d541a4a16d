package io.stageflow.simulation.scenario;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.NodeBootstrap;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.core.graph.UnavailableException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The configuration of one machine, with which each of its processes runs the production {@link NodeBootstrap}. */
final class MachineBootstrap {
    static final String CLUSTER_ID = "scenario";
    private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(3);

    private final ScenarioCluster cluster;
    private final @Nullable ClusterMap foundingMap;
    private NodeInfo ownNode;
    private @Nullable NodeBootstrap bootstrap;
    private @Nullable ClusterMap obtainedMap;

    /** Without {@code foundingMap}, the node joins, and every machine is its seed. */
    MachineBootstrap(ScenarioCluster cluster, NodeInfo ownNode, @Nullable ClusterMap foundingMap) {
        this.cluster = cluster;
        this.ownNode = ownNode;
        this.foundingMap = foundingMap;
    }

    MachineBootstrap copyConfiguration() {
        return new MachineBootstrap(cluster, ownNode, foundingMap);
    }

    /** Changes the configured address for the next start, and returns the configured node. */
    NodeInfo changeAddress(String address) {
        ownNode = new NodeInfo(ownNode.nodeId(), address, ownNode.failureDomain(), ownNode.weight(), ownNode.state());
        return ownNode;
    }

    void runBootstrap(NodeEnvironment environment, Runnable startNode) {
        NodeBootstrap.Seed seed = node -> requestJoin(environment, node);
        bootstrap = new NodeBootstrap(
                environment, CLUSTER_ID, ownNode, foundingMap == null ? seed : new NodeBootstrap.Founder(foundingMap));
        Futures.handleResult(
                environment,
                bootstrap.obtainMap(),
                map -> {
                    obtainedMap = map;
                    startNode.run();
                },
                environment::halt);
    }

    /** Returns the bootstrap of the newest process. */
    NodeBootstrap getBootstrap() {
        return Objects.requireNonNull(bootstrap);
    }

    boolean hasObtainedMap() {
        return obtainedMap != null;
    }

    ClusterMap getObtainedMap() {
        return Objects.requireNonNull(obtainedMap);
    }

    private CompletableFuture<ClusterMap> requestJoin(NodeEnvironment environment, NodeInfo node) {
        CompletableFuture<ClusterMap> response = new CompletableFuture<>();
        environment
                .getEventLoop()
                .schedule(
                        JOIN_TIMEOUT.toNanos(),
                        () -> response.completeExceptionally(new UnavailableException("no seed answered")));
        cluster.runClient(cluster.drawMachine(), seed -> {
            var _ = seed.node
                    .getAdministration()
                    .joinNode(node)
                    .thenAcceptAsync(response::complete, environment.getEventLoop());
        });
        return response;
    }
}
