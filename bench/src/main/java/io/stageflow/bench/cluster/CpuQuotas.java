package io.stageflow.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;

/** Limits the CPU time of node processes, with one new cgroup per node below a cgroup that the user names. */
final class CpuQuotas {
    /** Short enough that a throttled node is slow rather than paused. */
    private static final long PERIOD_MICROS = 20_000;

    private static final long MIN_QUOTA_MICROS = 1_000;

    private final Path parentCgroup;
    private final Set<Path> cgroups = new HashSet<>();

    CpuQuotas(Path parentCgroup) {
        this.parentCgroup = parentCgroup;
    }

    void setQuota(ClusterFile.Node node, double coreCount) throws IOException {
        Path cgroup =
                parentCgroup.resolve("stageflow-" + ProcessHandle.current().pid() + "-" + node.id());
        if (!cgroups.contains(cgroup)) {
            cgroups.add(Files.createDirectory(cgroup));
        }
        long quotaMicros = Math.max(MIN_QUOTA_MICROS, Math.round(coreCount * PERIOD_MICROS));
        long periodMicros = Math.round(quotaMicros / coreCount);
        if (Files.exists(cgroup.resolve("cgroup.controllers"))) {
            Files.writeString(cgroup.resolve("cpu.max"), quotaMicros + " " + periodMicros);
        } else {
            Files.writeString(cgroup.resolve("cpu.cfs_period_us"), String.valueOf(periodMicros));
            Files.writeString(cgroup.resolve("cpu.cfs_quota_us"), String.valueOf(quotaMicros));
        }
        Files.writeString(cgroup.resolve("cgroup.procs"), String.valueOf(node.pid()));
    }

    /** Call after the processes have ended. */
    void deleteCgroups() throws IOException {
        for (Path cgroup : cgroups) {
            Files.delete(cgroup);
        }
    }
}
