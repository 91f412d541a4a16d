package io.stageflow.cluster.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ContextPoolTest {
    @Test
    void createsOneContextPerConcurrentCallAndNotPerThread() throws InterruptedException {
        AtomicInteger contextCount = new AtomicInteger();
        ContextPool<Integer> pool = new ContextPool<>(contextCount::incrementAndGet);
        for (int index = 0; index < 10; index++) {
            Thread.startVirtualThread(() -> pool.callWithContext(Integer::intValue))
                    .join();
        }
        assertThat(contextCount).hasValue(1);
        assertThat(pool.<Integer>callWithContext(_ -> pool.callWithContext(Integer::intValue)))
                .isEqualTo(2);
    }
}
