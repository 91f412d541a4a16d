package io.stageflow.server.local;

import io.stageflow.cluster.membership.Placement;
import io.stageflow.server.admin.AdminClient;
import io.stageflow.server.admin.AdminCredentials;
import io.stageflow.server.admin.NodeStatus;
import io.stageflow.server.config.Json;
import io.stageflow.server.config.PrivateFiles;
import io.stageflow.server.config.UserError;
import io.stageflow.server.node.ApplicationLoader;
import io.stageflow.server.node.ClusterSize;
import io.stageflow.server.node.NodeProcess;
import io.stageflow.server.tls.BearerToken;
import io.stageflow.server.tls.Certificates;
import java.io.FileOutputStream;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Detached node processes on loopback, with their files in one directory. */
public final class LocalCluster {
    /**
     * The options of {@code cluster start}. An absent value keeps the stored one, or takes the default in a new
     * cluster.
     */
    public record StartOptions(
            @Nullable Integer nodeCount,
            @Nullable Integer zoneCount,
            @Nullable Integer basePort,
            @Nullable Integer coresPerNode,
            @Nullable Integer heapMib,
            Map<String, String> settings) {}

    private static final int DEFAULT_NODE_COUNT = 5;
    private static final int DEFAULT_BASE_PORT = 2525;
    private static final int DEFAULT_HEAP_MIB = 512;
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration MAP_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final Path directory;
    private final Map<Integer, Process> launchedProcesses = new TreeMap<>();

    public LocalCluster(Path directory) throws IOException {
        this.directory = directory.toFile().getCanonicalFile().toPath();
    }

    /** Starts the nodes that are not running, and returns when all can deliver mail. */
    public ClusterFile start(StartOptions options) throws IOException, InterruptedException {
        LocalLayout layout = mergeLayout(options);
        PrivateFiles.createDirectories(directory);
        if (!Files.exists(directory.resolve(LocalLayout.CERTIFICATE_FILE))) {
            Certificates.createLoopbackCertificate(
                    directory.resolve(LocalLayout.CERTIFICATE_FILE), directory.resolve(LocalLayout.KEY_FILE));
        }
        Map<Integer, ProcessHandle> processes = findProcesses();
        List<Integer> stoppedNodeIds = IntStream.range(0, layout.nodeCount())
                .boxed()
                .filter(nodeId -> !processes.containsKey(nodeId))
                .toList();
        stoppedNodeIds.forEach(nodeId -> checkPorts(layout, nodeId));
        // Outlives an interrupted first start, and keeps a later one from creating the cluster again.
        Path creationMarker = directory.resolve("creation-pending");
        if (!Files.exists(getLayoutPath())) {
            PrivateFiles.writeString(creationMarker, "");
        } else if (!Files.exists(creationMarker)
                && IntStream.range(0, layout.nodeCount()).noneMatch(this::hasData)) {
            throw new UserError(
                    "the data directories of all nodes are empty; restore them, or delete %s to create a new cluster"
                            .formatted(directory));
        }
        PrivateFiles.writeString(getLayoutPath(), Json.MAPPER.writeValueAsString(layout));
        ClusterFile cluster = launchNodes(layout, stoppedNodeIds);
        try {
            if (Files.exists(creationMarker)) {
                createCluster(cluster);
                Files.delete(creationMarker);
            }
            awaitNodes(
                    cluster.nodes(),
                    status -> status.ready() && status.metrics().getOrDefault("takeover_unsealed_streams", 0.0) == 0);
        } catch (UserError error) {
            stopProcesses(stoppedNodeIds::contains);
            throw error;
        }
        return cluster;
    }

    private boolean hasData(int nodeId) {
        String[] names = getNodePath(nodeId, "").toFile().list();
        return names != null && names.length > 0;
    }

    private void createCluster(ClusterFile cluster) throws IOException, InterruptedException {
        awaitNodes(cluster.nodes(), _ -> true);
        try (AdminClient client = createClient(cluster.nodes().subList(0, 1))) {
            client.repeatRequest(ClusterSize.CREATION_PATH, ClusterSize.class, START_TIMEOUT, _ -> {});
        }
    }

