package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.raft.proto.GroupMessage;
import io.stageflow.cluster.raft.proto.LogPosition;
import io.stageflow.cluster.raft.wal.GroupLog;
import io.stageflow.cluster.raft.wal.GroupState;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Decides when a member campaigns, and which election messages reach MicroRaft. Owned by the event loop.
 *
 * <p>A new term discards the votes that are under way, and no timeout covers every slow voter. A candidate therefore
 * keeps its term when its timeout expires. It repeats its vote request, followed by a pre-vote request for the next
 * term. A voter answers in that order, so the next term starts only after a refused vote.
 */
final class Elections {
    private static final int ELECTION_TIMEOUT_TICKS = 7;
    private static final int PREFERRED_LEADER_START_TICKS = 3;
    private static final int MAX_PRE_VOTE_BACKOFF_EXPONENT = 3;
    private static final int MAX_VOTING_BACKOFF_EXPONENT = 6;
    private static final int SLOW_VOTER_BACKOFF_EXPONENT = 3;
    private static final int PRE_VOTE_HOLD_TICKS = 3;

    private final RaftContext context;
    private final GroupLog log;
    private final GroupState state;
    private final VoteRestriction restriction;
    private final MicroRaftNode node;
    private final BooleanSupplier isRunning;
    private final int startTerm;
    private GroupMessage lastVoteRequest = GroupMessage.getDefaultInstance();
    private int ticksLeft;
    private int timeoutCount;
    private int lastPreVoteTerm;
    private int preVoteHoldTicks;
    private int lastPreVoteRequesterId;
    private int preVoteCandidateId;

    Elections(
            RaftContext context,
            GroupLog log,
            GroupState state,
            VoteRestriction restriction,
            MicroRaftNode node,
            BooleanSupplier isRunning) {
        this.context = context;
        this.log = log;
        this.state = state;
        this.restriction = restriction;
        this.node = node;
        this.isRunning = isRunning;
        this.startTerm = log.getCurrentTerm();
    }

    void startTimeout(boolean isPreferredLeader) {
        ticksLeft = isPreferredLeader ? PREFERRED_LEADER_START_TICKS : drawTimeoutTicks();
    }

    void resetTimeout() {
        ticksLeft = drawTimeoutTicks();
        timeoutCount = 0;
    }

    void expireTimeout() {
        ticksLeft = 0;
    }

    /** Advances the timeout of a member that does not lead. */
    void onTick(boolean mustNotLead) {
        preVoteHoldTicks = Math.max(0, preVoteHoldTicks - 1);
        if (--ticksLeft > 0) {
            return;
        }
        int minTicks = 1 << Math.min(timeoutCount++ / 2, MAX_PRE_VOTE_BACKOFF_EXPONENT);
        ticksLeft = 1 + minTicks + context.environment.getRandom().nextInt(minTicks + 1);
        if (mustNotLead || !node.isCandidate()) {
            node.becomeFollower(log.getCurrentTerm());
        }
        if (!mustNotLead) {
            scheduleCampaign();
        }
    }

    /** Takes note of a message from {@code senderId}, and returns whether the member may handle it. */
    boolean admitMessage(int senderId, GroupMessage message) {
        return switch (message.getContentCase()) {
            case PRE_VOTE_REQUEST -> admitPreVoteRequest(senderId, message.getPreVoteRequest());
            case PRE_VOTE ->
                admitPreVote(message.getTerm(), message.getPreVote().getIsGranted());
            case VOTE_REQUEST -> canVoteFor(senderId, message.getVoteRequest().getLast());
            case VOTE -> {
                restriction.raiseLossSuspicion(message.getVote().getLossSuspicion());
                yield true;
            }
            case ELECTION_TRIGGER -> canCampaign() && !hasBetterSuccessor(senderId);
            // Late entries of the previous leader would make this member refuse the vote that follows its pre-vote.
            // The candidate itself may have won the current term meanwhile.
            case APPEND ->
                preVoteHoldTicks == 0 || message.getTerm() >= lastPreVoteTerm || senderId == preVoteCandidateId;
            case QUERY_CHECK -> message.getTerm() == log.getCurrentTerm();
            case APPEND_RESULT, IS_FOLLOWING, QUERY_CONFIRMATION -> true;
            case CONTENT_NOT_SET -> false;
        };
    }

