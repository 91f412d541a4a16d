package io.stageflow.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In each second, the process uses 30 ticks at normal priority and 10 at low priority, and each CPU is idle for 20. */
class CpuMeterTest {
    @TempDir
    Path rootDirectory;

    @Test
    void excludesLowPriorityThreadsAndTheTimeOfOtherProcesses() throws IOException {
        writeFile("proc/self/cgroup", "0::/service\n");
        writeFile("sys/fs/cgroup/service/cpu.max", "max 100000\n");

        assertThat(measureSecond("0-1,3", "0-1,3")).isCloseTo(30.0 / (40 + 3 * 20), within(1e-9));
    }

    @Test
    void usesTheLowestQuotaAmongTheAncestors() throws IOException {
        writeFile("proc/self/cgroup", "0::/slice/service\n");
        writeFile("sys/fs/cgroup/slice/cpu.max", "50000 100000\n");
        writeFile("sys/fs/cgroup/slice/service/cpu.max", "80000 100000\n");

        assertThat(measureSecond("0-3", "0-3")).isCloseTo(30.0 / 50, within(1e-9));
    }

    @Test
    void findsTheVersion1QuotaAtTheRootOfAContainersMount() throws IOException {
        writeFile("proc/self/cgroup", "3:cpuset:/\n2:cpu,cpuacct:/docker/1f\n0::/\n");
        writeFile("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "8000\n");
        writeFile("sys/fs/cgroup/cpu/cpu.cfs_period_us", "20000\n");

        assertThat(measureSecond("0-3", "0-3")).isCloseTo(30.0 / 40, within(1e-9));
    }

    @Test
    void coreLimitIsTheLowerOfTheQuotaAndTheAffinity() throws IOException {
        writeFile("proc/self/cgroup", "0::/service\n");
        writeCounters(1, "0-1");
        CpuMeter meter = new CpuMeter(rootDirectory);

        writeFile("sys/fs/cgroup/service/cpu.max", "25000 100000\n");
        meter.measureUtilization(1_000_000_000L);
        assertThat(meter.getCoreLimit()).isEqualTo(0.25);

        writeFile("sys/fs/cgroup/service/cpu.max", "max 100000\n");
        meter.measureUtilization(2_000_000_000L);
        assertThat(meter.getCoreLimit()).isEqualTo(2);
    }

    @Test
    void skipsAnIntervalInWhichTheAffinityChanged() throws IOException {
        writeFile("proc/self/cgroup", "0::/\n");

        assertThat(measureSecond("0-3", "0")).isZero();
    }

    @Test
    void countsTheRunQueueAndTheHypervisorAsWaitingTime() throws IOException {
        writeCounters(1, "0-1");
        writeFile("proc/stat", "cpu0 1 1 1 1 1 0 0 10 0 0\ncpu1 1 1 1 1 1 0 0 30 0 0\ncpu2 1 1 1 1 1 0 0 900 0 0\n");
        writeFile("proc/self/task/1/schedstat", "7 500000000 9\n");

        assertThat(new CpuLimits(rootDirectory).readWaitNanos(1)).isEqualTo(700_000_000);
    }

    @Test
    void measuresThisProcess() throws IOException {
        CpuMeter meter = new CpuMeter(Path.of("/"));
        assertThat(meter.measureUtilization(System.nanoTime())).isZero();

        long endNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() + 50_000_000;
        while (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() < endNanos) {
            Thread.onSpinWait();
        }

        assertThat(meter.measureUtilization(System.nanoTime())).isPositive();
    }

    private double measureSecond(String initialCpus, String finalCpus) throws IOException {
        CpuMeter meter = new CpuMeter(rootDirectory);
        writeCounters(5, initialCpus);
        meter.measureUtilization(5_000_000_000L);
        writeCounters(6, finalCpus);
        return meter.measureUtilization(6_000_000_000L);
    }

    private void writeCounters(int second, String allowedCpus) throws IOException {
        writeFile("proc/self/status", "Name:\tjava\nCpus_allowed_list:\t" + allowedCpus + "\n");
        StringBuilder cpuLines = new StringBuilder("cpu  1 1 1 %d 0 0 0 0 0 0\n".formatted(80 * second));
        for (int cpu = 0; cpu < 4; cpu++) {
            cpuLines.append("cpu%d 1 1 1 %d %d 0 0 0 0 0\n".formatted(cpu, 15 * second, 5 * second));
        }
        writeFile("proc/stat", cpuLines.toString());
        writeStatus("proc/self", 40 * second, 0);
        writeStatus("proc/self/task/1", 30 * second, 0);
        writeStatus("proc/self/task/2", 10 * second, 10);
    }

    private void writeStatus(String directory, int cpuTicks, int niceValue) throws IOException {
        writeFile(
                directory + "/stat",
                "1 (a (b) c) S 0 0 0 0 -1 0 0 0 0 0 %d %d 0 0 20 %d%s\n"
                        .formatted(cpuTicks / 2, cpuTicks / 2, niceValue, " 0".repeat(33)));
    }

    private void writeFile(String path, String content) throws IOException {
        Path file = rootDirectory.resolve(path);
        Files.createDirectories(file.getParent());
        Files.writeString(file, content);
    }
}
