package io.stageflow.server.node;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.archive.ArchiveSettings;
import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.control.ControlSettings;
import io.stageflow.control.load.LoadMonitor;
import io.stageflow.core.graph.Graph;
import io.stageflow.server.admin.AgentCheckServer;
import io.stageflow.server.admin.NodeOperations;
import io.stageflow.server.archive.ArchiveConfiguration;
import io.stageflow.server.archive.ArchiveRoutes;
import io.stageflow.server.config.Launcher;
import io.stageflow.server.config.MachineSettings;
import io.stageflow.server.config.Settings;
import io.stageflow.server.config.StateFile;
import io.stageflow.server.config.UserError;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.bridge.SLF4JBridgeHandler;

/** Runs an {@link Application} as one node of a cluster. */
public final class NodeProcess {
    /** The exit code of a node that was removed or declared lost, and of a copy of another node. */
    public static final int EXCLUDED_EXIT_CODE = 69;

    public static final int DEFECT_EXIT_CODE = 70;

    /** The exit code of a start that failed for a busy port, an unresolved name or an I/O error. */
    public static final int TEMPORARY_FAILURE_EXIT_CODE = 75;

    /** With fewer cores, front ends share the node's event loop, which saves two thread hand-offs per request. */
    private static final int MIN_CORES_FOR_FRONT_END_LOOPS = 3;

    private NodeProcess() {}

    /** Starts the node and blocks. It may be killed at any time: all that it acknowledged is durable. */
    public static void run(Path configurationFile, Application.Factory factory)
            throws IOException, InterruptedException {
        run(configurationFile, null, factory);
    }

    /** With {@code machineNodeId}, the file is that of a machine; see {@link MachineSettings}. */
    public static void run(Path configurationFile, @Nullable Integer machineNodeId, Application.Factory factory)
            throws IOException, InterruptedException {
        SLF4JBridgeHandler.removeHandlersForRootLogger();
        SLF4JBridgeHandler.install();
        Settings settings = Settings.readFile(configurationFile);
        if (machineNodeId != null) {
            settings = new MachineSettings(settings).prepareNode(machineNodeId);
        }
        NodeSettings nodeSettings = NodeSettings.readSettings(settings);
        Application<?> application = factory.createApplication(settings, nodeSettings);
        Optional<ArchiveSettings> archive = ArchiveConfiguration.readSettings(settings);
        settings.rejectUnusedKeys();
        RestartRoutes restartRoutes = new RestartRoutes();
        GracefulStop stop = startNode(settings, nodeSettings, archive, application, restartRoutes);
        LoggerFactory.getLogger(NodeProcess.class).info("Started nodeId={}", nodeSettings.nodeId());
        restartRoutes.awaitRestartRequest();
        stop.restartNode(createCommand(configurationFile, machineNodeId));
    }

    /** Returns the command that calls {@link #run} in the installed build. */
    public static List<String> createCommand(Path configurationFile, @Nullable Integer machineNodeId) {
        List<String> command =
                new ArrayList<>(List.of(Launcher.getPath(), "node", "--config", configurationFile.toString()));
        if (machineNodeId != null) {
            command.add("--machine-node=" + machineNodeId);
        }
        return command;
    }

