package io.stageflow.control.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConcurrencyControllerTest {
    private static final long SERVICE_NANOS = 200_000_000;

    private record Call(long startNanos, long endNanos) {}

    @ParameterizedTest
    @ValueSource(ints = {2, 20, 300})
    void saturatesScannerWithoutLongQueue(int scannerCapacity) {
        ConcurrencyController controller = new ConcurrencyController(1, 1024);
        SplittableRandom random = new SplittableRandom(1);
        PriorityQueue<Long> scannerFreeNanos = new PriorityQueue<>(Collections.nCopies(scannerCapacity, 0L));
        PriorityQueue<Call> calls = new PriorityQueue<>(Comparator.comparingLong(Call::endNanos));
        long nowNanos = 0;
        long completedCount = 0;
        long totalLatencyNanos = 0;
        while (nowNanos < 1500 * SERVICE_NANOS) {
            while (calls.size() < controller.getLimit()) {
                long endNanos = Math.max(nowNanos, scannerFreeNanos.remove())
                        + random.nextLong(SERVICE_NANOS * 3 / 4, SERVICE_NANOS * 5 / 4);
                scannerFreeNanos.add(endNanos);
                calls.add(new Call(nowNanos, endNanos));
            }
            Call call = calls.remove();
            nowNanos = call.endNanos();
            completedCount++;
            totalLatencyNanos += nowNanos - call.startNanos();
            controller.recordCompletion(nowNanos - call.startNanos(), true);
        }
        assertThat(completedCount / (1500.0 * scannerCapacity))
                .as("share of the best fixed concurrency")
                .isGreaterThan(0.9);
        assertThat(totalLatencyNanos / completedCount).as("mean latency").isLessThan(2 * SERVICE_NANOS);
    }
}