    /** Stops a node if it runs, starts it again, and returns when it answers. It may still be catching up. */
    public void restartNode(int nodeId) throws IOException, InterruptedException {
        int nodeCount = ClusterFile.readFile(directory).nodes().size();
        if (nodeId < 0 || nodeId >= nodeCount) {
            throw new UserError("--id %d: the cluster has the nodes 0 to %d".formatted(nodeId, nodeCount - 1));
        }
        stopProcesses(id -> id == nodeId);
        LocalLayout layout = readLayout();
        checkPorts(layout, nodeId);
        List<ClusterFile.Node> node =
                List.of(launchNodes(layout, List.of(nodeId)).nodes().get(nodeId));
        awaitNodes(node, _ -> true);
        // A node with an empty disk has no front ends or metrics until it has the map, but its peers may all be down.
        Instant deadline = Instant.now().plus(MAP_TIMEOUT);
        awaitNodes(node, status -> !status.metrics().isEmpty() || Instant.now().isAfter(deadline));
    }

    /** Stops all nodes and returns how many were running. */
    public int stop() throws InterruptedException {
        ClusterFile.readFile(directory);
        return stopProcesses(_ -> true);
    }

    /** Nodes have no shutdown procedure: all that they acknowledged is durable. SIGKILL also ends a paused process. */
    private int stopProcesses(Predicate<Integer> nodeFilter) throws InterruptedException {
        Map<Integer, ProcessHandle> processes = findProcesses();
        processes.keySet().removeIf(nodeFilter.negate());
        processes.values().forEach(ProcessHandle::destroyForcibly);
        // A process closes its sockets last, and may stay a zombie where nothing reaps orphans.
        for (Map.Entry<Integer, ProcessHandle> entry : processes.entrySet()) {
            while (entry.getValue().isAlive()
                    && LocalLayout.findBusyPort(readLayout().getFirstPort(entry.getKey()), 1)
                            .isPresent()) {
                Thread.sleep(POLL_INTERVAL.dividedBy(10));
            }
        }
        return processes.size();
    }

    public boolean isMailCluster() {
        return !readLayout().settings().containsKey(ApplicationLoader.JAR_KEY);
    }

    public AdminClient createClient(List<ClusterFile.Node> nodes) throws IOException {
        return new AdminClient(nodes.stream().map(this::getAdminUrl).toList(), readCredentials());
    }

    public URI getAdminUrl(ClusterFile.Node node) {
        return URI.create(readCredentials().getScheme() + "://" + node.http());
    }

    private AdminCredentials readCredentials() {
        Map<String, String> settings = readLayout().settings();
        String path = settings.get(AdminCredentials.DIRECTORY_KEY);
        return path != null
                ? new AdminCredentials.Directory(directory.resolve(path))
                : new AdminCredentials.TokenFile(directory.resolve(
                        settings.getOrDefault(AdminCredentials.TOKEN_FILE_KEY, BearerToken.ADMIN_FILE_NAME)));
    }

    private Path getLayoutPath() {
        return directory.resolve("layout.json");
    }

    private Path getNodePath(int nodeId, String suffix) {
        return directory.resolve("node-" + nodeId + suffix);
    }

    private LocalLayout readLayout() {
        LocalLayout layout = Json.MAPPER.readValue(getLayoutPath(), LocalLayout.class);
        if (layout.formatVersion() != LocalLayout.FORMAT_VERSION) {
            throw new UserError(getLayoutPath() + " has the unsupported format_version=" + layout.formatVersion());
        }
        return layout;
    }

