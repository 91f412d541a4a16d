package io.stageflow.cluster.topology;

import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.cluster.membership.proto.NodeHealth;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Derives the next map from the current one and the nodes' health. It ends the moves that are complete, replaces
 * members that are lost, draining, down or degraded, and then moves slots from the most loaded nodes to the least
 * loaded ones.
 *
 * <p>A slot moves only while the other members of its copyset are complete or lost, so a move never makes a second
 * member unavailable.
 */
final class MovePlanner {
    /** The number of slots that one node copies at a time. */
    static final int MAX_INCOMING_MOVE_COUNT = 2;

    /** Bounds the time that one plan takes on the event loop. */
    private static final int MAX_STARTED_MOVE_COUNT = 64;

    /**
     * Degraded nodes are replaced only while they are at most one in this many: their load would degrade the next ones.
     */
    private static final int NODE_COUNT_PER_DEGRADED_NODE = 20;

    /** A node that is active and answers. */
    private static final class Candidate {
        final NodeInfo node;
        int slotCount;
        int partitionCount;
        int incomingMoveCount;

        Candidate(NodeInfo node) {
            this.node = node;
        }

        /** With the half slot, a move that lowers the imbalance is never undone by a later one. */
        double getLoadAsTarget() {
            return (slotCount + 0.5) / node.weight();
        }

        double getLoadAsSource() {
            return (slotCount - 0.5) / node.weight();
        }
    }

    private record Slot(Copyset copyset, Candidate member) {}

    private static final Comparator<Candidate> TARGET_ORDER = Comparator.comparingDouble(Candidate::getLoadAsTarget)
            .thenComparingInt(candidate -> candidate.incomingMoveCount);

    private final Map<Integer, NodeHealth> healthByNodeId;
    private final Map<Integer, Candidate> candidates = new LinkedHashMap<>();
    /** Indexed by copyset id. */
    private final int[] partitionCounts;

    private final boolean replacesDegradedNodes;
    private ClusterMap map;
    private int startedMoveCount;

    private MovePlanner(ClusterMap map, Map<Integer, NodeHealth> healthByNodeId) {
        this.map = map;
        this.healthByNodeId = healthByNodeId;
        replacesDegradedNodes = healthByNodeId.values().stream()
                        .filter(NodeHealth::getIsDegraded)
                        .count()
                <= Math.ceilDiv(healthByNodeId.size(), NODE_COUNT_PER_DEGRADED_NODE);
        partitionCounts = new int[map.copysets().size()];
        map.partitionCopysetIds().forEach(copysetId -> partitionCounts[copysetId]++);
        map.nodes().values().stream()
                .filter(node -> node.state() == NodeInfo.State.ACTIVE && healthByNodeId.containsKey(node.nodeId()))
                .forEach(node -> candidates.put(node.nodeId(), new Candidate(node)));
        map.copysets().forEach(copyset -> countSlots(copyset, 1));
    }

    /**
     * Returns the next map, with the epoch of {@code map}. {@code healthByNodeId} has no entry for a node that did not
     * answer.
     */
    static ClusterMap planMap(ClusterMap map, Map<Integer, NodeHealth> healthByNodeId) {
        MovePlanner planner = new MovePlanner(map, healthByNodeId);
        planner.endCompleteMoves();

        planner.replaceLeavingMembers();
        planner.balanceSlots();
        return planner.map;
    }

    private void endCompleteMoves() {
        for (Copyset copyset : map.copysets()) {
            if (copyset.move() != null && isComplete(copyset, copyset.move().targetNodeId())) {
                updateCopyset(new Copyset(copyset.copysetId(), copyset.nodeIds()));
            }
        }
    }

    private void replaceLeavingMembers() {
        for (Copyset copyset : map.copysets()) {
            copyset.nodeIds().stream()
                    .filter(memberId -> isLeaving(copyset, memberId) && canMove(copyset, memberId))
                    .findFirst()
                    .ifPresent(memberId -> candidates.values().stream()
                            .filter(target -> fitsSlot(copyset, memberId, target))
                            .min(Comparator.comparing(this::isDegraded).thenComparing(TARGET_ORDER))
                            .ifPresent(target -> startMove(copyset, memberId, target)));
        }
    }

    /**
     * A target waits for the most loaded source, even if another one is free: a slot taken from that one would have to
     * be replaced.
     */
    private void balanceSlots() {
        double maxSourceLoad = candidates.values().stream()
                .mapToDouble(Candidate::getLoadAsSource)
                .max()
                .orElse(0);
        for (Candidate target :
                candidates.values().stream().sorted(TARGET_ORDER).toList()) {
            if (target.getLoadAsTarget() >= maxSourceLoad || startedMoveCount == MAX_STARTED_MOVE_COUNT) {
                return;
            }
            if (target.incomingMoveCount < MAX_INCOMING_MOVE_COUNT && !isDegraded(target)) {
                listSlotsToTake(target).stream()
                        .max(Comparator.<Slot>comparingDouble(
                                        slot -> slot.member().getLoadAsSource())
                                .thenComparing(this::canMoveSlot)
                                .thenComparingInt(slot -> computePartitionGain(slot, target))
                                // A hash spreads the older copysets, which hold more bodies, over old and new nodes.
                                .thenComparingInt(slot -> HashCommon.murmurHash3(
                                        31 * slot.copyset().copysetId() + target.node.nodeId())))
                        .filter(this::canMoveSlot)
                        .ifPresent(slot ->
                                startMove(slot.copyset(), slot.member().node.nodeId(), target));
            }
        }
    }

