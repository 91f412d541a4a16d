package io.stageflow.control.peer;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** Measures the silence of each partner on a clock that stops while this node is paused. Not thread-safe. */
final class FailureDetector {
    private static final int MAX_MISSED_HEARTBEAT_COUNT = 3;

    private final LongSupplier clock;
    private final long intervalNanos;
    /** A longer gap between two ticks is a pause of this node. */
    private final long maxTickGapNanos;

    private final Map<Integer, Long> lastHeartbeatNanos = new HashMap<>();
    private Map<Integer, Integer> heartbeatCounts = new HashMap<>();
    private Map<Integer, Integer> previousHeartbeatCounts = Map.of();
    private long lastTickNanos;
    private long runningNanosAtLastTick;

    FailureDetector(LongSupplier clock, long intervalNanos) {
        this.clock = clock;
        this.intervalNanos = intervalNanos;
        this.maxTickGapNanos = intervalNanos * 3 / 2;
        this.lastTickNanos = clock.getAsLong();
    }

    /** Replaces the monitored nodes. The silence of a new one starts now. */
    void setPartners(List<Integer> partnerIds) {
        lastHeartbeatNanos.keySet().retainAll(partnerIds);
        partnerIds.forEach(partnerId -> lastHeartbeatNanos.putIfAbsent(partnerId, getRunningNanos()));
    }

    /**
     * Called once per heartbeat interval. Returns the lateness of the call if this node has stalled, and otherwise 0.
     */
    long recordTick() {
        long latenessNanos = clock.getAsLong() - lastTickNanos - intervalNanos;
        previousHeartbeatCounts = heartbeatCounts;
        heartbeatCounts = new HashMap<>();
        runningNanosAtLastTick = getRunningNanos();
        lastTickNanos = clock.getAsLong();
        return latenessNanos > maxTickGapNanos ? latenessNanos : 0;
    }

    void recordHeartbeat(int nodeId) {
        lastHeartbeatNanos.replace(nodeId, getRunningNanos());
        heartbeatCounts.merge(nodeId, 1, Integer::sum);
    }

    int countRecentHeartbeats(int nodeId) {
        return heartbeatCounts.getOrDefault(nodeId, 0) + previousHeartbeatCounts.getOrDefault(nodeId, 0);
    }

    long getSilenceNanos(int nodeId) {
        Long heartbeatNanos = lastHeartbeatNanos.get(nodeId);
        return heartbeatNanos == null ? 0 : getRunningNanos() - heartbeatNanos;
    }

    boolean isSuspected(int nodeId) {
        return getSilenceNanos(nodeId) > MAX_MISSED_HEARTBEAT_COUNT * intervalNanos;
    }

    private long getRunningNanos() {
        return runningNanosAtLastTick + Math.min(clock.getAsLong() - lastTickNanos, maxTickGapNanos);
    }
}
