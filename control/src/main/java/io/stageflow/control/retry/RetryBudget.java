package io.stageflow.control.retry;

import io.stageflow.control.ControlSettings;

/**
 * A node's one token bucket for hedges and early retries. When all peers are late, they add a bounded share to the
 * load. A caller that gets no token waits, and must still retry at its timeout or backoff. Not thread-safe.
 */
public final class RetryBudget {
    private double tokenCount = ControlSettings.RETRY_BURST_COUNT;

    /** Records {@code requestCount} first attempts. */
    public void recordRequests(int requestCount) {
        tokenCount =
                Math.min(ControlSettings.RETRY_BURST_COUNT, tokenCount + ControlSettings.RETRY_SHARE * requestCount);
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
