package io.stageflow.cluster.transport;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.stageflow.control.batch.CyclePolicy;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An epoll loop that starts at most one iteration per interval. Between iterations it is not in {@code epoll_wait}, so
 * a packet or a task from another thread wakes nothing and costs no system call. Only a task that a client waits for
 * wakes it, for a <b>pass</b>: it runs the queued tasks and flushes their frames, but polls no socket and runs no
 * timer.
 */
final class CyclingIoLoop extends SingleThreadIoEventLoop {
    /** Bounds the wake-ups of a node with many sessions. A command needs two passes. journal/imap-visits.md. */
    static final int MAX_PASSES_PER_CYCLE = 4;

    private final LongSupplier intervalNanos;
    private final AtomicBoolean isPassRequested = new AtomicBoolean();

    /** The loop's thread, while it sleeps and may run a pass. */
    private volatile @Nullable Thread sleepingThread;

    private final CyclePolicy policy = new CyclePolicy(System.nanoTime());

    /** Calls {@code intervalNanos} before every iteration. With 0 this is an ordinary epoll loop. */
    CyclingIoLoop(String threadName, LongSupplier intervalNanos) {
        super(null, new DefaultThreadFactory(threadName), EpollIoHandler.newFactory());
        this.intervalNanos = intervalNanos;
    }

    /** See {@link CyclePolicy#measureDelayNanos}. Called on the loop. */
    long measureDelayNanos(long dueNanos) {
        return policy.measureDelayNanos(dueNanos, System.nanoTime());
    }

    long getIntervalNanos() {
        return intervalNanos.getAsLong();
    }

    void suspendCycles() {
        policy.suspendCycles(System.nanoTime());
    }

    /** A virtual thread is a session, whose client waits for {@code task}. */
    @Override
    public void execute(Runnable task) {
        super.execute(task);
        if (Thread.currentThread().isVirtual()) {
            requestPass();
        }
    }

    /** Makes the loop run its queued tasks before its next cycle, unless it has no pass left. Thread-safe. */
    void requestPass() {
        if (!isPassRequested.getAndSet(true)) {
            LockSupport.unpark(sleepingThread);
        }
    }

    @Override
    protected int runIo() {
        long sleepNanos = policy.planCycle(System.nanoTime(), getIntervalNanos());
        if (sleepNanos > 0) {
            sleepUntil(System.nanoTime() + sleepNanos);
        }
        return super.runIo();
    }

    private void sleepUntil(long endNanos) {
        for (int passCount = 0; passCount < MAX_PASSES_PER_CYCLE && awaitPassRequest(endNanos); passCount++) {
            for (Runnable task; endNanos - System.nanoTime() > 0 && (task = pollTask()) != null; ) {
                safeExecute(task);
            }
            afterRunningAllTasks();
        }
        while (endNanos - System.nanoTime() > 0) {
            LockSupport.parkNanos(endNanos - System.nanoTime());
        }
    }

    /** Returns false at {@code endNanos}. */
    private boolean awaitPassRequest(long endNanos) {
        sleepingThread = Thread.currentThread();
        try {
            while (endNanos - System.nanoTime() > 0) {
                // The last cycle may have run the task that requested the pass.
                if (isPassRequested.getAndSet(false) && hasTasks()) {
                    return true;
                }
                LockSupport.parkNanos(endNanos - System.nanoTime());
            }
            return false;
        } finally {
            sleepingThread = null;
        }
    }
}
