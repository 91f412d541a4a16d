package io.stageflow.server.node;

import com.sun.management.OperatingSystemMXBean;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.server.config.BuildName;
import io.stageflow.server.tls.Certificates;
import io.stageflow.server.tls.NodeCredentials;
import java.io.File;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.Supplier;

/** The metrics of the process and its machine. Owned by the event loop. */
final class ProcessMetrics {

    private static final OperatingSystemMXBean SYSTEM_BEAN =
            (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();

    private final NodeEnvironment environment;

    ProcessMetrics(NodeEnvironment environment) {
        this.environment = environment;
    }

    static double getCpuSeconds() {
        return (double) SYSTEM_BEAN.getProcessCpuTime() / 1e9;
    }

    void registerMetrics(NodeSettings settings) {
        Metrics metrics = environment.getMetrics();
        Runtime runtime = Runtime.getRuntime();
        List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
        File dataDirectory = settings.dataDirectory().toFile();
        metrics.registerGauge(
                "node_build",
                "1, with the release and a checksum of its jars as the label",
                () -> 1,
                "build",
                BuildName.computeName());
        metrics.registerCounter("process_cpu_seconds", "User and kernel CPU time", ProcessMetrics::getCpuSeconds);
        metrics.registerCounter(
                "process_gc_seconds",
                "Time in garbage collection",
                () -> collectors.stream()
                                .mapToDouble(GarbageCollectorMXBean::getCollectionTime)
                                .sum()
                        / 1e3);
        metrics.registerGauge("process_heap_used_bytes", "Heap in use, garbage included", () ->
                (double) (runtime.totalMemory() - runtime.freeMemory()));
        metrics.registerGauge(
                "disk_free_bytes", "Free space for the data directory", () -> (double) dataDirectory.getUsableSpace());
        metrics.registerGauge(
                "disk_size_bytes", "Size of that file system", () -> (double) dataDirectory.getTotalSpace());
        Supplier<NodeCredentials> credentials = settings.credentials();
        if (credentials != null) {
            Certificates.registerExpiryGauge(
                    metrics, "node", () -> credentials.get().getExpiryTime());
        }
    }
}
