package io.stageflow.bench.cluster;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options that describe the cluster which the benchmark starts. */
public final class ClusterOptions {
    private static final int DEFAULT_BASE_PORT = 7400;

    @Option(
            names = "--nodes",
            paramLabel = "N",
            description = "Start a cluster of this size. The default is 5, or one node per host.")
    private @Nullable Integer nodeCount;

    @Option(
            names = "--hosts",
            paramLabel = "HOST",
            split = ",",
            description = "Run on these machines. Start the same command on each, with its index as --generator.")
    List<String> hosts = new ArrayList<>();

    @Option(
            names = "--zones",
            paramLabel = "Z",
            description = "Put node K in zone K mod Z. A zone is a failure domain.")
    @Nullable
    Integer zoneCount;

    @Option(names = "--node-build", paramLabel = "DIR", description = "The checkout or release that the nodes run.")
    private Path buildDirectory = Path.of(System.getProperty("stageflow.home", ".."));

    @Option(
            names = "--pin",
            description = "Pin each node to --node-cores CPUs and the generator to the rest (needs taskset).")
    boolean pinsCpus;

    @Option(
            names = "--cgroup",
            paramLabel = "DIR",
            description = "A writable cgroup with the cpu controller. Each node gets a CPU quota below it.")
    @Nullable
    Path cgroup;

    @Option(
            names = "--node-cores",
            paramLabel = "C",
            description = "The CPU allowance of each node. With --cgroup it may be a fraction.")
    double coresPerNode = 1;

    @Option(
            names = "--odd-node-speed",
            paramLabel = "FACTOR",
            description = "With --cgroup: nodes with an odd id get this share of the allowance.")
    double oddNodeSpeed = 1;

    @Option(names = "--heap-mib", paramLabel = "MIB", description = "The heap of each node.")
    int heapMib = 512;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "The first port. 0 picks free ports, or 7400 with --hosts.")
    int basePort = 0;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A setting of the nodes.")
    List<String> nodeSettings = new ArrayList<>();

    @Option(
            names = "--users",
            paramLabel = "COUNT",
            description =
                    "Use a user file with this many users and quotas, instead of the synthetic directory (needs openssl).")
    @Nullable
    Integer userCount;

    public int getNodeCount() {
        return Objects.requireNonNullElse(nodeCount, hosts.isEmpty() ? 5 : hosts.size());
    }

    public void setDefaultZoneCount(int count) {
        zoneCount = Objects.requireNonNullElse(zoneCount, count);
    }

    public boolean hasHosts() {
        return !hosts.isEmpty();
    }

    public GeneratorGroup joinGroup(int hostIndex) throws IOException, InterruptedException {
        if (hosts.isEmpty()) {
            return new GeneratorGroup();
        }
        if (hostIndex < 0 || hostIndex >= hosts.size() || getNodeCount() % hosts.size() != 0) {
            throw new IOException("--generator=%d must be below hostCount=%d, and --nodes=%d a multiple of it"
                    .formatted(hostIndex, hosts.size(), getNodeCount()));
        }
        return new GeneratorGroup(
                hosts.stream()
                        .map(host -> new InetSocketAddress(host, getHostBasePort()))
                        .toList(),
                hostIndex);
    }

    int getHostBasePort() {
        return basePort == 0 ? DEFAULT_BASE_PORT : basePort;
    }

    String getExecutable() {
        return buildDirectory.toAbsolutePath().resolve("bin/stageflow").toString();
    }
}
