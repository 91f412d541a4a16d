package io.stageflow.cluster.execution;

import java.util.Arrays;

/**
 * The token bucket of SEDA's response-time controller, for the comparison in {@code journal/ablation.md}. It is off
 * unless the property {@code stageflow.seda.rate} gives the initial rate, and is meant for nodes without
 * {@code admission_control}.
 */
final class SedaRateController {
    private static final long INITIAL_RATE = Long.getLong("stageflow.seda.rate", 0);
    private static final double TARGET_NANOS = 1e9;

    private final long[] latenciesNanos = new long[100];
    private int sampleCount;
    private long lastUpdateNanos;
    private long lastRefillNanos;
    private double smoothedNanos;
    private double rate = (double) INITIAL_RATE;
    private double tokenCount;

    synchronized boolean takeToken(long nowNanos) {
        tokenCount = Math.clamp(tokenCount + rate * (nowNanos - lastRefillNanos) / 1e9, 0, Math.max(1, rate / 10));
        lastRefillNanos = nowNanos;
        if (tokenCount < 1) {
            return INITIAL_RATE == 0;
        }
        tokenCount--;
        return true;
    }

    synchronized void recordLatency(long latencyNanos, long nowNanos) {
        latenciesNanos[sampleCount++] = latencyNanos;
        if (sampleCount < latenciesNanos.length && nowNanos - lastUpdateNanos < 1_000_000_000L) {
            return;
        }
        Arrays.sort(latenciesNanos, 0, sampleCount);
        smoothedNanos = 0.7 * smoothedNanos + 0.3 * latenciesNanos[sampleCount * 9 / 10];
        double error = smoothedNanos / TARGET_NANOS - 1;
        rate = Math.clamp(error > 0 ? rate / 1.2 : error < -0.5 ? rate - 2 * (error + 0.1) : rate, 0.05, 5_000);
        sampleCount = 0;
        lastUpdateNanos = nowNanos;
    }
}
