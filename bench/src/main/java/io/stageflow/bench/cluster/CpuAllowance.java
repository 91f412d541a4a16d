package io.stageflow.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Limits the CPU of this machine's nodes, by affinity, by quota or both. Without either, it does nothing. */
public final class CpuAllowance {
    private static final int MAX_PIN_ATTEMPT_COUNT = 5;

    private record CompilerSample(double timeSeconds, double cpuSeconds) {}

    private final LocalCluster cluster;
    private final ClusterOptions options;
    private final @Nullable CpuQuotas quotas;
    private final List<String> allowedCpus =
            ProcFiles.listAllowedCpus(ProcessHandle.current().pid());
    private final int hostCount;
    private final int nodeCpuCount;
    /** Empty unless the compilers are exempt from the limits. */
    private final Map<Integer, CompilerSample> compilerSamplesByNodeId = new HashMap<>();

    private final Map<Integer, Double> limitsByNodeId = new ConcurrentHashMap<>();

    private boolean isApplied;

    CpuAllowance(LocalCluster cluster, ClusterOptions options) throws IOException {
        this.cluster = cluster;
        this.options = options;
        hostCount = Math.max(1, options.hosts.size());
        nodeCpuCount = (int) Math.ceil(options.coresPerNode * options.getNodeCount() / hostCount);
        if (options.pinsCpus && allowedCpus.size() <= nodeCpuCount) {
            throw new IOException("Pinning needs a CPU for the generator, but cpuCount=%d and nodeCpuCount=%d"
                    .formatted(allowedCpus.size(), nodeCpuCount));
        }
        if (options.oddNodeSpeed != 1 && options.cgroup == null) {
            throw new IOException("--odd-node-speed needs --cgroup");
        }
        quotas = options.cgroup == null ? null : new CpuQuotas(options.cgroup);
    }

    public boolean hasQuotas() {
        return quotas != null;
    }

    /** Returns the fault-free speed of a node, relative to the fastest. */
    public double getNodeSpeed(int nodeId) {
        return nodeId % 2 == 0 ? 1 : options.oddNodeSpeed;
    }

    /** Returns the cores of the nodes on all machines, or NaN if they share the CPUs freely. */
    public double getCoreCount() {
        return hasQuotas() || options.pinsCpus
                ? options.coresPerNode
                        * IntStream.range(0, options.getNodeCount())
                                .mapToDouble(this::getNodeSpeed)
                                .sum()
                : Double.NaN;
    }

    /** Returns the cores that a node may use now. Without a limit, that is an equal share of the CPUs. Thread-safe. */
    public double getCurrentCores(int nodeId) {
        return limitsByNodeId.getOrDefault(nodeId, (double) allowedCpus.size() * hostCount / options.getNodeCount());
    }

    public void applyLimits() throws IOException {
        isApplied = true;
        compilerSamplesByNodeId.clear();
        for (ClusterFile.Node node : cluster.listNodes()) {
            limitNode(node, 1);
        }
        pinProcess(ProcessHandle.current().pid(), getSpareCpus());
    }

    /** Gives every node all CPUs again, for work that is not measured. */
    public void removeLimits() throws IOException {
        isApplied = false;
        limitsByNodeId.clear();
        compilerSamplesByNodeId.clear();
        for (ClusterFile.Node node : cluster.listNodes()) {
            pinProcess(node.pid(), allowedCpus);
            setQuota(node, allowedCpus.size());
        }
    }

    /** Gives the nodes {@code speed} times their allowance, if the limits apply. Any speed but 1 needs quotas. */
    public void setSpeed(List<Integer> nodeIds, double speed) throws IOException {
        if (isApplied) {
            for (ClusterFile.Node node : cluster.findNodes(nodeIds)) {
                limitNode(node, speed);
            }
        }
    }

    /**
     * Lets the JIT compilers of pinned nodes use the spare CPUs. Each quota grows by the cores that the node's
     * compilers have used since the previous call, so call it about once a second.
     */
    public void limitAllButCompilers() throws IOException {
        if (!options.pinsCpus) {
            return;
        }
        if (compilerSamplesByNodeId.isEmpty()) {
            applyLimits();
            for (Path thread : new ProcFiles(cluster.listNodes()).listCompilerThreads()) {
                try {
                    Commands.runCommand(List.of(
                            "taskset",
                            "-pc",
                            String.join(",", getSpareCpus()),
                            thread.getFileName().toString()));
                } catch (IOException failure) {
                    // A multi-core JVM ends idle compiler threads.
                    if (Files.exists(thread)) {
                        throw failure;
                    }
                }
            }
        }
        for (ClusterFile.Node node : cluster.listNodes()) {
            CompilerSample sample =
                    new CompilerSample(System.nanoTime() / 1e9, new ProcFiles(List.of(node)).sumCompilerSeconds());
            CompilerSample previous = compilerSamplesByNodeId.put(node.id(), sample);
            double compilerCores = previous == null
                    ? 1
                    : (sample.cpuSeconds - previous.cpuSeconds) / (sample.timeSeconds - previous.timeSeconds);
            setQuota(node, options.coresPerNode * getNodeSpeed(node.id()) + Math.max(0, compilerCores));
        }
    }

    /** Call it after the processes have ended. */
    void deleteCgroups() throws IOException {
        if (quotas != null) {
            quotas.deleteCgroups();
        }
    }

    private List<String> getSpareCpus() {
        return allowedCpus.stream().skip(nodeCpuCount).toList();
    }

    private void limitNode(ClusterFile.Node node, double speed) throws IOException {
        if (options.pinsCpus) {
            int index = node.id() / hostCount;
            pinProcess(node.pid(), allowedCpus.subList((int) (index * options.coresPerNode), (int)
                    Math.ceil((index + 1) * options.coresPerNode)));
        }
        double coreCount = options.coresPerNode * getNodeSpeed(node.id()) * speed;
        setQuota(node, coreCount);
        if (hasQuotas() || options.pinsCpus) {
            limitsByNodeId.put(node.id(), coreCount);
        }
    }

    private void setQuota(ClusterFile.Node node, double coreCount) throws IOException {
        if (quotas != null) {
            quotas.setQuota(node, coreCount);
        }
    }

    private void pinProcess(long pid, List<String> cpus) throws IOException {
        // taskset fails when one of the process's threads ends while it runs.
        for (int attempt = 1; options.pinsCpus; attempt++) {
            try {
                Commands.runCommand(List.of("taskset", "-apc", String.join(",", cpus), String.valueOf(pid)));
                return;
            } catch (IOException exception) {
                if (attempt == MAX_PIN_ATTEMPT_COUNT) {
                    throw exception;
                }
            }
        }
    }
}