    private LocalLayout mergeLayout(StartOptions options) {
        LocalLayout stored = Files.exists(getLayoutPath()) ? readLayout() : createLayout(options);
        int nodeCount = Objects.requireNonNullElse(options.nodeCount(), stored.nodeCount());
        int basePort = Objects.requireNonNullElse(options.basePort(), 0);
        if (nodeCount != stored.nodeCount() || (basePort != 0 && basePort != stored.basePort())) {
            throw new UserError("%s holds a cluster with --nodes %d --base-port %d; use those values or another --dir"
                    .formatted(directory, stored.nodeCount(), stored.basePort()));
        }
        if (options.zoneCount() != null && !options.zoneCount().equals(stored.zoneCount())) {
            throw new UserError(
                    "%s holds a cluster with other zones; omit --zones or use another --dir".formatted(directory));
        }
        Map<String, String> settings = new TreeMap<>(stored.settings());
        settings.putAll(options.settings());
        settings.values().removeIf(String::isEmpty);
        if (Files.exists(getLayoutPath()) && isMailCluster() == settings.containsKey(ApplicationLoader.JAR_KEY)) {
            throw new UserError(directory + " holds the data of another application; use another --dir");
        }
        return new LocalLayout(
                stored.formatVersion(),
                stored.clusterId(),
                stored.password(),
                nodeCount,
                stored.zoneCount(),
                stored.basePort(),
                Objects.requireNonNullElse(options.coresPerNode(), stored.coresPerNode()),
                Objects.requireNonNullElse(options.heapMib(), stored.heapMib()),
                settings);
    }

    private static LocalLayout createLayout(StartOptions options) {
        int nodeCount = Objects.requireNonNullElse(options.nodeCount(), DEFAULT_NODE_COUNT);
        int basePort = Objects.requireNonNullElse(options.basePort(), DEFAULT_BASE_PORT);
        if (nodeCount < Placement.COPYSET_SIZE
                || basePort < 0
                || basePort + (long) nodeCount * LocalLayout.PORTS_PER_NODE > 65536) {
            throw new UserError(
                    "--nodes %d --base-port %d: a cluster needs at least 3 nodes, and 5 ports below 65536 for each"
                            .formatted(nodeCount, basePort));
        }
        Integer zoneCount = options.zoneCount();
        if (zoneCount != null && (zoneCount < Placement.COPYSET_SIZE || zoneCount > nodeCount)) {
            throw new UserError("--nodes %d --zones %d: a cluster needs at least 3 zones, and a node in each"
                    .formatted(nodeCount, zoneCount));
        }
        if (basePort == 0) {
            // Below the ephemeral range, where outgoing connections could take the ports of a stopped node.
            basePort = new SplittableRandom()
                    .ints(100, 3_000, 10_000)
                    .filter(port -> LocalLayout.findBusyPort(port, nodeCount).isEmpty())
                    .findFirst()
                    .orElseThrow(() -> new UserError("no free port range was found for --nodes " + nodeCount));
        }
        int coresPerNode = Math.max(1, Runtime.getRuntime().availableProcessors() / nodeCount);
        return new LocalLayout(
                LocalLayout.FORMAT_VERSION,
                UUID.randomUUID().toString(),
                UUID.randomUUID().toString(),
                nodeCount,
                zoneCount,
                basePort,
                coresPerNode,
                DEFAULT_HEAP_MIB,
                Map.of());
    }

    private static void checkPorts(LocalLayout layout, int nodeId) {
        LocalLayout.findBusyPort(layout.getFirstPort(nodeId), 1).ifPresent(port -> {
            throw new UserError(
                    "port %d, which node %d needs, is in use; free it, or give a new cluster another --base-port"
                            .formatted(port, nodeId));
        });
    }

    /**
     * Returns the running node processes. A recorded pid counts only if its command line names the node's
     * configuration.
     */
    private Map<Integer, ProcessHandle> findProcesses() {
        Map<Integer, ProcessHandle> processes = new TreeMap<>();
        for (ClusterFile.Node node : listRecordedNodes()) {
            try {
                if (Files.readString(Path.of("/proc/" + node.pid() + "/cmdline"))
                        .contains("\0" + getNodePath(node.id(), ".conf") + "\0")) {
                    ProcessHandle.of(node.pid()).ifPresent(process -> processes.put(node.id(), process));
                }
            } catch (IOException _) {
                // The process has exited.
            }
        }
        return processes;
    }

    private List<ClusterFile.Node> listRecordedNodes() {
        return Files.exists(ClusterFile.getPath(directory))
                ? ClusterFile.readFile(directory).nodes()
                : List.of();
    }

