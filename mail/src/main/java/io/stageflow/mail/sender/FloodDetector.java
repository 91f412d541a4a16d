package io.stageflow.mail.sender;

import java.time.Duration;

/**
 * Detects a flood so heavy that refusing each of its messages would take the CPU that other mail needs. Not
 * thread-safe.
 */
final class FloodDetector {
    private static final Duration TIME_CONSTANT = Duration.ofSeconds(1);
    /** Fewer refusals cost about 1% of a core at most. */
    private static final double MIN_REFUSALS_PER_SECOND = 250;

    private static final double MIN_REFUSALS_PER_COMMIT = 0.25;

    private final RateEstimate refusals;
    private final RateEstimate commits;

    FloodDetector(long nowNanos) {
        refusals = new RateEstimate(TIME_CONSTANT, nowNanos);
        commits = new RateEstimate(TIME_CONSTANT, nowNanos);
    }

    void recordCommit(long nowNanos) {
        commits.recordEvent(nowNanos);
    }

    /** Records a message for a flooded mailbox, and returns whether the flood is heavy. */
    boolean recordRefusal(long nowNanos) {
        refusals.recordEvent(nowNanos);
        return refusals.getEventsPerSecond(nowNanos)
                > Math.max(MIN_REFUSALS_PER_SECOND, MIN_REFUSALS_PER_COMMIT * commits.getEventsPerSecond(nowNanos));
    }
}
