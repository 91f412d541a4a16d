package io.stageflow.cluster.transport;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.stageflow.control.batch.CyclePolicy;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * An epoll loop that starts at most one iteration per interval. Between iterations it is not in {@code epoll_wait}, so
 * a packet or a task from another thread wakes nothing and costs no system call.
 */
public final class CyclingIoLoop extends SingleThreadIoEventLoop {
    private final LongSupplier intervalNanos;
    private final CyclePolicy policy = new CyclePolicy(System.nanoTime());

    private CyclingIoLoop(
            IoEventLoopGroup parent, Executor executor, IoHandlerFactory handlerFactory, LongSupplier intervalNanos) {
        super(parent, executor, handlerFactory);
        this.intervalNanos = intervalNanos;
    }

    static CyclingIoLoop create(String threadName, LongSupplier intervalNanos) {
        return (CyclingIoLoop) createGroup(threadName, 1, intervalNanos).next();
    }

    /** Each loop calls {@code intervalNanos} before every iteration. With 0 it is an ordinary epoll loop. */
    public static EventLoopGroup createGroup(String threadName, int threadCount, LongSupplier intervalNanos) {
        return new MultiThreadIoEventLoopGroup(
                threadCount, new DefaultThreadFactory(threadName), EpollIoHandler.newFactory()) {
            @Override
            protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlerFactory, Object... arguments) {
                return new CyclingIoLoop(this, executor, handlerFactory, intervalNanos);
            }
        };
    }

    /** See {@link CyclePolicy#measureDelayNanos}. Called on the loop. */
    public long measureDelayNanos(long dueNanos) {
        return policy.measureDelayNanos(dueNanos, System.nanoTime());
    }

    void suspendCycles() {
        policy.suspendCycles(System.nanoTime());
    }

    @Override
    protected int runIo() {
        long sleepNanos = policy.planCycle(System.nanoTime(), intervalNanos.getAsLong());
        if (sleepNanos > 0) {
            LockSupport.parkNanos(sleepNanos);
        }
        return super.runIo();
    }
}
