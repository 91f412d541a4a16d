package io.stageflow.cluster.source;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The ages of the deferred backlogs of a node and its partners. Owned by the event loop.
 *
 * <p>A batch costs its receivers as much as its sender, and any member can process a range. A node without a backlog
 * therefore lingers too while its partners have one.
 */
public final class BacklogAges {
    /** Limits the effect of one stalled partition. */
    private static final long MAX_PARTNER_AGE_NANOS = Duration.ofSeconds(6).toNanos();

    private final Map<Integer, Long> partnerAgesNanos = new HashMap<>();
    private long ownAgeNanos;

    public long getOwnAgeNanos() {
        return ownAgeNanos;
    }

    void setOwnAgeNanos(long ageNanos) {
        ownAgeNanos = ageNanos;
    }

    void clearPartnerAges() {
        partnerAgesNanos.clear();
    }

    public void setPartnerAgeNanos(int nodeId, long ageNanos) {
        partnerAgesNanos.put(nodeId, Math.min(MAX_PARTNER_AGE_NANOS, ageNanos));
    }

    /** Returns the larger of this node's age and the partners' mean. Forgets the nodes that are not live partners. */
    long computeSharedAgeNanos(Predicate<Integer> isLivePartner) {
        partnerAgesNanos.keySet().removeIf(isLivePartner.negate());
        long meanNanos = 0;
        for (long ageNanos : partnerAgesNanos.values()) {
            meanNanos += ageNanos / partnerAgesNanos.size();
        }
        return Math.max(ownAgeNanos, meanNanos);
    }
}
