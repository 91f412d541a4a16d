package io.stageflow.core.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.scheduler.ManualEventLoop;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

/** A {@link StageRunner} on a virtual clock, in front of a model of a scanner whose thread count drops under load. */
class ServiceCapacityLossTest {
    private static final long TICK_MILLIS = 100;
    private static final long SCAN_MILLIS = 500;
    private static final long SCAN_TIMEOUT_MILLIS = 10_000;
    private static final long PING_TIMEOUT_MILLIS = 3000;
    private static final long PING_INTERVAL_MILLIS = 1000;
    private static final long MAX_P99_MILLIS = 30_000;
    private static final int FINAL_THREAD_COUNT = 3;

    /** The admission window. {@link #FINAL_THREAD_COUNT} threads scan this many items in 20 s. */
    private static final int MAX_PENDING_COUNT = 120;

    private record BlockedCall(long endMillis, Semaphore resumePermit) {}

    private final ManualEventLoop eventLoop = new ManualEventLoop();
    private final SteppedExecutor executor = new SteppedExecutor();
    private final ScanStage stage = new ScanStage();
    private final Queue<Long> unsubmittedAcceptanceMillis = new ArrayDeque<>();
    private final List<Long> latenciesMillis = new ArrayList<>();
    private final StageRunner<Long, Long> runner = new StageRunner<>(
            "scan",
            stage,
            new StageRunner.Executors(
                    eventLoop,
                    new SteppedExecutor(),
                    executor,
                    defect -> eventLoop.execute(() -> {
                        throw new AssertionError(defect);
                    })),
            1 << 20,
            new Metrics());
    private int pendingCount;

    @Test
    void boundsLatencyAfterTheScannerLosesCapacity() throws InterruptedException {
        assertP99Latency(20);
    }

    @Test
    void boundsLatencyIfTheCapacityIsLowFromTheStart() throws InterruptedException {
        assertP99Latency(FINAL_THREAD_COUNT);
    }

    private void assertP99Latency(int initialThreadCount) throws InterruptedException {
        stage.setThreadCount(initialThreadCount);
        offerLoad(3, Duration.ofSeconds(10));
        stage.setThreadCount(FINAL_THREAD_COUNT);
        offerLoad(3, Duration.ofMinutes(2));
        offerLoad(0, Duration.ofMinutes(5));

        assertThat(pendingCount).as("pending items after the load").isZero();
        Collections.sort(latenciesMillis);
        assertThat(latenciesMillis.get(latenciesMillis.size() * 99 / 100))
                .as("p99 latency in milliseconds")
                .isLessThan(MAX_P99_MILLIS);
    }

    /** An item without an output is submitted again in the next tick, as its producer would retry it. */
    private void offerLoad(int itemsPerTick, Duration duration) throws InterruptedException {
        for (long elapsedMillis = 0; elapsedMillis < duration.toMillis(); elapsedMillis += TICK_MILLIS) {
            for (int index = 0; index < itemsPerTick && pendingCount < MAX_PENDING_COUNT; index++) {
                pendingCount++;
                unsubmittedAcceptanceMillis.add(eventLoop.getEpochMillis());
            }
            while (!unsubmittedAcceptanceMillis.isEmpty() && runner.getRemainingCapacity() > 0) {
                submitItem(unsubmittedAcceptanceMillis.remove());
            }
            eventLoop.runPendingTasks();
            eventLoop.advanceTime(Duration.ofMillis(TICK_MILLIS));
            stage.updateAvailability();
            executor.resumeCalls();
            eventLoop.runPendingTasks();
        }
    }

    private void submitItem(long acceptanceMillis) {
        runner.submitItem(acceptanceMillis, Body.wrap(new byte[1]), result -> {
            if (result instanceof StageResult.Completed<Long>) {
                pendingCount--;
                latenciesMillis.add(eventLoop.getEpochMillis() - acceptanceMillis);
            } else {
                unsubmittedAcceptanceMillis.add(acceptanceMillis);
            }
        });
    }

    /** Scans and pings share one FIFO queue. A scan occupies a thread even if its caller has timed out. */
    private final class ScanStage implements StatelessStage<Long, Long> {
        private final Queue<Long> threadIdleMillis = new PriorityQueue<>();
        private boolean isAvailable = true;
        private boolean isPingAnswered = true;
        private long pingEndMillis;

        void setThreadCount(int threadCount) {
            if (threadCount != threadIdleMillis.size()) {
                threadIdleMillis.clear();
                threadIdleMillis.addAll(Collections.nCopies(threadCount, eventLoop.getEpochMillis()));
            }
        }

        void updateAvailability() {
            long nowMillis = eventLoop.getEpochMillis();
            if (nowMillis >= pingEndMillis + PING_INTERVAL_MILLIS) {
                long waitMillis = threadIdleMillis.element() - nowMillis;
                isPingAnswered = waitMillis < PING_TIMEOUT_MILLIS;
                pingEndMillis = nowMillis + Math.clamp(waitMillis, 0, PING_TIMEOUT_MILLIS);
            }
            if (nowMillis >= pingEndMillis) {
                isAvailable = isPingAnswered;
            }
        }

        @Override
        public Long processItem(Long input, Body body) throws IOException {
            if (!isAvailable) {
                throw new UnavailableException("the last ping timed out");
            }
            long startMillis = eventLoop.getEpochMillis();
            long endMillis = Math.max(startMillis, threadIdleMillis.remove()) + SCAN_MILLIS;
            threadIdleMillis.add(endMillis);
            executor.blockUntil(Math.min(endMillis, startMillis + SCAN_TIMEOUT_MILLIS));
            if (eventLoop.getEpochMillis() < endMillis) {
                throw new IOException("no response within timeoutMillis=" + SCAN_TIMEOUT_MILLIS);
            }
            return input;
        }

        @Override
        public Long createFallback(Long input) {
            return input;
        }

        @Override
        public boolean isBlocking() {
            return true;
        }

        @Override
        public boolean isAvailable() {
            return isAvailable;
        }
    }

    /** Gives each task a thread, but runs one thread at a time, so the order of all events is deterministic. */
    private final class SteppedExecutor implements TaskExecutor {
        private final Semaphore eventLoopPermit = new Semaphore(0);
        private final List<BlockedCall> blockedCalls = new ArrayList<>();

        @Override
        public <T> CompletableFuture<T> submit(Priority priority, Callable<T> task) {
            CompletableFuture<T> future = new CompletableFuture<>();
            FutureTask<T> call = new FutureTask<>(task);
            Thread.startVirtualThread(() -> {
                call.run();
                eventLoop.execute(() -> future.complete(call.resultNow()));
                eventLoopPermit.release();
            });
            eventLoopPermit.acquireUninterruptibly();
            return future;
        }

        @Override
        public int getThreadCount() {
            return StageRunner.MAX_BLOCKING_THREAD_COUNT;
        }

        void blockUntil(long endMillis) {
            BlockedCall call = new BlockedCall(endMillis, new Semaphore(0));
            blockedCalls.add(call);
            eventLoopPermit.release();
            call.resumePermit().acquireUninterruptibly();
        }

        void resumeCalls() {
            for (BlockedCall call : List.copyOf(blockedCalls)) {
                if (call.endMillis() <= eventLoop.getEpochMillis()) {
                    blockedCalls.remove(call);
                    call.resumePermit().release();
                    eventLoopPermit.acquireUninterruptibly();
                }
            }
        }
    }
}
