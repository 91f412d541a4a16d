package io.stageflow.control.batch;

/**
 * Sizes the batches of a stage from its measured service time.
 *
 * <p>A batch takes what is queued, divided among the free slots, and never lingers. It is limited to
 * {@link #TIME_SLICE_NANOS} of work: that amortizes a thread hand-off to about 1%, and bounds how long other stages
 * wait for a shared worker. Not thread-safe.
 */
public final class BatchController {
    public static final double TIME_SLICE_NANOS = 2e6;

    private static final double SMOOTHING_ITEM_COUNT = 64;

    private double serviceNanosPerItem = TIME_SLICE_NANOS / 4;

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
