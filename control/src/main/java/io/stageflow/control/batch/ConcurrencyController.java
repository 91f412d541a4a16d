package io.stageflow.control.batch;

import java.util.Arrays;
import java.util.DoubleSummaryStatistics;

/**
 * Finds how many batches of a stage should run at once.
 *
 * <p>The input is the geometric mean of the service times in each round of {@code limit} completions, without those far
 * from its median. Some calls are slow or fast whatever the load. Below the capacity of the resource behind the stage,
 * service time is constant; above it, service time grows in proportion to the limit. Each round multiplies the limit by
 * {@code TOLERANCE * unloadedServiceTime / serviceTime}, which reaches {@code TOLERANCE} times the capacity in one step
 * from above and geometrically from below. The limit grows only while it is what holds work back. A periodic round at
 * half the limit measures the unloaded service time again.
 *
 * <p>A resource can also turn slower without being saturated. If half the concurrency does not shorten the service
 * time, that time becomes the unloaded one, and the reduction is undone. A slow round in which some calls still took
 * the unloaded time met no queue, and counts as unloaded. Not thread-safe.
 */
public final class ConcurrencyController {
    private static final double TOLERANCE = 1.5;
    private static final int OUTLIER_RATIO = 4;
    private static final int MIN_ROUND_SIZE = 8;
    private static final int ROUNDS_PER_PROBE = 40;
    private static final Round EMPTY_ROUND = new Round(0, 0);

    /**
     * A round does not reduce the limit below this share of the concurrency at which its batches started, because
     * batches that started before a reduction do not show its effect.
     */
    private static final double MIN_CONCURRENCY_SHARE = 0.25;

    /** The means of one round. */
    private record Round(double concurrency, double serviceNanos) {}

    private final int minLimit;
    private final int maxLimit;
    private final long[] roundServiceNanos;
    private double limit;
    private double unloadedServiceNanos = Double.POSITIVE_INFINITY;
    private double roundConcurrencySum;
    private int roundSize;
    private int roundCount;
    private boolean wasLimited;

    /** A time near the unloaded one, of a batch of this round that started in the last free slot. */
    private double unqueuedServiceNanos = Double.POSITIVE_INFINITY;

    /** The round with the highest load since the current reduction began, or last proved effective. */
    private Round peakRound = EMPTY_ROUND;

    public ConcurrencyController(int minLimit, int maxLimit) {
        this.minLimit = minLimit;
        this.maxLimit = maxLimit;
        this.roundServiceNanos = new long[Math.max(MIN_ROUND_SIZE, maxLimit)];
        this.limit = Math.clamp(MIN_ROUND_SIZE, minLimit, maxLimit);
    }

    public int getLimit() {
        return (int) Math.ceil(limit);
    }

    /**
     * Records one batch. {@code startConcurrency} is the number of batches that ran at its start, including itself, and
     * {@code hasBacklog} tells whether other work was waiting for its slot.
     */
    public void recordCompletion(long serviceNanosPerItem, int startConcurrency, boolean hasBacklog) {
        roundServiceNanos[roundSize] = Math.max(1, serviceNanosPerItem);
        roundConcurrencySum += startConcurrency;
        wasLimited |= hasBacklog;
        if (startConcurrency >= limit
                && serviceNanosPerItem <= TOLERANCE * unloadedServiceNanos
                && OUTLIER_RATIO * serviceNanosPerItem >= unloadedServiceNanos) {
            unqueuedServiceNanos = (double) serviceNanosPerItem;
        }
        if (++roundSize < Math.max(MIN_ROUND_SIZE, limit)) {
            return;
        }
        double meanServiceNanos = computeTypicalNanos();
        double meanConcurrency = roundConcurrencySum / roundSize;
        // Phase 0 halves the limit, phases 1 and 2 drain the batches that started before, and phase 3 measures.
        int phase = ++roundCount < ROUNDS_PER_PROBE ? ROUNDS_PER_PROBE : roundCount % ROUNDS_PER_PROBE;
        unloadedServiceNanos = phase == 3 ? meanServiceNanos : Math.min(unloadedServiceNanos, meanServiceNanos);
        if (OUTLIER_RATIO * unqueuedServiceNanos < roundServiceNanos[roundSize / 2]) {
            meanServiceNanos = unloadedServiceNanos;
        }
        if (phase > 3 && meanServiceNanos > TOLERANCE * unloadedServiceNanos) {
            checkReduction(new Round(meanConcurrency, meanServiceNanos));
        } else {
            peakRound = EMPTY_ROUND;
        }
        double gradient =
                Math.clamp(TOLERANCE * unloadedServiceNanos / meanServiceNanos, 0.5, wasLimited ? TOLERANCE : 1);
        double probeFactor = phase == 0 && wasLimited ? 0.5 : 1;
        double lowerBound = Math.min(limit, MIN_CONCURRENCY_SHARE * meanConcurrency);
        limit = Math.clamp(Math.max(lowerBound, limit * (phase < 3 ? probeFactor : gradient)), minLimit, maxLimit);
        roundSize = 0;
        roundConcurrencySum = 0;
        unqueuedServiceNanos = Double.POSITIVE_INFINITY;
        wasLimited = false;
    }

    private double computeTypicalNanos() {
        Arrays.sort(roundServiceNanos, 0, roundSize);
        long medianNanos = roundServiceNanos[roundSize / 2];
        DoubleSummaryStatistics logarithms = new DoubleSummaryStatistics();
        for (int index = 0; index < roundSize; index++) {
            long nanos = roundServiceNanos[index];
            if (nanos <= OUTLIER_RATIO * medianNanos && medianNanos <= OUTLIER_RATIO * nanos) {
                logarithms.accept(Math.log((double) nanos));
            }
        }
        return Math.exp(logarithms.getAverage());
    }

    /** Takes the service time of the slow {@code round} as the unloaded one if concurrency is not its cause. */
    private void checkReduction(Round round) {
        boolean isHalved = round.concurrency() <= peakRound.concurrency() / 2;
        // The service time ratio equals the concurrency ratio for a saturated resource, and 1 for others.
        if (isHalved
                && round.serviceNanos() / peakRound.serviceNanos()
                        > Math.sqrt(round.concurrency() / peakRound.concurrency())) {
            unloadedServiceNanos = round.serviceNanos();
            // With a backlog, the gradient of this round is TOLERANCE.
            limit = Math.max(limit, peakRound.concurrency() / TOLERANCE);
            peakRound = EMPTY_ROUND;
        } else if (round.concurrency() <= minLimit) {
            unloadedServiceNanos = round.serviceNanos();
            peakRound = EMPTY_ROUND;
        } else if (isHalved
                || round.concurrency() * round.serviceNanos() > peakRound.concurrency() * peakRound.serviceNanos()) {
            peakRound = round;
        }
    }
}
