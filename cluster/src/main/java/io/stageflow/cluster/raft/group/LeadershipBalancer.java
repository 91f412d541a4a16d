package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.io.Mechanism;
import io.stageflow.core.metrics.Metrics;
import java.util.List;

/**
 * Decides when this node hands over a group that it leads: at once if it is slow or no longer in the copyset, and
 * otherwise one group per interval, to the preferred leader. Owned by the event loop.
 */
public final class LeadershipBalancer {
    private static final int RETURN_INTERVAL_TICKS = 10;

    /** Each transfer pauses a partition, and a slot move changes many preferred leaders at once. */
    private static final int MAX_RETURN_INTERVAL_TICKS_DURING_MOVE = 100;

    private final RaftContext context;
    private final boolean avoidsSlowNodes;
    private int ticksUntilReturn;
    private long transferCount;

    public LeadershipBalancer(RaftContext context) {
        this.context = context;
        this.avoidsSlowNodes = context.environment.isEnabled(Mechanism.LEADERSHIP_TRANSFER);
        context.membership.addMapListener(_ -> {
            if (ticksUntilReturn <= RETURN_INTERVAL_TICKS) {
                delayNextReturn();
            }
        });
        Metrics metrics = context.environment.getMetrics();
        metrics.registerCounter("raft_leadership_transfers", "Leadership transfers that this node started", () ->
                (double) transferCount);
        metrics.registerGauge(
                "raft_node_slow",
                "1 while this node is slow relative to its peers",
                () -> context.slowNodes.isLocalNodeSlow() ? 1 : 0);
    }

    public void onTick() {
        ticksUntilReturn = Math.max(0, ticksUntilReturn - 1);
    }

    public void balanceGroup(int groupId, Leadership leadership) {
        int preferredId = context.leaderPlacement.getPreferredLeaderId(groupId);
        List<Integer> copyset = context.getCopysetNodeIds(groupId);
        boolean isLeaving = !copyset.contains(context.nodeId);
        if (isLeaving || (avoidsSlowNodes && context.slowNodes.isLocalNodeSlow())) {
            List<Integer> targetIds = copyset.stream()
                    .filter(id -> leadership.canTransferTo(id) && (isLeaving || !isSlow(id)))
                    .toList();
            if (!targetIds.isEmpty()) {
                transferLeadership(
                        leadership,
                        targetIds.contains(preferredId)
                                ? preferredId
                                : targetIds.get(context.environment.getRandom().nextInt(targetIds.size())));
            }
        } else if (ticksUntilReturn == 0 && leadership.canTransferTo(preferredId) && !isSlow(preferredId)) {
            delayNextReturn();
            transferLeadership(leadership, preferredId);
        }
    }

    private void delayNextReturn() {
        ticksUntilReturn = context.membership.getMap().listCopysets(context.nodeId).stream()
                        .anyMatch(copyset -> !copyset.isSettled(context.membership.getMap()))
                ? context.environment.getRandom().nextInt(RETURN_INTERVAL_TICKS, MAX_RETURN_INTERVAL_TICKS_DURING_MOVE)
                : RETURN_INTERVAL_TICKS;
    }

    private boolean isSlow(int partnerId) {
        return avoidsSlowNodes && context.slowNodes.isPartnerSlow(partnerId);
    }

    private void transferLeadership(Leadership leadership, int targetId) {
        transferCount++;
        leadership.transferTo(targetId);
    }
}
