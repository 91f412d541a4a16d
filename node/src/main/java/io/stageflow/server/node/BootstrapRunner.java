package io.stageflow.server.node;

import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.EarlierReleaseCheck;
import io.stageflow.cluster.membership.NodeBootstrap;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.admin.NodeStatus;
import io.stageflow.server.config.UserError;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.LoggerFactory;

/** Runs the {@link NodeBootstrap} of a process, with a small admin API for as long as it waits for a map. */
final class BootstrapRunner {
    private static final int LOG_INTERVAL_SECONDS = 10;

    private final ProductionEnvironment environment;
    private final NodeSettings settings;
    private final NodeBootstrap bootstrap;

    BootstrapRunner(ProductionEnvironment environment, NodeSettings settings) {
        this.environment = environment;
        this.settings = settings;
        this.bootstrap = environment.callOnEventLoop(
                () -> settings.bootstrap().createNodeBootstrap(environment, settings.clusterId()));
    }

    /** Blocks until the node has a map, however long that takes. */
    ClusterMap obtainMap() throws IOException, InterruptedException {
        try (AdminServer server = settings.createAdminServer()) {
            CompletableFuture<ClusterMap> map = environment.callOnEventLoop(bootstrap::obtainMap);
            if (!map.isDone()) {
                environment.listenForPeers();
                addRoutes(server);
                server.start();
            }
            while (true) {
                try {
                    return checkReleases(map.get(LOG_INTERVAL_SECONDS, TimeUnit.SECONDS));
                } catch (TimeoutException _) {
                    LoggerFactory.getLogger(BootstrapRunner.class).warn("The node is {}", describeWait());
                }
            }
        } catch (ExecutionException failure) {
            if (failure.getCause() instanceof IllegalArgumentException refusal) {
                throw new UserError(String.valueOf(refusal.getMessage()), refusal);
            }
            throw new IOException(
                    "cannot read data_directory=%s: %s".formatted(settings.dataDirectory(), failure.getCause()),
                    failure);
        }
    }

    private ClusterMap checkReleases(ClusterMap map) throws IOException, InterruptedException, ExecutionException {
        if (!EarlierReleaseCheck.isRequired(map)) {
            return map;
        }
        // A peer answers only after it has reached this process at its address.
        environment.listenForPeers();
        return environment.callOnEventLoop(() -> bootstrap.checkReleases(map)).get();
    }

    private void addRoutes(AdminServer server) {
        server.addRoute(
                "POST",
                ClusterSize.CREATION_PATH,
                _ -> ClusterSize.createResponse(
                        environment.callOnEventLoop(bootstrap::createCluster).join()));
        server.addRoute(
                "GET",
                "/status",
                _ -> AdminServer.Response.createJson(
                        200,
                        new NodeStatus(
                                settings.nodeId(),
                                ProcessHandle.current().pid(),
                                false,
                                List.of(describeWait()),
                                List.of(),
                                List.of(),
                                List.of(),
                                ProcessMetrics.getCpuSeconds(),
                                Map.of())));
        server.addPublicRoute("/ready", _ -> AdminServer.Response.createJson(503, Map.of("accepting", false)));
        server.setDefaultRoute(_ ->
                AdminServer.Response.createError(503, "node %d is %s".formatted(settings.nodeId(), describeWait())));
    }

    private String describeWait() {
        return environment.callOnEventLoop(bootstrap::describeWait);
    }
}
