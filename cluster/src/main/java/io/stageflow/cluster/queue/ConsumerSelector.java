package io.stageflow.cluster.queue;

import io.stageflow.cluster.execution.proto.ConsumerReport;
import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.control.peer.PeerSelector;
import io.stageflow.control.peer.Resource;
import io.stageflow.core.graph.StatelessStage;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the consumer of a {@link DistributedQueue} with the lowest cost. Owned by the event loop. */
final class ConsumerSelector {

    /**
     * After this many batches without a response an item stays on its producer, since it may be killing its consumers.
     */
    private static final int MAX_UNANSWERED_COUNT = 1;

    /** The queue of one consumer, as it last reported it. */
    static final class ConsumerQueue {
        final int nodeId;
        ConsumerReport report = ConsumerReport.getDefaultInstance();
        /** The items that {@link #report} does not account for. */
        int outstandingCount;

        private ConsumerQueue(int nodeId) {
            this.nodeId = nodeId;
        }
    }

    private final NodeEnvironment environment;
    private final Membership membership;
    private final StatelessStage<?, ?> stage;
    private final ConsumerQueue localQueue;
    private final Map<Integer, ConsumerQueue> partnerQueues = new TreeMap<>();

    ConsumerSelector(NodeEnvironment environment, Membership membership, StatelessStage<?, ?> stage) {
        this.environment = environment;
        this.membership = membership;
        this.stage = stage;
        this.localQueue = new ConsumerQueue(environment.getNodeId());
        membership.addMapListener(map -> partnerQueues.keySet().retainAll(map.listPartners(environment.getNodeId())));
    }

    void updateLocalReport(ConsumerReport report) {
        localQueue.report = report;
        localQueue.outstandingCount = 0;
    }

    void updateReport(int partnerNodeId, ConsumerReport report) {
        partnerQueues.computeIfAbsent(partnerNodeId, _ -> new ConsumerQueue(partnerNodeId)).report = report;
    }

    boolean hasAvailableConsumer() {
        return stage.isAvailable()
                || partnerQueues.values().stream()
                        .anyMatch(
                                partner -> partner.report.getCredits() > 0 && !membership.isSuspected(partner.nodeId));
    }

    double getCompletionNanos(ConsumerQueue consumer) {
        return membership.getPeerHealth().getLatencyNanos(consumer.nodeId, Resource.STAGE)
                + (double) (consumer.report.getCompletionNanos()
                        + consumer.outstandingCount * consumer.report.getDrainNanosPerItem());
    }

    /**
     * Returns the time in which the available consumers together complete {@code itemCount} items, or 0 without any.
     */
    double getDrainNanos(int itemCount) {
        double itemsPerNanosecond = Stream.concat(Stream.of(localQueue), partnerQueues.values().stream())
                .filter(consumer -> consumer.report.getCredits() > 0)
                .mapToDouble(consumer -> 1.0 / (double) Math.max(1, consumer.report.getDrainNanosPerItem()))
                .sum();
        return itemsPerNanosecond == 0 ? 0 : itemCount / itemsPerNanosecond;
    }

    private double getCostNanos(ConsumerQueue consumer) {
        return membership.getPeerSelector().getCostNanos(consumer.nodeId, Resource.STAGE, getCompletionNanos(consumer));
    }

    /** Returns null if the item must wait. {@code lastNodeId} is the consumer of its previous attempt, or -1. */
    @Nullable
    ConsumerQueue selectConsumer(int lastNodeId, int unansweredCount) {
        boolean hasLocalCapacity = localQueue.report.getCredits() > 0;
        ConsumerQueue best = hasLocalCapacity ? localQueue : null;
        double bestNanos = hasLocalCapacity && lastNodeId != localQueue.nodeId
                ? getCostNanos(localQueue)
                : Double.POSITIVE_INFINITY;
        if (PeerSelector.isBelowAnyRemoteCost(bestNanos)
                || !environment.isEnabled(Mechanism.DISTRIBUTED_QUEUE)
                || (unansweredCount >= MAX_UNANSWERED_COUNT && stage.isAvailable())) {
            return best;
        }
        // The local estimate changes only when the stage runs, so an occasional item probes it.
        if (hasLocalCapacity && lastNodeId < 0 && environment.getRandom().nextInt(256) == 0) {
            return best;
        }
        for (ConsumerQueue partner : partnerQueues.values()) {
            boolean hasCredit = partner.outstandingCount < partner.report.getCredits();
            if (!hasCredit && (partner.outstandingCount <= 0 || !localQueue.equals(best))) {
                continue;
            }
            double costNanos = getCostNanos(partner);
            if (costNanos >= bestNanos) {
                continue;
            }
            if (hasCredit) {
                best = partner;
                bestNanos = costNanos;
            } else if (membership.getPeerHealth().isSlow(localQueue.nodeId)
                    || getCompletionNanos(partner) < getCompletionNanos(localQueue)) {
                best = null; // The partner returns a credit before the local queue would reach this item.
            }
        }
        return best;
    }
}
