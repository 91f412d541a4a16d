package io.stageflow.cluster.log.store;

import io.stageflow.cluster.io.DiskFile;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/** Distinguishes a record on a bad sector from a transient read error. Thread-safe. */
final class ReadFailures {
    private static final Duration MIN_PERMANENT_DURATION = Duration.ofSeconds(10);
    private static final int MAX_RECORD_COUNT = 16_384;

    /** The record may have been readable between two failed reads, so at most this much of that interval counts. */
    private static final Duration MAX_COUNTED_INTERVAL = Duration.ofSeconds(2);

    private record FailurePeriod(long lastFailureNanos, long durationNanos) {
        FailurePeriod extendTo(long nowNanos) {
            return new FailurePeriod(
                    nowNanos, durationNanos + Math.min(nowNanos - lastFailureNanos, MAX_COUNTED_INTERVAL.toNanos()));
        }
    }

    private final LongSupplier nanoClock;
    private final Map<Long, FailurePeriod> periodsByPosition = new ConcurrentHashMap<>();

    ReadFailures(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    void recordSuccess(long position) {
        periodsByPosition.remove(position);
    }

    /** Throws {@code failure} unless the record at {@code position} stays unreadable on a device that works. Blocks. */
    void requirePermanent(DiskFile file, long position, IOException failure) throws IOException {
        if (periodsByPosition.size() >= MAX_RECORD_COUNT) {
            periodsByPosition.clear();
        }
        long nowNanos = nanoClock.getAsLong();
        FailurePeriod period = periodsByPosition.merge(
                position, new FailurePeriod(nowNanos, 0), (previous, _) -> previous.extendTo(nowNanos));
        if (period.durationNanos() < MIN_PERMANENT_DURATION.toNanos()) {
            throw failure;
        }
        file.sync(); // Fails while the whole device is unavailable.
    }
}
