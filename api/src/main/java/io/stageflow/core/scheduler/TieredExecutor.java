package io.stageflow.core.scheduler;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * Runs {@link Priority#DEFERRED} and {@link Priority#REPAIR} tasks on threads of the lowest operating-system priority,
 * so that they take the CPU time that the event loop and accepted work leave. Threads that such a task starts inherit
 * the priority.
 */
public final class TieredExecutor implements TaskExecutor {
    private final ThreadPool foreground;
    private final ThreadPool background;

    public TieredExecutor(String name, int maxThreadCount, EventLoop eventLoop) {
        foreground = new ThreadPool(name, maxThreadCount, eventLoop);
        background = ThreadPool.createLowPriorityPool(name + "-low", maxThreadCount, eventLoop);
    }

    @Override
    public <T> CompletableFuture<T> submit(Priority priority, Callable<T> task) {
        return (priority.compareTo(Priority.DEFERRED) < 0 ? foreground : background).submit(priority, task);
    }

    @Override
    public int getThreadCount() {
        return foreground.getThreadCount();
    }
}
