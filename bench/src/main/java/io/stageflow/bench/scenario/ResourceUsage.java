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
    static ResourceUsage measure(BenchRun run, LoadGenerator generator) throws IOException {
        ClusterMonitor.Sample sample = run.monitor.takeSample();
        if (sample.statuses().size() < run.listNodeIds().size()) {
            throw new IOException(
                    "Only nodeCount=" + sample.statuses().size() + " answered while the peak was measured");
        }
        return new ResourceUsage(
                System.nanoTime() / 1e9,
                (double) generator.getCompletedCount() - sample.sumMetric(ClusterMonitor.UNDELIVERED),
                sample.sumMetric(ClusterMonitor.INDEX_BACKLOG),
                sample.sumCpuSeconds(),
                run.sumCompilerSeconds(),
                run.sumWrittenBytes(),
                sample.sumMetric(ClusterMonitor.SENT_BYTES));
    }

    ResourceUsage subtract(ResourceUsage earlier) {
        return new ResourceUsage(
                seconds - earlier.seconds,
                deliveredCount - earlier.deliveredCount,
                indexBacklog - earlier.indexBacklog,
                cpuSeconds - earlier.cpuSeconds,
                compilerSeconds - earlier.compilerSeconds,
                writtenBytes - earlier.writtenBytes,
                sentBytes - earlier.sentBytes);
    }

    double getCompilerShare() {
        return compilerSeconds / cpuSeconds;
    }
}