    /** Returns half of the amount by which the move lowers the sum of the nodes' squared partition counts. */
    private int computePartitionGain(Slot slot, Candidate target) {
        int movedCount = partitionCounts[slot.copyset().copysetId()];
        return movedCount * (slot.member().partitionCount - target.partitionCount - movedCount);
    }

    private boolean isDegraded(Candidate candidate) {
        return getHealth(candidate.node.nodeId()).getIsDegraded();
    }

    private List<Slot> listSlotsToTake(Candidate target) {
        List<Slot> slots = new ArrayList<>();
        for (Copyset copyset : map.copysets()) {
            for (Integer memberId : copyset.nodeIds()) {
                Candidate member = candidates.get(memberId);
                if (member != null
                        && member.getLoadAsSource() > target.getLoadAsTarget()
                        && fitsSlot(copyset, memberId, target)) {
                    slots.add(new Slot(copyset, member));
                }
            }
        }
        return slots;
    }

    /** A member is down only if neither this node nor any other member hears from it. */
    private boolean isLeaving(Copyset copyset, int memberId) {

        if (map.getNode(memberId).state() != NodeInfo.State.ACTIVE
                || (replacesDegradedNodes && getHealth(memberId).getRequestsReplacement())) {
            return true;
        }
        return !healthByNodeId.containsKey(memberId)
                && listOtherMembers(copyset, memberId).stream()
                        .allMatch(otherId ->
                                getHealth(otherId).getDownNodeIdsList().contains(memberId));
    }

    private boolean canMoveSlot(Slot slot) {
        return canMove(slot.copyset(), slot.member().node.nodeId());
    }

    /**
     * Lost members are replaced first, because the remaining ones hold the only copy of some data. A target that
     * answers completes its move before it leaves, unless it is degraded: a full one never would.
     */
    private boolean canMove(Copyset copyset, int memberId) {
        boolean isNextSlot = copyset.move() != null
                ? copyset.isMoveTarget(memberId) && isReplaceableTarget(memberId)
                : map.isLost(memberId) || copyset.nodeIds().stream().noneMatch(map::isLost);
        return isNextSlot
                && startedMoveCount < MAX_STARTED_MOVE_COUNT
                && listOtherMembers(copyset, memberId).stream().allMatch(otherId -> isComplete(copyset, otherId));
    }

    private boolean isReplaceableTarget(int nodeId) {
        return map.isLost(nodeId)
                || !healthByNodeId.containsKey(nodeId)
                || getHealth(nodeId).getRequestsReplacement()
                || (getHealth(nodeId).getIsDegraded() && map.getNode(nodeId).state() != NodeInfo.State.ACTIVE);
    }

    private boolean fitsSlot(Copyset copyset, int memberId, Candidate target) {
        return !copyset.nodeIds().contains(target.node.nodeId())
                && listOtherMembers(copyset, memberId).stream()
                        .noneMatch(
                                otherId -> map.getNode(otherId).failureDomain().equals(target.node.failureDomain()));
    }

    /** A report from another epoch may describe an earlier tenure of the slot. */
    private boolean isComplete(Copyset copyset, int memberId) {
        NodeHealth health = getHealth(memberId);
        return health.getMapEpoch() == map.epoch()
                && health.getCompleteCopysetIdsList().contains(copyset.copysetId());
    }

    private NodeHealth getHealth(int nodeId) {
        return healthByNodeId.getOrDefault(nodeId, NodeHealth.getDefaultInstance());
    }

    private List<Integer> listOtherMembers(Copyset copyset, int memberId) {
        return copyset.nodeIds().stream()
                .filter(otherId -> otherId != memberId && !map.isLost(otherId))
                .toList();
    }

    private void startMove(Copyset copyset, int memberId, Candidate target) {
        if (target.incomingMoveCount < MAX_INCOMING_MOVE_COUNT) {
            startedMoveCount++;
            updateCopyset(copyset.replaceMember(
                    memberId,
                    target.node.nodeId(),
                    getHealth(target.node.nodeId()).getIncarnation()));
        }
    }

    private void updateCopyset(Copyset copyset) {
        countSlots(map.copysets().get(copyset.copysetId()), -1);
        countSlots(copyset, 1);
        map = map.withCopyset(copyset);
    }

    private void countSlots(Copyset copyset, int increment) {
        for (int memberId : copyset.nodeIds()) {
            Candidate member = candidates.get(memberId);
            if (member != null) {
                member.slotCount += increment;
                member.partitionCount += increment * partitionCounts[copyset.copysetId()];
                member.incomingMoveCount += copyset.isMoveTarget(memberId) ? increment : 0;
            }
        }
    }
}
