package io.stageflow.mail.sender;

/**
 * Detects that open connections offer more than the node admits, so that a further one would only add refusals. Not
 * thread-safe.
 */
final class SurplusDetector {
    private static final double MAX_REFUSED_SHARE = 0.1;
    private static final long MAX_REFUSAL_AGE_NANOS = 150_000_000;

    /** Among about the last window of messages. */
    private double refusedShare;

    private long lastRefusalNanos;

    void recordMessage(boolean isRefused, int windowSize, long nowNanos) {
        refusedShare += ((isRefused ? 1 : 0) - refusedShare) / windowSize;
        lastRefusalNanos = isRefused ? nowNanos : lastRefusalNanos;
    }

    boolean hasSurplus(long nowNanos) {
        return refusedShare > MAX_REFUSED_SHARE && nowNanos - lastRefusalNanos < MAX_REFUSAL_AGE_NANOS;
    }
}
