package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.control.peer.NodeCondition;
import io.stageflow.control.peer.PeerHealth;
import io.stageflow.core.metrics.Metrics;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * Decides when this node hands over a group that it leads: at once if it is slow, stopping or no longer in the copyset.
 * Otherwise it moves one group per interval: to a member with spare CPU while it has excess load, and back to the
 * preferred leader once that is healthy. Owned by the event loop.
 */
public final class LeadershipBalancer {
    /** Long enough for the load to show the effect of the previous transfer. */
    private static final int SHEDDING_INTERVAL_TICKS = 5;

    private static final int RETURN_INTERVAL_TICKS = 10;

    /** Each transfer pauses a partition, and a slot move changes many preferred leaders at once. */
    private static final int MAX_RETURN_INTERVAL_TICKS_DURING_MOVE = 100;

    /**
     * The members of a saturated partition are slow in turn, for 5 to 15 s each. A transfer among them gains nothing,
     * and loses the leader's summaries. A busy member therefore takes over only if it has not been slow for this long,
     * or once this node has been slow for {@code LASTING_SLOWNESS_TICKS}.
     */
    private static final int SLOWNESS_MEMORY_TICKS = 600;

    private static final int LASTING_SLOWNESS_TICKS = 200;

    /** A node stays slow for at least 5 s. */
    private static final int SLOWNESS_SAMPLE_TICKS = 20;

    private final RaftContext context;
    private final PeerHealth health;
    private final boolean usesHealth;
    private final Map<Integer, Long> lastSlowTickByPartnerId = new HashMap<>();
    private long tickCount;
    private long localSlowTickCount;
    private int ticksUntilReturn;
    private int ticksUntilShedding;
    private long transferCount;

    public LeadershipBalancer(RaftContext context) {
        this.context = context;
        this.health = context.health;
        this.usesHealth = context.environment.isEnabled(Mechanism.LEADERSHIP_TRANSFER);
        context.membership.addMapListener(_ -> {
            if (ticksUntilReturn <= RETURN_INTERVAL_TICKS) {
                delayNextReturn();
            }
        });
        Metrics metrics = context.environment.getMetrics();
        metrics.registerCounter("raft_leadership_transfers", "Leadership transfers that this node started", () ->
                (double) transferCount);
    }

    public void onTick() {
        tickCount++;
        localSlowTickCount = health.isLocalNodeSlow() ? localSlowTickCount + 1 : 0;
        if (tickCount % SLOWNESS_SAMPLE_TICKS == 0) {
            lastSlowTickByPartnerId.values().removeIf(tick -> tickCount - tick > SLOWNESS_MEMORY_TICKS);
            context.membership.getMap().listPartners(context.nodeId).stream()
                    .filter(partnerId -> health.getCondition(partnerId) == NodeCondition.SLOW)
                    .forEach(partnerId -> lastSlowTickByPartnerId.put(partnerId, tickCount));
        }
        ticksUntilReturn = Math.max(0, ticksUntilReturn - 1);
        ticksUntilShedding = Math.max(0, ticksUntilShedding - 1);
    }

    public void balanceGroup(int groupId, Leadership leadership) {
        int preferredId = context.leaderPlacement.getPreferredLeaderId(groupId);
        List<Integer> copyset = context.getCopysetNodeIds(groupId);
        boolean isLeaving = !copyset.contains(context.nodeId) || health.isStopping();
        if (usesHealth && context.environment.getLoadMonitor().isStarved() && abdicate(leadership, copyset)) {
            return;
        }
        if (isLeaving || (usesHealth && health.isLocalNodeSlow())) {
            transferToBestMember(leadership, copyset, preferredId, id -> isLeaving || isFaster(id));
        } else if (usesHealth
                && health.hasExcessLoad()
                && ticksUntilShedding == 0
                && groupId != ClusterMap.MAP_GROUP_ID) {
            transferToBestMember(leadership, copyset, preferredId, this::isHealthy);
        } else if (ticksUntilReturn == 0 && leadership.canTransferTo(preferredId) && isHealthy(preferredId)) {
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

    /** Whether a partner would lead better than this node, which is slow. */
    private boolean isFaster(int partnerId) {
        return !health.isSlow(partnerId)
                && (isHealthy(partnerId)
                        || !lastSlowTickByPartnerId.containsKey(partnerId)
                        || localSlowTickCount > LASTING_SLOWNESS_TICKS
                        || health.isStarved(context.nodeId));
    }

    private boolean isHealthy(int partnerId) {
        return !usesHealth || health.getCondition(partnerId) == NodeCondition.HEALTHY;
    }

    /**
     * Returns false if no member can take over at once. One that has lost its CPU at the same time as this node has
     * neither said so nor become suspected, but has sent fewer heartbeats.
     */
    private boolean abdicate(Leadership leadership, List<Integer> memberIds) {
        Optional<Integer> targetId = memberIds.stream()
                .filter(id -> !health.isStarved(id) && !health.isSuspected(id) && leadership.canAbdicateTo(id))
                .max(Comparator.comparing((Integer id) -> !health.isSlow(id))
                        .thenComparingInt(health::countRecentHeartbeats));
        targetId.ifPresent(id -> {
            transferCount++;
            leadership.abdicateTo(id);
        });
        return targetId.isPresent();
    }

    private void transferToBestMember(
            Leadership leadership, List<Integer> memberIds, int preferredId, IntPredicate isEligible) {
        memberIds.stream()
                .filter(id -> leadership.canTransferTo(id) && isEligible.test(id))
                .min(Comparator.comparing(health::getCondition)
                        .thenComparing(id -> id != preferredId)
                        .thenComparingDouble(id -> health.getReport(id).cpuUtilization())
                        .thenComparingLong(id -> health.getReport(id).cpuDelayNanos()))
                .ifPresent(id -> transferLeadership(leadership, id));
    }

    private void transferLeadership(Leadership leadership, int targetId) {
        transferCount++;
        ticksUntilShedding = SHEDDING_INTERVAL_TICKS;
        leadership.transferTo(targetId);
    }
}
