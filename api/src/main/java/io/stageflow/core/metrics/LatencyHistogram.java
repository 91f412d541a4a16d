package io.stageflow.core.metrics;

import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.stream.IntStream;

/** Counts durations in fixed buckets. Thread-safe. */
public final class LatencyHistogram {
    public static final List<Double> UPPER_BOUNDS_SECONDS = List.of(
            0.001,
            0.0025,
            0.005,
            0.01,
            0.025,
            0.05,
            0.1,
            0.25,
            0.4,
            1.0,
            2.0,
            5.0,
            10.0,
            30.0,
            60.0,
            Double.POSITIVE_INFINITY);

    private final AtomicLongArray counts = new AtomicLongArray(UPPER_BOUNDS_SECONDS.size());
    private final DoubleAdder sumSeconds = new DoubleAdder();

    public void recordNanos(long durationNanos) {
        double seconds = (double) Math.max(0, durationNanos) / 1e9;
        int index = 0;
        while (seconds > UPPER_BOUNDS_SECONDS.get(index)) {
            index++;
        }
        counts.incrementAndGet(index);
        sumSeconds.add(seconds);
    }

    /** Returns the count of each bucket, without those of the lower buckets. */
    public List<Long> listCounts() {
        return IntStream.range(0, counts.length()).mapToObj(counts::get).toList();
    }

    public double getSumSeconds() {
        return sumSeconds.sum();
    }
}
