package io.stageflow.bench.client;

import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.IntSupplier;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.locks.LockSupport;

/** How the event loops of the clients wait for replies. */
public enum ClientLoops {
    /** In {@code epoll_wait}. On loopback, the node that replies then pays for waking the loop and its CPU. */
    BLOCKING,
    /**
     * Never on a socket, so no reply wakes a thread. A timer separates empty polls, because a spinning loop would take
     * CPU time from whatever shares its CPU. See {@code journal/where-the-time-goes.md}.
     */
    POLLING;

    private static final long POLL_INTERVAL_NANOS = 200_000;

    public EventLoopGroup createGroup(String name, int loopCount) {
        return new MultiThreadIoEventLoopGroup(
                loopCount,
                new DefaultThreadFactory(name, true),
                EpollIoHandler.newFactory(
                        0, this == POLLING ? () -> ClientLoops::pollSockets : DefaultSelectStrategyFactory.INSTANCE));
    }

    private static int pollSockets(IntSupplier readyCountSupplier, boolean hasTasks) throws Exception {
        int readyCount = readyCountSupplier.get();
        if (readyCount == 0 && !hasTasks) {
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
        return readyCount;
    }
}
