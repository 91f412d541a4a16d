package io.stageflow.cluster.deferred;

import io.stageflow.cluster.proto.CoverageStatus;
import io.stageflow.cluster.proto.HolderOutcome;
import io.stageflow.cluster.proto.MemberCapacity;
import io.stageflow.core.util.SequenceSet;

/** What a scheduler knows about one member of its partition. Owned by the event loop. */
final class MemberView {

    final int nodeId;
    SequenceSet coverage = new SequenceSet();
    CoverageStatus status = CoverageStatus.getDefaultInstance();
    MemberCapacity capacity = MemberCapacity.getDefaultInstance();
    /** Whether the last request for its coverage or to its store succeeded. */
    boolean isReachable;

    boolean wasPolled;
    boolean isPolling;
    long nextPollNanos;
    int outstandingCount;
    /** The member gets no range in the remainder of the tick in which one failed. */
    boolean hasFailed;

    MemberView(int nodeId, long nowNanos) {
        this.nodeId = nodeId;
        this.nextPollNanos = nowNanos;
    }

    /** Ignores a status that a newer one has overtaken. The next poll corrects one from an earlier incarnation. */
    void recordStatus(CoverageStatus newStatus) {
        isReachable = true;
        capacity = newStatus.hasCapacity() ? newStatus.getCapacity() : capacity;
        if (newStatus.getIncarnation() != status.getIncarnation() || newStatus.getVersion() >= status.getVersion()) {
            status = newStatus;
            coverage = SequenceSet.fromDeltas(newStatus.getCoverageList());
        }
    }

    void recordOutcome(HolderOutcome outcome) {
        if (outcome.hasStatus()) {
            recordStatus(outcome.getStatus());
        } else {
            isReachable = false;
        }
    }

    void onTick() {
        hasFailed = false;
    }

    boolean hasCredit() {
        return !hasFailed && outstandingCount < capacity.getCreditCount();
    }
}
