package io.stageflow.server.node;

import io.stageflow.server.config.CpuList;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Reads what bounds the CPU time of this process. The JVM's own figures describe the cgroup in which it started, and
 * round a quota up to whole cores.
 */
final class CpuLimits {
    private static final int IDLE_INDEX = 4;
    private static final int IO_WAIT_INDEX = 5;
    private static final int STEAL_INDEX = 8;

    private final Path rootDirectory;

    /** {@code rootDirectory} contains {@code proc} and {@code sys}. */
    CpuLimits(Path rootDirectory) {
        this.rootDirectory = rootDirectory;
    }

    /** Returns the lowest quota of the process's cgroup and its ancestors in cores, or infinity. */
    double readQuotaCores() throws IOException {
        double quotaCores = Double.POSITIVE_INFINITY;
        for (String line : readLines("proc/self/cgroup")) {
            String[] fields = line.split(":", 3);
            boolean isVersion2 = fields[1].isEmpty();
            if (isVersion2 || List.of(fields[1].split(",", -1)).contains("cpu")) {
                Path mount = rootDirectory.resolve(isVersion2 ? "sys/fs/cgroup" : "sys/fs/cgroup/cpu");
                for (Path group = Path.of(mount + fields[2]);
                        group != null && group.startsWith(mount);
                        group = group.getParent()) {
                    quotaCores = Math.min(quotaCores, readGroupQuotaCores(group));
                }
            }
        }
        return quotaCores;
    }

    /** Returns the CPUs on which the process may run, by their names in {@code /proc/stat}. */
    Set<String> readAllowedCpus() throws IOException {
        return CpuList.readAllowedCpus(rootDirectory).stream()
                .map(cpu -> "cpu" + cpu)
                .collect(Collectors.toSet());
    }

    /** Returns the time for which {@code cpuNames} have run nothing, in {@link ThreadStatus#TICKS_PER_SECOND}. */
    long readIdleTicks(Set<String> cpuNames) throws IOException {
        return streamCpuFields(cpuNames)
                .mapToLong(fields -> Long.parseLong(fields[IDLE_INDEX]) + Long.parseLong(fields[IO_WAIT_INDEX]))
                .sum();
    }

    /** Returns the time for which a thread has waited in a run queue, plus what the hypervisor has taken per CPU. */
    long readWaitNanos(int threadId) throws IOException {
        double stolenTicks = streamCpuFields(readAllowedCpus())
                .mapToLong(fields -> Long.parseLong(fields[STEAL_INDEX]))
                .average()
                .orElse(0);
        String[] fields = readValue(rootDirectory, "proc/self/task/" + threadId + "/schedstat")
                .split(" ", -1);
        return Long.parseLong(fields[1]) + (long) (1e9 * stolenTicks / ThreadStatus.TICKS_PER_SECOND);
    }

    private Stream<String[]> streamCpuFields(Set<String> cpuNames) throws IOException {
        return readLines("proc/stat").stream()
                .map(line -> line.split(" ", STEAL_INDEX + 2))
                .filter(fields -> cpuNames.contains(fields[0]));
    }

    private static double readGroupQuotaCores(Path group) throws IOException {
        String[] quotaAndPeriod = {"max"};
        if (Files.exists(group.resolve("cpu.max"))) {
            quotaAndPeriod = readValue(group, "cpu.max").split(" ", -1);
        } else if (Files.exists(group.resolve("cpu.cfs_quota_us"))) {
            quotaAndPeriod = new String[] {readValue(group, "cpu.cfs_quota_us"), readValue(group, "cpu.cfs_period_us")};
        }
        return quotaAndPeriod[0].equals("max") || quotaAndPeriod[0].equals("-1")
                ? Double.POSITIVE_INFINITY
                : Double.parseDouble(quotaAndPeriod[0]) / Double.parseDouble(quotaAndPeriod[1]);
    }

    private static String readValue(Path group, String fileName) throws IOException {
        return Files.readString(group.resolve(fileName)).strip();
    }

    private List<String> readLines(String path) throws IOException {
        return Files.readAllLines(rootDirectory.resolve(path), StandardCharsets.ISO_8859_1);
    }
}
