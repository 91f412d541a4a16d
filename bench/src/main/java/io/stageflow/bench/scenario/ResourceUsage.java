package io.stageflow.bench.scenario;

import io.stageflow.bench.cluster.ClusterMonitor;
import io.stageflow.bench.load.LoadGenerator;
import java.io.IOException;

/** The counters of a cluster at one time, or their change. Those that only a local cluster has may be NaN. */
record ResourceUsage(
        double seconds,
        double deliveredCount,
        double indexBacklog,
        double cpuSeconds,
        double compilerSeconds,
        double writtenBytes,
        double sentBytes) {
    /** Among many machines, one is often so slow that a node misses a request for its status. */
    private static final int MAX_ATTEMPT_COUNT = 4;

    static ResourceUsage measure(BenchRun run, LoadGenerator generator) throws IOException {
        ClusterMonitor.Sample sample = run.monitor.takeSample();
        for (int attempt = 1;
                sample.statuses().size() < run.monitor.cluster().nodes().size();
                attempt++) {
            if (attempt == MAX_ATTEMPT_COUNT) {
                throw new IOException(
                        "Only nodeCount=" + sample.statuses().size() + " answered while the peak was measured");
            }
            sample = run.monitor.takeSample();
        }
        ResourceUsage local = new ResourceUsage(
                System.currentTimeMillis() / 1e3,
                (double) generator.getCompletedCount() - sample.sumMetric(ClusterMonitor.UNDELIVERED),
                sample.sumMetric(ClusterMonitor.INDEX_BACKLOG),
                sample.sumCpuSeconds(),
                run.sumCompilerSeconds(),
                run.sumWrittenBytes(),
                sample.sumMetric(ClusterMonitor.SENT_BYTES));
        return run.group.combineValues(
                local,
                ResourceUsage.class,
                usages -> usages.stream()
                        .reduce((sum, usage) -> sum.addUsage(usage, 1, (sum.seconds + usage.seconds) / 2))
                        .orElseThrow());
    }

    ResourceUsage subtract(ResourceUsage earlier) {
        return addUsage(earlier, -1, seconds - earlier.seconds);
    }

    private ResourceUsage addUsage(ResourceUsage other, int factor, double resultSeconds) {
        return new ResourceUsage(
                resultSeconds,
                deliveredCount + factor * other.deliveredCount,
                indexBacklog + factor * other.indexBacklog,
                cpuSeconds + factor * other.cpuSeconds,
                compilerSeconds + factor * other.compilerSeconds,
                writtenBytes + factor * other.writtenBytes,
                sentBytes + factor * other.sentBytes);
    }

    double getCompilerShare() {
        return compilerSeconds / cpuSeconds;
    }
}
