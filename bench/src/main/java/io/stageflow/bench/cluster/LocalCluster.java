package io.stageflow.bench.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A cluster of node processes that {@code bin/stageflow} runs in a temporary directory. Closing stops it and deletes
 * the directory.
 */
public final class LocalCluster implements AutoCloseable {
    private static final int SIGNATURE_COUNT = 10_000;

    private final Path directory;
    private final List<String> startArguments;
    private final Thread shutdownHook = new Thread(this::stopNodes, "stop-cluster");
    private boolean keepsDirectory;

    /**
     * Prepares a cluster whose scorer loads 10,000 virus signatures. {@code options} are passed to {@code cluster
     * start}.
     */
    public LocalCluster(int nodeCount, List<String> options) throws IOException {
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
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Starts the nodes that are not running, and returns when mail can be delivered. */
    public void startNodes() throws IOException {
        runClusterCommand(startArguments);
    }

    public void restartNode(int nodeId) throws IOException {
        runClusterCommand(List.of("restart-node", "--id", String.valueOf(nodeId)));
    }

    /** Sends SIGKILL to the nodes at once, and waits until they are gone. */
    public void killNodes(List<Integer> nodeIds) throws IOException {
        List<ProcessHandle> processes = openMonitor().cluster().nodes().stream()
                .filter(node -> nodeIds.contains(node.id()))
                .flatMap(node -> ProcessHandle.of(node.pid()).stream())
                .toList();
        processes.forEach(ProcessHandle::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
    }

    /** Gives node k CPU k alone, and this process the remaining CPUs. */
    public void pinToCpus() throws IOException {
        List<ClusterFile.Node> nodes = openMonitor().cluster().nodes();
        int cpuCount = Runtime.getRuntime().availableProcessors();
        if (cpuCount <= nodes.size()) {
            throw new IOException("Pinning needs more CPUs than nodes, but cpuCount=%d and nodeCount=%d"
                    .formatted(cpuCount, nodes.size()));
        }
        for (ClusterFile.Node node : nodes) {
            runCommand(List.of("taskset", "-apc", String.valueOf(node.id()), String.valueOf(node.pid())));
        }
        runCommand(List.of(
                "taskset",
                "-apc",
                nodes.size() + "-" + (cpuCount - 1),
                String.valueOf(ProcessHandle.current().pid())));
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
            if (!keepsDirectory) {
                try (Stream<Path> paths = Files.walk(directory)) {
                    for (Path path : paths.toList().reversed()) {
                        Files.delete(path);
                    }
                }
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void runClusterCommand(List<String> arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("stageflow.home", ".."), "bin", "stageflow")
                        .toString(),
                "cluster"));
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
