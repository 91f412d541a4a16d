package io.stageflow.mail.sender;

/**
 * Selects the refused messages whose connections close. It tolerates a burst of refusals and then halves the
 * connections about once a second, because a sender that was disconnected may not return for minutes. Not thread-safe.
 */
final class ConnectionShedder {
    private static final double TOLERATED_REFUSALS_PER_ADMISSION = 0.25;
    private static final int TOLERATED_REFUSALS_PER_CONNECTION = 4;
    private static final int REFUSALS_PER_DISCONNECT = 8;
    private static final long TIME_CONSTANT_NANOS = 1_500_000_000;
    private static final long MAX_BURST_NANOS = 50_000_000;

    private double excessRefusalCount;
    private long nextDisconnectNanos;

    ConnectionShedder(long nowNanos) {
        nextDisconnectNanos = nowNanos;
    }

    void recordAdmission() {
        excessRefusalCount = Math.max(0, excessRefusalCount - TOLERATED_REFUSALS_PER_ADMISSION);
    }

    /** Returns whether the refused connection, one of {@code connectionCount}, should close. */
    boolean recordRefusal(int connectionCount, long nowNanos) {
        int maxCount = REFUSALS_PER_DISCONNECT + TOLERATED_REFUSALS_PER_CONNECTION * connectionCount;
        excessRefusalCount = Math.min(maxCount, excessRefusalCount + 1);
        if (excessRefusalCount < maxCount || nowNanos - nextDisconnectNanos < 0) {
            return false;
        }
        excessRefusalCount -= REFUSALS_PER_DISCONNECT;
        nextDisconnectNanos = nowNanos
                - Math.min(MAX_BURST_NANOS, nowNanos - nextDisconnectNanos)
                + TIME_CONSTANT_NANOS / connectionCount;
        return true;
    }
}
