package io.stageflow.cluster.membership;

import java.util.List;

/**
 * Three nodes in different failure domains. The index of a node in {@code nodeIds} is its slot; a replacement takes the
 * slot of the node that it replaces.
 */
public record Copyset(int copysetId, List<Integer> nodeIds) {}
