package io.stageflow.mail.sender;

import java.time.Duration;

/**
 * Detects the end of a surge in which good senders were refused, from the rate of connection attempts. The load does
 * not show it: the connections of the surge have sent slower than their mail arrived, and would fill the admission
 * window for several more seconds. Not thread-safe. See journal/recovery-after-surge.md.
 *
 * <p>Only an attempt ends a sample. A pause of the process therefore makes one sample low, and the next has the
 * attempts that waited.
 */
final class SurgeEndDetector {
    /** The connections of a surge yield for at most this time. */
    static final Duration MAX_RECOVERY_DURATION = Duration.ofSeconds(20);

    private static final long MIN_SAMPLE_NANOS = 100_000_000;

    /** A sample is low below this share of the surge's rate. */
    private static final double LOW_RATE_RATIO = 0.25;

    /** A surge has ended after this many low samples in a row. */
    private static final int LOW_SAMPLE_COUNT = 3;

    /** A lower rate would have low samples by chance. */
    private static final double MIN_ATTEMPTS_PER_SECOND = 160;

    /**
     * A surge has refused good senders at that rate for this time. The connections of one burst have no queue yet, and
     * may carry mail for minutes.
     */
    private static final long MIN_SURGE_NANOS = 1_000_000_000;

    private static final double SMOOTHING = 0.1;

    private long sampleStartNanos;
    private long surgeEndNanos;
    private int attemptCount;
    private double meanAttemptsPerSecond;
    private boolean hasRefusedGoodSender;
    /** The time of the samples that count as a surge, less that of the others, up to twice the minimum. */
    private long surgeNanos;

    private int lowSampleCount;

    SurgeEndDetector(long nowNanos) {
        sampleStartNanos = nowNanos;
        surgeEndNanos = nowNanos;
    }

    void recordAttempt(long nowNanos) {
        if (nowNanos - sampleStartNanos >= MIN_SAMPLE_NANOS) {
            endSample(nowNanos);
        }
        attemptCount++;
    }

    void recordGoodSenderRefusal() {
        hasRefusedGoodSender = true;
    }

    /** Whether a surge has just ended, and a connection that opened at {@code openNanos} is left from it. */
    boolean isLeftFromSurge(long openNanos, long nowNanos) {
        return lowSampleCount >= LOW_SAMPLE_COUNT && openNanos - surgeEndNanos < 0 && !hasRecoveryExpired(nowNanos);
    }

    private boolean hasRecoveryExpired(long nowNanos) {
        return nowNanos - surgeEndNanos >= MAX_RECOVERY_DURATION.toNanos();
    }

    private void endSample(long nowNanos) {
        long sampleNanos = nowNanos - sampleStartNanos;
        double attemptsPerSecond = 1e9 * attemptCount / (double) sampleNanos;
        boolean isLow = attemptsPerSecond < LOW_RATE_RATIO * meanAttemptsPerSecond;
        if (isLow && surgeNanos >= MIN_SURGE_NANOS && !hasRecoveryExpired(nowNanos)) {
            lowSampleCount++;
        } else {
            // The rate of a burst, or of a surge whose recovery has expired, must not start a recovery later.
            meanAttemptsPerSecond += (isLow ? 1 : SMOOTHING) * (attemptsPerSecond - meanAttemptsPerSecond);
            boolean isSurge = hasRefusedGoodSender && attemptsPerSecond >= MIN_ATTEMPTS_PER_SECOND;
            surgeNanos = Math.clamp(surgeNanos + (isSurge ? sampleNanos : -sampleNanos), 0, 2 * MIN_SURGE_NANOS);
            surgeEndNanos = nowNanos;
            lowSampleCount = 0;
        }
        sampleStartNanos = nowNanos;
        attemptCount = 0;
        hasRefusedGoodSender = false;
    }
}
