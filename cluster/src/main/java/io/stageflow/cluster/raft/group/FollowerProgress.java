package io.stageflow.cluster.raft.group;

import io.stageflow.control.peer.NodeCondition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A leader's view of which followers are live, and which get their entries later. Owned by the event loop. */
final class FollowerProgress {
    private static final int QUORUM_TIMEOUT_TICKS = 12;
    private static final int SLOW_QUORUM_TIMEOUT_TICKS = 50;
    /** An election would need three round trips to the same follower. */
    private static final int STALLED_QUORUM_TIMEOUT_TICKS = 150;

    private static final int LIVE_FOLLOWER_TICKS = 5;

    /** A follower that is silent for longer no longer spares a starved one its work. */
    private static final int RESPONSIVE_FOLLOWER_TICKS = 6;

    /** The answer to each retransmission would start another series of requests. */
    static final int SLOW_RETRANSMISSION_TICKS = 20;

    static final int MAX_BATCH_SIZE_BYTES = 256 << 10;

    static final class Contact {
        int silentTicks;
        /**
         * Set until the follower answers. Meanwhile requests are empty, so a paused follower costs no memory or disk
         * reads.
         */
        boolean hasEntriesInFlight;

        boolean isReading;

        /** The ticks for which a retransmission waits if the follower is slow or silent. 0 after an answer. */
        int retransmissionTicks;

        /** The last entry of the last request, or 0 if that had none. */
        long sentIndex;

        /** Whether the last request could not carry all entries. */
        boolean isCatchingUp;

        /** The second in which the next request was first withheld, if it was. */
        @Nullable
        Long withheldSecond;

        long sentQuerySequence;
    }

    private final RaftContext context;
    private final MicroRaftNode node;
    private final FollowerBatching batching;
    private final Map<Integer, Contact> contacts = new HashMap<>();

    FollowerProgress(RaftContext context, MicroRaftNode node, FollowerBatching batching) {
        this.batching = batching;
        this.context = context;
        this.node = node;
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
        // A follower that has just lost its CPU is silent before it can say so. If it is cut off instead, it campaigns.
        boolean isOnlyFollowerSilent = context.health.isSuspected(followerId)
                && !context.partnerAbsences.hasExited(followerId)
                && context.health.hearsMostPartners();
        return context.health.isSlow(followerId) || isOnlyFollowerSilent || isTransferActive
                ? SLOW_QUORUM_TIMEOUT_TICKS
                : QUORUM_TIMEOUT_TICKS;
    }

    void onTick() {
        contacts.values().forEach(contact -> {
            contact.silentTicks++;
            contact.retransmissionTicks = Math.max(0, contact.retransmissionTicks - 1);
        });
    }

    /** Whether the follower has answered every request, and lacks only entries that wait for its next batch. */
    boolean awaitsBatch(int followerId) {
        return batching.isBatched(followerId) && getContact(followerId).withheldSecond != null;
    }

    /** Whether the follower is starved, and the healthy voters commit and confirm queries without it. */
    boolean isSpared(int followerId) {
        return context.health.isStarved(followerId)
                && !context.health.isLocalNodeSlow()
                && node.hasMajority(
                        id -> !context.health.isSlow(id) && getContact(id).silentTicks < RESPONSIVE_FOLLOWER_TICKS);
    }

    /**
     * Returns whether the request that is due now must wait. Most of a request's cost does not depend on its size, so a
     * spared or batched follower gets one when the next second of the wall clock begins. The requests of all its
     * leaders then tend to share one fsync.
     */
    boolean withholdRequest(int followerId) {
        Contact contact = getContact(followerId);
        long second = context.environment.getEventLoop().getEpochMillis() / 1000;
        boolean mustWait = !contact.isCatchingUp
                && (contact.withheldSecond == null || contact.withheldSecond == second)
                && (isSpared(followerId) || (!contact.hasEntriesInFlight && batching.delayRequest(followerId)));
        contact.withheldSecond = mustWait ? second : null;
        return mustWait;
    }
}
