package io.stageflow.cluster.deferred;

import io.stageflow.cluster.proto.CoverageStatus;
import io.stageflow.cluster.proto.HolderOutcome;
import io.stageflow.core.util.SequenceSet;

/** What a scheduler knows about one member of its partition. Owned by the event loop. */
final class MemberView {
    private static final double SMOOTHING = 0.25;
    /** Per tick. An unused member looks faster over time, so that it is probed and regains its share. */
    private static final double IDLE_DECAY = 0.98;

    final int nodeId;
    SequenceSet coverage = new SequenceSet();
    CoverageStatus status = CoverageStatus.getDefaultInstance();
    /** Whether the last request for its coverage or to its store succeeded. */
    boolean isReachable;

    boolean wasPolled;
    boolean isPolling;
    long nextPollNanos;
    int outstandingCount;
    /** The member gets no range in the remainder of the tick in which one failed. */
    boolean hasFailed;

    double processLatencyNanos;
    double storeLatencyNanos;

    MemberView(int nodeId, long nowNanos) {
        this.nodeId = nodeId;
        this.nextPollNanos = nowNanos;
    }

    /** Ignores a status that a newer one has overtaken. The next poll corrects one from an earlier incarnation. */
    void recordStatus(CoverageStatus newStatus) {
        isReachable = true;
        if (newStatus.getIncarnation() != status.getIncarnation() || newStatus.getVersion() >= status.getVersion()) {
            status = newStatus;
            coverage = SequenceSet.fromDeltas(newStatus.getCoverageList());
        }
    }

    void recordProcessLatency(long latencyNanos) {
        processLatencyNanos += SMOOTHING * (latencyNanos - processLatencyNanos);
    }

    void recordOutcome(HolderOutcome outcome) {
        storeLatencyNanos += SMOOTHING * (outcome.getLatencyNanos() - storeLatencyNanos);
        if (outcome.hasStatus()) {
            recordStatus(outcome.getStatus());
        } else {
            isReachable = false;
        }
    }

    void onTick() {
        hasFailed = false;
        processLatencyNanos *= IDLE_DECAY;
        storeLatencyNanos *= IDLE_DECAY;
    }

    boolean hasCredit() {
        return !hasFailed && outstandingCount < status.getCreditCount();
    }
}
