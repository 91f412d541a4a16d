package io.stageflow.cluster.raft.group;

import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftGroupMembersState;
import io.microraft.impl.statemachine.InternalCommitAware;
import io.microraft.impl.task.FlushTask;
import io.microraft.impl.task.LeaderBackoffResetTask;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.statemachine.StateMachine;
import io.stageflow.cluster.raft.group.MicroRaftCodec.Endpoint;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The only class that uses MicroRaft's internal packages, and so the one to review when its version changes. Owned by
 * the event loop.
 */
final class MicroRaftNode {
    static final RaftModelFactory MODEL_FACTORY = new DefaultRaftModelFactory();

    /** A state machine that also learns of the committed entries that MicroRaft applies itself. */
    interface CommitAwareStateMachine extends StateMachine, InternalCommitAware {}

    /** The public interface of the same node. */
    final RaftNode api;

    private final RaftNodeImpl node;
    private @Nullable RaftGroupMembersState listedMembers;
    private List<Integer> otherMemberIds = List.of();
    private List<Integer> otherVoterIds = List.of();

    MicroRaftNode(RaftNode api) {
        this.api = api;
        this.node = (RaftNodeImpl) api;
    }

    static boolean isFlushTask(Runnable task) {
        return task instanceof FlushTask;
    }

    static boolean isRetransmissionTask(Runnable task) {
        return task instanceof LeaderBackoffResetTask;
    }

    @Nullable
    Integer getLeaderId() {
        RaftEndpoint leader = node.getLeaderEndpoint();
        return leader == null ? null : MicroRaftCodec.getNodeId(leader);
    }

    boolean isLeader() {
        return node.state().leaderState() != null;
    }

    boolean isCandidate() {
        return node.state().role() == RaftRole.CANDIDATE;
    }

    boolean hasVoted() {
        return node.state().votedEndpoint() != null;
    }

    boolean isVoter(int nodeId) {
        return node.state().isVotingMember(new Endpoint(nodeId));
    }

    boolean canRunQuery() {
        return node.canQueryLinearizable();
    }

    long getCommitIndex() {
        return node.state().commitIndex();
    }

    List<Integer> listOtherMemberIds() {
        updateMemberIds();
        return otherMemberIds;
    }

    List<Integer> listOtherVoterIds() {
        updateMemberIds();
        return otherVoterIds;
    }

    /** Every tick and query needs the ids. MicroRaft replaces its immutable members when they change. */
    @SuppressWarnings("ReferenceEquality")
    private void updateMemberIds() {
        if (listedMembers != node.state().effectiveGroupMembers()) {
            listedMembers = node.state().effectiveGroupMembers();
            otherMemberIds = listNodeIds(node.state().remoteMembers());
            otherVoterIds = listNodeIds(node.state().remoteVotingMembers());
        }
    }

    private static List<Integer> listNodeIds(Collection<RaftEndpoint> endpoints) {
        return endpoints.stream().map(MicroRaftCodec::getNodeId).toList();
    }

    /** Whether this node and the other voters that satisfy {@code isCounted} are a majority. */
    boolean hasMajority(IntPredicate isCounted) {
        int voterCount = 1;
        for (RaftEndpoint voter : node.state().remoteVotingMembers()) {
            voterCount += isCounted.test(MicroRaftCodec.getNodeId(voter)) ? 1 : 0;
        }
        return voterCount >= node.state().leaderElectionQuorumSize();
    }

    void becomeFollower(int term) {
        node.toFollower(term);
    }

    /** Starts to count pre-votes, without sending a request. */
    void becomePreCandidate() {
        node.state().initPreCandidateState();
    }

    void requestPreVotes() {
        node.runPreVote();
    }

    void becomeCandidate() {
        node.toCandidate(false);
    }

    void becomeLeader() {
        node.toLeader();
    }

    /** Returns the state of the current term, in which this node must be the leader. */
    LeaderTerm getLeaderTerm() {
        return new LeaderTerm();
    }

    /** The replication state of one term as leader. A {@code followerId} must satisfy {@link #hasFollower}. */
    final class LeaderTerm {
        private final LeaderState state = node.state().leaderState();

        boolean isCurrent() {
            return state.equals(node.state().leaderState());
        }

        boolean hasFollower(int nodeId) {
            return state.getFollowerStateOrNull(new Endpoint(nodeId)) != null;
        }

        long getMatchIndex(int followerId) {
            return getFollower(followerId).matchIndex();
        }

        long getNextIndex(int followerId) {
            return getFollower(followerId).nextIndex();
        }

        /** Returns the last index that every follower has. */
        long getReplicatedIndex() {
            long index = Long.MAX_VALUE;
            for (FollowerState follower : state.getFollowerStates().values()) {
                index = Math.min(index, follower.matchIndex());
            }
            return index;
        }

        /** Forgets what the follower has acknowledged, and continues at {@code nextIndex}. */
        void rewindFollower(int followerId, long nextIndex) {
            getFollower(followerId).matchIndex(0);
            getFollower(followerId).nextIndex(nextIndex);
        }

        void sendEntries(int followerId) {
            node.sendAppendEntriesRequest(new Endpoint(followerId));
        }

        /** Lets the next request leave at once, because the last one was not sent. */
        void cancelBackoff(int followerId) {
            getFollower(followerId).resetRequestBackoff();
        }

        /** Counts the leader's own log, through {@code index}, toward a commit. */
        void acknowledgeDurableIndex(long index) {
            state.flushedLogIndex(index);
            node.tryAdvanceCommitIndex();
        }

        boolean hasPendingQueries() {
            return state.queryState().liveQueriesCount() > 0;
        }

        long getQuerySequence() {
            return state.queryState().querySequenceNumber();
        }

        void confirmQueries(int followerId, long querySequence) {
            node.tryAckQuery(querySequence, new Endpoint(followerId));
        }

        private FollowerState getFollower(int followerId) {
            return state.getFollowerState(new Endpoint(followerId));
        }
    }
}
