package io.stageflow.cluster.membership;

import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * Three nodes in different failure domains. The index of a node in {@code nodeIds} is its slot; a replacement takes the
 * slot of the node that it replaces. {@code move} is set until that replacement has copied the slot's data, and
 * meanwhile no other slot changes.
 */
public record Copyset(
        int copysetId, List<Integer> nodeIds, @Nullable Move move) {
    /** A slot that has passed from {@code sourceNodeId} to {@code targetNodeId}. */
    public record Move(int sourceNodeId, int targetNodeId) {}

    public Copyset(int copysetId, List<Integer> nodeIds) {
        this(copysetId, nodeIds, null);
    }

    /** Returns the previous holder of a slot that is moving, if the pair without {@code excludedSlot} has that slot. */
    public OptionalInt findMoveSource(int excludedSlot) {
        return move == null || nodeIds.get(excludedSlot) == move.targetNodeId() || nodeIds.contains(move.sourceNodeId())
                ? OptionalInt.empty()
                : OptionalInt.of(move.sourceNodeId());
    }

    public boolean isMoveTarget(int nodeId) {
        return move != null && move.targetNodeId() == nodeId;
    }

    /**
     * Gives the slot of {@code memberId} to {@code targetNodeId}. If the slot is already moving, the move keeps its
     * source.
     */
    public Copyset replaceMember(int memberId, int targetNodeId) {
        if (move != null && move.targetNodeId() != memberId) {
            throw new IllegalStateException(
                    "copysetId=%d cannot replace memberId=%d during %s".formatted(copysetId, memberId, move));
        }
        return new Copyset(
                copysetId,
                nodeIds.stream()
                        .map(nodeId -> nodeId == memberId ? targetNodeId : nodeId)
                        .toList(),
                new Move(move == null ? memberId : move.sourceNodeId(), targetNodeId));
    }
}
