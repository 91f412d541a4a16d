package io.stageflow.mail.sender;

import java.time.Duration;

/**
 * Selects the refused messages whose connections close. A sender that was disconnected may not return for minutes, so
 * this class tolerates 10 s of refusals, or as many as the node admitted in the 10 s before them: a stall does not
 * raise the offered rate, and a surge does. It then halves the connections about once a second. Not thread-safe.
 */
final class ConnectionShedder {
    private static final double TOLERATED_REFUSALS_PER_ADMISSION = 0.5;
    private static final int TOLERATED_REFUSALS_PER_CONNECTION = 4;
    private static final int REFUSALS_PER_DISCONNECT = 8;
    private static final long TIME_CONSTANT_NANOS = 1_500_000_000;
    private static final long MAX_BURST_NANOS = 50_000_000;

    /** Longer than the latency spike of a failover or a node start. */
    private static final long MIN_OVERLOAD_NANOS = 10_000_000_000L;

    /** An overload ends after this long without excess refusals. */
    private static final long MAX_GAP_NANOS = 1_000_000_000;

    private double excessRefusalCount;
    private final RateEstimate admissions;

    /** The further refusals after which the current overload counts as a surge. */
    private double toleratedRefusalCount = Double.POSITIVE_INFINITY;

    private long overloadStartNanos;
    private long lastExcessNanos;
    private long nextDisconnectNanos;

    ConnectionShedder(long nowNanos) {
        admissions = new RateEstimate(Duration.ofNanos(MIN_OVERLOAD_NANOS), nowNanos);
        nextDisconnectNanos = nowNanos;
        overloadStartNanos = nowNanos;
        lastExcessNanos = nowNanos;
    }

    void recordAdmission(long nowNanos) {
        admissions.recordEvent(nowNanos);
        excessRefusalCount = Math.max(0, excessRefusalCount - TOLERATED_REFUSALS_PER_ADMISSION);
    }

    /** Returns whether the refused connection, one of {@code connectionCount}, should close. */
    boolean recordRefusal(int connectionCount, long nowNanos) {
        int maxCount = REFUSALS_PER_DISCONNECT + TOLERATED_REFUSALS_PER_CONNECTION * connectionCount;
        excessRefusalCount = Math.min(maxCount, excessRefusalCount + 1);
        if (excessRefusalCount < maxCount) {
            return false;
        }
        if (nowNanos - lastExcessNanos > MAX_GAP_NANOS) {
            overloadStartNanos = nowNanos;
            double recentAdmissionCount = admissions.getRecentCount(nowNanos);
            // A node that has just started has no earlier rate to compare with.
            toleratedRefusalCount =
                    recentAdmissionCount < connectionCount ? Double.POSITIVE_INFINITY : recentAdmissionCount;
        }
        lastExcessNanos = nowNanos;
        boolean isTolerated = --toleratedRefusalCount > 0 && nowNanos - overloadStartNanos < MIN_OVERLOAD_NANOS;
        if (isTolerated || nowNanos - nextDisconnectNanos < 0) {
            return false;
        }
        excessRefusalCount -= REFUSALS_PER_DISCONNECT;
        nextDisconnectNanos = nowNanos
                - Math.min(MAX_BURST_NANOS, nowNanos - nextDisconnectNanos)
                + TIME_CONSTANT_NANOS / connectionCount;
        return true;
    }
}
