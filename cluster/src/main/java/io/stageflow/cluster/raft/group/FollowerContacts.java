package io.stageflow.cluster.raft.group;

import io.microraft.RaftEndpoint;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.stageflow.cluster.raft.group.MicroRaftCodec.Endpoint;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A leader's view of which followers are live, and which are throttled. Owned by the event loop. */
final class FollowerContacts {
    private static final int QUORUM_TIMEOUT_TICKS = 12;
    private static final int SLOW_QUORUM_TIMEOUT_TICKS = 50;
    /** An election would need three round trips to the same follower. */
    private static final int LATE_EVENT_LOOP_QUORUM_TIMEOUT_TICKS = 150;

    private static final int LIVE_FOLLOWER_TICKS = 5;

    private static final int THROTTLE_TIMEOUT_TICKS = 6;
    private static final int MAX_CREDIT_TICKS = 4;
    private static final int CLOSE_ENTRY_COUNT = 32;
    /** Leaves a starved follower's CPU to groups without a healthy majority. The rest keeps its speed measured. */
    private static final int STARVED_BUDGET_DIVISOR = 10;

    /** A longer round trip of a live follower counts before it ends, or the slowest nodes would be found last. */
    private static final Duration LATE_ROUND_TRIP = Duration.ofMillis(300);

    private static final Duration MAX_MEASURED_SILENCE = Duration.ofSeconds(3);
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
        /** The last index of the batch whose round trip is being measured, or 0. */
        long timedIndex;

        long timedSinceNanos;
        long sentQuerySequence;
    }

    private final RaftContext context;
    private final RaftNodeImpl node;
    private final LeaderState leaderState;
    private final Map<Integer, Contact> contacts = new HashMap<>();

    FollowerContacts(RaftContext context, RaftNodeImpl node) {
        this.context = context;
        this.node = node;
        this.leaderState = node.state().leaderState();
    }

    Contact getContact(int followerId) {
        return contacts.computeIfAbsent(followerId, _ -> new Contact());
    }

    @Nullable
    FollowerState findFollower(int followerId) {
        return leaderState.getFollowerStateOrNull(new Endpoint(followerId));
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
        return hasMajority(id -> getContact(id).silentTicks < getQuorumTimeoutTicks(id, isTransferActive));
    }

    private int getQuorumTimeoutTicks(int followerId, boolean isTransferActive) {
        if (context.slowNodes.isEventLoopLate(followerId)) {
            return LATE_EVENT_LOOP_QUORUM_TIMEOUT_TICKS;
        }
        return context.slowNodes.isPartnerSlow(followerId) || isTransferActive
                ? SLOW_QUORUM_TIMEOUT_TICKS
                : QUORUM_TIMEOUT_TICKS;
    }

    void onTick() {
        contacts.forEach((followerId, contact) -> {
            contact.silentTicks++;
            long pendingNanos = context.environment.getEventLoop().getNanoTime() - contact.timedSinceNanos;
            if (contact.timedIndex != 0
                    && pendingNanos > LATE_ROUND_TRIP.toNanos()
                    && findFollower(followerId) != null
                    && context.membership.getSilenceNanos(followerId) < MAX_MEASURED_SILENCE.toNanos()) {
                context.slowNodes.recordRoundTrip(followerId, pendingNanos);
            }
            long tickBytes = Math.ceilDiv(
                    context.slowNodes.getBudgetBytesPerSecond(followerId) * RaftContext.TICK_INTERVAL.toMillis(),
                    isOnlyStarvedFollower(followerId) ? 1000 * STARVED_BUDGET_DIVISOR : 1000);
            contact.creditBytes = Math.min(
                    contact.creditBytes + tickBytes, Math.min(MAX_CREDIT_TICKS * tickBytes, MAX_BATCH_SIZE_BYTES));
        });
    }

    /**
     * Lets a congested follower lag while the other voters commit without it. Of two such followers, the one behind
     * lags.
     */
    boolean isThrottled(int followerId) {
        return context.slowNodes.getBudgetBytesPerSecond(followerId) > 0
                && hasMajority(id -> context.slowNodes.getBudgetBytesPerSecond(id) == 0
                        ? getContact(id).silentTicks < THROTTLE_TIMEOUT_TICKS
                        : getContact(id).silentTicks < SLOW_QUORUM_TIMEOUT_TICKS / 2 && isAhead(id, followerId));
    }

    private boolean isOnlyStarvedFollower(int followerId) {
        return context.membership.isPartnerCpuStarved(followerId)
                && node.state().remoteMembers().stream()
                                .map(MicroRaftCodec::getNodeId)
                                .filter(context.membership::isPartnerCpuStarved)
                                .count()
                        == 1;
    }

    /** Of two followers that are close, the one with the larger budget counts as ahead: fewer groups need it. */
    private boolean isAhead(int followerId, int otherId) {
        long leadCount = Objects.requireNonNull(findFollower(followerId)).matchIndex()
                - Objects.requireNonNull(findFollower(otherId)).matchIndex();
        return Math.abs(leadCount) > CLOSE_ENTRY_COUNT
                ? leadCount > 0
                : context.slowNodes.getBudgetBytesPerSecond(followerId)
                        > context.slowNodes.getBudgetBytesPerSecond(otherId);
    }

    private boolean hasMajority(IntPredicate isLive) {
        int liveVoterCount = 1;
        for (RaftEndpoint voter : node.state().remoteVotingMembers()) {
            liveVoterCount += isLive.test(MicroRaftCodec.getNodeId(voter)) ? 1 : 0;
        }
        return liveVoterCount >= node.state().leaderElectionQuorumSize();
    }
}
