package io.stageflow.mail.smtp;

/**
 * Slows an accept loop that cannot empty its listen backlog although the node admits nobody, while other nodes wait for
 * its commits. Such a node is too slow to do both. One thread records batches; the getters are thread-safe.
 */
final class AcceptBackoff {
    /** At this age of the backlog, the loop pauses as long as it works. journal/smtp-refusal.md. */
    private static final double EQUAL_PAUSE_AGE_NANOS = 4e9;

    private static final double MAX_PAUSE_RATIO = 12;

    /** A longer batch contains a pause of the process. */
    private static final long MAX_BATCH_NANOS = 200_000_000;

    private volatile long backlogAgeNanos;

    /** Records a batch that took {@code elapsedNanos} and left sockets in the backlog. Returns the pause after it. */
    long recordFullBatch(long elapsedNanos, boolean mustYieldCpu) {
        long batchNanos = Math.min(elapsedNanos, MAX_BATCH_NANOS);
        long ageNanos = backlogAgeNanos;
        long pauseNanos = mustYieldCpu ? (long) (getPauseRatio() * (double) batchNanos) : 0;
        backlogAgeNanos = ageNanos + batchNanos + pauseNanos;
        return pauseNanos;
    }

    void recordEmptyBacklog() {
        backlogAgeNanos = 0;
    }

    /** Returns 1 while the loop keeps up, and less the longer it does not. */
    double getWeight() {
        return 1 / (1 + getPauseRatio());
    }

    private double getPauseRatio() {
        return Math.min(Math.pow((double) backlogAgeNanos / EQUAL_PAUSE_AGE_NANOS, 2), MAX_PAUSE_RATIO);
    }
}
