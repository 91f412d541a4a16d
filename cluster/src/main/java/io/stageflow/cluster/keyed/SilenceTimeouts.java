package io.stageflow.cluster.keyed;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Computes how long a peer may be overdue before its batches take another path. Owned by the event loop.
 *
 * <p>The input is the lateness of each response. A timeout counts as its own length, so consecutive timeouts grow
 * exponentially. When most peers are late, the cluster is saturated, and another path would only add work.
 */
final class SilenceTimeouts {
    private static final long MIN_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();
    private static final long MAX_TIMEOUT_NANOS = Duration.ofSeconds(8).toNanos();
    private static final int SAMPLE_COUNT = 31;

    private final long[] recentLatenessNanos = new long[SAMPLE_COUNT];
    private final Map<Integer, Long> peakLatenessNanosByNodeId = new HashMap<>();
    private int nextSampleIndex;

    void recordLateness(int nodeId, long latenessNanos) {
        long sampleNanos = Math.max(0, latenessNanos);
        recentLatenessNanos[nextSampleIndex] = sampleNanos;
        nextSampleIndex = (nextSampleIndex + 1) % SAMPLE_COUNT;
        peakLatenessNanosByNodeId.merge(
                nodeId, sampleNanos, (peakNanos, _) -> Math.max(sampleNanos, peakNanos * 3 / 4));
    }

    /** Returns the timeout of a peer that others can replace. It follows the median of all peers. */
    long getSharedTimeoutNanos() {
        long[] sortedNanos = recentLatenessNanos.clone();
        Arrays.sort(sortedNanos);
        return computeTimeoutNanos(sortedNanos[SAMPLE_COUNT / 2]);
    }

    /** Returns the timeout of a peer that would get the retry too. It also follows that peer's own lateness. */
    long getPeerTimeoutNanos(int nodeId) {
        return Math.max(
                getSharedTimeoutNanos(), computeTimeoutNanos(peakLatenessNanosByNodeId.getOrDefault(nodeId, 0L)));
    }

    private static long computeTimeoutNanos(long latenessNanos) {
        return Math.min(MAX_TIMEOUT_NANOS, MIN_TIMEOUT_NANOS + 3 * latenessNanos);
    }
}
