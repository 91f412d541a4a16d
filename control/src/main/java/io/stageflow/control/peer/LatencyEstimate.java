package io.stageflow.control.peer;

import io.stageflow.control.ControlSettings;
import java.util.ArrayDeque;

/** The latency of one {@link Resource} of one node. Not thread-safe. */
final class LatencyEstimate {
    /** The start times of the tracked requests without a response, oldest first. */
    final ArrayDeque<Long> pendingStartNanos = new ArrayDeque<>();

    private final double halfLifeNanos;
    private final double[] recentNanos = new double[3];
    private int nextSampleIndex;
    private double meanNanos;
    private long lastSampleTimeNanos;

    LatencyEstimate(Resource resource) {
        this.halfLifeNanos = resource.halfLifeNanos;
    }

    void recordSample(double sampleNanos, long nowNanos) {
        meanNanos = applyDecay(meanNanos, nowNanos);
        meanNanos += ControlSettings.LATENCY_SMOOTHING * (sampleNanos - meanNanos);
        lastSampleTimeNanos = nowNanos;
        recentNanos[nextSampleIndex] = sampleNanos;
        nextSampleIndex = (nextSampleIndex + 1) % recentNanos.length;
    }

    /** Returns the moving average, or the age of the oldest pending request if that is greater. */
    double getMeanNanos(long nowNanos) {
        return Math.max(applyDecay(meanNanos, nowNanos), getPendingAgeNanos(nowNanos));
    }

    /** Like {@link #getMeanNanos}, but with the median of the last three samples, which ignores one outlier. */
    double getMedianNanos(long nowNanos) {
        double medianNanos = Math.clamp(
                recentNanos[0], Math.min(recentNanos[1], recentNanos[2]), Math.max(recentNanos[1], recentNanos[2]));
        return Math.max(applyDecay(medianNanos, nowNanos), getPendingAgeNanos(nowNanos));
    }

    /** Whether the oldest pending request has exceeded the hedge delay that the completed ones imply. */
    boolean hasOverdueRequest(long nowNanos) {
        return getPendingAgeNanos(nowNanos)
                > (double) ControlSettings.FOREGROUND_RETRY.getTimeoutNanos(applyDecay(meanNanos, nowNanos), 0);
    }

    private double getPendingAgeNanos(long nowNanos) {
        return pendingStartNanos.isEmpty() ? 0 : (double) (nowNanos - pendingStartNanos.element());
    }

    private double applyDecay(double latencyNanos, long nowNanos) {
        return latencyNanos == 0
                ? 0
                : latencyNanos * Math.pow(0.5, (double) (nowNanos - lastSampleTimeNanos) / halfLifeNanos);
    }
}
