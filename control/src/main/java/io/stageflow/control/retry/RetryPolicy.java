package io.stageflow.control.retry;

import io.stageflow.control.ControlSettings;
import java.time.Duration;

/**
 * Computes timeouts, hedge delays and backoffs within the bounds of one kind of request. See {@link ControlSettings}.
 */
public record RetryPolicy(Duration minTimeout, Duration maxTimeout) {
    /** A backoff is this many times shorter than the timeout of the attempt that failed. */
    private static final int BACKOFF_DIVISOR = 4;

    /**
     * Returns how long to wait for a response that should take {@code expectedNanos}, before a retry or a hedge. The
     * result doubles with {@code failureCount}, the number of earlier attempts that failed or were late.
     */
    public long getTimeoutNanos(double expectedNanos, int failureCount) {
        double firstNanos = (double) minTimeout.toNanos() + ControlSettings.TIMEOUT_LATENCY_FACTOR * expectedNanos;
        return Math.min(maxTimeout.toNanos(), (long) Math.scalb(firstNanos, failureCount));
    }

    /** Returns the delay of the next attempt after {@code failureCount} consecutive failures, and 0 after none. */
    public long getBackoffNanos(int failureCount) {
        return failureCount == 0 ? 0 : getTimeoutNanos(0, failureCount - 1) / BACKOFF_DIVISOR;
    }
}
