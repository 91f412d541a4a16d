package io.stageflow.cluster.membership;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Three nodes in different failure domains. The index of a node in {@code nodeIds} is its slot; a replacement takes the
 * slot of the node that it replaces. {@code move} is set until that replacement has copied the slot's data, and
 * meanwhile no other slot changes.
 */
public record Copyset(
        int copysetId, List<Integer> nodeIds, @Nullable Move move) {
    /**
     * A slot that has passed to {@code targetNodeId}. The sources are its last complete holder and each replaced
     * target. {@code targetIncarnation} names the target's process when the move was planned.
     */
    public record Move(List<Integer> sourceNodeIds, int targetNodeId, long targetIncarnation) {}

    public List<Integer> listMoveSources() {
        return move == null ? List.of() : move.sourceNodeIds();
    }

    /** Whether {@code nodeId} has a slot, or had one that is still being copied. */
    public boolean holdsData(int nodeId) {
        return nodeIds.contains(nodeId) || listMoveSources().contains(nodeId);
    }

    public Copyset(int copysetId, List<Integer> nodeIds) {
        this(copysetId, nodeIds, null);
    }

    /**
     * Returns the previous holders of a slot that is moving, if the pair without {@code excludedSlot} has that slot.
     */
    public List<Integer> listPairSources(int excludedSlot) {
        return move == null || isMoveTarget(nodeIds.get(excludedSlot))
                ? List.of()
                : move.sourceNodeIds().stream()
                        .filter(nodeId -> !nodeIds.contains(nodeId))
                        .toList();
    }

    /** Whether no slot is moving and no member is lost. */
    public boolean isSettled(ClusterMap map) {
        return move == null && nodeIds.stream().noneMatch(map::isLost);
    }

    public boolean isMoveTarget(int nodeId) {
        return move != null && move.targetNodeId() == nodeId;
    }

    /**
     * Gives the slot of {@code memberId} to {@code targetNodeId}. A replaced target already holds new bodies, so it
     * becomes another source.
     */
    public Copyset replaceMember(int memberId, int targetNodeId, long targetIncarnation) {
        if (move != null && move.targetNodeId() != memberId) {
            throw new IllegalStateException(
                    "copysetId=%d cannot replace memberId=%d during %s".formatted(copysetId, memberId, move));
        }
        return new Copyset(
                copysetId,
                nodeIds.stream()
                        .map(nodeId -> nodeId == memberId ? targetNodeId : nodeId)
                        .toList(),
                new Move(
                        Stream.concat(listMoveSources().stream(), Stream.of(memberId))
                                .distinct()
                                .toList(),
                        targetNodeId,
                        targetIncarnation));
    }
}
