package io.stageflow.bench.timetable;

import io.stageflow.bench.cluster.ClusterFile;
import io.stageflow.bench.cluster.LocalCluster;
import io.stageflow.bench.cluster.ProcFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/** Records the {@link Usage} of this machine's nodes from {@code /proc}, which costs them nothing. Thread-safe. */
public final class UsageSampler implements AutoCloseable {
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(2);
    /** USER_HZ, which is fixed on x86-64 and AArch64. */
    private static final double TICKS_PER_SECOND = 100;

    private record Span(double startSeconds, double endSeconds, Usage usage) {}

    private record ThreadKey(int threadId, String group) {}

    /** The cumulative times of one CPU. */
    private record CpuTicks(double total, double ioWait, double steal) {}

    /** The cumulative counters of one node and its machine. */
    private record Counters(
            double epochSeconds,
            double deviceBusySeconds,
            Map<String, CpuTicks> ticksByCpu,
            CpuTime process,
            Map<ThreadKey, CpuTime> threads) {}

    private final LocalCluster cluster;
    private final Map<Integer, Queue<Span>> spansByNodeId = new ConcurrentHashMap<>();
    private final Map<Long, Counters> countersByPid = new HashMap<>();
    private final Thread thread;

    public UsageSampler(LocalCluster cluster) {
        this.cluster = cluster;
        thread = Thread.ofPlatform().name("usage-sampler").daemon().start(this::sampleRepeatedly);
    }

    /** Returns the usage of one node between two epoch times. A sample that straddles either counts in proportion. */
    Usage sumUsage(int nodeId, double startSeconds, double endSeconds) {
        Usage sum = Usage.ZERO;
        for (Span span : getSpans(nodeId)) {
            double overlapSeconds = Math.min(endSeconds, span.endSeconds) - Math.max(startSeconds, span.startSeconds);
            if (overlapSeconds > 0) {
                sum = sum.addUsage(span.usage, overlapSeconds / (span.endSeconds - span.startSeconds));
            }
        }
        return sum;
    }

    /** Returns once the samples cover the time of the call. */
    void awaitSample() throws InterruptedException {
        Thread.sleep(SAMPLE_INTERVAL.plusMillis(500));
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private Queue<Span> getSpans(int nodeId) {
        return spansByNodeId.computeIfAbsent(nodeId, _ -> new ConcurrentLinkedQueue<>());
    }

    private void sampleRepeatedly() {
        try {
            while (true) {
                Map<String, CpuTicks> ticksByCpu = readCpuTicks();
                double deviceBusySeconds = cluster.readDeviceCounters().busySeconds();
                for (ClusterFile.Node node : cluster.listNodes()) {
                    sampleNode(node, ticksByCpu, deviceBusySeconds);
                }
                Thread.sleep(SAMPLE_INTERVAL);
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        } catch (IOException failure) {
            if (!Thread.currentThread().isInterrupted()) {
                System.err.println("The time table will be incomplete: " + failure);
            }
        }
    }

    private void sampleNode(ClusterFile.Node node, Map<String, CpuTicks> ticksByCpu, double deviceBusySeconds) {
        Path process = Path.of("/proc/" + node.pid());
        try {
            Counters current = new Counters(
                    System.currentTimeMillis() / 1e3,
                    deviceBusySeconds,
                    ticksByCpu,
                    parseCpuTime(Files.readString(process.resolve("stat")), 0),
                    readThreads(process));
            Counters previous = countersByPid.put(node.pid(), current);
            if (previous != null) {
                getSpans(node.id())
                        .add(new Span(
                                previous.epochSeconds, current.epochSeconds, computeUsage(node, previous, current)));
            }
        } catch (IOException processEnded) {
            countersByPid.remove(node.pid());
        }
    }

    private Usage computeUsage(ClusterFile.Node node, Counters previous, Counters current) throws IOException {
        Map<String, CpuTime> timesByGroup = new HashMap<>();
        current.threads.forEach((key, time) -> timesByGroup.merge(
                key.group,
                time.addTime(previous.threads.getOrDefault(key, CpuTime.ZERO), -1),
                (sum, addend) -> sum.addTime(addend, 1)));
        timesByGroup.values().removeIf(CpuTime.ZERO::equals);
        List<String> cpus = ProcFiles.listAllowedCpus(node.pid());
        CpuTicks before = sumTicks(previous, cpus);
        CpuTicks after = sumTicks(current, cpus);
        double coreCount = cluster.allowance.getCurrentCores(node.id());
        double allowanceSeconds = coreCount * (current.epochSeconds - previous.epochSeconds);
        double secondsPerTick = allowanceSeconds / Math.max(1, after.total - before.total);
        return new Usage(
                allowanceSeconds,
                secondsPerTick * (after.steal - before.steal),
                secondsPerTick * (after.ioWait - before.ioWait),
                coreCount * (current.deviceBusySeconds - previous.deviceBusySeconds),
                current.process.addTime(previous.process, -1),
                Map.copyOf(timesByGroup));
    }

    private static CpuTicks sumTicks(Counters counters, List<String> cpus) {
        return cpus.stream()
                .flatMap(cpu -> Stream.ofNullable(counters.ticksByCpu.get("cpu" + cpu)))
                .reduce(
                        new CpuTicks(0, 0, 0),
                        (sum, ticks) -> new CpuTicks(
                                sum.total + ticks.total, sum.ioWait + ticks.ioWait, sum.steal + ticks.steal));
    }

    /** The columns are user, nice, system, idle, iowait, irq, softirq and steal; see proc_stat(5). */
    private static Map<String, CpuTicks> readCpuTicks() throws IOException {
        Map<String, CpuTicks> ticksByCpu = new HashMap<>();
        for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
            if (line.startsWith("cpu")) {
                String[] fields = line.split(" +", -1);
                double total = Stream.of(fields)
                        .skip(1)
                        .limit(8)
                        .mapToDouble(Double::parseDouble)
                        .sum();
                ticksByCpu.put(
                        fields[0], new CpuTicks(total, Double.parseDouble(fields[5]), Double.parseDouble(fields[8])));
            }
        }
        return ticksByCpu;
    }

    private static Map<ThreadKey, CpuTime> readThreads(Path process) throws IOException {
        Map<ThreadKey, CpuTime> threads = new HashMap<>();
        for (Path thread : ProcFiles.listThreads(process)) {
            try {
                String stat = Files.readString(thread.resolve("stat"));
                String runQueueNanos =
                        Files.readString(thread.resolve("schedstat")).split(" ", -1)[1];
                threads.put(
                        new ThreadKey(Integer.parseInt(thread.getFileName().toString()), parseThreadGroup(stat)),
                        parseCpuTime(stat, Double.parseDouble(runQueueNanos) / 1e9));
            } catch (IOException _) {
                // The thread has ended.
            }
        }
        return threads;
    }

    /** Returns the thread's name without its numbers, which is the same for the threads of a pool. */
    static String parseThreadGroup(String stat) {
        return stat.substring(stat.indexOf('(') + 1, stat.lastIndexOf(')'))
                .replaceAll("[-# ]+\\d+|[-# ]+$", "")
                .intern();
    }

    /** utime and stime are the 12th and 13th field after the name; see proc_pid_stat(5). */
    static CpuTime parseCpuTime(String stat, double runQueueSeconds) {
        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
        return new CpuTime(
                Double.parseDouble(fields[11]) / TICKS_PER_SECOND,
                Double.parseDouble(fields[12]) / TICKS_PER_SECOND,
                runQueueSeconds);
    }
}
