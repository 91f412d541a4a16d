package io.stageflow.cluster.deferred;

import static io.stageflow.control.ControlSettings.FULL_DEFERRAL_NANOS;
import static io.stageflow.control.ControlSettings.PACED_DEFERRAL_NANOS;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.util.random.RandomGenerator;

/**
 * Divides the backlog of one partition into deferred outputs, which wait for spare CPU, and due ones, which compete
 * with new requests. Owned by the event loop.
 *
 * <p>The deferred outputs never grow beyond the cap. A short overload defers all outputs. A longer one spreads the rest
 * of the cap evenly over {@code PACED_DEFERRAL_NANOS}, so that goodput is level. The due outputs are the newest, whose
 * bodies are still cached. A deferred output never becomes due, so a falling cap takes no CPU from new requests.
 */
final class DeferralController {
    /** Deferral resumes for about this share of the cap, because it leaves a gap in the coverage each time. */
    private static final double MEAN_GAP_SHARE = 0.01;

    private final RandomGenerator random;

    /** Random, or all partitions would resume together, and goodput would oscillate. */
    private double nextGapShare;

    private long lastDeferredSequence;
    private long lastUpdateNanos;
    private boolean isDeferring = true;
    private boolean isPaced;

    /** The further outputs that the pace allows to defer. */
    private double pacedCount;

    /** All outputs up to {@code lastSequence} start as deferred. */
    DeferralController(RandomGenerator random, long nowNanos, long lastSequence) {
        this.random = random;
        this.lastUpdateNanos = nowNanos;
        this.lastDeferredSequence = lastSequence;
    }

    /**
     * Defers as many due outputs of {@code backlog} as the cap and the pace allow.
     *
     * @param backlog the unprocessed outputs that are not assigned to a member
     * @param ageNanos the age of the oldest of them
     */
    void updateState(long nowNanos, boolean isOverloaded, SequenceSet backlog, long ageNanos, double capCount) {
        SequenceSet due = selectDueOutputs(backlog);
        long deferredCount = SequenceSets.countSequences(backlog) - SequenceSets.countSequences(due);
        double freeCount = Math.max(0, capCount - (double) deferredCount);
        isPaced = isOverloaded && ageNanos > FULL_DEFERRAL_NANOS;
        double timeShare =
                (double) (nowNanos - lastUpdateNanos) / (double) Math.max(1, PACED_DEFERRAL_NANOS - ageNanos);
        pacedCount = isPaced ? Math.min(freeCount, pacedCount + timeShare * Math.max(0, freeCount - pacedCount)) : 0;
        lastUpdateNanos = nowNanos;
        long allowedCount = (long) (isPaced ? pacedCount : freeCount);
        if (isDeferring || (double) allowedCount >= nextGapShare * capCount) {
            long addedCount = deferOutputs(due, allowedCount);
            pacedCount = Math.max(0, pacedCount - (double) addedCount);
            isDeferring = addedCount < allowedCount;
            nextGapShare = MEAN_GAP_SHARE * random.nextDouble(0.5, 1.5);
        }
    }

    SequenceSet selectDueOutputs(SequenceSet backlog) {
        SequenceSet due = backlog.copy();
        due.removeRange(1, lastDeferredSequence + 1);
        return due;
    }

    /** Whether the cap or the pace makes some new outputs due. */
    boolean isLimited() {
        return isPaced || !isDeferring;
    }

    /** Defers up to {@code maxCount} of the oldest of {@code due}, and returns their number. */
    private long deferOutputs(SequenceSet due, long maxCount) {
        long count = 0;
        for (int index = 0; index < due.getRangeCount() && count < maxCount; index++) {
            SequenceSet.Range range = due.getRange(index);
            long length = Math.min(range.end() - range.start(), maxCount - count);
            lastDeferredSequence = range.start() + length - 1;
            count += length;
        }
        return count;
    }
}
