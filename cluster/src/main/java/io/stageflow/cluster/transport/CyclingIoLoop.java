package io.stageflow.cluster.transport;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.stageflow.control.batch.CyclePolicy;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * An epoll loop that starts at most one iteration per interval. Between iterations it is not in {@code epoll_wait}, so
 * a packet or a task from another thread wakes nothing and costs no system call.
 */
final class CyclingIoLoop extends SingleThreadIoEventLoop {
    private final LongSupplier intervalNanos;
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

    @Override
    protected int runIo() {
        long sleepNanos = policy.planCycle(System.nanoTime(), getIntervalNanos());
        if (sleepNanos > 0) {
            LockSupport.parkNanos(sleepNanos);
        }
        return super.runIo();
    }
}
