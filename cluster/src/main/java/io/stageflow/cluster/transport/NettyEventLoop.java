package io.stageflow.cluster.transport;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategy;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.IntSupplier;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.ScheduledFuture;
import io.stageflow.core.scheduler.EventLoop;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's {@link EventLoop} on one Netty epoll thread, so that frames reach the runtime without a thread switch. */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
    private final SingleThreadEventLoop nettyLoop;
    private final Consumer<Throwable> defectHandler;
    private long pollIntervalNanos;
    private long lastPollNanos = System.nanoTime();
    private boolean hasPolled;
    private volatile @Nullable Thread sleepingThread;

    /** {@code defectHandler} receives every exception that a task throws, and must stop the node. */
    public NettyEventLoop(String threadName, Consumer<Throwable> defectHandler) {
        this.nettyLoop = (SingleThreadEventLoop) new MultiThreadIoEventLoopGroup(
                        1, new DefaultThreadFactory(threadName), EpollIoHandler.newFactory(0, () -> this::selectEvents))
                .next();
        this.defectHandler = defectHandler;
    }

    /** Returns the Netty event loop, for channels whose handlers run on this loop. */
    public io.netty.channel.EventLoop getNettyLoop() {
        return nettyLoop;
    }

    @Override
    public void execute(Runnable task) {
        nettyLoop.execute(() -> runTask(task));
        LockSupport.unpark(sleepingThread);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        ScheduledFuture<?> future = nettyLoop.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    @Override
    public void scheduleRepeatedly(Duration interval, Runnable task) {
        // Slightly shorter delays move every task to a multiple of its interval on the wall clock. An idle node then
        // wakes up once for all of them, and for the heartbeats of its partners.
        long intervalNanos = interval.toNanos();
        long phaseNanos = ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now()) % intervalNanos;
        schedule(intervalNanos - Math.min(phaseNanos, intervalNanos / 20), () -> {
            task.run();
            scheduleRepeatedly(interval, task);
        });
    }

    @Override
    public void setPollIntervalNanos(long intervalNanos) {
        pollIntervalNanos = intervalNanos;
    }

    /** A {@link SelectStrategy} that polls the sockets at most once per poll interval. The result 0 runs only tasks. */
    private int selectEvents(IntSupplier pollEvents, boolean hasTasks) throws Exception {
        long nowNanos = System.nanoTime();
        if (hasPolled) {
            lastPollNanos = nowNanos;
        }
        long remainingNanos = lastPollNanos + pollIntervalNanos - nowNanos;
        hasPolled = remainingNanos <= 0;
        if (hasPolled) {
            return hasTasks ? pollEvents.get() : SelectStrategy.SELECT;
        }
        sleepingThread = Thread.currentThread();
        if (!hasTasks && nettyLoop.pendingTasks() == 0) {
            LockSupport.parkNanos(remainingNanos);
        }
        sleepingThread = null;
        return 0;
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
