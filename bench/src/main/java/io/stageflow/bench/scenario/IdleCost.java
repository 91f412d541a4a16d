package io.stageflow.bench.scenario;

import com.sun.management.UnixOperatingSystemMXBean;
import io.stageflow.bench.cluster.ClusterFile;
import io.stageflow.bench.cluster.ProcFiles;
import io.stageflow.bench.load.IdleSessions;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.IntStream;

/**
 * Measures the CPU that a session in IDLE costs an otherwise idle cluster. That is far less than what follows a load,
 * so windows with and without sessions alternate. See journal/idle-sessions.md.
 */
final class IdleCost {
    private static final int ROUND_COUNT = 3;

    /** A node's default limit of connections is almost 4 per MiB of heap, and at most a quarter of its descriptors. */
    private static final int SESSIONS_PER_HEAP_MIB = 3;

    private static final int DESCRIPTORS_PER_SESSION = 5;
    private static final int MAX_SESSION_COUNT = 10_000;
    private static final Duration SETTLING_DURATION = Duration.ofSeconds(5);
    private static final Duration BASELINE_DURATION = Duration.ofSeconds(30);

    /** The longest period of a session's timers, which is that of its keepalive response. */
    private static final Duration SESSIONS_DURATION = Duration.ofSeconds(90);

    final int sessionCount;
    private final BenchRun run;
    private final ClusterFile cluster;

    IdleCost(BenchRun run, ClusterFile cluster) {
        this.run = run;
        this.cluster = cluster;
        long descriptorLimit =
                ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getMaxFileDescriptorCount();
        long countPerNode = Math.min(
                (long) SESSIONS_PER_HEAP_MIB * run.getLocalCluster().getHeapMib(),
                descriptorLimit / DESCRIPTORS_PER_SESSION);
        sessionCount =
                (int) Math.min(countPerNode * cluster.nodes().size(), Math.min(MAX_SESSION_COUNT, descriptorLimit / 2));
    }

    /** Opens sessions on {@code sessionCount} mailboxes from {@code firstMailbox}, and returns the median round. */
    double measureCoresPerSession(int firstMailbox) throws IOException, InterruptedException {
        double[] windowCores = new double[2 * ROUND_COUNT + 1];
        for (int index = 0; index < windowCores.length; index++) {
            boolean hasSessions = index % 2 == 1;
            int openCount = hasSessions ? sessionCount : 0;
            try (IdleSessions idle = new IdleSessions(cluster, firstMailbox, openCount)) {
                windowCores[index] = measureUsedCores(hasSessions ? SESSIONS_DURATION : BASELINE_DURATION);
                run.requireThat(
                        idle.getFailureCount() == 0, "sessionCount=" + idle.getFailureCount() + " in IDLE failed");
            }
            System.out.printf(Locale.ROOT, "%d sessions in IDLE: %.4f cores%n", openCount, windowCores[index]);
        }
        double[] coresByRound = Arrays.stream(subtractBaselines(windowCores))
                .map(cores -> cores / sessionCount)
                .sorted()
                .toArray();
        double medianCores = Math.max(0, coresByRound[ROUND_COUNT / 2]);
        run.addFigure("cores_per_million_idle_sessions", 1e6 * medianCores);
        run.addFigure("min_cores_per_million_idle_sessions", 1e6 * coresByRound[0]);
        run.addFigure("max_cores_per_million_idle_sessions", 1e6 * coresByRound[ROUND_COUNT - 1]);
        return medianCores;
    }

    /** Returns each window of an odd index, less the mean of its neighbors. That cancels a steady drift. */
    static double[] subtractBaselines(double[] windowCores) {
        return IntStream.iterate(1, index -> index < windowCores.length, index -> index + 2)
                .mapToDouble(index -> windowCores[index] - (windowCores[index - 1] + windowCores[index + 1]) / 2)
                .toArray();
    }

    /** Omits the JIT compilers, whose work ends and does not grow with the number of sessions. */
    private double measureUsedCores(Duration duration) throws IOException, InterruptedException {
        Thread.sleep(SETTLING_DURATION);
        ProcFiles files = new ProcFiles(cluster.nodes());
        double startSeconds = files.sumCpuSeconds() - files.sumCompilerSeconds();
        Thread.sleep(duration);
        return (files.sumCpuSeconds() - files.sumCompilerSeconds() - startSeconds) / (double) duration.toSeconds();
    }
}
