package io.stageflow.cluster.raft;

import io.stageflow.core.graph.KeyValueReader;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The Raft groups of the cluster, as seen from one node: it hosts the groups that the cluster map assigns to it, and
 * routes requests to the leader of any group. Owned by the event loop.
 */
public interface RaftGroups {
    /** The largest operation that {@link #replicate} takes. */
    int MAX_OPERATION_SIZE_BYTES = 1 << 20;

    /**
     * Commits and applies {@code operation}, following leader changes until {@code timeout} expires, and then fails
     * with {@link io.stageflow.core.graph.UnavailableException}. An operation may be applied more than once, also after
     * the future has completed, so it must be idempotent.
     */
    CompletableFuture<byte[]> replicate(int groupId, byte[] operation, Duration timeout);

    /**
     * Like {@link #replicate}, but after a timeout the operation is applied before every operation and query that
     * starts later, or never.
     */
    CompletableFuture<byte[]> replicateWithDeadline(int groupId, byte[] operation, Duration timeout);

    /** Like {@link #replicateWithDeadline}, but faster if the leader runs the operation's alternative query. */
    default CompletableFuture<byte[]> replicateOrQuery(int groupId, byte[] operation, Duration timeout) {
        return replicateWithDeadline(groupId, operation, timeout);
    }

    /** Finds the leader and reads its clock, if {@link #replicateWithDeadline} would otherwise have to. */
    default void prepareCommand(int groupId) {}

    /** Runs a linearizable query on the leader (I8). Fails as {@link #replicate} does. */
    CompletableFuture<byte[]> runQuery(int groupId, byte[] query, Duration timeout);

    /** Returns the node that most probably leads the group. */
    int getLeaderHint(int groupId);

    /** Returns {@link #getLeaderHint}, or another member while this node cannot reach that one. */
    default int selectReachableMember(int groupId) {
        return getLeaderHint(groupId);
    }

    /** Returns the term in which {@link #getLeaderHint} is known to lead, or 0 if that is a guess. */
    int getLeaderTerm(int groupId);

    /** Updates {@link #getLeaderHint} with another node's knowledge, unless a later term is known. */
    void recordLeader(int groupId, int leaderId, int term);

    /** Returns the node that leads the group while all are healthy. Nodes with the same map agree on it. */
    int getPreferredLeaderId(int groupId);

    /** Whether this node's partners find it much slower than their other partners. */
    boolean isLocalNodeSlow();

    boolean isLocalLeader(int groupId);

    /** Returns the members that have no vote in a local group which needs both of its two voters. */
    List<Integer> listDemotedNodeIds();

    /** Sets how long a follower that may still run is silent before it loses its vote. */
    void setDemotionDelay(Duration demotionDelay);

    /** Returns the groups that have a replica on this node, in ascending order. */
    List<Integer> listLocalGroups();

    /**
     * Returns the committed, possibly stale state of the local replica, or null if this node has no complete replica.
     * The reader is valid during the current event loop task.
     */
    @Nullable
    KeyValueReader getLocalState(int groupId);
}
