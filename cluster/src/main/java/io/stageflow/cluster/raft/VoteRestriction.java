package io.stageflow.cluster.raft;

import io.stageflow.cluster.raft.proto.LogPosition;

/**
 * What a replica learned from its last {@link RecoveryProbe} about entries that it may have acknowledged and forgotten
 * (I11).
 */
final class VoteRestriction {
    private final LogPosition bestReportedPosition;
    private boolean suspectsLoss;

    VoteRestriction(LogPosition bestReportedPosition, boolean suspectsLoss) {
        this.bestReportedPosition = bestReportedPosition;
        this.suspectsLoss = suspectsLoss;
    }

    static VoteRestriction forbidAll() {
        return new VoteRestriction(GroupLog.createPosition(Integer.MAX_VALUE, 0), false);
    }

    /** Whether the replica may vote for a log, its own included, that ends at {@code lastPosition}. */
    boolean allowsVoteFor(LogPosition lastPosition) {
        return GroupLog.RECENCY_ORDER.compare(lastPosition, bestReportedPosition) >= 0;
    }

    /** Whether the next leader must tell the state machine that committed entries may be lost. */
    boolean suspectsLoss() {
        return suspectsLoss;
    }

    void setSuspectsLoss(boolean suspectsLoss) {
        this.suspectsLoss = suspectsLoss;
    }
}
