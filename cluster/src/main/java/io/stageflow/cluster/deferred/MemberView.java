package io.stageflow.cluster.deferred;

import io.stageflow.cluster.proto.CoverageStatus;
import io.stageflow.cluster.proto.HolderOutcome;
import io.stageflow.core.util.SequenceSet;

/** What a scheduler knows about one member of its partition. Owned by the event loop. */
final class MemberView {

    final int nodeId;
    SequenceSet coverage = new SequenceSet();

    /** The outputs that are not retractions, for its next poll. */
    SequenceSet ordinarySequences = new SequenceSet();

    CoverageStatus status = CoverageStatus.getDefaultInstance();
    double outputsPerSecond;
    /** Whether one of the last two requests for its coverage succeeded. Its results count only then. */
    boolean isReachable;

    /** Whether a request has failed since its last status. It then gets no results, but has the earlier ones. */
    boolean hasFailed;

    /** Whether {@code isReachable} is known. */
    boolean wasPolled;

    boolean hasLastPollFailed;
    boolean isPolling;
    long nextPollNanos;

    MemberView(int nodeId, long nowNanos) {
        this.nodeId = nodeId;
        this.nextPollNanos = nowNanos;
    }

    /** Ignores a status that a newer one has overtaken. The next poll corrects one from an earlier incarnation. */
    void recordStatus(CoverageStatus newStatus) {
        isReachable = true;
        hasFailed = false;
        outputsPerSecond = newStatus.hasOutputsPerSecond() ? newStatus.getOutputsPerSecond() : outputsPerSecond;
        if (newStatus.getIncarnation() != status.getIncarnation() || newStatus.getVersion() >= status.getVersion()) {
            status = newStatus;
            coverage = SequenceSet.fromDeltas(newStatus.getCoverageList());
        }
    }

    /**
     * A busy member often misses one poll. Results that only it has would then be reported and processed as a backlog.
     */
    void recordPoll(boolean isSuccess, boolean isSuspected) {
        boolean isGone = !isSuccess && (hasLastPollFailed || isSuspected);
        isReachable &= !isGone;
        wasPolled |= isSuccess || isGone;
        hasFailed |= !isSuccess;
        hasLastPollFailed = !isSuccess;
    }

    void recordOutcome(HolderOutcome outcome) {
        if (outcome.hasStatus()) {
            recordStatus(outcome.getStatus());
        } else {
            hasFailed = true;
        }
    }
}
