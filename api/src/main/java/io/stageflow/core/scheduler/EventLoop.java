package io.stageflow.core.scheduler;

import java.time.Duration;
import java.util.concurrent.Executor;

/** The single thread that owns a node's runtime state. Tasks never block. An exception from a task stops the node. */
public interface EventLoop extends Executor, Clock {
    /** Queues {@code task} behind the pending ones, also when called on the loop. Thread-safe. */
    @Override
    void execute(Runnable task);

    /** Like {@link #execute}, for a task that a client waits for. A busy loop runs it before its next cycle. */
    default void executePromptly(Runnable task) {
        execute(task);
    }

    /** Runs {@code task} after {@code delayNanos}. Thread-safe. */
    Timer schedule(long delayNanos, Runnable task);

    /** Runs {@code task} every {@code interval}, measured from the end of its previous run, until the node stops. */
    default void scheduleRepeatedly(Duration interval, Runnable task) {
        schedule(interval.toNanos(), () -> {
            task.run();
            scheduleRepeatedly(interval, task);
        });
    }

    /**
     * Returns how late a timer for {@code dueNanos} is now, without the time for which a busy loop has slept between
     * two cycles. Called on the loop.
     */
    default long measureDelayNanos(long dueNanos) {
        return getNanoTime() - dueNanos;
    }

    /** Returns the interval between the cycles of a busy loop, or 0 while it handles every event at once. */
    default long getCycleNanos() {
        return 0;
    }

    /**
     * Makes a busy loop handle every event at once, for the length of one cycle. Called on the loop, when a queue has
     * more work than it can pass to its threads, which would otherwise idle until the next cycle.
     */
    default void suspendCycles() {}

    /** A scheduled task. */
    interface Timer {
        void cancel();
    }
}
