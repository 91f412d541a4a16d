package io.stageflow.mail.lifecycle;

import io.stageflow.core.graph.UnavailableException;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Bounds the time during one sweep from the clocks of several nodes, of which one may be wrong. */
record SweepClock(long earliestStartMillis, long latestStartMillis, long startNanos) {
    /** {@code readings} are the epoch milliseconds of different nodes, from after {@code startNanos}. */
    static SweepClock combineReadings(List<Long> readings, long startNanos) {
        if (readings.size() < 2) {
            throw new UnavailableException("no other node has confirmed the time");
        }
        List<Long> sorted = readings.stream().sorted().toList();
        long readingMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
        return new SweepClock(
                sorted.get((sorted.size() - 1) / 2) - readingMillis, sorted.get(sorted.size() / 2), startNanos);
    }

    long getEarliestMillis() {
        return earliestStartMillis + getElapsedMillis();
    }

    long getLatestMillis() {
        return latestStartMillis + getElapsedMillis();
    }

    private long getElapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
}
