package io.stageflow.control.admission;

import static io.stageflow.control.ControlSettings.TARGET_PARTITION_DELAY_NANOS;

import java.util.ArrayDeque;
import java.util.PriorityQueue;

/**
 * Computes, on a partition's leader, the deliveries per second that all writers together may admit for the partition.
 * Not thread-safe.
 *
 * <p>The input is the delay of the leader's operations, and its load is that delay divided by a target. The rate is
 * unlimited until the load exceeds 1. It then starts at the measured apply rate, grows below a load of 1 and shrinks
 * above it. That takes seconds, because writers leave an unknown part of their credit unused. The result also falls in
 * proportion to the load, to 0 at a load of 2, which bounds the delay and damps the oscillation.
 *
 * <p>A partition is degraded while every commit needs a slow member. What it applied before says nothing about that
 * state, so the measurement restarts, and the target starts low and grows for as long as the partition keeps up.
 */
public final class CreditController {
    public static final double UNLIMITED = Double.POSITIVE_INFINITY;

    /** Keeps the measurement going. */
    private static final double MIN_RATE = 5;

    /** Less is no reason for a limit, however long it waits. */
    private static final int MIN_QUEUED_COST = 16;

    private static final double CLOSED_LOAD = 2;
    private static final double PROMPT_LOAD = 0.25;
    private static final double MEASUREMENT_NANOS = 5e9;

    private static final double INITIAL_DEGRADED_TARGET_NANOS = 300e6;
    private static final double DEGRADED_TARGET_GROWTH = 0.25;

    /** A slow member often looks healthy for a moment. */
    private static final long DEGRADED_MEMORY_NANOS = 10_000_000_000L;

    /** A follower may acknowledge an entry before it applies it, so a prompt commit proves little while degraded. */
    private static final double SLOW_DOUBLING_NANOS = 3e9;

    private static final double FAST_DOUBLING_NANOS = 1e9;

    /** The limit of a saturated partition ends after this many doubling times without a queue. */
    private static final double PROMPT_DOUBLING_COUNT = 7;

    /** An outage delays the commits of one moment, and leaves the capacity as it was. Its limit ends sooner. */
    private static final int SATURATED_LATE_COMMIT_COUNT = 3;

    private static final long RECOVERY_NANOS = 1_000_000_000;

    /** Without it, one prompt commit of a few deliveries would show an enormous rate. */
    private static final double PRIOR_BUSY_NANOS = 500e6;

    /** A writer repeats a batch after a backoff and a round. */
    private static final long REPETITION_NANOS = 1_200_000_000;

    /** Deliveries that reached the leader at {@code startNanos}. */
    public record Work(long startNanos, long cost) {}

    private final PriorityQueue<Work> queuedWork =
            new PriorityQueue<>((first, second) -> Long.signum(first.startNanos() - second.startNanos()));

    /** The part of {@code queuedWork} that its writers are about to repeat. */
    private final ArrayDeque<Work> rejectedWork = new ArrayDeque<>();

    private long lastRejectionNanos;
    private long queuedCost;

    // Their ratio is the apply rate. Both decay from lastCompletionNanos.
    private double appliedCost;
    private double busyNanos;
    private long lastCompletionNanos;

    private double rate = UNLIMITED;
    /** Whether {@code rate} waits for the next measurement of the apply rate. */
    private boolean isRateUnknown;

    private long lastUpdateNanos;
    private long promptStartNanos;
    private long lastPromptCommitNanos;
    private long lastLateCommitNanos;
    private int lateCommitCount;
    private long degradedStartNanos;
    private long lastDegradedNanos;

    public CreditController(long nowNanos) {
        lastCompletionNanos = nowNanos;
        lastUpdateNanos = nowNanos;
        promptStartNanos = nowNanos;
        lastPromptCommitNanos = nowNanos - RECOVERY_NANOS;
        degradedStartNanos = nowNanos;
        lastDegradedNanos = nowNanos - DEGRADED_MEMORY_NANOS;
    }

    /**
     * Starts a limit because writers may hold a backlog that this leader has not seen, unless it is committing
     * promptly.
     */
    public void suspectBacklog(long nowNanos) {
        if (rate == UNLIMITED && nowNanos - lastPromptCommitNanos >= RECOVERY_NANOS) {
            rate = MIN_RATE;
            isRateUnknown = true;
            promptStartNanos = nowNanos;
        }
    }

    public Work addWork(long nowNanos, long cost) {
        Work repeated = rejectedWork.poll();
        if (repeated != null) {
            removeWork(repeated, nowNanos, 0);
        }
        Work work = new Work(repeated == null ? nowNanos : repeated.startNanos(), cost);
        queuedWork.add(work);
        queuedCost += cost;
        return work;
    }

    /** Work that the partition has rejected, as for a full outbox, keeps waiting. The next work inherits its age. */
    public void rejectWork(Work work, long nowNanos) {
        rejectedWork.add(work);
        lastRejectionNanos = nowNanos;
    }

