package io.stageflow.cluster.topology;

import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.cluster.membership.MembershipService;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.cluster.membership.Placement;
import io.stageflow.cluster.membership.Revocation;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.metrics.Metrics;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The operator's changes to the cluster map, and the automatic movement of slots that follows them.
 *
 * <p>The commands are thread-safe and idempotent. They fail with {@link IllegalArgumentException} if they are not
 * allowed, or with {@link UnavailableException} if they should be repeated.
 */
public final class ClusterAdministration {
    /** Long enough for a reboot, which is cheaper to wait for than to repair. */
    public static final Duration DEFAULT_REPLACEMENT_DELAY = Duration.ofMinutes(10);

    private final NodeEnvironment environment;
    private final MembershipService membership;
    private final RaftGroups groups;
    private final MapGroup mapGroup;
    private final HealthProbe healthProbe;
    private final MapController controller;

    /** {@code isCopysetComplete} tells whether this node is in service in a copyset and holds all data of its slot. */
    public ClusterAdministration(
            NodeEnvironment environment,
            Rpc rpc,
            MembershipService membership,
            RaftGroups groups,
            IntPredicate isCopysetComplete,
            BooleanSupplier isDiskFull) {
        this.environment = environment;
        this.membership = membership;
        this.groups = groups;
        this.mapGroup = new MapGroup(membership, groups);
        this.healthProbe = new HealthProbe(
                environment,
                rpc,
                membership,
                isCopysetComplete,
                () -> isDiskFull.getAsBoolean() || groups.isLocalNodeSlow());
        this.controller = new MapController(environment, membership, groups, healthProbe);
    }

    /** Called on the event loop. */
    public void start() {
        AtomicLong unsettledCount = new AtomicLong(countUnsettledCopysets(membership.getMap()));
        membership.addMapListener(map -> unsettledCount.set(countUnsettledCopysets(map)));
        environment
                .getMetrics()
                .registerGauge(
                        "membership_unsettled_copysets",
                        "Copysets with a lost member or a moving slot",
                        unsettledCount::doubleValue);
        Metrics metrics = environment.getMetrics();
        metrics.registerGauge(
                "membership_pending_partitions",
                "New partitions that are still copying their keys",
                () -> membership.getMap().partitioning().pendingIds().size());
        metrics.registerGauge(
                "membership_format_version",
                "The format version that the cluster uses",
                () -> membership.getMap().formatVersion());
        metrics.registerGauge(
                "node_format_version", "The newest format version that this build reads", () -> FormatVersions.NEWEST);
        healthProbe.start();
        controller.scheduleRound();
    }

    /** See {@link RaftGroups#listDemotedNodeIds}. Called on the event loop. */
    public List<Integer> listDemotedNodeIds() {
        return groups.listDemotedNodeIds();
    }

    /** See {@link RaftGroups#setDemotionDelay}. Called on the event loop. */
    public void setDemotionDelay(Duration demotionDelay) {
        groups.setDemotionDelay(demotionDelay);
    }

    /** Throws if this build cannot read the cluster's formats, and stops the node if a later map has such formats. */
    public void requireKnownFormats() {
        FormatUpgrade.checkVersion(membership.getMap(), FormatVersions.NEWEST);
        membership.addMapListener(map -> FormatUpgrade.checkVersion(map, FormatVersions.NEWEST));
    }

    /** Sets the ratio below which the partitions double while this node leads the map group. */
    public void setMinPartitionsPerNode(int minPartitionsPerNode) {
        controller.setMinPartitionsPerNode(minPartitionsPerNode);
    }

    public MapGroup getMapGroup() {
        return mapGroup;
    }

    /** Sets how long a partner must be silent before this node agrees to its replacement. */
    public void setReplacementDelay(Duration replacementDelay) {
        healthProbe.setReplacementDelay(replacementDelay);
    }

    /**
     * Adds {@code node} and returns the map to start it with. A node id that the map has or had changes nothing and
     * needs no commit, because the map group may be waiting for that node.
     */
    public CompletableFuture<ClusterMap> joinNode(NodeInfo node) {
        Predicate<ClusterMap> isKnown = map -> map.nodes().containsKey(node.nodeId()) || map.isExcluded(node.nodeId());
        return runOnEventLoop(() -> isKnown.test(membership.getMap())
                ? CompletableFuture.completedFuture(membership.getMap())
                : mapGroup.changeMap(map -> isKnown.test(map) ? map : putNode(map, node)));
    }

    /** Sets the address, the failure domain and the weight of a member. Only a stopped node can change its address. */
    public CompletableFuture<ClusterMap> updateNode(NodeInfo node) {
        int nodeId = node.nodeId();
        return runOnEventLoop(() -> healthProbe
                .collectHealth(List.of(nodeId))
                .thenCompose(healthByNodeId -> mapGroup.changeMap(map -> {
                    NodeInfo member = getLiveNode(map, nodeId);
                    checkAllowed(
                            member.address().equals(node.address()) || healthByNodeId.isEmpty(),
                            "nodeId=%d is running at address=%s; stop it first".formatted(nodeId, member.address()));
                    checkAllowed(
                            member.failureDomain().equals(node.failureDomain()) || !map.holdsData(nodeId),
                            "nodeId=%d must be drained before it leaves failureDomain=%s"
                                    .formatted(nodeId, member.failureDomain()));
                    return putNode(map, node.withState(member.state()));
                })));
    }

