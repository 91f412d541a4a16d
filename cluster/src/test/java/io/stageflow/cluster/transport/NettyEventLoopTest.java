package io.stageflow.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NettyEventLoopTest {
    @Test
    void runsTasksDuringPollInterval() throws Exception {
        try (NettyEventLoop loop = new NettyEventLoop("test-loop", _ -> {})) {
            loop.execute(() -> loop.setPollIntervalNanos(Duration.ofHours(1).toNanos()));
            for (int index = 0; index < 1000; index++) {
                assertThat(CompletableFuture.supplyAsync(() -> "done", loop)).succeedsWithin(Duration.ofSeconds(30));
            }
            loop.execute(() -> loop.setPollIntervalNanos(0));
        }
    }
}
