package io.stageflow.bench.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster of node processes that {@code bin/stageflow} runs in a temporary directory. Closing stops it and deletes
 * the directory.
 */
public final class LocalCluster implements AutoCloseable {
    private static final int SIGNATURE_COUNT = 10_000;
    private static final String LAUNCHER = Path.of(System.getProperty("stageflow.home", ".."), "bin", "stageflow")
            .toString();

    /**
     * The CPU of each node.
     *
     * @param isPinned whether each node is pinned to its {@code coreCount} CPUs, and this process to the remaining ones
     * @param cgroup if not null, each node gets a quota of {@code coreCount} in a new cgroup below it
     */
    public record CpuAllowance(boolean isPinned, @Nullable Path cgroup, double coreCount) {}

    private final Path directory;
    private final List<String> startArguments;
    private final Thread shutdownHook = new Thread(this::stopNodes, "stop-cluster");
    private final CpuAllowance allowance;
    private final @Nullable CpuQuotas quotas;
    private final List<String> allowedCpus;
    private final int nodeCpuCount;
    private final Set<Integer> lostNodeIds = new HashSet<>();
    private boolean isCpuLimited;
    private boolean keepsDirectory;

    /**
     * Prepares a cluster whose scorer loads 10,000 virus signatures. {@code options} are passed to {@code cluster
     * start}.
     */
    public LocalCluster(int nodeCount, CpuAllowance allowance, List<String> options) throws IOException {
        allowedCpus = ProcFiles.listAllowedCpus();
        nodeCpuCount = (int) Math.ceil(nodeCount * allowance.coreCount());
        if (allowance.isPinned() && allowedCpus.size() <= nodeCpuCount) {
            throw new IOException("Pinning needs a CPU for the generator, but cpuCount=%d and nodeCpuCount=%d"
                    .formatted(allowedCpus.size(), nodeCpuCount));
        }
        this.allowance = allowance;
        quotas = allowance.cgroup() == null ? null : new CpuQuotas(allowance.cgroup());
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
        startArguments = new ArrayList<>(List.of(
                "start", "--nodes", String.valueOf(nodeCount), "--set", "score.signature_files=" + signatureFile));
        startArguments.addAll(options);
        getCoresPerNode()
                .ifPresent(count ->
                        startArguments.addAll(List.of("--cores-per-node", String.valueOf((int) Math.ceil(count)))));
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Starts the nodes that are not running, and returns when mail can be delivered. */
    public void startNodes() throws IOException {
        runClusterCommand(startArguments);
        if (isCpuLimited) {
            limitCpu();
        }
    }

    /** Applies the CPU allowance from now on. */
    public void limitCpu() throws IOException {
        isCpuLimited = true;
        setCpuSpeed(
                openMonitor().cluster().nodes().stream()
                        .map(ClusterFile.Node::id)
                        .toList(),
                1);
    }

    /** Gives every node all CPUs again, for work that is not measured. */
    public void removeCpuLimits() throws IOException {
        isCpuLimited = false;
        for (ClusterFile.Node node : openMonitor().cluster().nodes()) {
            if (lostNodeIds.contains(node.id())) {
                continue;
            }
            if (allowance.isPinned()) {
                pinProcess(node.pid(), String.join(",", allowedCpus));
            }
            if (quotas != null) {
                quotas.setQuota(node, allowedCpus.size());
            }
        }
    }

    public void restartNode(int nodeId) throws IOException {
        runClusterCommand(List.of("restart-node", "--id", String.valueOf(nodeId)));
        setCpuSpeed(List.of(nodeId), 1);
    }

    /** Sends the declaration to the first node, which must be running. */
    public void declareLost(int nodeId) throws IOException {
        String url = "http://" + openMonitor().cluster().nodes().getFirst().http();
        runCommand(List.of(LAUNCHER, "node", "declare-lost", "--url", url, "--id", String.valueOf(nodeId)));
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

    /** Gives the nodes {@code speed} times their CPU allowance. Any speed but 1 needs quotas. */
    public void setCpuSpeed(List<Integer> nodeIds, double speed) throws IOException {
        for (ClusterFile.Node node : findNodes(nodeIds)) {
            if (allowance.isPinned()) {
                int firstIndex = (int) (node.id() * allowance.coreCount());
                pinProcess(node.pid(), String.join(",", allowedCpus.subList(firstIndex, (int)
                        Math.ceil((node.id() + 1) * allowance.coreCount()))));
            }
            if (quotas != null) {
                quotas.setQuota(node, allowance.coreCount() * speed);
            }
        }
        if (allowance.isPinned()) {
            pinProcess(
                    ProcessHandle.current().pid(),
                    String.join(",", allowedCpus.subList(nodeCpuCount, allowedCpus.size())));
        }
    }

    /**
     * Lets pinned nodes run as under their allowance while their JIT compilers use any CPU. Does nothing to other
     * nodes.
     */
    public void pinAllButCompilers() throws IOException {
        if (!allowance.isPinned()) {
            return;
        }
        limitCpu();
        if (quotas != null) {
            for (ClusterFile.Node node : openMonitor().cluster().nodes()) {
                quotas.setQuota(node, allowedCpus.size());
            }
        }
        for (Path thread : new ProcFiles(openMonitor().cluster()).listCompilerThreads()) {
            runCommand(List.of(
                    "taskset",
                    "-pc",
                    String.join(",", allowedCpus.subList(nodeCpuCount, allowedCpus.size())),
                    thread.getFileName().toString()));
        }
    }

    public long getFreeDiskBytes() {
        return directory.toFile().getUsableSpace();
    }

    public boolean hasCpuQuotas() {
        return quotas != null;
    }

    /** Returns nothing if the nodes share the machine's CPUs freely. */
    public OptionalDouble getCoresPerNode() {
        return quotas != null || allowance.isPinned()
                ? OptionalDouble.of(allowance.coreCount())
                : OptionalDouble.empty();
    }

    List<ClusterFile.Node> findNodes(List<Integer> nodeIds) throws IOException {
        return openMonitor().cluster().nodes().stream()
                .filter(node -> nodeIds.contains(node.id()))
                .toList();
    }

    void sendSignal(String signal, List<Integer> nodeIds) throws IOException {
        runCommand(Stream.concat(
                        Stream.of("kill", "-" + signal),
                        findNodes(nodeIds).stream().map(node -> String.valueOf(node.pid())))
                .toList());
    }

    private void pinProcess(long pid, String cpuList) throws IOException {
        // taskset fails when one of the process's threads ends while it runs.
        for (int attempt = 1; ; attempt++) {
            try {
                runCommand(List.of("taskset", "-apc", cpuList, String.valueOf(pid)));
                return;
            } catch (IOException exception) {
                if (attempt == 3) {
                    throw exception;
                }
            }
        }
    }

    public ClusterMonitor openMonitor() throws IOException {
        return ClusterMonitor.open(directory.resolve("cluster.json"));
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

    private void stopNodes() {
        try {
            if (Files.exists(directory.resolve("cluster.json"))) {
                runClusterCommand(List.of("stop"));
            }
            if (quotas != null) {
                quotas.deleteCgroups();
            }
            if (!keepsDirectory) {
                Directories.deleteTree(directory);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void runClusterCommand(List<String> arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(LAUNCHER, "cluster"));
        command.addAll(arguments);
        command.addAll(List.of("--dir", directory.toString()));
        runCommand(command);
    }

    private void runCommand(List<String> command) throws IOException {
        Path outputFile = directory.resolve("command.log");
        Process process = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(String.join(" ", command) + " failed: "
                    + Files.readString(outputFile).strip());
        }
    }
}
