package io.stageflow.core.scheduler;

import java.time.Duration;
import java.util.concurrent.Executor;

/** The single thread that owns a node's runtime state. Tasks never block. An exception from a task stops the node. */
public interface EventLoop extends Executor, Clock {
    /** Queues {@code task} behind the pending ones, also when called on the loop. Thread-safe. */
    @Override
    void execute(Runnable task);

    /** Runs {@code task} after {@code delayNanos}. Thread-safe. */
    Timer schedule(long delayNanos, Runnable task);

    /** Runs {@code task} every {@code interval}, measured from the end of its previous run, until the node stops. */
    default void scheduleRepeatedly(Duration interval, Runnable task) {
        schedule(interval.toNanos(), () -> {
            task.run();
            scheduleRepeatedly(interval, task);
        });
    }

    /** A scheduled task. */
    interface Timer {
        void cancel();
    }
}
