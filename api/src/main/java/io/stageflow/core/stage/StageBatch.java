package io.stageflow.core.stage;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.ServiceCrashException;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Clock;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Items that one thread processes in order. The event loop may recall the items that have not started. */
final class StageBatch<I, O> {
    /** A queued item and the callback for its result. */
    record Item<I, O>(I input, Body body, Consumer<StageResult<O>> callback) {
        long getMemoryBytes() {
            return Math.min(body.getSizeBytes(), Body.CHUNK_SIZE_BYTES);
        }
    }

    private final StatelessStage<I, O> stage;
    private final List<Item<I, O>> items;
    private final Queue<StageResult<O>> results = new ConcurrentLinkedQueue<>();
    private final AtomicInteger nextIndex = new AtomicInteger();
    private volatile @Nullable Thread thread;
    private volatile @Nullable MonitoredBody streamedBody;

    // Owned by the event loop.
    private int reportedCount;
    private int retainedCount;
    private int observedIndex;
    private int stalledCheckCount;
    private boolean hasSeenOutage;
    private boolean mayHaveCausedOutage;

    StageBatch(StatelessStage<I, O> stage, List<Item<I, O>> items) {
        this.stage = stage;
        this.items = items;
        this.retainedCount = items.size();
    }

    /** Runs on a worker thread and returns the service time in nanoseconds. */
    long processItems(Clock clock) {
        long startNanos = clock.getNanoTime();
        thread = Thread.currentThread();
        for (int index = nextIndex.getAndIncrement(); index < items.size(); index = nextIndex.getAndIncrement()) {
            results.add(processItem(items.get(index)));
        }
        thread = null;
        return clock.getNanoTime() - startNanos;
    }

    private StageResult<O> processItem(Item<I, O> item) {
        try {
            MonitoredBody monitoredBody =
                    item.body().getBytesIfInMemory() == null ? new MonitoredBody(item.body()) : null;
            streamedBody = monitoredBody;
            return new StageResult.Completed<>(
                    stage.processItem(item.input(), monitoredBody == null ? item.body() : monitoredBody));
        } catch (Throwable failure) {
            ApplicationFailures.rethrowIfFatal(failure);
            if (failure instanceof ServiceCrashException) {
                return new StageResult.Interrupted<>();
            }
            if (isTemporary(failure)) {
                return new StageResult.Unavailable<>();
            }
            // The exception's message may quote the body, which must stay out of logs.
            return new StageResult.Failed<>(failure.getClass().getName() + " at "
                    + Stream.of(failure.getStackTrace()).limit(3).toList());
        }
    }

    /** A stage that waits for a future, such as that of {@link Body#readRange}, gets the failure in a wrapper. */
    private static boolean isTemporary(Throwable failure) {
        Throwable cause = failure instanceof CompletionException || failure instanceof ExecutionException
                ? failure.getCause()
                : failure;
        return cause instanceof UnavailableException unavailable && !unavailable.isPermanent();
    }

    /** Whether an unreported result is {@link StageResult.Unavailable}. */
    boolean hasUnavailableResult() {
        for (StageResult<O> result : results) {
            if (result instanceof StageResult.Unavailable) {
                return true;
            }
        }
        return false;
    }

    /** Passes the results so far to their callbacks. */
    void reportResults() {
        while (reportedCount < retainedCount && !results.isEmpty()) {
            reportResult(results.remove());
        }
    }

    /** Records that the stage's service does not answer, which explains any failure of this batch. */
    void recordOutage(boolean isPossibleCause) {
        hasSeenOutage = true;
        mayHaveCausedOutage |= isPossibleCause;
    }

    private void reportResult(StageResult<O> result) {
        StageResult<O> reported = result;
        if (hasSeenOutage && !(result instanceof StageResult.Completed<O>)) {
            reported = mayHaveCausedOutage || result instanceof StageResult.Interrupted<O>
                    ? new StageResult.Interrupted<>()
                    : new StageResult.Unavailable<>();
            mayHaveCausedOutage = false;
        }
        items.get(reportedCount++).callback().accept(reported);
    }

    /** Returns the number of consecutive calls during which the same item was running without progress. */
    int countStalledChecks() {
        int index = nextIndex.get();
        MonitoredBody body = streamedBody;
        boolean hasProgress = (body != null && body.pollProgress()) || index != observedIndex;
        stalledCheckCount = thread != null && !hasProgress ? stalledCheckCount + 1 : 0;
        observedIndex = index;
        return stalledCheckCount;
    }

    /** Removes and returns the items that have not started. */
    List<Item<I, O>> recallItems() {
        retainedCount = Math.min(items.size(), nextIndex.getAndSet(items.size()));
        return items.subList(retainedCount, items.size());
    }

    int getItemCount() {
        return retainedCount;
    }

    boolean isReported() {
        return reportedCount == retainedCount;
    }

    long getRunningBodySizeBytes() {
        return items.get(reportedCount).body().getSizeBytes();
    }

    /** Fails the running item and interrupts its thread, which has left its pool. */
    void failRunningItem(String cause) {
        reportResult(new StageResult.Failed<>(cause));
        Thread runningThread = thread;
        if (runningThread != null) {
            runningThread.interrupt();
        }
    }
}