    /** Starts processes and records them, under a lock because several commands may restart nodes at once. */
    private ClusterFile launchNodes(LocalLayout layout, List<Integer> nodeIds) throws IOException {
        try (FileOutputStream lockFile =
                        new FileOutputStream(directory.resolve("cluster.lock").toFile());
                FileLock _ = lockFile.getChannel().lock()) {
            Map<Integer, ClusterFile.Node> nodes = new TreeMap<>();
            listRecordedNodes().forEach(node -> nodes.put(node.id(), node));
            for (int nodeId : nodeIds) {
                nodes.put(
                        nodeId,
                        new ClusterFile.Node(
                                nodeId,
                                launchProcess(layout, nodeId),
                                layout.getAddress(nodeId, LocalLayout.SMTP),
                                layout.getAddress(nodeId, LocalLayout.IMAP),
                                layout.getAddress(nodeId, LocalLayout.HTTP),
                                getNodePath(nodeId, "").toString(),
                                layout.findMailAddress(nodeId, LocalLayout.SMTP),
                                layout.findMailAddress(nodeId, LocalLayout.IMAP)));
            }
            ClusterFile cluster = new ClusterFile(
                    LocalLayout.DOMAIN, LocalLayout.MAILBOX_COUNT, layout.password(), List.copyOf(nodes.values()));
            cluster.writeFile(directory);
            return cluster;
        }
    }

    private long launchProcess(LocalLayout layout, int nodeId) throws IOException {
        Path configuration = getNodePath(nodeId, ".conf");
        PrivateFiles.writeString(configuration, layout.createConfiguration(nodeId));
        ProcessBuilder builder = new ProcessBuilder(
                        "setsid",
                        System.getProperty("stageflow.home") + "/bin/stageflow",
                        "node",
                        "--config",
                        configuration.toString())
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        getNodePath(nodeId, ".log").toFile()));
        String options = "-Xms%dm -Xmx%dm -XX:ActiveProcessorCount=%d"
                .formatted(layout.heapMib(), layout.heapMib(), layout.coresPerNode());
        builder.environment().merge("STAGEFLOW_JAVA_OPTIONS", options, (userOptions, _) -> options + " " + userOptions);
        Process process = builder.start();
        launchedProcesses.put(nodeId, process);
        return process.pid();
    }

    private static boolean hasFailed(@Nullable Process process) {
        return process != null && !process.isAlive() && process.exitValue() != NodeProcess.EXCLUDED_EXIT_CODE;
    }

    private void awaitNodes(List<ClusterFile.Node> nodes, Predicate<NodeStatus> condition)
            throws IOException, InterruptedException {
        AdminClient client = createClient(nodes);
        Instant deadline = Instant.now().plus(START_TIMEOUT).plusSeconds(nodes.size());
        for (ClusterFile.Node node : nodes) {
            Path logFile = getNodePath(node.id(), ".log");
            while (true) {
                Optional<NodeStatus> status = client.fetchStatus(getAdminUrl(node));
                if (status.filter(condition).isPresent()) {
                    break;
                }
                if (ProcessHandle.of(node.pid()).isEmpty()) {
                    Process process = launchedProcesses.get(node.id());
                    if (nodes.size() > 1 && process != null && process.waitFor() == NodeProcess.EXCLUDED_EXIT_CODE) {
                        break; // The cluster runs without this node.
                    }
                    List<String> lines = Files.readAllLines(logFile);
                    throw new UserError("node %d exited; %s ends with:%n%s"
                            .formatted(
                                    node.id(),
                                    logFile,
                                    String.join("\n", lines.subList(Math.max(0, lines.size() - 20), lines.size()))));
                }
                if (nodes.stream()
                        .anyMatch(other -> other.id() > node.id() && hasFailed(launchedProcesses.get(other.id())))) {
                    break; // This node may be waiting for that one, whose turn reports the failure.
                }
                if (Instant.now().isAfter(deadline)) {
                    throw new UserError("node %d did not become ready: %s; see %s"
                            .formatted(
                                    node.id(), status.map(NodeStatus::problems).orElse(List.of("no answer")), logFile));
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }
}
