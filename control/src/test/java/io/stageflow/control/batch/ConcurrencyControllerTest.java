package io.stageflow.control.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.LongSummaryStatistics;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConcurrencyControllerTest {
    private static final long SERVICE_NANOS = 200_000_000;

    private record Call(long startNanos, long endNanos, int startConcurrency) {}

    /** A scanner with a FIFO queue, behind a stage with an unlimited backlog. */
    private static final class ScannerModel {
        final ConcurrencyController controller = new ConcurrencyController(1, 1024);
        final SplittableRandom random = new SplittableRandom(1);
        final PriorityQueue<Call> runningCalls = new PriorityQueue<>(Comparator.comparingLong(Call::endNanos));
        final ArrayDeque<Call> queuedCalls = new ArrayDeque<>();
        long nowNanos;

        /** Runs for {@code serviceTimeCount} times {@code serviceNanos}, and returns the latencies of the calls. */
        LongSummaryStatistics runLoad(int capacity, long serviceNanos, int serviceTimeCount) {
            LongSummaryStatistics latencies = new LongSummaryStatistics();
            long deadlineNanos = nowNanos + serviceTimeCount * serviceNanos;
            while (nowNanos < deadlineNanos) {
                for (int count = runningCalls.size() + queuedCalls.size(); count < controller.getLimit(); count++) {
                    queuedCalls.add(new Call(nowNanos, Long.MAX_VALUE, count + 1));
                }
                while (runningCalls.size() < capacity && !queuedCalls.isEmpty()) {
                    Call call = queuedCalls.remove();
                    long endNanos = nowNanos + random.nextLong(serviceNanos * 3 / 4, serviceNanos * 5 / 4);
                    runningCalls.add(new Call(call.startNanos(), endNanos, call.startConcurrency()));
                }
                Call call = runningCalls.remove();
                nowNanos = call.endNanos();
                latencies.accept(nowNanos - call.startNanos());
                controller.recordCompletion(nowNanos - call.startNanos(), call.startConcurrency(), true);
            }
            return latencies;
        }
    }

    @ParameterizedTest
    @CsvSource({"8,2", "8,50", "20,2", "20,50", "300,2", "300,50"})
    void keepsUsingAScannerThatTurnsSlower(int capacity, int slowdownFactor) {
        ScannerModel scanner = new ScannerModel();
        scanner.runLoad(capacity, SERVICE_NANOS, 15);
        LongSummaryStatistics latencies = scanner.runLoad(capacity, slowdownFactor * SERVICE_NANOS, 30);
        assertThat((double) latencies.getCount() / (30.0 * capacity))
                .as("utilization")
                .isGreaterThan(0.8);
        assertThat(latencies.getAverage()).as("mean latency").isLessThan(2.0 * slowdownFactor * SERVICE_NANOS);
    }

    @ParameterizedTest
    @CsvSource({"1,1", "1,5", "4,1", "4,5", "20,1", "20,5"})
    void backsOffFromAScannerThatLosesCapacity(int remainingCapacity, int slowdownFactor) {
        ScannerModel scanner = new ScannerModel();
        scanner.runLoad(100, SERVICE_NANOS, 15);
        long serviceNanos = slowdownFactor * SERVICE_NANOS;
        scanner.runLoad(remainingCapacity, serviceNanos, 450 / remainingCapacity);
        assertThat(scanner.runLoad(remainingCapacity, serviceNanos, 100).getAverage())
                .as("mean latency")
                .isLessThan(2.0 * slowdownFactor * SERVICE_NANOS);
    }

    /** As in Rspamd while its resolver is silent, only the scans that need no lookup are fast. Nothing is saturated. */
    @ParameterizedTest
    @ValueSource(doubles = {0.1, 0.2, 0.33, 0.5, 0.7, 0.9})
    void keepsUsingAScannerWithFastAndSlowCalls(double fastShare) {
        ConcurrencyController controller = new ConcurrencyController(1, 1024);
        SplittableRandom random = new SplittableRandom(1);
        PriorityQueue<Call> calls = new PriorityQueue<>(Comparator.comparingLong(Call::endNanos));
        int neededConcurrency = 100;
        long durationNanos = 1500 * SERVICE_NANOS;
        long busyNanos = 0;
        for (long nowNanos = 0; nowNanos < durationNanos; ) {
            while (calls.size() < Math.min(neededConcurrency, controller.getLimit())) {
                long meanNanos = random.nextDouble() < fastShare ? SERVICE_NANOS / 20 : 20 * SERVICE_NANOS;
                long endNanos = nowNanos + random.nextLong(meanNanos * 3 / 4, meanNanos * 5 / 4);
                calls.add(new Call(nowNanos, endNanos, calls.size() + 1));
            }
            Call call = calls.remove();
            nowNanos = call.endNanos();
            busyNanos += nowNanos - call.startNanos();
            controller.recordCompletion(
                    nowNanos - call.startNanos(), call.startConcurrency(), controller.getLimit() < neededConcurrency);
        }
        assertThat((double) busyNanos / (double) durationNanos / neededConcurrency)
                .as("share of the needed concurrency")
                .isGreaterThan(0.8);
    }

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
                calls.add(new Call(nowNanos, endNanos, calls.size() + 1));
            }
            Call call = calls.remove();
            nowNanos = call.endNanos();
            completedCount++;
            totalLatencyNanos += nowNanos - call.startNanos();
            controller.recordCompletion(nowNanos - call.startNanos(), call.startConcurrency(), true);
        }
        assertThat(completedCount / (1500.0 * scannerCapacity))
                .as("share of the best fixed concurrency")
                .isGreaterThan(0.9);
        assertThat(totalLatencyNanos / completedCount).as("mean latency").isLessThan(2 * SERVICE_NANOS);
    }
}
