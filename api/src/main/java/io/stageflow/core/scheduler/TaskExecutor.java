package io.stageflow.core.scheduler;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** Runs tasks off the event loop. Thread-safe. */
public interface TaskExecutor {
    /**
     * Runs {@code task} and completes the future on the event loop. Tasks of one priority start in submission order.
     * The caller bounds the number of its outstanding tasks.
     */
    <T> CompletableFuture<T> submit(Priority priority, Callable<T> task);

    int getThreadCount();
}
