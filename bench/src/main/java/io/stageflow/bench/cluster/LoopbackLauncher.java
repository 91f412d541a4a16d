package io.stageflow.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Runs a whole cluster on this machine, through {@code stageflow cluster}. */
record LoopbackLauncher(ClusterOptions options, List<String> settings, Path directory) implements NodeLauncher {
    @Override
    public void startNodes() throws IOException {
        List<String> arguments = new ArrayList<>(List.of(
                "start",
                "--nodes=" + options.getNodeCount(),
                "--base-port=" + options.basePort,
                "--heap-mib=" + options.heapMib));
        if (options.pinsCpus || options.cgroup != null) {
            arguments.add("--cores-per-node=" + (int) Math.ceil(options.coresPerNode));
        }
        if (options.zoneCount != null) {
            arguments.add("--zones=" + options.zoneCount);
        }
        settings.forEach(setting -> arguments.add("--set=" + setting));
        runClusterCommand(arguments.stream());
    }

    @Override
    public void restartNode(int nodeId) throws IOException {
        runClusterCommand(Stream.of("restart-node", "--id=" + nodeId));
    }

    @Override
    public void stopNodes() throws IOException {
        if (Files.exists(directory.resolve("cluster.json"))) {
            runClusterCommand(Stream.of("stop"));
        }
    }

    private void runClusterCommand(Stream<String> arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(options.getExecutable(), "cluster"));
        arguments.forEach(command::add);
        command.add("--dir=" + directory);
        Commands.runCommand(command);
    }
}
