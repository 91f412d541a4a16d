package io.stageflow.simulation;

import io.stageflow.control.load.LoadMonitor;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.PriorityTaskQueue;
import io.stageflow.core.scheduler.TaskExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Workers that compete with the event loop for a machine's cores, with the two thread priorities of production. A task
 * runs at once, but completes only when its thread has received the CPU time that it consumed.
 */
final class SharedCores implements TaskExecutor {
    private static final long MIN_SLICE_NANOS = 20_000;
    private static final long MAX_SLICE_NANOS = 500_000;

    /** The scheduler weight of a thread of low priority, relative to the others. */
    private static final double LOW_PRIORITY_WEIGHT = 0.1;

    private static final class Job {
        final Runnable completion;
        double remainingNanos;

        Job(Runnable completion, long cpuNanos) {
            this.completion = completion;
            this.remainingNanos = (double) cpuNanos;
        }
    }

    /** The threads of one priority. A waiting task returns the action that completes its future. */
    private record Tier(double weight, PriorityTaskQueue<Supplier<Runnable>> waitingTasks, List<Job> jobs) {}

    private final Simulation simulation;
    private final SimulatedProcess process;
    private final int coreCount;
    private final Tier foreground = new Tier(1, new PriorityTaskQueue<>(), new ArrayList<>());
    private final Tier background = new Tier(LOW_PRIORITY_WEIGHT, new PriorityTaskQueue<>(), new ArrayList<>());
    private final List<Tier> tiers = List.of(foreground, background);

    /** CPU time that the event loop has consumed, and that no slice has been charged for. */
    private double eventLoopNanos;

    private boolean isRunning;
    private long sampleStartNanos;
    /** The CPU time of the event loop and of the foreground tier since {@link #sampleStartNanos}. */
    private double sampleCpuNanos;

    private double sampleBackgroundNanos;

    SharedCores(Simulation simulation, SimulatedProcess process, int coreCount) {
        this.simulation = simulation;
        this.process = process;
        this.coreCount = coreCount;
        this.sampleStartNanos = simulation.getNanoTime();
    }

    @Override
    public <T> CompletableFuture<T> submit(Priority priority, Callable<T> task) {
        CompletableFuture<T> future = new CompletableFuture<>();
        (priority.compareTo(Priority.DEFERRED) < 0 ? foreground : background)
                .waitingTasks()
                .add(priority, () -> {
                    try {
                        T result = task.call();
                        return () -> future.complete(result);
                    } catch (Exception | Error failure) {
                        return () -> future.completeExceptionally(failure);
                    }
                });
        if (!isRunning) {
            isRunning = true;
            eventLoopNanos = 0;
            simulation.scheduleAt(simulation.getNanoTime(), this::startSlice);
        }
        return future;
    }

    @Override
    public int getThreadCount() {
        return coreCount;
    }

    /** Returns the time in which the event loop gets {@code cpuNanos} of CPU time. */
    long chargeEventLoop(long cpuNanos) {
        eventLoopNanos += (double) cpuNanos;
        sampleCpuNanos += (double) cpuNanos;
        reportUtilizationIfDue();
        return (long) ((double) cpuNanos / getEventLoopShare());
    }

    private void reportUtilizationIfDue() {
        long elapsedNanos = simulation.getNanoTime() - sampleStartNanos;
        if (elapsedNanos >= LoadMonitor.CPU_SAMPLE_NANOS) {
            double availableNanos = coreCount * (double) elapsedNanos;
            process.getLoadMonitor()
                    .recordCpuUtilization(
                            Math.min(1, sampleCpuNanos / availableNanos),
                            Math.min(1, (sampleCpuNanos + sampleBackgroundNanos) / availableNanos));
            sampleStartNanos += elapsedNanos;
            sampleCpuNanos = 0;
            sampleBackgroundNanos = 0;
        }
    }

    private double getEventLoopShare() {
        return Math.min(1, coreCount / (1 + sumWeights()));
    }

    private double sumWeights() {
        return foreground.jobs().size()
                + background.weight() * background.jobs().size();
    }

    private void startSlice() {
        long nowNanos = simulation.getNanoTime();
        double shortestNanos = MAX_SLICE_NANOS;
        for (Tier tier : tiers) {
            while (process.isAlive()
                    && tier.jobs().size() < coreCount
                    && tier.waitingTasks().size() > 0) {
                Runnable completion =
                        Objects.requireNonNull(tier.waitingTasks().poll()).get();
                tier.jobs().add(new Job(completion, simulation.getNanoTime() - nowNanos));
                simulation.consumeTime(nowNanos - simulation.getNanoTime());
            }
            for (Job job : tier.jobs()) {
                shortestNanos = Math.min(shortestNanos, job.remainingNanos);
            }
        }
        isRunning = sumWeights() > 0;
        if (isRunning) {
            long sliceNanos = Math.max(MIN_SLICE_NANOS, (long) shortestNanos);
            simulation.scheduleAt(nowNanos + sliceNanos, () -> endSlice((double) sliceNanos));
        }
    }

    private void endSlice(double sliceNanos) {
        double chargedNanos = Math.min(eventLoopNanos, sliceNanos * getEventLoopShare());
        eventLoopNanos -= chargedNanos;
        double nanosPerWeight = (coreCount * sliceNanos - chargedNanos) / sumWeights();
        for (Tier tier : tiers) {
            for (Job job : tier.jobs()) {
                double cpuNanos = Math.min(sliceNanos, tier.weight() * nanosPerWeight);
                job.remainingNanos -= cpuNanos;
                if (tier.weight() > LOW_PRIORITY_WEIGHT) {
                    sampleCpuNanos += cpuNanos;
                } else {
                    sampleBackgroundNanos += cpuNanos;
                }
                if (job.remainingNanos < 1) {
                    process.execute(job.completion);
                }
            }
            tier.jobs().removeIf(job -> job.remainingNanos < 1);
        }
        startSlice();
    }
}
