package io.stageflow.cluster.delivery;

import io.stageflow.cluster.keyed.proto.RoutedBatch;
import io.stageflow.control.ControlSettings;
import java.util.concurrent.TimeUnit;

/**
 * Decides which batches a relay or a leader flushes only once in two rounds. Not thread-safe.
 *
 * <p>One batch costs a flush as much as a hundred, and among hundreds of writers some always miss their time or are not
 * saturated. The hop therefore follows the majority of its batches. Its own load does not count, so a single saturated
 * node delays nobody's mail. See {@code journal/linger.md}.
 */
final class LongRoundSchedule {
    private static final long PERIOD_MILLIS = 2 * ControlSettings.MAX_ROUND.toMillis();
    private static final long MAJORITY_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(2 * PERIOD_MILLIS);
    private static final double SMOOTHING = 1.0 / 32;

    /** Exceeds the usual delays of two busy nodes. */
    private static final long HOP_MILLIS = 250;

    private final long phaseMillis;
    private double longRoundShare;
    private long lastLongRoundNanos;

    /** Creates the schedule of the hop that follows {@code hopIndex} others. */
    LongRoundSchedule(int hopIndex) {
        this.phaseMillis = hopIndex * HOP_MILLIS;
    }

    /** Counts a batch, and returns whether it may wait for {@link #getDelayNanos}. */
    boolean recordBatch(RoutedBatch.Pace pace, long nowNanos) {
        if (pace == RoutedBatch.Pace.OVERDUE) {
            return false;
        }
        if (nowNanos - lastLongRoundNanos > MAJORITY_LIFETIME_NANOS) {
            longRoundShare = 0;
        }
        boolean isLongRound = pace == RoutedBatch.Pace.LONG_ROUNDS;
        lastLongRoundNanos = isLongRound ? nowNanos : lastLongRoundNanos;
        longRoundShare += SMOOTHING * ((isLongRound ? 1 : 0) - longRoundShare);
        return hasMajority(nowNanos);
    }

    /** Whether most recent batches came from saturated writers. */
    boolean hasMajority(long nowNanos) {
        return longRoundShare > 0.5 && nowNanos - lastLongRoundNanos <= MAJORITY_LIFETIME_NANOS;
    }

    /** A batch that has just missed the flush takes the hop's next regular one, instead of losing a long round. */
    boolean hasJustFlushed(long epochMillis) {
        return Math.floorMod(epochMillis - phaseMillis, PERIOD_MILLIS) < PERIOD_MILLIS / 4;
    }

    long getDelayNanos(long epochMillis) {
        return TimeUnit.MILLISECONDS.toNanos(PERIOD_MILLIS - Math.floorMod(epochMillis - phaseMillis, PERIOD_MILLIS));
    }
}
