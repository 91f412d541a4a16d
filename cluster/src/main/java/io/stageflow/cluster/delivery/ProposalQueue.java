package io.stageflow.cluster.delivery;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The batches that a partition's leader has yet to propose, in arrival order. Owned by the event loop.
 *
 * <p>An operation that times out stays in the Raft log, and its writers repeat it. If the log were the queue of a slow
 * partition, every operation would time out, and the partition would apply mostly duplicates. After a slow commit, the
 * leader therefore limits its outstanding bytes. The other batches wait here, without a timeout.
 */
final class ProposalQueue {
    private static final long SLOW_COMMIT_NANOS = Duration.ofSeconds(2).toNanos();
    private static final int MIN_LIMIT_BYTES = 32 << 10;

    /**
     * The limit grows with time and not with commits, because a follower acknowledges an entry before it applies it.
     */
    private static final long LIMIT_DOUBLING_NANOS = Duration.ofSeconds(5).toNanos();

    /** One operation. */
    record Proposal(long startNanos, int sizeBytes, List<PendingBatch> batches) {}

    private final ArrayDeque<PendingBatch> waitingBatches = new ArrayDeque<>();
    private final ArrayDeque<Proposal> outstandingProposals = new ArrayDeque<>();
    private long outstandingBytes;
    private @Nullable Long limitStartNanos;
    private boolean hadHealthyFollower = true;
    private long lastLatencyNanos;

    /** A leader that has just replaced a slow one has no commit to go by, so the limit also follows its followers. */
    void addBatches(List<PendingBatch> batches, boolean hasHealthyFollower, long nowNanos) {
        waitingBatches.addAll(batches);
        if (hadHealthyFollower && !hasHealthyFollower) {
            limitStartNanos = nowNanos;
        }
        hadHealthyFollower = hasHealthyFollower;
    }

    /** Returns the next operation, or null if there is none or it must wait for an outstanding one. */
    @Nullable
    Proposal startProposal(long nowNanos) {
        double freeBytes = getLimitBytes(nowNanos) - (double) outstandingBytes;
        Proposal oldest = outstandingProposals.peek();
        if (waitingBatches.isEmpty()
                || (oldest != null
                        && (getNextSizeBytes() > freeBytes || nowNanos - oldest.startNanos() > SLOW_COMMIT_NANOS))) {
            return null;
        }
        double maxSizeBytes = Math.min(BatchOutbox.MAX_REQUEST_SIZE_BYTES, freeBytes);
        List<PendingBatch> batches = new ArrayList<>();
        int sizeBytes = 0;
        do {
            sizeBytes += getNextSizeBytes();
            batches.add(waitingBatches.remove());
        } while (!waitingBatches.isEmpty() && sizeBytes + getNextSizeBytes() <= maxSizeBytes);
        outstandingBytes += sizeBytes;
        outstandingProposals.add(new Proposal(nowNanos, sizeBytes, batches));
        return outstandingProposals.getLast();
    }

    /** Records that {@code proposal} was applied or has timed out. */
    void endProposal(Proposal proposal, long nowNanos) {
        outstandingProposals.remove(proposal);
        outstandingBytes -= proposal.sizeBytes();
        lastLatencyNanos = nowNanos - proposal.startNanos();
        if (lastLatencyNanos > SLOW_COMMIT_NANOS) {
            limitStartNanos = nowNanos;
        }
    }

    long getLastLatencyNanos() {
        return lastLatencyNanos;
    }

    List<PendingBatch> removeWaitingBatches() {
        List<PendingBatch> batches = List.copyOf(waitingBatches);
        waitingBatches.clear();
        return batches;
    }

    private double getLimitBytes(long nowNanos) {
        return limitStartNanos == null
                ? Double.POSITIVE_INFINITY
                : MIN_LIMIT_BYTES * Math.pow(2, (double) (nowNanos - limitStartNanos) / (double) LIMIT_DOUBLING_NANOS);
    }

    private int getNextSizeBytes() {
        return waitingBatches.element().batch().getSerializedSize();
    }
}
