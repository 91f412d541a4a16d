package io.stageflow.cluster.io;

import io.stageflow.control.ControlSettings;
import io.stageflow.control.load.IdleDetector;
import io.stageflow.control.load.LoadMonitor;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.scheduler.EventLoop;
import io.stageflow.core.scheduler.TaskExecutor;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.random.RandomGenerator;

/**
 * Everything nondeterministic that a node uses. Production and the simulation each implement it; all other runtime code
 * is the same in both.
 */
public interface NodeEnvironment {
    Duration DEFAULT_ERASURE_PERIOD = Duration.ofDays(30);

    int getNodeId();

    EventLoop getEventLoop();

    /** Returns the random source, for use on the event loop. */
    RandomGenerator getRandom();

    /** Returns the threads that all CPU-bound stages share: one per core. */
    TaskExecutor getWorkers();

    /**
     * Creates a pool for blocking calls, whose threads start on demand. With {@code maxThreadCount} 1, tasks of one
     * priority run and complete in submission order.
     */
    TaskExecutor createBlockingExecutor(String name, int maxThreadCount);

    /** Creates one thread for long tasks that compute and block. It has the priority of due deferred work. */
    default TaskExecutor createLowPriorityExecutor(String name) {
        return createBlockingExecutor(name, 1);
    }

    /** Returns the size of a blocking executor that reads from the disk. */
    default int getReadThreadCount() {
        return Math.min(4, 2 * getWorkers().getThreadCount());
    }

    Transport getTransport();

    Disk getDisk();

    KeyValueStore getKeyValueStore();

    /** Returns the bytes that all queues, buffers and caches of the node may hold together (I1). */
    long getMemoryBudgetBytes();

    Metrics getMetrics();

    LoadMonitor getLoadMonitor();

    /**
     * Whether the node is starved and its event loop is behind, so that all replaceable work must wait. Thread-safe.
     */
    default boolean mustYieldCpu() {
        return getLoadMonitor().isStarved()
                && getLoadMonitor().starvation.isLoopBehind(getEventLoop().getNanoTime());
    }

    /**
     * Whether the work that cannot be deferred uses so much CPU that the node is about to refuse requests. Thread-safe.
     */
    default boolean isCpuSaturated() {
        return getLoadMonitor().getLoad().cpuUtilization() > ControlSettings.MAX_CYCLE_UTILIZATION;
    }

    /** As {@link EventLoop#scheduleRepeatedly}, but an idle node runs {@code task} about once a second at most. */
    default void scheduleUnlessIdle(Duration interval, Runnable task) {
        long idleFactor = Math.max(1, IdleDetector.MAINTENANCE_INTERVAL.dividedBy(interval));
        AtomicLong runCount = new AtomicLong();
        getEventLoop().scheduleRepeatedly(interval, () -> {
            if (!getLoadMonitor().idleness.isIdle() || runCount.incrementAndGet() % idleFactor == 0) {
                task.run();
            }
        });
    }

    /** As {@link #scheduleUnlessIdle}, but a starved node also runs {@code task} only every tenth time. */
    default void scheduleMaintenance(Duration interval, Runnable task) {
        AtomicLong runCount = new AtomicLong();
        scheduleUnlessIdle(interval, () -> {
            if (runCount.incrementAndGet() % 10 == 0 || !getLoadMonitor().isStarved()) {
                task.run();
            }
        });
    }

    /** Returns the CPU time of the current thread, from an arbitrary origin. */
    default long getThreadCpuNanos() {
        return getEventLoop().getNanoTime();
    }

    default Compression getBodyCompression() {
        return Compression.DEFAULT;
    }

    default boolean isEnabled(Mechanism mechanism) {
        return true;
    }

    /** Stops the node at once, as a crash would, because an invariant is violated or its state cannot be trusted. */
    void halt(Throwable cause);

    /** Returns the time within which a released body leaves the disk. */
    Duration getErasurePeriod();
}