    /** Completes an outgoing vote, and sets the timeout after a vote or a vote request. */
    void prepareMessage(GroupMessage.Builder message) {
        if (message.hasVote()) {
            message.getVoteBuilder().setLossSuspicion(restriction.getLossSuspicion());
            if (message.getVote().getIsGranted()) {
                ticksLeft = Math.max(ticksLeft, drawTimeoutTicks() + drawVotingTicks());
            }
        } else if (message.getPreVote().getIsGranted() && message.getTerm() > lastPreVoteTerm) {
            lastPreVoteTerm = message.getTerm();
            preVoteHoldTicks = PRE_VOTE_HOLD_TICKS;
            preVoteCandidateId = lastPreVoteRequesterId;
        } else if (message.hasVoteRequest()) {
            lastVoteRequest = message.build();
            ticksLeft = drawVotingTicks();
        }
    }

    /** A member with a longer log than the sender's campaigns at once, because the sender may be unable to win. */
    private boolean admitPreVoteRequest(int senderId, LogPosition lastPosition) {
        lastPreVoteRequesterId = senderId;
        if (!canVoteFor(senderId, lastPosition)) {
            return false;
        }
        if (node.getLeaderId() == null
                && !node.hasVoted()
                && GroupLog.RECENCY_ORDER.compare(lastPosition, log.getLastPosition()) < 0) {
            expireTimeout();
        }
        return true;
    }

    /** MicroRaft would count a late pre-vote for the current term toward the next one. */
    private boolean admitPreVote(int term, boolean isGranted) {
        if (!canCampaign() || term <= log.getCurrentTerm()) {
            return false;
        }
        if (term > log.getCurrentTerm() + 1) {
            // MicroRaft ignores the term of a refusal, so the only member with a complete log could campaign in vain.
            node.becomeFollower(term);
        } else if (isGranted && node.isCandidate()) {
            node.becomeFollower(log.getCurrentTerm());
            node.becomePreCandidate();
        }
        return node.getLeaderId() == null;
    }

    /** Members whose ticks coincide would split their votes, so each waits for a random part of a tick. */
    private void scheduleCampaign() {
        int term = log.getCurrentTerm();
        long delayNanos = context.environment.getRandom().nextLong(RaftContext.TICK_INTERVAL.toNanos());
        context.environment.getEventLoop().schedule(delayNanos, () -> {
            if (isRunning.getAsBoolean()
                    && node.getLeaderId() == null
                    && log.getCurrentTerm() == term
                    && canCampaign()) {
                startCampaign(term);
            }
        });
    }

    private void startCampaign(int term) {
        List<Integer> voterIds = node.listOtherVoterIds();
        if (voterIds.isEmpty()) {
            node.becomeCandidate();
            log.runWhenDurable(() -> {
                if (isRunning.getAsBoolean() && node.isCandidate() && log.getCurrentTerm() == term + 1) {
                    node.becomeLeader();
                }
            });
            return;
        }
        if (node.isCandidate()) {
            GroupMessage request = lastVoteRequest;
            log.runWhenDurable(() -> voterIds.forEach(voterId -> context.sendMessage(voterId, request)));
        }
        node.requestPreVotes();
    }

    /**
     * The initial members are in no log entry, so a first leader must be one of those that this member started with.
     */
    private boolean canVoteFor(int candidateId, LogPosition lastPosition) {
        return restriction.allowsVoteFor(lastPosition)
                && (lastPosition.getIndex() > 0
                        || state.getApplied().getMembers().getVoterIdsList().contains(candidateId));
    }

    /** A leader may not know yet that this node is starved. */
    private boolean hasBetterSuccessor(int leaderId) {
        return context.health.isStarved(context.nodeId)
                && node.listOtherVoterIds().stream().anyMatch(id -> id != leaderId && !context.health.isAvoided(id));
    }

    private boolean canCampaign() {
        return node.isVoter(context.nodeId) && restriction.allowsVoteFor(log.getLastPosition());
    }

    /** Doubles with each term that committed nothing, so that rivals with a long round trip stop splitting the vote. */
    private int drawVotingTicks() {
        int failedTermCount = log.getCurrentTerm()
                - Math.max(startTerm, log.getCommittedPosition().getTerm());
        boolean hasSlowVoter = node.listOtherVoterIds().stream()
                .anyMatch(id -> context.health.isSlow(id) && !context.membership.isSuspected(id));
        int minTicks = 1
                << Math.min(
                        failedTermCount + (hasSlowVoter ? SLOW_VOTER_BACKOFF_EXPONENT : 0),
                        MAX_VOTING_BACKOFF_EXPONENT);
        return minTicks + context.environment.getRandom().nextInt(2 * minTicks);
    }

    /** A slow node reads heartbeats late, and would be a poor leader. */
    private int drawTimeoutTicks() {
        return (context.health.isLocalNodeSlow() ? 2 : 1) * ELECTION_TIMEOUT_TICKS
                + context.environment.getRandom().nextInt(3);
    }
}
