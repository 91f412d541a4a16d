package io.stageflow.mail.sender;

/**
 * Selects the refused messages whose connections close. It tolerates 10 s of refusals and then halves the connections
 * about once a second, because a sender that was disconnected may not return for minutes. Not thread-safe.
 */
final class ConnectionShedder {
    private static final double TOLERATED_REFUSALS_PER_ADMISSION = 0.25;
    private static final int TOLERATED_REFUSALS_PER_CONNECTION = 4;
    private static final int REFUSALS_PER_DISCONNECT = 8;
    private static final long TIME_CONSTANT_NANOS = 1_500_000_000;
    private static final long MAX_BURST_NANOS = 50_000_000;

    /** Longer than the latency spike of a failover or a node start. */
    private static final long MIN_OVERLOAD_NANOS = 10_000_000_000L;

    /** An overload ends after this long without excess refusals. */
    private static final long MAX_GAP_NANOS = 1_000_000_000;

    private double excessRefusalCount;
    private long overloadStartNanos;
    private long lastExcessNanos;
    private long nextDisconnectNanos;

    ConnectionShedder(long nowNanos) {
        nextDisconnectNanos = nowNanos;
        overloadStartNanos = nowNanos;
        lastExcessNanos = nowNanos;
    }

    void recordAdmission() {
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
        }
        lastExcessNanos = nowNanos;
        if (nowNanos - overloadStartNanos < MIN_OVERLOAD_NANOS || nowNanos - nextDisconnectNanos < 0) {
            return false;
        }
        excessRefusalCount -= REFUSALS_PER_DISCONNECT;
        nextDisconnectNanos = nowNanos
                - Math.min(MAX_BURST_NANOS, nowNanos - nextDisconnectNanos)
                + TIME_CONSTANT_NANOS / connectionCount;
        return true;
    }
}