    /** {@code newCost} is the part of the work that the partition has applied for the first time. */
    public void removeWork(Work work, long nowNanos, long newCost) {
        queuedWork.remove(work);
        queuedCost -= work.cost();
        if (newCost > 0) {
            long elapsedNanos = nowNanos - lastCompletionNanos;
            double decay = Math.exp((double) -elapsedNanos / MEASUREMENT_NANOS);
            appliedCost = decay * appliedCost + (double) newCost;
            busyNanos = decay * busyNanos + (double) Math.min(elapsedNanos, nowNanos - work.startNanos());
            lastCompletionNanos = nowNanos;
            if ((double) (nowNanos - work.startNanos()) <= PROMPT_LOAD * TARGET_PARTITION_DELAY_NANOS) {
                lastPromptCommitNanos = nowNanos;
            } else if (rate != UNLIMITED && (double) elapsedNanos > PROMPT_LOAD * TARGET_PARTITION_DELAY_NANOS) {
                lateCommitCount++;
                lastLateCommitNanos = nowNanos;
            }
        }
    }

    /** Whether the partition has no limit, has not been degraded, and has committed recently. */
    public boolean isKeepingUp(long nowNanos) {
        return rate == UNLIMITED
                && nowNanos - lastDegradedNanos >= DEGRADED_MEMORY_NANOS
                && appliedCost > 0
                && (double) (nowNanos - lastCompletionNanos) < MEASUREMENT_NANOS / 2;
    }

    /**
     * Returns the rate, or {@link #UNLIMITED}.
     *
     * @param networkNanos the part of an operation's time that no queue causes
     */
    public double updateRate(long nowNanos, boolean isDegraded, long networkNanos) {
        double elapsedNanos = Math.min((double) (nowNanos - lastUpdateNanos), FAST_DOUBLING_NANOS);
        lastUpdateNanos = nowNanos;
        while (!rejectedWork.isEmpty() && nowNanos - lastRejectionNanos > REPETITION_NANOS) {
            removeWork(rejectedWork.remove(), nowNanos, 0);
        }
        double load = (computeDelayNanos(nowNanos, isDegraded) - (double) networkNanos)
                / updateTargetNanos(nowNanos, isDegraded);
        promptStartNanos = load > PROMPT_LOAD ? nowNanos : promptStartNanos;
        boolean isSaturated = lateCommitCount >= SATURATED_LATE_COMMIT_COUNT;
        double doublingNanos =
                isDegraded || (isSaturated && (double) (nowNanos - lastLateCommitNanos) < MEASUREMENT_NANOS)
                        ? SLOW_DOUBLING_NANOS
                        : FAST_DOUBLING_NANOS;
        if ((double) (nowNanos - promptStartNanos)
                > (isDegraded || isSaturated ? PROMPT_DOUBLING_COUNT * doublingNanos : RECOVERY_NANOS)) {
            rate = UNLIMITED;
            lateCommitCount = 0;
        }
        if (rate == UNLIMITED && (load <= 1 || queuedCost < MIN_QUEUED_COST)) {
            return UNLIMITED;
        }
        if (rate == UNLIMITED || load >= CLOSED_LOAD || (isRateUnknown && appliedCost > 0)) {
            isRateUnknown = appliedCost == 0 || load >= CLOSED_LOAD;
            rate = getApplyRate();
        }
        rate = Math.max(MIN_RATE, rate * Math.pow(2, Math.clamp(1 - load, -1, 1) * elapsedNanos / doublingNanos));
        return rate * Math.clamp(CLOSED_LOAD - load, 0, 1);
    }

    /** Below saturation, the apply rate of small operations understates what a healthy partition can apply. */
    private double computeDelayNanos(long nowNanos, boolean isDegraded) {
        double ageNanos = queuedWork.isEmpty()
                ? 0
                : (double) (nowNanos - queuedWork.element().startNanos());
        return (isDegraded || rate != UNLIMITED) && appliedCost > 0
                ? Math.max(ageNanos, 1e9 * (double) queuedCost / getApplyRate())
                : ageNanos;
    }

    private double getApplyRate() {
        return 1e9 * appliedCost / (busyNanos + PRIOR_BUSY_NANOS);
    }

    private double updateTargetNanos(long nowNanos, boolean isDegraded) {
        if (!isDegraded) {
            return TARGET_PARTITION_DELAY_NANOS;
        }
        if (nowNanos - lastDegradedNanos >= DEGRADED_MEMORY_NANOS) {
            degradedStartNanos = nowNanos;
            appliedCost = 0;
            busyNanos = 0;
        }
        lastDegradedNanos = nowNanos;
        return Math.min(
                TARGET_PARTITION_DELAY_NANOS,
                INITIAL_DEGRADED_TARGET_NANOS + DEGRADED_TARGET_GROWTH * (double) (nowNanos - degradedStartNanos));
    }
}