    private static <I> GracefulStop startNode(
            Settings settings,
            NodeSettings nodeSettings,
            Optional<ArchiveSettings> archive,
            Application<I> application,
            RestartRoutes restartRoutes)
            throws IOException, InterruptedException {
        ProductionEnvironment environment = new ProductionEnvironment(nodeSettings);
        LegacyCopyDetector.markCopy(nodeSettings.dataDirectory(), environment.getKeyValueStore());
        ClusterMap initialMap = new BootstrapRunner(environment, nodeSettings).obtainMap();
        Graph<I> graph = application.createGraph();
        CpuMeter cpuMeter = new CpuMeter(Path.of("/"));
        ClusterNode<I> startedNode = environment.callOnEventLoop(() -> {
            ClusterNode<I> node = new ClusterNode<>(environment, initialMap, graph);
            node.getAdministration().setReplacementDelay(nodeSettings.replacementDelay());
            node.getDeliveryForwarder().setMinRelayNodeCount(nodeSettings.minRelayNodeCount());
            DataEraser eraser =
                    new DataEraser(environment, node, nodeSettings.dataDirectory(), application.listDataPaths());
            environment.setExclusionHandler(eraser::eraseIfEvacuated);
            new RestoreDetector(environment, node, nodeSettings.dataDirectory()).start();
            archive.ifPresent(node::enableArchive);
            node.start();
            if (environment.isEnabled(Mechanism.HUGE_PAGES)) {
                HugePages.schedulePasses(environment);
            }
            eraser.deleteDamagedStoresAfterCatchUp();
            new ProcessMetrics(environment).registerMetrics(nodeSettings);
            cpuMeter.start(environment);
            return node;
        });
        WarmUp warmUp = new WarmUp(System::nanoTime, ProcessMetrics::getCpuSeconds, startedNode::isAccepting);
        environment.getLoadMonitor().setColdnessSource(warmUp::measureColdness);
        GracefulStop stop = new GracefulStop(startedNode, application, nodeSettings.stopDelay());
        Runtime.getRuntime().addShutdownHook(new Thread(stop::handleShutdown, "shutdown"));
        NodeOperations operations = environment.callOnEventLoop(() -> new NodeOperations(
                environment.getNodeId(),
                environment.getEventLoop(),
                startedNode.getRpc(),
                startedNode.getMembership()));
        Application.Services<I> services = new Application.Services<>(
                startedNode,
                createFrontEndLoops(environment),
                environment.getMetrics(),
                nodeSettings.createAdminServer(),
                operations,
                new RequestLookup(startedNode, operations),
                startedNode.getKeyedClient(),
                cpuMeter::getCoreLimit);
        environment.listenForPeers();
        new MonitoringRoutes(environment, startedNode, services, graph)
                .addRoutes(
                        (key, requestIds) -> application.findReferencedRequests(services.runtime(), key, requestIds));
        new ControlRoutes(startedNode, services, nodeSettings).addRoutes(settings);
        new LossMonitor(
                        environment,
                        startedNode.getLostItemFinder(),
                        new StateFile(nodeSettings.dataDirectory().resolve("losses")))
                .start(services.adminServer(), operations);
        new ArchiveRoutes(startedNode).addRoutes(services.adminServer(), operations);
        new FailedItemRoutes(startedNode, services.adminServer()).addRoutes();
        try {
            application.startFrontEnds(services);
        } catch (NoSuchMethodError failure) {
            throw new UserError(
                    "the application was built against another release; build its jar again: " + failure, failure);
        }
        stop.markFrontEndsStarted();
        new HistoryRoutes(environment, startedNode).addRoutes(services.adminServer(), operations);
        restartRoutes.addRoutes(services.adminServer(), operations, startedNode, environment.getLoadMonitor());
        int adminPort = services.adminServer().start();
        environment
                .getMetrics()
                .registerGauge("admin_port", "The port of this node's admin API and dashboard", () -> adminPort);
        if (nodeSettings.agentCheckAddress() != null) {
            AgentCheckServer.start(
                    nodeSettings.agentCheckAddress(), () -> computeWeightPercent(startedNode, application, warmUp));
        }
        return stop;
    }

    private static int computeWeightPercent(ClusterNode<?> node, Application<?> application, WarmUp warmUp) {
        if (node.isStopping()) {
            return 0;
        }
        // Never 0: when all nodes refuse, clients must still reach one to be told to retry.
        return node.isAccepting() ? Math.max(1, warmUp.scaleWeight(application.getWeightPercent())) : 1;
    }

    private static EventLoopGroup createFrontEndLoops(ProductionEnvironment environment) {
        int coreCount = Runtime.getRuntime().availableProcessors();
        if (coreCount < MIN_CORES_FOR_FRONT_END_LOOPS) {
            return environment.getEventLoop().getNettyLoop();
        }
        EventLoopGroup loops = new MultiThreadIoEventLoopGroup(
                coreCount, new DefaultThreadFactory("front-end"), EpollIoHandler.newFactory());
        loops.forEach(loop -> measureDelay(loop, environment.getLoadMonitor()));
        return loops;
    }

    private static void measureDelay(EventExecutor loop, LoadMonitor monitor) {
        long intervalNanos = ControlSettings.LOAD_TICK_NANOS / 2;
        long dueNanos = System.nanoTime() + intervalNanos;
        var _ = loop.schedule(
                () -> {
                    monitor.recordFrontEndDelay(System.nanoTime() - dueNanos);
                    measureDelay(loop, monitor);
                },
                intervalNanos,
                TimeUnit.NANOSECONDS);
    }
}
