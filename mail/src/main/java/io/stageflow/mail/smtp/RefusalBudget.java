package io.stageflow.mail.smtp;

/**
 * A token bucket that limits refusals to {@link #MAX_TIME_SHARE} of one event loop's elapsed time. Elapsed time
 * stretches on a slow or throttled node, so the same share holds there. Not thread-safe.
 */
final class RefusalBudget {
    private static final double MAX_TIME_SHARE = 0.5;

    /** A starved node leaves the rest to the work for which other nodes wait. */
    private static final double STARVED_TIME_SHARE = 0.3;

    private static final double MAX_CREDIT_NANOS = 25e6;
    /** Longer than a throttled scheduler period, which must be charged, and shorter than a pause of the process. */
    private static final double MAX_DEBT_NANOS = 200e6;

    private double creditNanos = MAX_CREDIT_NANOS;
    private long refillNanos;

    RefusalBudget(long nowNanos) {
        refillNanos = nowNanos;
    }

    void refillCredit(long nowNanos, boolean isCpuStarved) {
        creditNanos = Math.clamp(
                creditNanos + (isCpuStarved ? STARVED_TIME_SHARE : MAX_TIME_SHARE) * (double) (nowNanos - refillNanos),
                -MAX_DEBT_NANOS,
                MAX_CREDIT_NANOS);
        refillNanos = nowNanos;
    }

    void chargeTime(long elapsedNanos) {
        creditNanos -= (double) elapsedNanos;
    }

    boolean hasCredit() {
        return creditNanos > 0;
    }
}
