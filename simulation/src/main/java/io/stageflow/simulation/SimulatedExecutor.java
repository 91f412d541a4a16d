package io.stageflow.simulation;

import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.PriorityTaskQueue;
import io.stageflow.core.scheduler.TaskExecutor;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** A thread pool in virtual time. A task runs atomically, and occupies its thread for the time that it consumes. */
final class SimulatedExecutor implements TaskExecutor {
    private final Simulation simulation;
    private final SimulatedProcess process;
    private final int threadCount;
    private final LongSupplier startDelayNanos;
    private final BooleanSupplier isSuspended;
    private final PriorityTaskQueue<Runnable> tasks = new PriorityTaskQueue<>();
    private int activeThreadCount;

    /** Active threads that have not taken their task yet. */
    private int startingThreadCount;

    SimulatedExecutor(
            Simulation simulation,
            SimulatedProcess process,
            int threadCount,
            LongSupplier startDelayNanos,
            BooleanSupplier isSuspended) {
        this.simulation = simulation;
        this.process = process;
        this.threadCount = threadCount;
        this.startDelayNanos = startDelayNanos;
        this.isSuspended = isSuspended;
    }

    @Override
    public <T> CompletableFuture<T> submit(Priority priority, Callable<T> task) {
        CompletableFuture<T> future = new CompletableFuture<>();
        long submitNanos = simulation.getNanoTime();
        tasks.add(priority, () -> {
            simulation.consumeTime(Math.max(0, submitNanos - simulation.getNanoTime()));
            try {
                T result = task.call();
                process.execute(() -> future.complete(result));
            } catch (Exception | Error failure) {
                process.execute(() -> future.completeExceptionally(failure));
            }
        });
        startThreads();
        return future;
    }

    @Override
    public int getThreadCount() {
        return threadCount;
    }

    void startThreads() {
        while (canRun() && activeThreadCount < threadCount && startingThreadCount < tasks.size()) {
            activeThreadCount++;
            startingThreadCount++;
            simulation.scheduleAt(simulation.getNanoTime() + startDelayNanos.getAsLong(), this::runNextTask);
        }
    }

    private void runNextTask() {
        startingThreadCount--;
        if (canRun()) {
            SimulatedProcess.consumeCpu(process, SimulatedProcess.TASK_CPU_NANOS);
            Objects.requireNonNull(tasks.poll()).run();
        }
        simulation.scheduleAt(simulation.getNanoTime(), () -> {
            activeThreadCount--;
            startThreads();
        });
    }

    private boolean canRun() {
        return process.isAlive() && !isSuspended.getAsBoolean();
    }
}
