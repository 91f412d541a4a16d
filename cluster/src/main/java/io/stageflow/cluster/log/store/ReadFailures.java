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

    private final LongSupplier nanoClock;
    private final Map<Long, Long> firstFailureNanosByPosition = new ConcurrentHashMap<>();

    ReadFailures(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    void recordSuccess(long position) {
        firstFailureNanosByPosition.remove(position);
    }

    /** Throws {@code failure} unless the record at {@code position} stays unreadable on a device that works. Blocks. */
    void requirePermanent(DiskFile file, long position, IOException failure) throws IOException {
        if (firstFailureNanosByPosition.size() >= MAX_RECORD_COUNT) {
            firstFailureNanosByPosition.clear();
        }
        long nowNanos = nanoClock.getAsLong();
        if (nowNanos - firstFailureNanosByPosition.computeIfAbsent(position, _ -> nowNanos)
                < MIN_PERMANENT_DURATION.toNanos()) {
            throw failure;
        }
        file.sync(); // Fails while the whole device is unavailable.
    }
}
