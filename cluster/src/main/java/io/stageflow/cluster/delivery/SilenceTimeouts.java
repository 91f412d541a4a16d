package io.stageflow.cluster.delivery;

import io.stageflow.control.ControlSettings;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Computes how long a peer may be overdue before its batches take another path. Owned by the event loop.
 *
 * <p>It follows the lateness of that peer's responses, or the median of all peers if that is greater. A timeout counts
 * as its own length, so consecutive timeouts grow exponentially. When most peers are late, the cluster is saturated,
 * and another path would only add work.
 */
final class SilenceTimeouts {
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

    long getTimeoutNanos(int nodeId) {
        long[] sortedNanos = recentLatenessNanos.clone();
        Arrays.sort(sortedNanos);
        long latenessNanos =
                Math.max(sortedNanos[SAMPLE_COUNT / 2], peakLatenessNanosByNodeId.getOrDefault(nodeId, 0L));
        return ControlSettings.DELIVERY_RETRY.getTimeoutNanos((double) latenessNanos, 0);
    }
}
