package io.stageflow.cluster.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The condition of one replica on this node.
 *
 * @param voterIds the voters according to the last membership entry that this replica has applied
 * @param awaitedNodeIds the nodes that must return, or be declared lost, before this replica can serve
 * @param divergentNodeIds the leader, or the leader's followers, whose state checksum differs from this replica's
 * @param incompatibility why this node's code cannot run the replica, or null if it can
 */
public record ReplicaStatus(
        int groupId,
        Phase phase,
        int term,
        long appliedIndex,
        List<Integer> voterIds,
        List<Integer> awaitedNodeIds,
        List<Integer> divergentNodeIds,
        @Nullable String incompatibility) {
    /** Only a follower and a leader count as up in their copyset. */
    public enum Phase {
        PROBING,
        WITHOUT_LEADER,
        CATCHING_UP,
        FOLLOWER,
        LEADER
    }
}
