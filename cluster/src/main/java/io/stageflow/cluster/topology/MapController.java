package io.stageflow.cluster.topology;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.MembershipService;
import io.stageflow.cluster.membership.proto.NodeHealth;
import io.stageflow.cluster.raft.RaftGroups;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the leader of the map group, polls the health of all nodes and commits the planned maps. No plan depends on an
 * earlier one, so a new leader continues where the last one stopped. Owned by the event loop.
 */
final class MapController {
    private static final Logger LOGGER = LoggerFactory.getLogger(MapController.class);
    private static final Duration TICK_INTERVAL = Duration.ofSeconds(1);

    /** The interval between rounds while the map is unchanged and has no move or split. */
    private static final int IDLE_INTERVAL_TICKS = 5;

    private final NodeEnvironment environment;
    private final MembershipService membership;
    private final RaftGroups groups;
    private final HealthProbe healthProbe;
    private final ZoneOutages zoneOutages = new ZoneOutages();
    private long plannedEpoch;
    private volatile int minPartitionsPerNode = SplitPlanner.DEFAULT_MIN_PARTITIONS_PER_NODE;
    private long tickCount;

    MapController(
            NodeEnvironment environment, MembershipService membership, RaftGroups groups, HealthProbe healthProbe) {
        this.environment = environment;
        this.membership = membership;
        this.groups = groups;
        this.healthProbe = healthProbe;
    }

    void setMinPartitionsPerNode(int minPartitionsPerNode) {
        this.minPartitionsPerNode = minPartitionsPerNode;
    }

    /** Returns the next map. Partitions split only once their slots have spread as far as they can. */
    static ClusterMap planMap(ClusterMap map, Map<Integer, NodeHealth> healthByNodeId, int minPartitionsPerNode) {
        ClusterMap plannedMap = FormatUpgrade.raiseVersion(MovePlanner.planMap(map, healthByNodeId), healthByNodeId);
        return plannedMap.equals(map)
                ? SplitPlanner.doubleIfOutgrown(map, healthByNodeId, minPartitionsPerNode)
                : plannedMap;
    }

    /** The pause after each round lets the new epoch spread before the next poll. */
    void scheduleRound() {
        environment.getEventLoop().schedule(TICK_INTERVAL.toNanos(), this::runRound);
    }

    private void runRound() {
        ClusterMap map = membership.getMap();
        boolean isDue = ++tickCount % IDLE_INTERVAL_TICKS == 0
                || map.epoch() != plannedEpoch
                || !map.partitioning().pendingIds().isEmpty()
                || SplitPlanner.isOutgrown(map, minPartitionsPerNode)
                || membership.hasUncommittedDeclarations();
        if (!groups.isLocalLeader(ClusterMap.MAP_GROUP_ID) || (!isDue && countMoves(map) == 0)) {
            scheduleRound();
            return;
        }
        plannedEpoch = map.epoch();
        List<Integer> nodeIds = map.nodes().keySet().stream()
                .filter(nodeId -> !map.isLost(nodeId))
                .toList();
        Futures.handleResult(
                environment,
                healthProbe.collectHealth(nodeIds).thenCompose(this::commitPlan),
                _ -> scheduleRound(),
                _ -> scheduleRound());
    }

    private CompletableFuture<Void> commitPlan(Map<Integer, NodeHealth> healthByNodeId) {
        ClusterMap baseMap = membership.getMap();
        ClusterMap plannedMap = planMap(
                baseMap,
                zoneOutages.removeDownReports(
                        baseMap,
                        healthByNodeId,
                        environment.getEventLoop().getNanoTime(),
                        healthProbe.getReplacementDelay()),
                minPartitionsPerNode);
        if (plannedMap.equals(baseMap) && !membership.hasUncommittedDeclarations()) {
            return CompletableFuture.allOf();
        }
        return new MapGroup(membership, groups)
                .changeMap(map -> map.equals(baseMap) ? plannedMap : map)
                .thenAccept(map -> LOGGER.info(
                        "Committed mapEpoch={} with movingSlotCount={} partitionCount={} pendingPartitionCount={} formatVersion={}",
                        map.epoch(),
                        countMoves(map),
                        map.getPartitionCount(),
                        map.partitioning().pendingIds().size(),
                        map.formatVersion()));
    }

    private static long countMoves(ClusterMap map) {
        return map.copysets().stream().filter(copyset -> copyset.move() != null).count();
    }
}
