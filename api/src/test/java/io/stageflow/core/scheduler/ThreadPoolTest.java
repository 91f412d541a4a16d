package io.stageflow.core.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ThreadPoolTest {
    @Test
    void boostAppliesToARunningTaskUntilItIsCleared() {
        ThreadPool pool = ThreadPool.createLowPriorityPool("test", 1, new ManualEventLoop());
        CompletableFuture<Thread> started = new CompletableFuture<>();
        CompletableFuture<Boolean> released = new CompletableFuture<>();
        var _ = pool.submit(Priority.DEFERRED, () -> started.complete(Thread.currentThread()) && released.join());
        Thread thread = started.join();
        int lowPriority = thread.getPriority();

        pool.setBoosted(true);
        assertThat(thread.getPriority()).isGreaterThan(Thread.NORM_PRIORITY);

        pool.setBoosted(false);
        assertThat(thread.getPriority()).isEqualTo(lowPriority).isLessThan(Thread.NORM_PRIORITY);
        released.complete(true);
    }
}
