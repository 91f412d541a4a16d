package io.stageflow.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import io.stageflow.cluster.ClusterNode;
import io.stageflow.control.load.LoadMonitor;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.admin.NodeOperations;
import io.stageflow.server.config.BuildName;
import io.stageflow.server.config.Launcher;
import io.stageflow.server.config.UserError;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CountDownLatch;

/** The routes of the admin API with which {@code cluster restart} restarts nodes. */
final class RestartRoutes {
    private static final String DESCRIBE_OPERATION = "describe-process";
    private static final String RESTART_OPERATION = "restart-process";
    private static final Duration VERSION_TIMEOUT = Duration.ofSeconds(60);

    /** Includes the node's wait for a silent partner. */
    private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(6);

    private final String startId = UUID.randomUUID().toString();
    // At the start, because an upgrade replaces the jars of a running process.
    private final String build = BuildName.computeName();
    private final CountDownLatch restartRequest = new CountDownLatch(1);

    void addRoutes(AdminServer server, NodeOperations operations, ClusterNode<?> node, LoadMonitor monitor) {
        operations.addOperation(
                DESCRIBE_OPERATION,
                includesInstalledBuild -> new ProcessInfo(
                        startId,
                        build,
                        Boolean.parseBoolean(includesInstalledBuild) ? readInstalledBuild() : null,
                        monitor.measureColdness(),
                        monitor.getLoad().cpuUtilization()));
        operations.addOperation(RESTART_OPERATION, expectedStartId -> requestRestart(node, expectedStartId));
        server.addRoute("GET", "/nodes/process", exchange -> {
            boolean includesInstalledBuild = ControlRoutes.isFlagSet(exchange, "installed_build");
            return forwardRequest(
                    exchange,
                    operations,
                    DESCRIBE_OPERATION,
                    String.valueOf(includesInstalledBuild),
                    includesInstalledBuild ? VERSION_TIMEOUT : MonitoringRoutes.NODE_TIMEOUT);
        });
        server.addRoute(
                "POST",
                "/nodes/restart",
                exchange -> forwardRequest(
                        exchange,
                        operations,
                        RESTART_OPERATION,
                        AdminServer.getParameter(exchange, "start_id"),
                        RESTART_TIMEOUT));
    }

    void awaitRestartRequest() throws InterruptedException {
        restartRequest.await();
    }

    /** Returns the obstacles, or else starts the restart. A repeated request changes nothing, and has none. */
    private List<String> requestRestart(ClusterNode<?> node, String expectedStartId) {
        if (!expectedStartId.equals(startId) || restartRequest.getCount() == 0) {
            return List.of();
        }
        List<String> obstacles = node.reserveRestart().join();
        if (obstacles.isEmpty()) {
            restartRequest.countDown();
        }
        return obstacles;
    }

    private static AdminServer.Response forwardRequest(
            HttpExchange exchange, NodeOperations operations, String name, String argument, Duration timeout) {
        int nodeId = ControlRoutes.getNodeIdParameter(exchange, operations);
        NodeOperations.Result<Object> result = operations
                .runOnNode(nodeId, name, argument, Object.class, timeout)
                .join();
        return result.value() == null
                ? AdminServer.Response.createError(503, "nodeId=%d: %s".formatted(nodeId, result.error()))
                : AdminServer.Response.createJson(200, result.value());
    }

    /** Also proves that the launcher, the JDK and the jars of a restart work. */
    private static String readInstalledBuild() throws IOException, InterruptedException {
        ProcessBuilder builder = new ProcessBuilder(Launcher.getPath(), "--version").redirectErrorStream(true);
        // A node's options would reserve its heap a second time.
        builder.environment().remove(Launcher.JAVA_OPTIONS_VARIABLE);
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
        if (process.waitFor() != 0) {
            throw new UserError("%s --version failed: %s".formatted(Launcher.getPath(), output));
        }
        return output.substring(output.lastIndexOf(' ') + 1);
    }
}