    /** Ends a drain, so that the node takes its share of the slots again. */
    public CompletableFuture<ClusterMap> undrainNode(int nodeId) {
        return runOnEventLoop(() ->
                mapGroup.changeMap(map -> map.withNode(getLiveNode(map, nodeId).withState(NodeInfo.State.ACTIVE))));
    }

    /**
     * Starts to move the node's slots to other nodes. The drain has ended when {@link ClusterMap#holdsData} is false.
     */
    public CompletableFuture<ClusterMap> drainNode(int nodeId) {
        return runOnEventLoop(() -> mapGroup.changeMap(map -> {
            ClusterMap newMap = map.withNode(getLiveNode(map, nodeId).withState(NodeInfo.State.DRAINING));
            long domainCount = newMap.nodes().values().stream()
                    .filter(node -> node.state() == NodeInfo.State.ACTIVE)
                    .map(NodeInfo::failureDomain)
                    .distinct()
                    .count();
            checkAllowed(
                    domainCount >= Placement.COPYSET_SIZE,
                    "without nodeId=%d only failureDomainCount=%d would remain; join a node first"
                            .formatted(nodeId, domainCount));
            return newMap;
        }));
    }

    /** Removes a node that is drained, or lost and replaced. Its process stops when it learns of this. */
    public CompletableFuture<ClusterMap> removeNode(int nodeId) {
        return removeNode(nodeId, null);
    }

    /** Also records {@code revocation} in the map. */
    public CompletableFuture<ClusterMap> removeNode(int nodeId, @Nullable Revocation revocation) {
        return runOnEventLoop(() -> mapGroup.changeMap(map -> {
            checkAllowed(
                    map.removedNodeIds().contains(nodeId) || map.getNode(nodeId).state() != NodeInfo.State.ACTIVE,
                    "nodeId=%d is active; drain it or declare it lost first".formatted(nodeId));
            checkAllowed(
                    !map.holdsData(nodeId),
                    "the slots of nodeId=%d are not yet copied to other nodes".formatted(nodeId));
            return revocation == null
                    ? map.withoutNode(nodeId)
                    : map.withoutNode(nodeId).withRevocation(nodeId, revocation);
        }));
    }

    /**
     * Declares that the node's data is gone for good, so that nobody waits for it (I11). This cannot be undone, and is
     * refused while the node answers. It works without the map group. It is stored but not confirmed unless more nodes
     * with data answer than nodes are silent, because the silent ones could remove the witnesses without learning of
     * it.
     */
    public CompletableFuture<ClusterMap> declareLost(int nodeId) {
        return runOnEventLoop(() -> healthProbe
                .collectHealth(membership.getMap().nodes().keySet())
                .thenCompose(healthByNodeId -> {
                    ClusterMap map = membership.getMap();
                    checkAllowed(
                            map.isExcluded(nodeId)
                                    || !healthByNodeId.containsKey(
                                            map.getNode(nodeId).nodeId()),
                            "nodeId=%d is running; drain it, or stop it first".formatted(nodeId));
                    // A node without a slot may be removed before the declaration has spread.
                    List<Integer> witnessNodeIds = healthByNodeId.keySet().stream()
                            .filter(map::holdsData)
                            .limit(Placement.COPYSET_SIZE)
                            .toList();
                    if (witnessNodeIds.isEmpty()) {
                        throw new UnavailableException("no node that holds data answers");
                    }
                    return membership
                            .storeDeclaration(nodeId, witnessNodeIds)
                            .thenApply(_ -> confirmDeclaration(nodeId, healthByNodeId.keySet()));
                }));
    }

    private ClusterMap confirmDeclaration(int lostNodeId, Set<Integer> answeringNodeIds) {
        ClusterMap map = membership.getMap();
        List<Integer> silentNodeIds = map.nodes().keySet().stream()
                .filter(nodeId -> !map.isLost(nodeId) && !answeringNodeIds.contains(nodeId))
                .toList();
        if (!silentNodeIds.isEmpty()
                && silentNodeIds.size()
                        >= answeringNodeIds.stream().filter(map::holdsData).count()) {
            throw new UnavailableException(
                    ("the loss of nodeId=%d is stored but not confirmed, because the nodes %s do not answer;"
                                    + " repeat the command through one of them, or declare them lost too if their data is gone")
                            .formatted(lostNodeId, silentNodeIds));
        }
        return map;
    }

    private static long countUnsettledCopysets(ClusterMap map) {
        return map.copysets().stream()
                .filter(copyset -> !copyset.isSettled(map))
                .count();
    }

    private static NodeInfo getLiveNode(ClusterMap map, int nodeId) {
        NodeInfo node = map.getNode(nodeId);
        checkAllowed(!map.isLost(nodeId), "nodeId=%d was declared lost".formatted(nodeId));
        return node;
    }

    private static ClusterMap putNode(ClusterMap map, NodeInfo node) {
        checkAllowed(
                map.nodes().values().stream()
                        .noneMatch(other -> other.nodeId() != node.nodeId()
                                && !map.isLost(other.nodeId())
                                && other.address().equalsIgnoreCase(node.address())),
                "address=%s belongs to another node".formatted(node.address()));
        return map.withNode(node);
    }

    private <T> CompletableFuture<T> runOnEventLoop(Supplier<CompletableFuture<T>> command) {
        CompletableFuture<Supplier<CompletableFuture<T>>> start = new CompletableFuture<>();
        CompletableFuture<T> result = start.thenCompose(Supplier::get);
        environment.getEventLoop().execute(() -> start.complete(command));
        return result;
    }

    private static void checkAllowed(boolean isAllowed, String message) {
        if (!isAllowed) {
            throw new IllegalArgumentException(message);
        }
    }
}
