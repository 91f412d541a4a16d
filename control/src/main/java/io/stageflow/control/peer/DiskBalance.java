package io.stageflow.control.peer;

import java.util.Arrays;
import java.util.stream.DoubleStream;

/**
 * The cost of storing a body on a disk that is fuller than those of its partners. Without it, the fastest node would
 * store the most, and its disk would fill first.
 *
 * <p>A disk's fill is the share of the log in the space that the log could have. It is 0 if unknown.
 *
 * @param medianFill the upper median, which slow and new nodes do not lower
 */
public record DiskBalance(double medianFill) {
    /** A smaller log counts as unknown, because its differences are random. */
    private static final long MIN_LOG_SIZE_BYTES = 32 << 20;

    private static final double FREE_RATIO = 1.1;
    private static final double MAX_COST_RATIO = 1.25;

    /** Above what moving an append costs an overloaded node, and below the cost of a slow node. */
    private static final double MAX_COST_NANOS = 800e6;

    public static DiskBalance fromFills(DoubleStream fills) {
        double[] knownFills = fills.filter(fill -> fill > 0).toArray();
        Arrays.sort(knownFills);
        return new DiskBalance(knownFills.length == 0 ? 1 : knownFills[knownFills.length / 2]);
    }

    public static double computeFill(long logSizeBytes, long freeBytes) {
        return logSizeBytes < MIN_LOG_SIZE_BYTES ? 0 : logSizeBytes / ((double) logSizeBytes + (double) freeBytes);
    }

    public double getCostNanos(double fill) {
        return MAX_COST_NANOS * Math.clamp((fill / medianFill - FREE_RATIO) / (MAX_COST_RATIO - FREE_RATIO), 0, 1);
    }
}
