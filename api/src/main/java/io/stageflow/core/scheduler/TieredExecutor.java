package io.stageflow.core.scheduler;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/**
 * Runs {@link Priority#DEFERRED} and {@link Priority#REPAIR} tasks on threads of the lowest operating-system priority,
 * so that they take the CPU time that the event loop and accepted work leave. Threads that such a task starts inherit
 * the priority. {@link Priority#DUE} tasks have two threads per core at an intermediate priority, which together can
 * take about a third of a saturated core.
 */
public final class TieredExecutor implements TaskExecutor {
    private final ThreadPool foreground;
    private final ThreadPool due;
    private final ThreadPool background;

    public TieredExecutor(String name, int maxThreadCount, EventLoop eventLoop) {
        foreground = new ThreadPool(name, maxThreadCount, eventLoop);
        due = ThreadPool.createLowPriorityPool(name + "-due", 2 * maxThreadCount, eventLoop);
        background = ThreadPool.createLowestPriorityPool(name + "-low", maxThreadCount, eventLoop);
    }

    @Override
    public <T> CompletableFuture<T> submit(Priority priority, Callable<T> task) {
        ThreadPool pool = switch (priority) {
            case INTERACTIVE, ACCEPTED, CATCH_UP -> foreground;
            case DUE -> due;
            case DEFERRED, REPAIR -> background;
        };
        return pool.submit(priority, task);
    }

    @Override
    public int getThreadCount() {
        return foreground.getThreadCount();
    }
}
