package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.raft.proto.LogPosition;
import io.stageflow.cluster.raft.proto.LossSuspicion;
import io.stageflow.cluster.raft.wal.GroupLog;
import java.util.Collections;
import java.util.List;

/**
 * What a replica learned from its last {@link RecoveryProbe} about entries that it may have acknowledged and forgotten
 * (I11).
 */
public final class VoteRestriction {
    private final LogPosition bestReportedPosition;
    private LossSuspicion lossSuspicion;

    public VoteRestriction(LogPosition bestReportedPosition, LossSuspicion lossSuspicion) {
        this.bestReportedPosition = bestReportedPosition;
        this.lossSuspicion = lossSuspicion;
    }

    public static VoteRestriction forbidAll() {
        return new VoteRestriction(GroupLog.createPosition(Integer.MAX_VALUE, 0), LossSuspicion.NO_LOSS);
    }

    /** Whether the replica may vote for a log, its own included, that ends at {@code lastPosition}. */
    public boolean allowsVoteFor(LogPosition lastPosition) {
        return GroupLog.RECENCY_ORDER.compare(lastPosition, bestReportedPosition) >= 0;
    }

    /** Returns what the next leader must tell the state machine. */
    public LossSuspicion getLossSuspicion() {
        return lossSuspicion;
    }

    public void raiseLossSuspicion(LossSuspicion suspicion) {
        lossSuspicion = Collections.max(List.of(lossSuspicion, suspicion));
    }

    public void clearLossSuspicion() {
        lossSuspicion = LossSuspicion.NO_LOSS;
    }
}
