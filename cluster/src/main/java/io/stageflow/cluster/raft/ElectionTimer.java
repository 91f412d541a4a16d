package io.stageflow.cluster.raft;

import java.util.List;
import java.util.function.IntSupplier;

/** Counts the ticks until a member campaigns. Owned by the event loop. */
final class ElectionTimer {
    private static final int ELECTION_TIMEOUT_TICKS = 7;
    private static final int PREFERRED_LEADER_START_TICKS = 3;
    private static final int MAX_ELECTION_BACKOFF_EXPONENT = 3;
    private static final int MAX_VOTING_BACKOFF_EXPONENT = 6;
    private static final int SLOW_VOTER_BACKOFF_EXPONENT = 3;

    /** A new term would discard the votes of members that have just become slow. */
    private static final int MIN_CANDIDACY_TICKS = 40;

    private final RaftContext context;
    private int ticksLeft;
    private int electionCount;

    ElectionTimer(RaftContext context) {
        this.context = context;
    }

    void startTimeout(boolean isPreferredLeader) {
        ticksLeft = isPreferredLeader ? PREFERRED_LEADER_START_TICKS : drawTimeoutTicks();
    }

    void resetTimeout() {
        ticksLeft = drawTimeoutTicks();
        electionCount = 0;
    }

    void shortenTimeout(int maxTicks) {
        ticksLeft = Math.min(ticksLeft, maxTicks);
    }

    void onVoteGranted(IntSupplier votingTicks) {
        ticksLeft = Math.max(ticksLeft, drawTimeoutTicks() + votingTicks.getAsInt());
    }

    void onCandidacy(int votingTicks) {
        ticksLeft = Math.max(MIN_CANDIDACY_TICKS, votingTicks);
    }

    /** Returns whether the timeout has expired. The timeout of the pre-vote then starts. */
    boolean advanceTick() {
        if (--ticksLeft > 0) {
            return false;
        }
        int minTicks = 1 << Math.min(electionCount++ / 2, MAX_ELECTION_BACKOFF_EXPONENT);
        ticksLeft = 1 + minTicks + context.environment.getRandom().nextInt(minTicks + 1);
        return true;
    }

    /**
     * Doubles with each term that committed nothing, so that an election can outlast the round trip of slow members.
     */
    int drawVotingTicks(int failedTermCount, List<Integer> voterIds) {
        boolean hasSlowVoter = voterIds.stream()
                .anyMatch(id -> context.slowNodes.isPartnerSlow(id) && !context.membership.isSuspected(id));
        int minTicks = 1
                << Math.min(
                        failedTermCount + (hasSlowVoter ? SLOW_VOTER_BACKOFF_EXPONENT : 0),
                        MAX_VOTING_BACKOFF_EXPONENT);
        return minTicks + context.environment.getRandom().nextInt(2 * minTicks);
    }

    /** A slow node reads heartbeats late, and would be a poor leader. */
    private int drawTimeoutTicks() {
        return (context.slowNodes.isLocalNodeSlow() ? 2 : 1) * ELECTION_TIMEOUT_TICKS
                + context.environment.getRandom().nextInt(3);
    }
}
