package io.stageflow.control.batch;

/**
 * Sizes the batches of a stage from its measured service time.
 *
 * <p>A batch takes what is queued, divided among the free slots, and never lingers. It is limited to
 * {@link #TIME_SLICE_NANOS} of work: that amortizes a thread hand-off to about 1%, and bounds how long other stages
 * wait for a shared worker. Not thread-safe.
 */
public final class BatchController {
    static final double TIME_SLICE_NANOS = 2e6;

    private static final double LINGER_START_LOAD = 0.35;

    /** The load at which {@link #scaleInterval} is halfway between its bounds. */
    public static final double HALF_INTERVAL_LOAD = 1.5 * LINGER_START_LOAD;

    private static final double LINGER_START_BACKLOG_AGE_NANOS = 1.5e9;
    private static final double SMOOTHING_ITEM_COUNT = 64;

    private double serviceNanosPerItem = TIME_SLICE_NANOS / 4;

    /**
     * Returns the interval between batches that have a fixed cost, such as an fsync. Lingering buys throughput only
     * when the node is saturated, so the interval grows from {@code minNanos} to {@code maxNanos} as the admission load
     * approaches refusal.
     */
    public static long scaleInterval(long minNanos, long maxNanos, double sourceLoad) {
        return minNanos
                + (long) ((double) (maxNanos - minNanos)
                        * Math.clamp((sourceLoad - LINGER_START_LOAD) / LINGER_START_LOAD, 0, 1));
    }

    /**
     * Returns the load for {@link #scaleInterval}. Deferred work yields the CPU to accepted work, so the CPU is
     * saturated long before the admission window fills, and the first sign is an aging backlog.
     */
    public static double computeLoad(double windowLoad, long backlogAgeNanos) {
        return Math.max(windowLoad, LINGER_START_LOAD * (double) backlogAgeNanos / LINGER_START_BACKLOG_AGE_NANOS);
    }

    public int selectBatchSize(int queuedCount, int freeSlotCount) {
        return Math.clamp((long) (TIME_SLICE_NANOS / serviceNanosPerItem), 1, Math.ceilDiv(queuedCount, freeSlotCount));
    }

    public void recordBatch(int itemCount, long serviceNanos) {
        // A slow stage gives few samples, so each weighs more.
        double weight =
                Math.max(itemCount / (itemCount + SMOOTHING_ITEM_COUNT), Math.min(0.25, serviceNanosPerItem / 1e9));
        serviceNanosPerItem += weight * ((double) Math.max(1, serviceNanos) / itemCount - serviceNanosPerItem);
    }

    /** Returns the smoothed wall-clock service time of one item. */
    public double getServiceNanosPerItem() {
        return serviceNanosPerItem;
    }
}
