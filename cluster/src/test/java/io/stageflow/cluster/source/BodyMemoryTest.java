package io.stageflow.cluster.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.metrics.Metrics;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BodyMemoryTest {
    private static final int CAPACITY_BYTES = 8 << 20;

    private long nowNanos;
    private final BodyMemory memory = new BodyMemory(CAPACITY_BYTES, () -> nowNanos, new Metrics());

    @Test
    void largeUploadsLeaveMemoryForSmallBodies() {
        memory.addUploadBytes(CAPACITY_BYTES / 2);
        assertThat(memory.canGrowBuffer(BodyMemory.SMALL_BODY_SIZE_BYTES + 1)).isFalse();
        assertThat(memory.canGrowBuffer(BodyMemory.SMALL_BODY_SIZE_BYTES)).isTrue();
        assertThat(memory.getLoad()).isZero();
    }

    @Test
    void grantsReadsInOrderWithinTheirShare() {
        assertThat(memory.reserveReadBytes(CAPACITY_BYTES / 8)).isCompleted();
        CompletableFuture<Void> second = memory.reserveReadBytes(CAPACITY_BYTES / 8);
        CompletableFuture<Void> third = memory.reserveReadBytes(1);
        assertThat(second).isNotDone();
        memory.releaseReadBytes(CAPACITY_BYTES / 8);
        assertThat(second).isCompleted();
        assertThat(third).isNotDone();
    }

    @Test
    void readWaitsForCommittedRequestsUntilItsTimeout() {
        memory.addBytes(CAPACITY_BYTES);
        CompletableFuture<Void> expired = memory.reserveReadBytes(1);
        nowNanos += Duration.ofMinutes(1).toNanos();
        CompletableFuture<Void> waiting = memory.reserveReadBytes(1);
        assertThat(expired).isCompletedExceptionally();
        assertThat(waiting).isNotDone();
        memory.addBytes(-CAPACITY_BYTES / 2);
        memory.grantReads();
        assertThat(waiting).isCompleted();
    }
}
