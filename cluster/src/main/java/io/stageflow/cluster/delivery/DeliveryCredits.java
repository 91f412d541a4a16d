package io.stageflow.cluster.delivery;

import io.stageflow.cluster.execution.proto.CreditLimit;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.control.admission.CreditBalance;
import io.stageflow.control.admission.CreditController;
import io.stageflow.control.peer.NodeCondition;
import io.stageflow.control.peer.PeerHealth;
import io.stageflow.core.scheduler.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMaps;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * Bounds the undelivered work of each partition by what it is measured to apply. Owned by the event loop, except where
 * noted.
 *
 * <p>A leader computes its partition's rate ({@link CreditController}), all nodes learn of it ({@link CreditGossip}),
 * and each admits an equal part ({@link CreditBalance}). A leader that is slow or down may say nothing, so a follower
 * grants a rate of 0 while both other members are. Credits affect admission only, never safety.
 */
public final class DeliveryCredits {
    /** An operation takes one round trip, and may wait for the previous one. */
    private static final int OPERATION_ROUND_TRIP_COUNT = 2;

    /** A longer gap between two ticks is a pause of this node, during which another may have been elected. */
    private static final long MIN_PAUSE_NANOS = 1_000_000_000;

    /** A node that resumes learns of its successor within this time. */
    private static final long RESUMPTION_NANOS = 500_000_000;

    private final NodeEnvironment environment;
    private final EventLoop clock;
    private final Membership membership;
    private final RaftGroups groups;
    private final CreditGossip gossip;
    private final Map<Integer, ProposalQueue> queuesByPartitionId = new HashMap<>();

    /** The partitions of which this process has known a leader. Before that, their other members may be starting. */
    private final BitSet startedPartitionIds = new BitSet();

    /** The limited partitions. The map is replaced, never changed. */
    private volatile Int2ObjectMap<CreditBalance> balancesByPartitionId = Int2ObjectMaps.emptyMap();

    /** See {@link CreditGossip#listRefusedKeys}. The set is replaced, never changed. */
    private volatile LongSet refusedKeys = LongSet.of();

    /** Returns {@link FeedbackBacklog#refusedKeys} for a partition that this node leads. */
    IntFunction<List<String>> refusedKeyLister = _ -> List.of();

    private long writerCount;
    private long lastTickNanos;
    private long resumptionEndNanos;

    DeliveryCredits(NodeEnvironment environment, Membership membership, RaftGroups groups) {
        this.environment = environment;
        this.clock = environment.getEventLoop();
        this.membership = membership;
        this.groups = groups;
        lastTickNanos = clock.getNanoTime();
        resumptionEndNanos = lastTickNanos;
        gossip = new CreditGossip(clock, groups);
        countWriters(membership.getMap());
        membership.addMapListener(this::countWriters);
        environment
                .getMetrics()
                .registerGauge(
                        "delivery_limited_partitions",
                        "Partitions for which this node admits a limited rate",
                        () -> balancesByPartitionId.size());
    }

    /** See {@link CreditBalance#hasCredit}. Thread-safe. */
    boolean hasCredit(int partitionId, double preference) {
        CreditBalance balance = balancesByPartitionId.get(partitionId);
        return balance == null || balance.hasCredit(preference);
    }

    /** Whether the leader of {@code key} has found its feedback behind. Thread-safe. */
    public boolean isKeyRefused(String key) {
        LongSet keys = refusedKeys;
        return !keys.isEmpty()
                && keys.contains(CreditGossip.combineKeyHash(membership.getMap().findPartitionId(key), key.hashCode()));
    }

    /** Returns the partitions whose rate is limited. Thread-safe. */
    Set<Integer> listLimitedPartitions() {
        return balancesByPartitionId.keySet();
    }

    void chargeCost(int partitionId, int deliveryCount) {
        CreditBalance balance = balancesByPartitionId.get(partitionId);
        if (balance != null) {
            balance.chargeCost(deliveryCount);
        }
    }

    /** Returns the limits for the next heartbeat to {@code partnerId}. */
    public List<CreditLimit> takeNewLimits(int partnerId) {
        return gossip.takeNewLimits(partnerId);
    }

    public void mergeLimits(int partnerId, List<CreditLimit> limits) {
        if (limits.isEmpty()) {
            return;
        }
        environment.getLoadMonitor().idleness.recordActivity();
        // The partner's map may be newer.
        int partitionCount = membership.getMap().getPartitionCount();
        for (CreditLimit limit : limits) {
            if (limit.getPartitionId() < partitionCount) {
                gossip.mergeLimit(partnerId, limit);
            }
        }
    }

