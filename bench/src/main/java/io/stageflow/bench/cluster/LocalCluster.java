package io.stageflow.bench.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The node processes of this machine, in a temporary directory. Methods ignore the ids of nodes on other machines.
 * Closing stops the processes and deletes the directory.
 */
public final class LocalCluster implements AutoCloseable {
    private static final int SIGNATURE_COUNT = 10_000;

    public final CpuAllowance allowance;
    private final ClusterOptions options;
    private final Path directory;
    private final NodeLauncher launcher;
    private final @Nullable UserFile userFile;
    private final Thread shutdownHook = new Thread(this::stopNodes, "stop-cluster");
    private final Set<Integer> lostNodeIds = new HashSet<>();
    private boolean keepsDirectory;

    /** Prepares nodes whose scorer loads 10,000 virus signatures. */
    public LocalCluster(ClusterOptions options, int hostIndex) throws IOException {
        this.options = options;
        allowance = new CpuAllowance(this, options);
        directory = Files.createTempDirectory("stageflow-bench-");
        SplittableRandom random = new SplittableRandom(0);
        Path signatureFile = Files.write(
                directory.resolve("bench.ndb"),
                IntStream.range(0, SIGNATURE_COUNT)
                        .mapToObj(index -> {
                            byte[] pattern = new byte[random.nextInt(16, 64)];
                            random.nextBytes(pattern);
                            return "Bench.Signature" + index + ":0:*:"
                                    + HexFormat.of().formatHex(pattern);
                        })
                        .toList());
        List<String> settings = new ArrayList<>(List.of("score.signature_files=" + signatureFile));
        userFile = options.userCount == null ? null : new UserFile(options.userCount, "benchmark");
        if (userFile != null) {
            settings.addAll(userFile.writeFile(directory));
        }
        settings.addAll(options.nodeSettings);
        launcher = options.hosts.isEmpty()
                ? new LoopbackLauncher(options, settings, directory)
                : new HostLauncher(options, settings, directory, hostIndex);
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Returns the ids of the nodes on all machines. */
    public List<Integer> listAllNodeIds() {
        return IntStream.range(0, options.getNodeCount()).boxed().toList();
    }

    public List<Integer> listNodeIdsOfLastZone() {
        int zoneCount = Objects.requireNonNull(options.zoneCount);
        return listAllNodeIds().stream()
                .filter(id -> id % zoneCount == zoneCount - 1)
                .toList();
    }

    /** Starts the nodes, none of which may be running, and returns when they can deliver mail. */
    public void startNodes() throws IOException, InterruptedException {
        launcher.startNodes();
        allowance.setSpeed(listAllNodeIds(), 1);
    }

    public void restartNode(int nodeId) throws IOException {
        for (ClusterFile.Node node : findNodes(List.of(nodeId))) {
            launcher.restartNode(node.id());
            allowance.setSpeed(List.of(nodeId), 1);
        }
    }

    /** Sends the declaration to node 0, which must be running. */
    public void declareLost(int nodeId) throws IOException {
        for (ClusterFile.Node node : findNodes(List.of(0))) {
            Commands.runCommand(List.of(
                    options.getExecutable(),
                    "node",
                    "declare-lost",
                    "--config=" + node.dataDir() + ".conf",
                    "--id=" + nodeId));
        }
        lostNodeIds.add(nodeId);
    }

    /** Sends SIGKILL to the nodes at once, and waits until they are gone. */
    public void killNodes(List<Integer> nodeIds) throws IOException {
        List<ProcessHandle> processes = findNodes(nodeIds).stream()
                .flatMap(node -> ProcessHandle.of(node.pid()).stream())
                .toList();
        processes.forEach(ProcessHandle::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
    }

    /** Sends SIGSTOP, which leaves the nodes' connections open. */
    public void suspendNodes(List<Integer> nodeIds) throws IOException {
        sendSignal("STOP", nodeIds);
    }

    public int getHeapMib() {
        return options.heapMib;
    }

    public long getFreeDiskBytes() {
        return directory.toFile().getUsableSpace();
    }

    public BlockDevice readDeviceCounters() throws IOException {
        return BlockDevice.readCounters(directory);
    }

    public ClusterMonitor openMonitor() throws IOException {
        ClusterMonitor monitor = ClusterMonitor.open(directory.resolve("cluster.json"));
        return userFile == null ? monitor : new ClusterMonitor(userFile.applyTo(monitor.cluster()));
    }

    /** Keeps the nodes' data and logs after {@link #close}, and returns their directory. */
    public Path keepDirectory() {
        keepsDirectory = true;
        return directory;
    }

    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        stopNodes();
    }

    public List<ClusterFile.Node> listNodes() throws IOException {
        return openMonitor().cluster().nodes().stream()
                .filter(node -> !lostNodeIds.contains(node.id()))
                .toList();
    }

    List<ClusterFile.Node> findNodes(List<Integer> nodeIds) throws IOException {
        return listNodes().stream().filter(node -> nodeIds.contains(node.id())).toList();
    }

    void sendSignal(String signal, List<Integer> nodeIds) throws IOException {
        for (ClusterFile.Node node : findNodes(nodeIds)) {
            Commands.runCommand(List.of("kill", "-" + signal, String.valueOf(node.pid())));
        }
    }

    private void stopNodes() {
        try {
            launcher.stopNodes();
            allowance.deleteCgroups();
            if (!keepsDirectory) {
                Directories.deleteTree(directory);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
