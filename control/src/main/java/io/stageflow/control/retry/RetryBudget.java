package io.stageflow.control.retry;

import io.stageflow.control.ControlSettings;

/**
 * A token bucket for hedges and early retries. When all peers are late, they add a bounded share to the load. A caller
 * that gets no token waits, and must still retry at its timeout or backoff. Not thread-safe.
 */
public final class RetryBudget {
    private final double share;
    private final int burstCount;
    private double tokenCount;

    public RetryBudget() {
        this(ControlSettings.RETRY_SHARE, ControlSettings.RETRY_BURST_COUNT, ControlSettings.RETRY_BURST_COUNT);
    }

    /** Each first attempt adds {@code share} tokens to the {@code initialCount}, up to {@code burstCount}. */
    public RetryBudget(double share, int initialCount, int burstCount) {
        this.share = share;
        this.burstCount = burstCount;
        this.tokenCount = initialCount;
    }

    /** Records {@code requestCount} first attempts. */
    public void recordRequests(int requestCount) {
        tokenCount = Math.min(burstCount, tokenCount + share * requestCount);
    }

    /** Takes {@code retryCount} tokens, or none if fewer are left. */
    public boolean tryAcquire(int retryCount) {
        if (tokenCount < retryCount) {
            return false;
        }
        tokenCount -= retryCount;
        return true;
    }
}
