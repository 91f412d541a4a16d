package io.stageflow.control.peer;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * The slow nodes of the whole cluster. A slow node could not afford to tell every node itself, or to be probed by all.
 * Its partners therefore give it an entry with a lifetime, and heartbeats spread the remainder of that lifetime, which
 * shrinks with every hop. Not thread-safe.
 */
public final class SlowNodeGossip {
    /** Lasts for about ten hops. */
    private static final long LIFETIME_NANOS = 3_000_000_000L;

    /** Exceeds the time that a heartbeat travels, so that no entry circulates forever. */
    private static final int HOP_MILLIS = 100;

    private final LongSupplier clock;
    private final Map<Integer, Long> expiryNanosByNodeId = new TreeMap<>();

    SlowNodeGossip(LongSupplier clock) {
        this.clock = clock;
    }

    /** One stall starts no entry. */
    void recordCondition(int partnerId, NodeCondition condition) {
        if (condition == NodeCondition.SLOW || (condition == NodeCondition.STALLED && isSlow(partnerId))) {
            expiryNanosByNodeId.put(partnerId, clock.getAsLong() + LIFETIME_NANOS);
        }
    }

    boolean isSlow(int nodeId) {
        Long expiryNanos = expiryNanosByNodeId.get(nodeId);
        return expiryNanos != null && expiryNanos - clock.getAsLong() > 0;
    }

    /** Returns the remaining milliseconds by node id, for a heartbeat. */
    public Map<Integer, Integer> listLifetimes() {
        expiryNanosByNodeId.keySet().removeIf(nodeId -> !isSlow(nodeId));
        Map<Integer, Integer> lifetimes = new TreeMap<>();
        long nowNanos = clock.getAsLong();
        expiryNanosByNodeId.forEach(
                (nodeId, expiryNanos) -> lifetimes.put(nodeId, (int) ((expiryNanos - nowNanos) / 1_000_000)));
        return lifetimes;
    }

    /** Merges the result of a partner's {@link #listLifetimes}. */
    public void mergeLifetimes(Map<Integer, Integer> lifetimes) {
        long nowNanos = clock.getAsLong();
        lifetimes.forEach((nodeId, millis) -> expiryNanosByNodeId.merge(
                nodeId,
                nowNanos + (millis - HOP_MILLIS) * 1_000_000L,
                (oldNanos, newNanos) -> newNanos - oldNanos > 0 ? newNanos : oldNanos));
    }
}
