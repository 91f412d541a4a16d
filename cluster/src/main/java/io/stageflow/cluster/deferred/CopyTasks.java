package io.stageflow.cluster.deferred;

import io.stageflow.cluster.io.Futures;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the blocking calls of a {@code ResultCopier}. Owned by the event loop. */
final class CopyTasks {
    static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

    private static final Logger LOGGER = LoggerFactory.getLogger(CopyTasks.class);
    private static final int MAX_THREAD_COUNT = 4;

    private final DeferredContext context;
    private final TaskExecutor transferExecutor;
    private final Map<Integer, TaskExecutor> preparationExecutors = new HashMap<>();
    private int preparationCount;

    CopyTasks(DeferredContext context) {
        this.context = context;
        this.transferExecutor =
                context.environment().createBlockingExecutor(context.vertex().name() + "-copy", MAX_THREAD_COUNT);
    }

    <T> CompletableFuture<T> submitTransfer(Callable<T> task) {
        return submitTask(transferExecutor, task);
    }

    /** Runs {@code task}, which may compute for minutes, on a thread of low priority. */
    <T> CompletableFuture<T> submitPreparation(Callable<T> task) {
        int threadCount =
                Math.min(MAX_THREAD_COUNT, context.environment().getWorkers().getThreadCount());
        return submitTask(
                preparationExecutors.computeIfAbsent(
                        Math.floorMod(preparationCount++, threadCount),
                        _ -> context.environment()
                                .createLowPriorityExecutor(context.vertex().name() + "-export")),
                task);
    }

    void closeLater(Closeable resource) {
        Futures.handleResult(
                context.environment(),
                submitTransfer(() -> {
                    resource.close();
                    return true;
                }),
                _ -> {},
                _ -> {});
    }

    /**
     * Completes when {@code future} does, or else in time for the caller's timeout. The caller then asks again, so that
     * it notices a lost reply or a paused node within seconds, however long the work takes.
     */
    CompletableFuture<Boolean> awaitBriefly(CompletableFuture<?> future) {
        CompletableFuture<Boolean> isDone = new CompletableFuture<>();
        var timer =
                context.environment().getEventLoop().schedule(CALL_TIMEOUT.toNanos() / 2, () -> isDone.complete(false));
        Futures.handleResult(
                context.environment(),
                future.whenComplete((_, _) -> timer.cancel()),
                _ -> isDone.complete(true),
                isDone::completeExceptionally);
        return isDone;
    }

    private <T> CompletableFuture<T> submitTask(TaskExecutor executor, Callable<T> task) {
        return executor.submit(Priority.REPAIR, () -> {
            try {
                return task.call();
            } catch (IOException | RuntimeException failure) {
                LOGGER.warn(
                        "A copy of results of stage={} failed: {}",
                        context.vertex().name(),
                        failure.toString());
                throw new IOException("the copy failed: " + failure, failure);
            }
        });
    }
}
