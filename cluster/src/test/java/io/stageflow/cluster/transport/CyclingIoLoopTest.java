package io.stageflow.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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
}
