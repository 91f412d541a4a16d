package io.stageflow.cluster.raft.group;

import io.stageflow.control.peer.NodeCondition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A leader's view of which followers are live, and which are throttled. Owned by the event loop. */
final class FollowerProgress {
    private static final int QUORUM_TIMEOUT_TICKS = 12;
    private static final int SLOW_QUORUM_TIMEOUT_TICKS = 50;
    /** An election would need three round trips to the same follower. */
    private static final int STALLED_QUORUM_TIMEOUT_TICKS = 150;

    private static final int LIVE_FOLLOWER_TICKS = 5;

    private static final int THROTTLE_TIMEOUT_TICKS = 6;
    private static final int MAX_CREDIT_TICKS = 4;
    private static final int CLOSE_ENTRY_COUNT = 32;
    /** Leaves a slow follower's CPU to groups without a healthy majority. The rest keeps its speed measured. */
    private static final int SLOW_BUDGET_DIVISOR = 10;

    static final int MAX_BATCH_SIZE_BYTES = 256 << 10;

    static final class Contact {
        /** What the follower's {@link FollowerBudget} still allows. A batch may overdraw it. */
        long creditBytes;

        int silentTicks;
        /**
         * Set until the follower answers. Meanwhile requests are empty, so a paused follower costs no memory or disk
         * reads.
         */
        boolean hasEntriesInFlight;

        boolean isReading;

        long sentQuerySequence;
    }

    private final RaftContext context;
    private final MicroRaftNode node;
    private final MicroRaftNode.LeaderTerm term;
    private final Map<Integer, Contact> contacts = new HashMap<>();

    FollowerProgress(RaftContext context, MicroRaftNode node) {
        this.context = context;
        this.node = node;
        this.term = node.getLeaderTerm();
    }

    Contact getContact(int followerId) {
        return contacts.computeIfAbsent(followerId, _ -> new Contact());
    }

    void retainContacts(List<Integer> followerIds) {
        contacts.keySet().retainAll(followerIds);
    }

    boolean isLive(int followerId) {
        return getContact(followerId).silentTicks < LIVE_FOLLOWER_TICKS;
    }

    /** Keeps a slow follower within the quorum timeout of slow followers. */
    void capSilence(int followerId) {
        Contact contact = getContact(followerId);
        contact.silentTicks = Math.min(contact.silentTicks, QUORUM_TIMEOUT_TICKS);
    }

    boolean hasQuorum(boolean isTransferActive) {
        return node.hasMajority(id -> getContact(id).silentTicks < getQuorumTimeoutTicks(id, isTransferActive));
    }

    private int getQuorumTimeoutTicks(int followerId, boolean isTransferActive) {
        if (context.health.getCondition(followerId) == NodeCondition.STALLED) {
            return STALLED_QUORUM_TIMEOUT_TICKS;
        }
        return context.health.isSlow(followerId) || isTransferActive ? SLOW_QUORUM_TIMEOUT_TICKS : QUORUM_TIMEOUT_TICKS;
    }

    void onTick() {
        contacts.forEach((followerId, contact) -> {
            contact.silentTicks++;
            long tickBytes = Math.ceilDiv(
                    context.getBudgetBytesPerSecond(followerId) * RaftContext.TICK_INTERVAL.toMillis(),
                    isOnlySlowFollower(followerId) ? 1000 * SLOW_BUDGET_DIVISOR : 1000);
            contact.creditBytes = Math.min(
                    contact.creditBytes + tickBytes, Math.min(MAX_CREDIT_TICKS * tickBytes, MAX_BATCH_SIZE_BYTES));
        });
    }

    /**
     * Lets a congested follower lag while the other voters commit without it. Of two such followers, the one behind
     * lags.
     */
    boolean isThrottled(int followerId) {
        return context.getBudgetBytesPerSecond(followerId) > 0
                && node.hasMajority(id -> context.getBudgetBytesPerSecond(id) == 0
                        ? getContact(id).silentTicks < THROTTLE_TIMEOUT_TICKS
                        : getContact(id).silentTicks < SLOW_QUORUM_TIMEOUT_TICKS / 2 && isAhead(id, followerId));
    }

    private boolean isOnlySlowFollower(int followerId) {
        return context.health.isSlow(followerId) && node.hasMajority(id -> !context.health.isSlow(id));
    }

    /** Of two followers that are close, the one with the larger budget counts as ahead: fewer groups need it. */
    private boolean isAhead(int followerId, int otherId) {
        long leadCount = term.getMatchIndex(followerId) - term.getMatchIndex(otherId);
        return Math.abs(leadCount) > CLOSE_ENTRY_COUNT
                ? leadCount > 0
                : context.getBudgetBytesPerSecond(followerId) > context.getBudgetBytesPerSecond(otherId);
    }
}
