package io.stageflow.cluster.membership;

import io.stageflow.core.scheduler.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Measures the silence of each partner on a clock that stops while this node is paused. Owned by the event loop. */
final class FailureDetector {
    /** A longer gap between two ticks is a pause of this node. */
    private static final long MAX_TICK_GAP_NANOS = Membership.HEARTBEAT_INTERVAL.toNanos() * 3 / 2;

    private final Clock clock;
    private final Map<Integer, Long> lastHeartbeatNanos = new HashMap<>();
    private long lastTickNanos;
    private long runningNanosAtLastTick;

    FailureDetector(Clock clock) {
        this.clock = clock;
        this.lastTickNanos = clock.getNanoTime();
    }

    /** Replaces the monitored nodes. The silence of a new one starts now. */
    void setPartners(List<Integer> partnerIds) {
        lastHeartbeatNanos.keySet().retainAll(partnerIds);
        partnerIds.forEach(partnerId -> lastHeartbeatNanos.putIfAbsent(partnerId, getRunningNanos()));
    }

    /** Called once per heartbeat interval. */
    void onTick() {
        runningNanosAtLastTick = getRunningNanos();
        lastTickNanos = clock.getNanoTime();
    }

    void onHeartbeat(int nodeId) {
        lastHeartbeatNanos.replace(nodeId, getRunningNanos());
    }

    long getSilenceNanos(int nodeId) {
        Long heartbeatNanos = lastHeartbeatNanos.get(nodeId);
        return heartbeatNanos == null ? 0 : getRunningNanos() - heartbeatNanos;
    }

    private long getRunningNanos() {
        return runningNanosAtLastTick + Math.min(clock.getNanoTime() - lastTickNanos, MAX_TICK_GAP_NANOS);
    }
}
