package io.stageflow.cluster.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.metrics.Metrics;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BodyMemoryTest {
    private final BodyMemory memory = new BodyMemory(2 << 20, new Metrics());

    @Test
    void grantsPermitsInOrderAndSkipsAbortedUploads() {
        List<BodyMemory.Permit> permits = requestAllPermits();
        assertThat(permits).hasSize(7).filteredOn(BodyMemory.Permit::isDone).containsExactly(permits.getFirst());
        assertThat(memory.getLoad()).as("load for small bodies").isZero();

        memory.releasePermit(permits.get(1));
        assertThat(permits.get(2)).isNotDone();
        memory.releasePermit(permits.get(0));
        assertThat(permits.get(2)).isCompleted();
        assertThat(permits.get(3)).isNotDone();

        permits.subList(2, 7).forEach(memory::releasePermit);
        assertThat(requestAllPermits()).hasSize(7);
    }

    @Test
    void refusesPermitWhileSmallBodiesFillTheMemory() {
        memory.addBytes(3 << 19);
        assertThat(requestAllPermits()).isEmpty();
    }

    private List<BodyMemory.Permit> requestAllPermits() {
        return Stream.generate(() -> memory.requestPermit(BodyMemory.MAX_WAITING_SIZE_BYTES))
                .takeWhile(Objects::nonNull)
                .toList();
    }
}
