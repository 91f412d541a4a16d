package io.stageflow.cluster.raft.recovery;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.raft.proto.GroupMembers;
import io.stageflow.cluster.raft.proto.LogPosition;
import io.stageflow.cluster.raft.proto.LossSuspicion;
import java.util.List;

/** What a replica may do, given the reports that its {@link RecoveryProbe} holds. See {@link ProbeReports#decide}. */
public sealed interface ProbeDecision {
    /** These nodes may know of a promise that the replica has forgotten. */
    record AwaitReports(List<Integer> nodeIds) implements ProbeDecision {}

    /** A report has a newer map. The replica's own may name none of the group's current members. */
    record AwaitMap() implements ProbeDecision {}

    /** The map and a committed membership entry both exclude this node. */
    record DeleteReplica() implements ProbeDecision {}

    /**
     * The replica may take part again.
     *
     * @param bestPosition the last position that may be committed
     * @param bestAppliedPosition the last position that is known to be committed
     * @param lossSuspicion whether an entry may have been committed by members that can no longer report it
     * @param initialMembers for a replica that has none stored; any membership entry that it applies replaces them
     * @param survivingVoterIds the voters that replace the group's, if none of those can win an election again and this
     *     replica has the best remaining log. Otherwise empty
     * @param isInitialMemberMissing the group has no entry yet, and another initial member has not stored the members.
     *     If the group started without it, that node would later look like one that has lost its disk
     */
    record Resume(
            int highestTerm,
            LogPosition bestPosition,
            LogPosition bestAppliedPosition,
            LossSuspicion lossSuspicion,
            GroupMembers initialMembers,
            List<ByteString> memberCodes,
            List<Integer> survivingVoterIds,
            boolean isInitialMemberMissing)
            implements ProbeDecision {
        public boolean isChosenSurvivor() {
            return !survivingVoterIds.isEmpty();
        }
    }
}
