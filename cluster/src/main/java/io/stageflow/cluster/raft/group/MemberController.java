package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.cluster.raft.proto.GroupMembers;
import io.stageflow.cluster.raft.proto.GroupMessage;
import io.stageflow.cluster.raft.proto.RaftEntry;
import io.stageflow.cluster.raft.wal.GroupLog;
import io.stageflow.cluster.raft.wal.GroupState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * During one term as leader, tracks which followers acknowledge, and proposes the entries that {@link MemberChanges}
 * plans. Owned by the event loop.
 */
final class MemberController implements MemberChanges.Followers {
    private static final int RESPONSIVE_TICKS = 5;
    private static final Logger LOGGER = LoggerFactory.getLogger(MemberController.class);

    private final RaftContext context;
    private final int groupId;
    private final GroupLog log;
    private final GroupState state;
    private final MicroRaftNode node;
    private final MicroRaftNode.LeaderTerm term;
    private final IntPredicate isCloseToLogEnd;

    /**
     * By follower id. A follower that cannot write still sends heartbeats, so those count only while it has all that it
     * was sent.
     */
    private final Map<Integer, Integer> silentTicks = new HashMap<>();

    private long durableIndex;
    private boolean isPromotionWaiting;

    MemberController(
            RaftContext context,
            int groupId,
            GroupLog log,
            GroupState state,
            MicroRaftNode node,
            IntPredicate isCloseToLogEnd) {
        this.context = context;
        this.groupId = groupId;
        this.log = log;
        this.state = state;
        this.node = node;
        this.term = node.getLeaderTerm();
        this.isCloseToLogEnd = isCloseToLogEnd;
    }

    /** {@code message} is of the current term, and {@code followerId} is a member. */
    void recordResponse(int followerId, GroupMessage message, boolean awaitsBatch) {
        if (message.hasAppendResult()) {
            context.partnerAbsences.recordAcknowledgment(followerId);
        }
        if (message.hasAppendResult() || awaitsBatch || term.getMatchIndex(followerId) == log.getLastIndex()) {
            silentTicks.remove(followerId);
        }
    }

    /** Two followers can commit entries that the leader has not synced. */
    void recordDurableIndex(long index) {
        durableIndex = index;
    }

    void onTick() {
        isPromotionWaiting = false;
        List<Integer> followerIds = node.listOtherMemberIds();
        silentTicks.keySet().retainAll(followerIds);
        followerIds.forEach(followerId -> silentTicks.merge(followerId, 1, Integer::sum));
    }

    /**
     * Whether the leader must refuse operations, because a third voter waits for the whole log to commit. Its
     * acknowledgment could otherwise commit an entry before its promotion, which it could not offer as a candidate.
     */
    boolean isPromotionWaiting() {
        return isPromotionWaiting;
    }

    /** The term must have committed an entry, and every membership entry. Returns whether it proposed another. */
    boolean changeMembers() {
        if (state.getApplied().getMembersIndex()
                < node.api.getEffectiveMembers().getLogIndex()) {
            return false;
        }
        GroupMembers members = state.getApplied().getMembers();
        Copyset copyset = context.membership.getMap().getGroupCopyset(groupId);
        if (hasResponsiveCopyset(members, copyset)) {
            return false;
        }
        GroupMembers next = new MemberChanges(members, copyset, context.nodeId, this).planNextMembers();
        isPromotionWaiting = members.getVoterIdsCount() == 2
                && next.getVoterIdsCount() == 3
                && node.getCommitIndex() < log.getLastIndex();
        if (next.equals(members) || isPromotionWaiting) {
            return false;
        }
        LOGGER.info(
                "Changing groupId={} to voterIds={} learnerIds={} isDemotion={}",
                groupId,
                next.getVoterIdsList(),
                next.getLearnerIdsList(),
                next.getIsDemotion());
        if (next.getIsDemotion() && !members.getIsDemotion()) {
            next.getLearnerIdsList().forEach(context.partnerAbsences::recordDemotion);
        }
        // A change that fails is derived again from the members at a later tick.
        var _ = node.api.replicate(MicroRaftCodec.decodeOperation(
                RaftEntry.newBuilder().setMembers(next).build()));
        return true;
    }

    /** The normal case, in which no tick needs a plan: the voters are the copyset, and none is silent. */
    private boolean hasResponsiveCopyset(GroupMembers members, Copyset copyset) {
        for (int nodeId : copyset.nodeIds()) {
            if (!members.getVoterIdsList().contains(nodeId) || getSilentTicks(nodeId) >= RESPONSIVE_TICKS) {
                return false;
            }
        }
        return members.getVoterIdsCount() == copyset.nodeIds().size()
                && members.getLearnerIdsCount() == 0
                && !members.getIsDemotion();
    }

    @Override
    public boolean isReplicating(int followerId) {
        return term.hasFollower(followerId)
                && term.getMatchIndex(followerId) > 0
                && getSilentTicks(followerId) < RESPONSIVE_TICKS;
    }

    @Override
    public boolean isCaughtUp(int followerId) {
        return isReplicating(followerId) && isCloseToLogEnd.test(followerId);
    }

    @Override
    public boolean isCurrent(int followerId) {
        return isReplicating(followerId)
                && Math.min(term.getMatchIndex(followerId), durableIndex) >= node.getCommitIndex();
    }

    @Override
    public boolean isAbsent(int followerId, int partnerId) {
        return context.membership.getMap().formatVersion() >= FormatVersions.VOTER_DEMOTION
                && getSilentTicks(followerId) >= RESPONSIVE_TICKS
                && context.partnerAbsences.isAbsent(
                        followerId, partnerId, RaftContext.TICK_INTERVAL.multipliedBy(getSilentTicks(followerId)));
    }

    @Override
    public int getSilentTicks(int followerId) {
        return silentTicks.getOrDefault(followerId, 0);
    }
}
