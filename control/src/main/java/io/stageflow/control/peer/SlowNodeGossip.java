package io.stageflow.control.peer;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntUnaryOperator;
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

    private static final class Entry {
        long expiryNanos;

        Entry(long expiryNanos) {
            this.expiryNanos = expiryNanos;
        }
    }

    private final LongSupplier clock;
    private final Map<Integer, Entry> entriesByNodeId = new HashMap<>();

    SlowNodeGossip(LongSupplier clock) {
        this.clock = clock;
    }

    /** One stall starts no entry. */
    void recordCondition(int partnerId, NodeCondition condition) {
        if (condition == NodeCondition.SLOW || (condition == NodeCondition.STALLED && isSlow(partnerId))) {
            extendEntry(partnerId, clock.getAsLong() + LIFETIME_NANOS);
        }
    }

    boolean isSlow(int nodeId) {
        Entry entry = entriesByNodeId.get(nodeId);
        return entry != null && entry.expiryNanos - clock.getAsLong() > 0;
    }

    /** Returns pairs of a node id and its remaining milliseconds, for a heartbeat. */
    public int[] listLifetimes() {
        long nowNanos = clock.getAsLong();
        entriesByNodeId.values().removeIf(entry -> entry.expiryNanos - nowNanos <= 0);
        int[] lifetimes = new int[2 * entriesByNodeId.size()];
        int index = 0;
        for (Map.Entry<Integer, Entry> entry : entriesByNodeId.entrySet()) {
            lifetimes[index++] = entry.getKey();
            lifetimes[index++] = (int) ((entry.getValue().expiryNanos - nowNanos) / 1_000_000);
        }
        return lifetimes;
    }

    /** Merges a partner's {@link #listLifetimes}, which has {@code length} elements. */
    public void mergeLifetimes(IntUnaryOperator lifetimes, int length) {
        long nowNanos = clock.getAsLong();
        for (int index = 0; index + 1 < length; index += 2) {
            extendEntry(
                    lifetimes.applyAsInt(index),
                    nowNanos + (lifetimes.applyAsInt(index + 1) - HOP_MILLIS) * 1_000_000L);
        }
    }

    private void extendEntry(int nodeId, long expiryNanos) {
        Entry entry = entriesByNodeId.get(nodeId);
        if (entry == null) {
            entriesByNodeId.put(nodeId, new Entry(expiryNanos));
        } else if (expiryNanos - entry.expiryNanos > 0) {
            entry.expiryNanos = expiryNanos;
        }
    }
}
