package io.stageflow.cluster.deferred;

import io.stageflow.cluster.proto.ProcessRangeRequest;
import io.stageflow.cluster.proto.ProcessRangeRequest.Urgency;
import io.stageflow.cluster.proto.ProcessRangeResponse;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.control.ControlSettings;
import io.stageflow.control.peer.NodeCondition;
import io.stageflow.control.peer.PeerHealth;
import io.stageflow.control.peer.Resource;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The nodes that process ranges for this node's schedulers, and their credits. Owned by the event loop.
 *
 * <p>The members of a partition come first. Once they have no credit, any partner may take a range, so a copyset of
 * slow or busy nodes does not set the time in which a backlog drains.
 */
final class ProcessorTable {
    static final Duration PROCESS_TIMEOUT = Duration.ofSeconds(30);

    /** A node whose ranges take longer gets none that can wait, because they would soon time out in its queue. */
    private static final long MAX_LATENCY_NANOS = PROCESS_TIMEOUT.toNanos() / 3;

    private static final class Processor {
        int creditCount = 1;
        int outstandingCount;
        int outstandingUrgentCount;
        /** The node gets no range in the remainder of the tick in which one failed. */
        boolean hasFailed;
    }

    private final DeferredContext context;
    private final PeerHealth health;
    private final Map<Integer, Processor> processors = new HashMap<>();
    private List<Integer> partnerIds = List.of();

    ProcessorTable(DeferredContext context) {
        this.context = context;
        this.health = context.membership().getPeerHealth();
    }

    void setPartners(List<Integer> partnerIds) {
        this.partnerIds = partnerIds;
    }

    void onTick() {
        processors.values().forEach(processor -> processor.hasFailed = false);
    }

    /**
     * Returns one of {@code memberIds} or, with {@code includesPartners}, any partner. Empty if none has a credit.
     * {@code prefersLocalNode} saves a transfer of summaries, unless this node is busier than its partners.
     */
    Optional<Integer> selectProcessor(
            List<Integer> memberIds,
            List<Integer> holderIds,
            boolean includesPartners,
            boolean prefersLocalNode,
            Urgency urgency) {
        int localNodeId = context.environment().getNodeId();
        boolean staysLocal = prefersLocalNode && health.getCondition(localNodeId) == NodeCondition.HEALTHY;
        List<Integer> candidateIds = Stream.concat(
                        memberIds.stream(),
                        partnerIds.stream().filter(nodeId -> includesPartners && !health.isAvoided(nodeId)))
                .toList();
        boolean needsIdleCpu = !isUrgent(urgency) && !candidateIds.stream().allMatch(this::isSaturated);
        // Urgent ranges take CPU from new requests, so several at once would make one node's goodput swing.
        // Under a CPU quota, a range finishes quickly at the expense of accepted work, so its latency says too little.
        return candidateIds.stream()
                .filter(nodeId -> !(needsIdleCpu && isSaturated(nodeId)))
                .filter(nodeId -> isUrgent(urgency) || !context.mustDefer() || hasSpareCpu(nodeId))
                .filter(nodeId -> hasCredit(nodeId, urgency))
                .min(Comparator.comparing((Integer nodeId) -> !(staysLocal && nodeId == localNodeId))
                        .thenComparing(this::isSaturated)
                        .thenComparingInt(nodeId -> getProcessor(nodeId).outstandingUrgentCount)
                        .thenComparing(health::getCondition)
                        .thenComparing(health::isFullyUsed)
                        .thenComparing(nodeId -> !memberIds.contains(nodeId))
                        .thenComparingDouble(nodeId -> getCostNanos(nodeId, holderIds.contains(nodeId))));
    }

    /** Whether the node is busier than its partners, and leaves a thread of the lowest priority almost no CPU. */
    boolean isSaturated(int nodeId) {
        return health.getCondition(nodeId) != NodeCondition.HEALTHY
                && health.getReport(nodeId).cpuUtilization() >= ControlSettings.MAX_OFFLOAD_UTILIZATION;
    }

    /** Whether urgent ranges should wait for a credit of this node, rather than go to another. */
    boolean shouldAwaitLocalCredit() {
        int localNodeId = context.environment().getNodeId();
        return !isSaturated(localNodeId) && !hasCredit(localNodeId, Urgency.DUE);
    }

    /** Sends {@code request}, which holds a credit of {@code nodeId} until the result completes. */
    CompletableFuture<ProcessRangeResponse> sendRange(int nodeId, ProcessRangeRequest request) {
        Processor processor = getProcessor(nodeId);
        int urgentCount = isUrgent(request.getUrgency()) ? 1 : 0;
        processor.outstandingCount++;
        processor.outstandingUrgentCount += urgentCount;
        long startNanos = context.getNanoTime();
        return context.rpc()
                .call(nodeId, DeferredMethods.PROCESS_RANGE, Packet.of(request), PROCESS_TIMEOUT)
                .thenApply(Packet::message)
                .whenComplete((response, failure) -> {
                    processor.outstandingCount--;
                    processor.outstandingUrgentCount -= urgentCount;
                    if (failure == null) {
                        processor.creditCount = response.getCreditCount();
                        recordLatencies(nodeId, context.getNanoTime() - startNanos, response);
                    } else {
                        processor.creditCount = 1;
                        processor.hasFailed = true;
                        health.recordFailure(nodeId, Resource.RANGE);
                    }
                });
    }

    private void recordLatencies(int nodeId, long latencyNanos, ProcessRangeResponse response) {
        long storeNanos = 0;
        for (var outcome : response.getOutcomesList()) {
            health.recordLatency(outcome.getNodeId(), Resource.RANGE_RESULTS, (double) outcome.getLatencyNanos());
            storeNanos = Math.max(storeNanos, outcome.getLatencyNanos());
        }
        health.recordLatency(nodeId, Resource.RANGE, (double) (latencyNanos - storeNanos));
    }

    private boolean hasSpareCpu(int nodeId) {
        return nodeId != context.environment().getNodeId() && !health.isFullyUsed(nodeId);
    }

    /** Ranges that wait for spare CPU do not take the credits of urgent ones. */
    private boolean hasCredit(int nodeId, Urgency urgency) {
        Processor processor = getProcessor(nodeId);
        return !processor.hasFailed
                && (isUrgent(urgency)
                        ? processor.outstandingUrgentCount < processor.creditCount
                        : processor.outstandingCount < processor.creditCount
                                && health.getLatencyNanos(nodeId, Resource.RANGE) < MAX_LATENCY_NANOS);
    }

    /** A holder that processes the range saves one transfer of the results. */
    private double getCostNanos(int nodeId, boolean isHolder) {
        double completionNanos =
                (getProcessor(nodeId).outstandingCount + 1) * health.getLatencyNanos(nodeId, Resource.RANGE);
        return (isHolder ? 1 : ControlSettings.REMOTE_COST_FACTOR)
                * context.membership().getPeerSelector().getCostNanos(nodeId, Resource.RANGE, completionNanos);
    }

    private Processor getProcessor(int nodeId) {
        return processors.computeIfAbsent(nodeId, _ -> new Processor());
    }

    private static boolean isUrgent(Urgency urgency) {
        return urgency == Urgency.DUE || urgency == Urgency.CAPPED;
    }
}
