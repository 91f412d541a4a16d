package io.stageflow.server.node;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.stageflow.cluster.ClusterNode;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.config.PrivateFiles;
import io.stageflow.server.config.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/** Runs an {@link Application} as one node of a cluster. */
public final class NodeProcess<I> {
    /** With fewer cores, front ends share the node's event loop, which saves two thread hand-offs per request. */
    private static final int MIN_CORES_FOR_FRONT_END_LOOPS = 3;

    private final ProductionEnvironment environment;
    private final ClusterNode<I> node;

    private NodeProcess(NodeSettings settings, Application<I> application) throws IOException {
        PrivateFiles.createDirectories(settings.dataDirectory());
        environment = new ProductionEnvironment(settings);
        Graph<I> graph = application.createGraph();
        node = callOnEventLoop(() -> {
            ClusterNode<I> createdNode = new ClusterNode<>(environment, settings.initialMap(), graph);
            createdNode.start();
            return createdNode;
        });
        environment.getTransport().listen(settings.transportAddress());
        AdminServer adminServer = new AdminServer();
        adminServer.addRoute("GET", "/status", _ -> AdminServer.Response.createJson(200, createStatus()));
        application.startFrontEnds(
                new Application.Services<>(node, createFrontEndLoops(), environment.getMetrics(), adminServer));
        adminServer.start(settings.httpAddress());
    }

    /** Starts the node and blocks. A node has no shutdown procedure: all that it acknowledged is durable. */
    public static <I> void run(Path configurationFile, Application.Factory<I> factory)
            throws IOException, InterruptedException {
        Settings settings = Settings.readFile(configurationFile);
        NodeSettings nodeSettings = NodeSettings.readSettings(settings);
        Application<I> application = factory.createApplication(settings, nodeSettings);
        settings.rejectUnusedKeys();
        NodeProcess<I> process = new NodeProcess<>(nodeSettings, application);
        LoggerFactory.getLogger(NodeProcess.class).info("Started nodeId={}", process.environment.getNodeId());
        Thread.currentThread().join();
    }

    private EventLoopGroup createFrontEndLoops() {
        int coreCount = Runtime.getRuntime().availableProcessors();
        return coreCount < MIN_CORES_FOR_FRONT_END_LOOPS
                ? environment.getEventLoop().getNettyLoop()
                : new MultiThreadIoEventLoopGroup(coreCount / 2, EpollIoHandler.newFactory());
    }

    private NodeStatus createStatus() {
        ProcessHandle process = ProcessHandle.current();
        double cpuSeconds =
                (double) process.info().totalCpuDuration().orElseThrow().toNanos() / 1e9;
        return callOnEventLoop(() -> {
            Map<String, Double> values = new TreeMap<>();
            for (Metrics.Metric metric : environment.getMetrics().listMetrics()) {
                values.put(formatName(metric), metric.supplier().getAsDouble());
            }
            List<String> problems = node.listProblems();
            return new NodeStatus(
                    environment.getNodeId(), process.pid(), problems.isEmpty(), problems, cpuSeconds, values);
        });
    }

    private static String formatName(Metrics.Metric metric) {
        java.util.StringJoiner labels = new java.util.StringJoiner(",", "{", "}").setEmptyValue("");
        for (int index = 0; index < metric.labels().size(); index += 2) {
            labels.add(metric.labels().get(index) + "=" + metric.labels().get(index + 1));
        }
        return metric.name() + labels;
    }

    private <T> T callOnEventLoop(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, environment.getEventLoop()).join();
    }
}
