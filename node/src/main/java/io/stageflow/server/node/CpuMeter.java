package io.stageflow.server.node;

import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.control.load.LoadMonitor;
import io.stageflow.control.load.NodeLoad;
import io.stageflow.control.load.StarvationDetector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures {@link NodeLoad#cpuUtilization} and the CPU that the process can get. It has a thread of its own, so that it
 * detects starvation, and lowers {@link ThreadPriorities}, while the event loop is behind.
 */
final class CpuMeter {
    private static final Logger LOGGER = LoggerFactory.getLogger(CpuMeter.class);
    /** Set in bin/node.options. */
    private static final int DEFERRED_NICE_VALUE = 10;

    /** The interval of the measurements while the event loop of a node that is not starved yet is late. */
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** A process that runs for a shorter time between its pauses seems to run for this long. */
    private static final Duration PROBE_SLEEP = Duration.ofMillis(10);

    private static final double MIN_STARVED_WAIT_SHARE = 0.5;

    private record Sample(long timeNanos, Set<String> cpuNames, long idleTicks, long processTicks) {}

    private final Path processDirectory;
    private final CpuLimits limits;
    private @Nullable Sample lastSample;
    private Map<Integer, ThreadStatus> lastThreads = Map.of();
    private double availableTickSum;
    private double processUtilization;
    private double quotaUtilization;
    private double utilization;
    private double availableCores = Runtime.getRuntime().availableProcessors();
    private volatile double coreLimit = Runtime.getRuntime().availableProcessors();
    private long failureCount;
    private int eventLoopThreadId;
    private long lastWaitNanos;
    private long lastWaitSampleNanos;

    /** {@code rootDirectory} contains {@code proc} and {@code sys}. */
    CpuMeter(Path rootDirectory) {
        processDirectory = rootDirectory.resolve("proc/self");
        limits = new CpuLimits(rootDirectory);
    }

    /** Starts to report to the {@link LoadMonitor}. Called on the event loop. */
    void start(NodeEnvironment environment) {
        eventLoopThreadId = ThreadStatus.readCurrentThreadId();
        ThreadPriorities priorities = new ThreadPriorities();
        Thread.ofPlatform().name("cpu-meter").daemon().start(() -> reportRepeatedly(environment, priorities));
    }

    /** Returns the cores that the quota and the affinity allow, whatever other processes use. Thread-safe. */
    double getCoreLimit() {
        return coreLimit;
    }

    /** Returns the utilization since the previous call. */
    double measureUtilization(long nowNanos) throws IOException {
        measureAvailableCores(nowNanos);
        Map<Integer, ThreadStatus> threads = readThreads();
        if (availableTickSum > 0 && !lastThreads.isEmpty()) {
            utilization = Math.clamp((double) countTicks(lastThreads, threads) / Math.max(1, availableTickSum), 0, 1);
        }
        lastThreads = threads;
        availableTickSum = 0;
        return utilization;
    }

    private void measureAvailableCores(long nowNanos) throws IOException {
        ThreadStatus process = ThreadStatus.readStatus(processDirectory);
        Set<String> cpuNames = limits.readAllowedCpus();
        Sample sample = new Sample(nowNanos, cpuNames, limits.readIdleTicks(cpuNames), process.cpuTicks());
        double quotaCores = limits.readQuotaCores();
        coreLimit = Math.min(quotaCores, cpuNames.size());
        Sample previous = lastSample;
        lastSample = sample;
        if (previous == null || !previous.cpuNames().equals(cpuNames)) {
            lastThreads = Map.of();
            return;
        }
        double elapsedTicks = ThreadStatus.TICKS_PER_SECOND * (double) (nowNanos - previous.timeNanos()) / 1e9;
        long usedTicks = sample.processTicks() - previous.processTicks();
        // Time that other processes or the hypervisor took is neither used nor idle. The counters round down.
        double quotaTicks = quotaCores * elapsedTicks;
        double availableTicks = Math.clamp(
                (double) (usedTicks + sample.idleTicks() - previous.idleTicks()),
                Math.min(0.5, quotaTicks),
                quotaTicks);
        quotaUtilization = (double) usedTicks / quotaTicks;
        availableTickSum += availableTicks;
        availableCores = availableTicks / elapsedTicks;
        processUtilization = (double) usedTicks / availableTicks;
    }

    private void reportRepeatedly(NodeEnvironment environment, ThreadPriorities priorities) {
        // Otherwise a saturated event loop would leave this thread a sixteenth of a starved node.
        NiceValues.raiseCurrentThread();
        StarvationDetector starvation = environment.getLoadMonitor().starvation;
        long nextSampleNanos = System.nanoTime();
        while (true) {
            long nowNanos = System.nanoTime();
            boolean isSampleDue = nowNanos - nextSampleNanos >= 0;
            nextSampleNanos = isSampleDue ? nowNanos + LoadMonitor.CPU_SAMPLE_NANOS : nextSampleNanos;
            try {
                measureCpu(environment, nowNanos, isSampleDue);
            } catch (IOException | RuntimeException failure) {
                if (failureCount++ == 0) {
                    LOGGER.warn("The CPU utilization is unknown, so only delays move work: {}", failure.toString());
                }
                starvation.recordCpu(0, 0);
                reportUtilization(environment, 0);
            }
            starvation.evaluate(nowNanos);
            boolean isStarved = starvation.isStarved();
            boolean hasChanged = isStarved != priorities.areLowered();
            if (hasChanged || isSampleDue) {
                priorities.updatePriorities(isStarved);
            }
            if (isSampleDue && !isStarved) {
                NiceValues.raiseNewThreads(lastThreads);
                NiceValues.updateCompilerThreads(
                        lastThreads, environment.getLoadMonitor().measureColdness() > 0);
                priorities.updateBatchThreads(lastThreads);
            }
            if (hasChanged) {
                LOGGER.warn(
                        "This node {} clients; it gets availableCores={}",
                        isStarved ? "refuses" : "again serves",
                        (float) starvation.getAvailableCores());
            }
            long wakeUpNanos = isStarved ? nextSampleNanos : System.nanoTime() + POLL_INTERVAL.toNanos();
            boolean mayBePaused = isStarved ? starvation.isMostlyPaused() : starvation.isLoopLate(nowNanos);
            starvation.recordRunShare(mayBePaused ? measureRunShare() : 1);
            LockSupport.parkNanos(wakeUpNanos - System.nanoTime());
        }
    }

    /**
     * Sleeps for at least {@code POLL_INTERVAL}, and returns the share of that time in which the process was not
     * paused, as by a signal, a freezer or the garbage collector. Waiting for a CPU is no pause.
     */
    double measureRunShare() {
        try {
            int threadId = ThreadStatus.readCurrentThreadId();
            long runNanos = -limits.readWaitNanos(threadId);
            long startNanos = System.nanoTime();
            do {
                LockSupport.parkNanos(PROBE_SLEEP.toNanos());
                runNanos += PROBE_SLEEP.toNanos();
            } while (System.nanoTime() - startNanos < POLL_INTERVAL.toNanos());
            long elapsedNanos = System.nanoTime() - startNanos;
            return Math.clamp((double) (runNanos + limits.readWaitNanos(threadId)) / (double) elapsedNanos, 0, 1);
        } catch (IOException | UncheckedIOException _) {
            return 1; // measureCpu reports the same failure.
        }
    }

    /** Reads no more than it must, because each thread's file takes a starved node a millisecond. */
    private void measureCpu(NodeEnvironment environment, long nowNanos, boolean isSampleDue) throws IOException {
        StarvationDetector starvation = environment.getLoadMonitor().starvation;
        boolean isSuspect = !starvation.isStarved() && starvation.isLoopLate(nowNanos);
        if (isSuspect) {
            starvation.recordQuota(nowNanos, limits.readQuotaCores());
            if (starvation.isStarved()) {
                return;
            }
        }
        starvation.setWaitingForCpu(isSuspect && measureWaitShare(nowNanos) > MIN_STARVED_WAIT_SHARE);
        if (isSampleDue
                && !starvation.isStarved()
                && !environment.getLoadMonitor().idleness.isIdle()) {
            boolean hasEarlierThreads = !lastThreads.isEmpty();
            double threadUtilization = measureUtilization(nowNanos);
            reportUtilization(environment, hasEarlierThreads ? threadUtilization : Math.min(1, processUtilization));
        } else if (isSampleDue) {
            measureAvailableCores(nowNanos);
            lastThreads = Map.of();
            reportUtilization(environment, Math.min(1, processUtilization));
        } else if (isSuspect) {
            measureAvailableCores(nowNanos);
        } else {
            return;
        }
        starvation.recordCpu(availableCores, quotaUtilization);
    }

    /** Returns the share of the time since the previous call in which the event loop waited for a CPU. */
    private double measureWaitShare(long nowNanos) throws IOException {
        long waitNanos = limits.readWaitNanos(eventLoopThreadId);
        double share = (double) (waitNanos - lastWaitNanos) / (double) (nowNanos - lastWaitSampleNanos);
        lastWaitNanos = waitNanos;
        lastWaitSampleNanos = nowNanos;
        return share;
    }

    private void reportUtilization(NodeEnvironment environment, double result) {
        double cores = availableCores;
        double totalUtilization = Math.min(1, processUtilization);
        environment.getEventLoop().execute(() -> {
            environment.getLoadMonitor().recordCpuUtilization(result, totalUtilization);
            environment.getLoadMonitor().recordAvailableCores(cores);
        });
    }

    private Map<Integer, ThreadStatus> readThreads() {
        Map<Integer, ThreadStatus> threads = new HashMap<>();
        for (int threadId : ThreadStatus.listThreadIds(processDirectory)) {
            ThreadStatus.findStatus(processDirectory, threadId).ifPresent(status -> threads.put(threadId, status));
        }
        return threads;
    }

    /** Returns the CPU time between two samples of the threads that run no deferred work. */
    private static long countTicks(Map<Integer, ThreadStatus> start, Map<Integer, ThreadStatus> end) {
        long tickCount = 0;
        for (Map.Entry<Integer, ThreadStatus> entry : end.entrySet()) {
            ThreadStatus earlier = start.get(entry.getKey());
            if (entry.getValue().niceValue() < DEFERRED_NICE_VALUE) {
                tickCount += entry.getValue().cpuTicks() - (earlier == null ? 0 : earlier.cpuTicks());
            }
        }
        return tickCount;
    }
}
