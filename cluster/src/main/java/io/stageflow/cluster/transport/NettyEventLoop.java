package io.stageflow.cluster.transport;

import io.netty.util.concurrent.ScheduledFuture;
import io.stageflow.core.scheduler.EventLoop;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** A node's {@link EventLoop} on one Netty epoll thread, so that frames reach the runtime without a thread switch. */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
    private final CyclingIoLoop nettyLoop;
    private final Consumer<Throwable> defectHandler;
    private final Map<Duration, List<Runnable>> repeatedTasksByInterval = new HashMap<>();

    /** Creates a loop that handles every event at once. */
    public NettyEventLoop(String threadName, Consumer<Throwable> defectHandler) {
        this(threadName, () -> 0, defectHandler);
    }

    /** {@code defectHandler} receives every exception that a task throws, and must stop the node. */
    public NettyEventLoop(String threadName, LongSupplier cycleNanos, Consumer<Throwable> defectHandler) {
        this.nettyLoop = new CyclingIoLoop(threadName, cycleNanos);
        this.defectHandler = defectHandler;
    }

    /** Returns the Netty event loop, for channels whose handlers run on this loop. */
    public io.netty.channel.EventLoop getNettyLoop() {
        return nettyLoop;
    }

    @Override
    public void execute(Runnable task) {
        nettyLoop.execute(() -> runTask(task));
    }

    @Override
    public void executePromptly(Runnable task) {
        execute(task);
        nettyLoop.requestPass();
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        ScheduledFuture<?> future = nettyLoop.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    /** The tasks of one interval share a timer, so the first run can be early. */
    @Override
    public void scheduleRepeatedly(Duration interval, Runnable task) {
        runOnLoop(() -> repeatedTasksByInterval
                .computeIfAbsent(interval, _ -> {
                    List<Runnable> tasks = new CopyOnWriteArrayList<>();
                    scheduleTasks(interval.toNanos(), tasks);
                    return tasks;
                })
                .add(task));
    }

    private void scheduleTasks(long intervalNanos, List<Runnable> tasks) {
        // Slightly shorter delays move every task to a multiple of its interval on the wall clock. An idle node then
        // wakes up once for all of them, and for the heartbeats of its partners.
        long phaseNanos = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()) % intervalNanos;
        schedule(intervalNanos - Math.min(phaseNanos, intervalNanos / 20), () -> {
            tasks.forEach(Runnable::run);
            scheduleTasks(intervalNanos, tasks);
        });
    }

    @Override
    public long measureDelayNanos(long dueNanos) {
        return nettyLoop.measureDelayNanos(dueNanos);
    }

    @Override
    public long getCycleNanos() {
        return nettyLoop.getIntervalNanos();
    }

    @Override
    public void suspendCycles() {
        nettyLoop.suspendCycles();
    }

    @Override
    public long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    public long getEpochMillis() {
        return System.currentTimeMillis();
    }

    /** Closes the loop's channels and waits for its thread to end. Must be called from another thread. */
    @Override
    public void close() {
        nettyLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    /** Runs {@code task} after the I/O events and tasks of the current iteration. */
    void executeAfterIteration(Runnable task) {
        nettyLoop.executeAfterEventLoopIteration(() -> runTask(task));
    }

    /** Runs {@code task} now if this is the loop's thread, and queues it otherwise. */
    void runOnLoop(Runnable task) {
        if (nettyLoop.inEventLoop()) {
            runTask(task);
        } else {
            execute(task);
        }
    }

    /** Runs {@code task} now. Netty itself would only log an exception. */
    void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error defect) {
            reportDefect(defect);
        }
    }

    void reportDefect(Throwable defect) {
        if (!nettyLoop.isShuttingDown()) {
            defectHandler.accept(defect);
        }
    }
}
