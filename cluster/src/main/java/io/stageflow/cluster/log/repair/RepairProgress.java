package io.stageflow.cluster.log.repair;

import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.core.metrics.Metrics;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/** The bytes that the running repairs have yet to copy, and their recent rate. Owned by the event loop. */
final class RepairProgress {
    private static final double RATE_WINDOW_NANOS = 30e9;

    private final LogContext context;
    private final Set<LongSupplier> remainingBytesByCopy = new LinkedHashSet<>();
    private double recentBytes;
    private double recentNanos;
    private long lastUpdateNanos;
    private long comparedBatchCount;

    RepairProgress(LogContext context) {
        this.context = context;
        Metrics metrics = context.environment().getMetrics();
        metrics.registerCounter(
                "log_compared_batches", "Batches of other nodes that catch-up and repair looked up", () ->
                        (double) comparedBatchCount);
        metrics.registerGauge(
                "log_repair_remaining_bytes",
                "Record bytes that repair has found missing and not yet copied",
                () -> (double) remainingBytesByCopy.stream()
                        .mapToLong(LongSupplier::getAsLong)
                        .sum());
        metrics.registerGauge("log_repair_bytes_per_second", "The recent rate of the running repairs", () -> {
            recordBytes(0);
            return recentBytes == 0 ? 0 : 1e9 * recentBytes / Math.max(1, recentNanos);
        });
    }

    /** Includes a copy until the returned action runs. */
    Runnable addCopy(LongSupplier remainingBytes) {
        recordBytes(0);
        remainingBytesByCopy.add(remainingBytes);
        return () -> remainingBytesByCopy.remove(remainingBytes);
    }

    void recordComparison(int batchCount) {
        comparedBatchCount += batchCount;
    }

    int countCopies() {
        return remainingBytesByCopy.size();
    }

    void recordBytes(long sizeBytes) {
        double elapsedNanos = (double) (context.getNanoTime() - lastUpdateNanos);
        double weight = Math.exp(-elapsedNanos / RATE_WINDOW_NANOS);
        lastUpdateNanos = context.getNanoTime();
        recentBytes = remainingBytesByCopy.isEmpty() ? 0 : weight * recentBytes + (double) sizeBytes;
        recentNanos = remainingBytesByCopy.isEmpty() ? 0 : weight * recentNanos + elapsedNanos;
    }
}
