package io.stageflow.server.node;

import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.control.load.LoadMonitor;
import io.stageflow.control.load.NodeLoad;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures {@link NodeLoad#cpuUtilization}. One thread at a time may use it. */
final class CpuMeter {
    private static final Logger LOGGER = LoggerFactory.getLogger(CpuMeter.class);
    /** Set in bin/node.options. */
    private static final int DEFERRED_NICE_VALUE = 10;

    private record Sample(
            long timeNanos,
            Set<String> cpuNames,
            long idleTicks,
            long processTicks,
            Map<Integer, ThreadStatus> threads) {}

    private final Path processDirectory;
    private final CpuLimits limits;
    private @Nullable Sample lastSample;
    private double utilization;
    private double availableCores = Runtime.getRuntime().availableProcessors();
    private long failureCount;

    /** {@code rootDirectory} contains {@code proc} and {@code sys}. */
    CpuMeter(Path rootDirectory) {
        processDirectory = rootDirectory.resolve("proc/self");
        limits = new CpuLimits(rootDirectory);
    }

    /** Starts to report to the {@link LoadMonitor}. Called on the event loop. */
    void start(NodeEnvironment environment) {
        reportRepeatedly(environment, environment.createBlockingExecutor("cpu-meter", 1));
    }

    /** Returns the utilization since the previous call. */
    double measureUtilization(long nowNanos) throws IOException {
        ThreadStatus process = ThreadStatus.readStatus(processDirectory);
        Set<String> cpuNames = limits.readAllowedCpus();
        Sample sample =
                new Sample(nowNanos, cpuNames, limits.readIdleTicks(cpuNames), process.cpuTicks(), readThreads());
        Sample previous = lastSample;
        lastSample = sample;
        if (previous != null && previous.cpuNames().equals(cpuNames)) {
            // Time that other processes or the hypervisor took is neither used nor idle.
            double availableTicks = Math.min(
                    (double) (sample.processTicks()
                            - previous.processTicks()
                            + sample.idleTicks()
                            - previous.idleTicks()),
                    limits.readQuotaCores()
                            * ThreadStatus.TICKS_PER_SECOND
                            * (double) (nowNanos - previous.timeNanos())
                            / 1e9);
            availableCores =
                    availableTicks / ThreadStatus.TICKS_PER_SECOND * 1e9 / (double) (nowNanos - previous.timeNanos());
            utilization = Math.clamp((double) countTicks(previous, sample) / Math.max(1, availableTicks), 0, 1);
        }
        return utilization;
    }

    private void reportRepeatedly(NodeEnvironment environment, TaskExecutor executor) {
        var _ = executor.submit(Priority.INTERACTIVE, () -> measureUtilization(System.nanoTime()))
                .whenComplete((result, failure) -> {
                    if (failure != null && failureCount++ == 0) {
                        LOGGER.warn("The CPU utilization is unknown, so only delays move work: {}", failure.toString());
                    }
                    environment.getLoadMonitor().setCpuUtilization(failure == null ? result : 0);
                    environment.getLoadMonitor().recordAvailableCores(availableCores);
                    environment
                            .getEventLoop()
                            .schedule(LoadMonitor.CPU_SAMPLE_NANOS, () -> reportRepeatedly(environment, executor));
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
    private static long countTicks(Sample start, Sample end) {
        long tickCount = 0;
        for (Map.Entry<Integer, ThreadStatus> entry : end.threads().entrySet()) {
            ThreadStatus earlier = start.threads().get(entry.getKey());
            if (entry.getValue().niceValue() < DEFERRED_NICE_VALUE) {
                tickCount += entry.getValue().cpuTicks() - (earlier == null ? 0 : earlier.cpuTicks());
            }
        }
        return tickCount;
    }
}
