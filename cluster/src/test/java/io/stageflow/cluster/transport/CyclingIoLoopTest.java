package io.stageflow.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class CyclingIoLoopTest {
    private static final long INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

    @AutoClose
    private final NettyEventLoop eventLoop = new NettyEventLoop("test-loop", () -> INTERVAL_NANOS, _ -> {});

    @Test
    void eachIterationWaitsForItsCycle() throws Exception {
        int iterationCount = 6;
        long startNanos = System.nanoTime();
        for (int iteration = 0; iteration < iterationCount; iteration++) {
            CompletableFuture<Void> ended = new CompletableFuture<>();
            eventLoop.execute(() -> eventLoop.executeAfterIteration(() -> ended.complete(null)));
            ended.get(10, TimeUnit.SECONDS);
        }

        // The first cycle may have begun long before its task arrived.
        assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo((iterationCount - 2) * INTERVAL_NANOS);
    }

    @Test
    void promptTasksRunAndFlushBetweenCyclesUpToTheLimit() throws Exception {
        AtomicLong intervalNanos = new AtomicLong();
        try (NettyEventLoop loop = new NettyEventLoop("sleeping-loop", intervalNanos::get, _ -> {})) {
            CompletableFuture<Void> timer = new CompletableFuture<>();
            // The loop sleeps after this task.
            CompletableFuture<Void> started = new CompletableFuture<>();
            loop.execute(() -> loop.executeAfterIteration(() -> {
                intervalNanos.set(Duration.ofSeconds(3).toNanos());
                loop.schedule(0, () -> timer.complete(null));
                started.complete(null);
            }));
            started.get(10, TimeUnit.SECONDS);
            Thread.sleep(200);
            for (int pass = 0; pass <= CyclingIoLoop.MAX_PASSES_PER_CYCLE; pass++) {
                CompletableFuture<Boolean> followsTimer = new CompletableFuture<>();
                Runnable task = () -> loop.executeAfterIteration(() -> followsTimer.complete(timer.isDone()));
                if (pass % 2 == 0) {
                    loop.executePromptly(task);
                } else {
                    Thread.startVirtualThread(() -> loop.execute(task));
                }
                assertThat(followsTimer.get(10, TimeUnit.SECONDS))
                        .as("pass=%d waits for the next cycle", pass)
                        .isEqualTo(pass == CyclingIoLoop.MAX_PASSES_PER_CYCLE);
                intervalNanos.set(0);
            }
        }
    }
}
