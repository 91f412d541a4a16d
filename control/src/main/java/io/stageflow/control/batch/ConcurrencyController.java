package io.stageflow.control.batch;

/**
 * Finds how many batches of a stage should run at once.
 *
 * <p>The input is the mean service time of each round of {@code limit} completions. Below the capacity of the resource
 * behind the stage, service time is constant; above it, service time grows in proportion to the limit. Each round
 * multiplies the limit by {@code TOLERANCE * unloadedServiceTime / serviceTime}, which reaches {@code TOLERANCE} times
 * the capacity in one step from above and geometrically from below. The limit grows only while it is what holds work
 * back. A periodic round at half the limit measures the unloaded service time again. Not thread-safe.
 */
public final class ConcurrencyController {
    private static final double TOLERANCE = 1.5;
    private static final int MIN_ROUND_SIZE = 8;
    private static final int ROUNDS_PER_PROBE = 40;

    private final int minLimit;
    private final int maxLimit;
    private double limit;
    private double unloadedServiceNanos = Double.POSITIVE_INFINITY;
    private double roundServiceNanos;
    private int roundSize;
    private int roundCount;
    private boolean wasLimited;

    public ConcurrencyController(int minLimit, int maxLimit) {
        this.minLimit = minLimit;
        this.maxLimit = maxLimit;
        this.limit = Math.clamp(MIN_ROUND_SIZE, minLimit, maxLimit);
    }

    public int getLimit() {
        return (int) Math.ceil(limit);
    }

    /** Records one batch; {@code hasBacklog} tells whether other work was waiting for its slot. */
    public void recordCompletion(long serviceNanosPerItem, boolean hasBacklog) {
        roundServiceNanos += (double) Math.max(1, serviceNanosPerItem);
        wasLimited |= hasBacklog;
        if (++roundSize < Math.max(MIN_ROUND_SIZE, limit)) {
            return;
        }
        double meanServiceNanos = roundServiceNanos / roundSize;
        // Phase 0 halves the limit, phases 1 and 2 drain the batches that started before, and phase 3 measures.
        int phase = ++roundCount < ROUNDS_PER_PROBE ? ROUNDS_PER_PROBE : roundCount % ROUNDS_PER_PROBE;
        unloadedServiceNanos = phase == 3 ? meanServiceNanos : Math.min(unloadedServiceNanos, meanServiceNanos);
        double gradient =
                Math.clamp(TOLERANCE * unloadedServiceNanos / meanServiceNanos, 0.5, wasLimited ? TOLERANCE : 1);
        double probeFactor = phase == 0 && wasLimited ? 0.5 : 1;
        limit = Math.clamp(limit * (phase < 3 ? probeFactor : gradient), minLimit, maxLimit);
        roundServiceNanos = 0;
        roundSize = 0;
        wasLimited = false;
    }
}
