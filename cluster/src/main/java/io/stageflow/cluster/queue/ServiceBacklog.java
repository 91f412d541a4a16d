package io.stageflow.cluster.queue;

/**
 * Estimates from a producer's completion rate how long its items of a blocking stage will take (Little's law). The
 * stage's own queue misses the calls that wait inside an overloaded service. Owned by the event loop.
 */
final class ServiceBacklog {
    /** So many items may be slow for reasons of their own. */
    private static final int IGNORED_ITEM_COUNT = 8;

    /** The rate is a mean over this time, and means nothing before a burst has lasted as long. */
    private static final double SMOOTHING_NANOS = 2e9;

    private static final double TOLERABLE_DRAIN_NANOS = 8e9;

    /** Bounds the result while nothing completes. Admission refuses every priority at this occupancy. */
    private static final double MAX_OCCUPANCY = 4;

    private int itemCount;
    private double recentCompletionCount;
    private long lastUpdateNanos;
    private long backlogNanos;

    ServiceBacklog(long nowNanos) {
        lastUpdateNanos = nowNanos;
    }

    void recordSubmission() {
        itemCount++;
    }

    void recordCompletion() {
        itemCount--;
        recentCompletionCount++;
    }

    /** Returns the time to drain the items, divided by the tolerable one. Call it several times a second. */
    double updateOccupancy(long nowNanos) {
        long elapsedNanos = nowNanos - lastUpdateNanos;
        lastUpdateNanos = nowNanos;
        recentCompletionCount *= Math.exp((double) -elapsedNanos / SMOOTHING_NANOS);
        backlogNanos = itemCount > IGNORED_ITEM_COUNT ? backlogNanos + elapsedNanos : 0;
        if ((double) backlogNanos < SMOOTHING_NANOS) {
            return 0;
        }
        double drainNanos = (itemCount - IGNORED_ITEM_COUNT) * SMOOTHING_NANOS / recentCompletionCount;
        return Math.min(MAX_OCCUPANCY, drainNanos / TOLERABLE_DRAIN_NANOS);
    }
}
