package io.stageflow.mail.sender;

import java.time.Duration;

/** The rate of events, as an exponential moving average over time. Not thread-safe. */
final class RateEstimate {
    private final double timeConstantNanos;
    private double decayedCount;
    private long lastEventNanos;

    RateEstimate(Duration timeConstant, long nowNanos) {
        timeConstantNanos = (double) timeConstant.toNanos();
        lastEventNanos = nowNanos;
    }

    void recordEvent(long nowNanos) {
        decayedCount = getRecentCount(nowNanos) + 1;
        lastEventNanos = nowNanos;
    }

    /** Returns the events of about the last time constant. */
    double getRecentCount(long nowNanos) {
        return decayedCount * Math.exp((double) (lastEventNanos - nowNanos) / timeConstantNanos);
    }

    double getEventsPerSecond(long nowNanos) {
        return 1e9 * getRecentCount(nowNanos) / timeConstantNanos;
    }
}
