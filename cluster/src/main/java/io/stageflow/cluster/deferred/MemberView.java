package io.stageflow.cluster.deferred;

import io.stageflow.cluster.proto.CoverageStatus;
import io.stageflow.cluster.proto.HolderOutcome;
import io.stageflow.core.util.SequenceSet;

/** What a scheduler knows about one member of its partition. Owned by the event loop. */
final class MemberView {

    final int nodeId;
    SequenceSet coverage = new SequenceSet();
    CoverageStatus status = CoverageStatus.getDefaultInstance();
    double outputsPerSecond;
    /** Whether the last request for its coverage or to its store succeeded. */
    boolean isReachable;

    boolean wasPolled;
    boolean isPolling;
    long nextPollNanos;

    MemberView(int nodeId, long nowNanos) {
        this.nodeId = nodeId;
        this.nextPollNanos = nowNanos;
    }

    /** Ignores a status that a newer one has overtaken. The next poll corrects one from an earlier incarnation. */
    void recordStatus(CoverageStatus newStatus) {
        isReachable = true;
        outputsPerSecond = newStatus.hasOutputsPerSecond() ? newStatus.getOutputsPerSecond() : outputsPerSecond;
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
}
