package io.stageflow.core.stage;

import io.stageflow.control.batch.BatchController;
import io.stageflow.control.batch.ConcurrencyController;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.scheduler.EventLoop;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import io.stageflow.core.stage.StageBatch.Item;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a stateless stage on one node, behind a queue that is bounded by count and bytes. Owned by the event loop.
 *
 * <p>An item that runs for a whole {@link #WATCHDOG_INTERVAL} is isolated: the rest of its batch returns to the queue
 * and its thread leaves the pool. It fails if it is still running at its timeout. Time is counted in watchdog runs, so
 * a pause of the process does not expire anything. An item that ran while the stage was unavailable does not fail.
 */
public final class StageRunner<I, O> {
    /** The thread limit of the executor for blocking calls. */
    public static final int MAX_BLOCKING_THREAD_COUNT = 1024;

    static final int MAX_ITEM_COUNT = 8192;

    private static final Logger LOGGER = LoggerFactory.getLogger(StageRunner.class);
    private static final Duration WATCHDOG_INTERVAL = Duration.ofMillis(500);
    private static final int TIMEOUT_CHECK_COUNT = 20;
    private static final int BODY_BYTES_PER_EXTRA_CHECK = 1 << 20;
    private static final int MAX_ISOLATED_COUNT = 32;
    /** Shared workers queue further batches, so they do not idle while a completion waits for the event loop. */
    private static final int BATCHES_PER_WORKER = 4;
    /** A cycling loop also hands over the work of this many cycles, so that a burst does not suspend them. */
    private static final int HANDED_OVER_CYCLE_COUNT = 4;

    /** The executors of a stage: {@code workers} for CPU-bound calls, and {@code blocking} for calls that wait. */
    public record Executors(
            EventLoop eventLoop, TaskExecutor workers, TaskExecutor blocking, Consumer<Throwable> defectHandler) {}

    private final String name;
    private final StatelessStage<I, O> stage;
    private final Executors executors;
    private final long capacityBytes;
    private final Lane inMemoryLane;

    /** Bodies that are read from the log block their thread, and would delay small items. */
    private final Lane streamingLane;

    private final List<StageBatch<I, O>> isolatedBatches = new ArrayList<>();

    /** The running and the isolated batches, in the order of their start. */
    private final Set<StageBatch<I, O>> startedBatches = new LinkedHashSet<>();

    private boolean wasStageAvailable = true;
    private long queuedBytes;
    private long processedCount;

    public StageRunner(
            String name, StatelessStage<I, O> stage, Executors executors, long capacityBytes, Metrics metrics) {
        this.name = name;
        this.stage = stage;
        this.executors = executors;
        this.capacityBytes = capacityBytes;
        int coreCount = executors.workers().getThreadCount();
        inMemoryLane = stage.isBlocking()
                ? new Lane(
                        executors.blocking(),
                        new ConcurrencyController(1, executors.blocking().getThreadCount()))
                : new Lane(executors.workers(), new ConcurrencyController(coreCount, coreCount));
        streamingLane = new Lane(executors.blocking(), new ConcurrencyController(coreCount + 1, coreCount + 1));
        executors.eventLoop().scheduleRepeatedly(WATCHDOG_INTERVAL, this::checkProgress);
        metrics.registerCounter(
                "stage_processed_items",
                "Items that the stage processed on this node",
                () -> (double) processedCount,
                "stage",
                name);
        metrics.registerGauge("stage_queued_items", "Items in the stage's queue", this::getQueuedCount, "stage", name);
        metrics.registerGauge(
                "stage_queue_delay_seconds",
                "Expected wait of a new item",
                () -> getExpectedWaitNanos() / 1e9,
                "stage",
                name);
        metrics.registerGauge(
                "stage_service_seconds", "Service time per item", () -> getServiceNanosPerItem() / 1e9, "stage", name);
        metrics.registerGauge(
                "stage_concurrency_limit",
                "Batches that may run at once",
                inMemoryLane.concurrency::getLimit,
                "stage",
                name);
    }

    /** Queues an item. {@code callback} runs in a later event loop task. */
    public void submitItem(I input, Body body, Consumer<StageResult<O>> callback) {
        if (getRemainingCapacity() == 0) {
            executors.eventLoop().execute(() -> callback.accept(new StageResult.Unavailable<>()));
            return;
        }
        Item<I, O> item = new Item<>(input, body, callback);
        Lane lane = body.getBytesIfInMemory() == null ? streamingLane : inMemoryLane;
        lane.queue.add(item);
        queuedBytes += item.getMemoryBytes();
        lane.scheduleDispatch();
    }

    /** Returns the number of further items that the queue takes while it is below its byte bound. */
    public int getRemainingCapacity() {
        return queuedBytes >= capacityBytes || !stage.isAvailable()
                ? 0
                : Math.max(0, MAX_ITEM_COUNT - getQueuedCount());
    }

    public double getServiceNanosPerItem() {
        return inMemoryLane.batching.getServiceNanosPerItem();
    }

    /** Returns the interval between completions at the full concurrency limit. */
    public double getDrainNanosPerItem() {
        return getServiceNanosPerItem() / inMemoryLane.concurrency.getLimit();
    }

    public double getExpectedWaitNanos() {
        return inMemoryLane.getWaitingCount() * getDrainNanosPerItem();
    }

    private int getQueuedCount() {
        return inMemoryLane.getWaitingCount() + streamingLane.getWaitingCount();
    }

    /** A service that an item blocks has answered the earlier items, so only the oldest one is a possible cause. */
    private void checkAvailability() {
        boolean isAvailable = stage.isAvailable();
        if (!isAvailable) {
            boolean isPossibleCause = wasStageAvailable;
            for (StageBatch<I, O> batch : startedBatches) {
                batch.recordOutage(isPossibleCause);
                isPossibleCause = false;
            }
        }
        wasStageAvailable = isAvailable;
    }

    private void checkProgress() {
        checkAvailability();
        inMemoryLane.isolateStalledBatches();
        streamingLane.isolateStalledBatches();
        for (StageBatch<I, O> batch : isolatedBatches) {
            batch.reportResults();
            if (!batch.isReported()
                    && batch.countStalledChecks()
                            > stage.getTimeout().dividedBy(WATCHDOG_INTERVAL)
                                    + batch.getRunningBodySizeBytes() / BODY_BYTES_PER_EXTRA_CHECK) {
                LOGGER.warn("An item of bodySizeBytes={} hung in stage={}", batch.getRunningBodySizeBytes(), name);
                batch.failRunningItem("timeout");
            }
        }
        isolatedBatches.removeIf(batch -> batch.isReported() && startedBatches.remove(batch));
    }

    /** A queue with its controllers and executor. */
    private final class Lane {
        private final TaskExecutor executor;
        private final ConcurrencyController concurrency;
        private final BatchController batching = new BatchController();
        private final ArrayDeque<Item<I, O>> queue = new ArrayDeque<>();
        private final Map<StageBatch<I, O>, CompletableFuture<Long>> runningBatches = new LinkedHashMap<>();
        private boolean isDispatchScheduled;
        /** The items of the batches that only a cycling loop hands over. They still wait. */
        private int earlyItemCount;

        Lane(TaskExecutor executor, ConcurrencyController concurrency) {
            this.executor = executor;
            this.concurrency = concurrency;
        }

        int getWaitingCount() {
            return queue.size() + earlyItemCount;
        }

        /** Dispatches after the current task, so that the items that it submits share a batch. */
        void scheduleDispatch() {
            if (!isDispatchScheduled) {
                isDispatchScheduled = true;
                executors.eventLoop().execute(() -> {
                    isDispatchScheduled = false;
                    dispatchBatches();
                });
            }
        }

        private void dispatchBatches() {
            boolean isShared = executor.equals(executors.workers());
            int slotCount = concurrency.getLimit() * (isShared ? BATCHES_PER_WORKER : 1);
            long earlyNanos =
                    isShared ? HANDED_OVER_CYCLE_COUNT * executors.eventLoop().getCycleNanos() : 0;
            double maxBatchCount =
                    slotCount + (double) (concurrency.getLimit() * earlyNanos) / BatchController.TIME_SLICE_NANOS;
            while (!queue.isEmpty() && runningBatches.size() < maxBatchCount) {
                int batchSize = batching.selectBatchSize(
                        queue.size(), Math.max(1, concurrency.getLimit() - runningBatches.size()));
                List<Item<I, O>> items = new ArrayList<>(batchSize);
                while (items.size() < batchSize) {
                    items.add(queue.remove());
                    queuedBytes -= items.getLast().getMemoryBytes();
                }
                startBatch(new StageBatch<>(stage, items), batchSize);
            }
            earlyItemCount = 0;
            int batchIndex = 0;
            for (StageBatch<I, O> batch : runningBatches.keySet()) {
                if (batchIndex++ >= slotCount) {
                    earlyItemCount += batch.getItemCount();
                }
            }
            if (!queue.isEmpty()) {
                executors.eventLoop().suspendCycles();
            }
        }

        private void startBatch(StageBatch<I, O> batch, int batchSize) {
            CompletableFuture<Long> future =
                    executor.submit(Priority.ACCEPTED, () -> batch.processItems(executors.eventLoop()));
            runningBatches.put(batch, future);
            startedBatches.add(batch);
            int startConcurrency = runningBatches.size();
            future.thenAccept(serviceNanos -> {
                        runningBatches.remove(batch);
                        startedBatches.remove(batch);
                        processedCount += batchSize;
                        // A call that an unavailable service refuses at once would pass for a fast one.
                        if (!batch.hasUnavailableResult()) {
                            batching.recordBatch(batchSize, serviceNanos);
                            concurrency.recordCompletion(serviceNanos / batchSize, startConcurrency, !queue.isEmpty());
                        }
                        dispatchBatches();
                        batch.reportResults();
                    })
                    .whenComplete((_, failure) -> {
                        if (failure != null && !future.isCancelled()) {
                            executors.defectHandler().accept(failure);
                        }
                    });
        }

        void isolateStalledBatches() {
            // Waiting is normal on the blocking executor, where a batch is one item and holds no shared thread.
            int maxCheckCount = executor.equals(executors.workers()) ? 1 : TIMEOUT_CHECK_COUNT / 2;
            for (StageBatch<I, O> batch : List.copyOf(runningBatches.keySet())) {
                if (batch.countStalledChecks()
                        >= (isolatedBatches.size() < MAX_ISOLATED_COUNT ? maxCheckCount : TIMEOUT_CHECK_COUNT)) {
                    Objects.requireNonNull(runningBatches.remove(batch)).cancel(false);
                    for (Item<I, O> item : batch.recallItems().reversed()) {
                        queue.addFirst(item);
                        queuedBytes += item.getMemoryBytes();
                    }
                    isolatedBatches.add(batch);
                }
            }
            dispatchBatches();
        }
    }
}
