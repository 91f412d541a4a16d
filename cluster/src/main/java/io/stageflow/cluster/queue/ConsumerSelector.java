package io.stageflow.cluster.queue;

import io.stageflow.cluster.execution.proto.ConsumerReport;
import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.core.graph.StatelessStage;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the consumer of a {@link DistributedQueue} with the earliest expected completion. Owned by the event loop. */
final class ConsumerSelector {
    private static final double MIN_SAVING_NANOS = 30e6;

    /**
     * After this many batches without a response an item stays on its producer, since it may be killing its consumers.
     */
    private static final int MAX_UNANSWERED_COUNT = 1;

    private final NodeEnvironment environment;
    private final Membership membership;
    private final StatelessStage<?, ?> stage;
    private final ConsumerEstimate localEstimate;
    private final Map<Integer, ConsumerEstimate> partnerEstimates = new TreeMap<>();

    ConsumerSelector(NodeEnvironment environment, Membership membership, StatelessStage<?, ?> stage) {
        this.environment = environment;
        this.membership = membership;
        this.stage = stage;
        this.localEstimate = new ConsumerEstimate(environment.getNodeId());
        membership.addMapListener(
                map -> partnerEstimates.keySet().retainAll(map.listPartners(environment.getNodeId())));
    }

    void updateLocalReport(ConsumerReport report) {
        localEstimate.report = report;
        localEstimate.outstandingCount = 0;
    }

    void updateReport(int partnerNodeId, ConsumerReport report) {
        partnerEstimates.computeIfAbsent(partnerNodeId, _ -> new ConsumerEstimate(partnerNodeId)).report = report;
    }

    boolean hasAvailableConsumer() {
        return stage.isAvailable()
                || partnerEstimates.values().stream()
                        .anyMatch(
                                partner -> partner.report.getCredits() > 0 && !membership.isSuspected(partner.nodeId));
    }

    /** Returns null if the item must wait. {@code lastNodeId} is the consumer of its previous attempt, or -1. */
    @Nullable
    ConsumerEstimate selectConsumer(int lastNodeId, int unansweredCount, long nowNanos) {
        boolean hasLocalCapacity = localEstimate.report.getCredits() > 0;
        ConsumerEstimate best = hasLocalCapacity ? localEstimate : null;
        // Moving work costs CPU, so a partner must be twice as fast and save MIN_SAVING_NANOS.
        double bestNanos = hasLocalCapacity && lastNodeId != localEstimate.nodeId
                ? (localEstimate.getCompletionNanos(nowNanos) - MIN_SAVING_NANOS) / 2
                : Double.POSITIVE_INFINITY;
        if (bestNanos <= 0
                || !environment.isEnabled(Mechanism.DISTRIBUTED_QUEUE)
                || (unansweredCount >= MAX_UNANSWERED_COUNT && stage.isAvailable())) {
            return best;
        }
        // The local estimate changes only when the stage runs, so an occasional item probes it.
        if (hasLocalCapacity && lastNodeId < 0 && environment.getRandom().nextInt(256) == 0) {
            return best;
        }
        for (ConsumerEstimate partner : partnerEstimates.values()) {
            double completionNanos = partner.getCompletionNanos(nowNanos);
            if (completionNanos >= bestNanos || membership.isAvoided(partner.nodeId)) {
                continue;
            }
            if (partner.hasCredit()) {
                best = partner;
                bestNanos = completionNanos;
            } else if (partner.outstandingCount > 0 && localEstimate.equals(best)) {
                best = null; // The partner returns a credit before the local queue would reach this item.
            }
        }
        return best;
    }
}
