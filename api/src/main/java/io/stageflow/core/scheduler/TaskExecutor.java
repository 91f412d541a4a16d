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

    /**
     * While {@code isBoosted}, the threads precede ordinary ones, also in the middle of a task. A caller sets it while
     * urgent work waits for a task of low priority. It has no effect if the process may not raise priorities.
     */
    default void setBoosted(boolean isBoosted) {}
}
