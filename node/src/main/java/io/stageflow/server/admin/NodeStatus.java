package io.stageflow.server.admin;

import java.util.List;
import java.util.Map;

/**
 * The response of {@code GET /status}.
 *
 * @param ready whether the node accepts requests and all its Raft groups have a leader
 * @param problems why it is not ready, which nodes it awaits, and repairs, during which it is ready
 * @param livePartnerIds the partners from which a recent heartbeat has arrived
 * @param metrics by {@code name} or {@code name{label=value}}
 */
public record NodeStatus(
        int nodeId,
        long pid,
        boolean ready,
        List<String> problems,
        List<Integer> livePartnerIds,
        double cpuSeconds,
        Map<String, Double> metrics) {}
