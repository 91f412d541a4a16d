package io.stageflow.core.scheduler;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/** An event loop that the test thread drives, on a manual clock. Other threads may submit tasks. */
public final class ManualEventLoop implements EventLoop {
    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
    private final Map<Runnable, Long> deadlines = new ConcurrentHashMap<>();
    private final AtomicLong nanoTime = new AtomicLong();
    public long cycleNanos;
    public int suspensionCount;

    @Override
    public long getCycleNanos() {
        return cycleNanos;
    }

    @Override
    public void suspendCycles() {
        suspensionCount++;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        deadlines.put(task, nanoTime.get() + delayNanos);
        return () -> deadlines.remove(task);
    }

    @Override
    public long getNanoTime() {
        return nanoTime.get();
    }

    @Override
    public long getEpochMillis() {
        return nanoTime.get() / 1_000_000;
    }

    public void advanceTime(Duration duration) {
        long nowNanos = nanoTime.addAndGet(duration.toNanos());
        for (Runnable task : List.copyOf(deadlines.keySet())) {
            if (deadlines.get(task) <= nowNanos) {
                deadlines.remove(task);
                task.run();
            }
        }
    }

    public void runUntil(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Objects.requireNonNull(tasks.poll(60, TimeUnit.SECONDS), "no task arrived within 60 s")
                    .run();
        }
    }

    public void runPendingTasks() throws InterruptedException {
        runUntil(tasks::isEmpty);
    }
}
