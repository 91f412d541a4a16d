package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.membership.Membership;
import io.stageflow.core.scheduler.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides for all groups of this node when a follower that does not acknowledge loses its vote. It affects availability
 * only, never safety. Owned by the event loop.
 *
 * <p>A process that has ended is absent at once, because its successor needs both other members in any case. One that
 * may be paused or isolated could still form a majority with either, so it gets a delay. See
 * {@code journal/voter-demotion.md}.
 */
public final class PartnerAbsences {
    public static final Duration DEFAULT_DEMOTION_DELAY = Duration.ofSeconds(10);

    /** The transport's timeouts are longer, so only the partner's host closes a connection this soon. */
    private static final Duration MAX_SILENCE_BEFORE_EXIT = Duration.ofSeconds(2);

    /** A partner that reports failing writes answers no probe and joins no majority until its disk has space again. */
    private static final Duration MAX_UNWRITABLE_DELAY = Duration.ofSeconds(3);

    private static final int MAX_BACKOFF_EXPONENT = 3;
    private static final Duration BACKOFF_DURATION = Duration.ofMinutes(10);

    private static final class Partner {
        /** From its last heartbeat. */
        List<Integer> suspectedIds = List.of();

        boolean isUnwritable;
        boolean hasClosedConnection;
        boolean isDemotedAfterDelay;
        int backoffExponent;
        long returnNanos;
    }

    private final int nodeId;
    private final Membership membership;
    private final EventLoop clock;
    private final Map<Integer, Partner> partners = new HashMap<>();
    private Duration demotionDelay = DEFAULT_DEMOTION_DELAY;

    PartnerAbsences(int nodeId, Membership membership, EventLoop clock) {
        this.nodeId = nodeId;
        this.membership = membership;
        this.clock = clock;
    }

    /** Also ends every backoff. */
    public void setDemotionDelay(Duration demotionDelay) {
        partners.values().forEach(partner -> partner.backoffExponent = 0);
        this.demotionDelay = demotionDelay;
    }

    public void recordHeartbeat(int partnerId, List<Integer> suspectedIds, boolean isUnwritable) {
        Partner partner = getPartner(partnerId);
        partner.suspectedIds = suspectedIds;
        partner.isUnwritable = isUnwritable;
        partner.hasClosedConnection = false;
    }

    public void recordDisconnect(int otherNodeId) {
        if (membership.getPeerHealth().getSilenceNanos(otherNodeId) < MAX_SILENCE_BEFORE_EXIT.toNanos()) {
            getPartner(otherNodeId).hasClosedConnection = true;
        }
    }

    void recordDemotion(int followerId) {
        getPartner(followerId).isDemotedAfterDelay = !hasExited(followerId);
    }

    /** Each return doubles the follower's delay for a while, so a slow member is not demoted again and again. */
    void recordAcknowledgment(int followerId) {
        Partner partner = getPartner(followerId);
        if (partner.isDemotedAfterDelay) {
            partner.isDemotedAfterDelay = false;
            partner.backoffExponent = Math.min(getBackoffExponent(partner) + 1, MAX_BACKOFF_EXPONENT);
            partner.returnNanos = clock.getNanoTime();
        }
    }

    /**
     * {@code partnerId} is the other live voter, and {@code silence} the time without an acknowledgment in this term.
     */
    boolean isAbsent(int followerId, int partnerId, Duration silence) {
        if (membership.getMap().isLost(followerId)) {
            return true;
        }
        Partner follower = getPartner(followerId);
        // Across one failed link, the follower and the partner can still replace this leader.
        boolean isLinkSuspected = membership.isSuspected(followerId) || follower.suspectedIds.contains(nodeId);
        if (isLinkSuspected && !getPartner(partnerId).suspectedIds.contains(followerId)) {
            return false;
        }
        long silenceNanos =
                Math.max(silence.toNanos(), membership.getPeerHealth().getSilenceNanos(followerId));
        long delayNanos = Math.min(
                demotionDelay.toNanos(), follower.isUnwritable ? MAX_UNWRITABLE_DELAY.toNanos() : Long.MAX_VALUE);
        return hasExited(followerId) || silenceNanos >= delayNanos << getBackoffExponent(follower);
    }

    boolean hasExited(int partnerId) {
        return getPartner(partnerId).hasClosedConnection && membership.isSuspected(partnerId);
    }

    private int getBackoffExponent(Partner partner) {
        return clock.getNanoTime() - partner.returnNanos < BACKOFF_DURATION.toNanos() ? partner.backoffExponent : 0;
    }

    private Partner getPartner(int partnerId) {
        return partners.computeIfAbsent(partnerId, _ -> new Partner());
    }
}