    void endTick() {
        long nowNanos = clock.getNanoTime();
        // A node whose every tick is late must still publish its limits.
        if (nowNanos - lastTickNanos > MIN_PAUSE_NANOS && lastTickNanos - resumptionEndNanos >= 0) {
            resumptionEndNanos = nowNanos + RESUMPTION_NANOS;
        }
        lastTickNanos = nowNanos;
        for (int partitionId : List.copyOf(queuesByPartitionId.keySet())) {
            if (!groups.isLocalLeader(partitionId)) {
                Objects.requireNonNull(queuesByPartitionId.remove(partitionId)).close();
            }
        }
        for (int groupId : groups.listLocalGroups()) {
            if (groupId != ClusterMap.MAP_GROUP_ID) {
                publishRate(groupId);
            }
        }
        updateBalances(nowNanos, gossip.listRates());
        refusedKeys = gossip.listRefusedKeys();
    }

    private void updateBalances(long nowNanos, Int2DoubleMap rates) {
        Int2ObjectMap<CreditBalance> balances = new Int2ObjectOpenHashMap<>(rates.size());
        for (Int2DoubleMap.Entry rate : Int2DoubleMaps.fastIterable(rates)) {
            CreditBalance previous = balancesByPartitionId.get(rate.getIntKey());
            CreditBalance balance = previous != null ? previous : new CreditBalance(nowNanos, environment.getRandom());
            balance.updateRate(nowNanos, rate.getDoubleValue() / (double) writerCount);
            balances.put(rate.getIntKey(), balance);
        }
        balancesByPartitionId = balances;
    }

    private void publishRate(int partitionId) {
        boolean isDegraded = isDegraded(partitionId);
        if (groups.isLocalLeader(partitionId)) {
            CreditController controller = getProposalQueue(partitionId).controller;
            if (balancesByPartitionId.containsKey(partitionId)) {
                controller.suspectBacklog(clock.getNanoTime());
            } else if (lastTickNanos - resumptionEndNanos < 0) {
                return;
            }
            long networkNanos =
                    OPERATION_ROUND_TRIP_COUNT * environment.getLoadMonitor().getRoundTripNanos();
            gossip.publishRate(
                    partitionId,
                    true,
                    controller.updateRate(clock.getNanoTime(), isDegraded, networkNanos),
                    refusedKeyLister.apply(partitionId).stream()
                            .map(String::hashCode)
                            .toList());
        } else if (isDegraded && startedPartitionIds.get(partitionId) && !hasStalled()) {
            gossip.publishRate(partitionId, false, 0, List.of());
        }
        if (!startedPartitionIds.get(partitionId) && groups.getLeaderTerm(partitionId) > 0) {
            startedPartitionIds.set(partitionId);
        }
    }

    /** The other members may have stalled for the same moment, as on one host. */
    private boolean hasStalled() {
        return membership.getPeerHealth().getCondition(environment.getNodeId()) == NodeCondition.STALLED;
    }

    /** Returns the queue of a partition that this node leads. */
    ProposalQueue getProposalQueue(int partitionId) {
        return queuesByPartitionId.computeIfAbsent(partitionId, _ -> {
            ProposalQueue queue = new ProposalQueue(clock, () -> groups.getLocalState(partitionId));
            if (isDegraded(partitionId) || balancesByPartitionId.containsKey(partitionId)) {
                queue.controller.suspectBacklog(clock.getNanoTime());
            }
            return queue;
        });
    }

    /** Whether all other members are slow or suspected. A starved follower applies nothing before it acknowledges. */
    private boolean isDegraded(int partitionId) {
        PeerHealth health = membership.getPeerHealth();
        for (int nodeId : membership.getMap().getGroupCopyset(partitionId).nodeIds()) {
            boolean isPrompt = !health.isAvoided(nodeId)
                    || (health.isStarved(nodeId) && !health.isSuspected(nodeId) && groups.isLocalLeader(partitionId));
            if (nodeId != environment.getNodeId() && isPrompt) {
                return false;
            }
        }
        return true;
    }

    private void countWriters(ClusterMap map) {
        writerCount = Math.max(
                1,
                map.nodes().values().stream()
                        .filter(node -> node.state() == NodeInfo.State.ACTIVE)
                        .count());
    }
}
