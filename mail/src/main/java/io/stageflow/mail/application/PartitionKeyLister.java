package io.stageflow.mail.application;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Placement;
import io.stageflow.mail.lifecycle.KeyLister;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Lists keys through the runtime of node {@code nodeId}. */
record PartitionKeyLister(ClusterNode<?> node, int nodeId) implements KeyLister {
    @Override
    public int getPartitionCount() {
        return node.getKeyedClient().getPartitionCount();
    }

    @Override
    public List<Integer> listAssignedPartitions() {
        ClusterMap map = node.getMembership().getMap();
        return IntStream.range(0, map.getPartitionCount())
                .filter(partitionId ->
                        map.getGroupCopyset(partitionId).nodeIds().get(partitionId % Placement.COPYSET_SIZE) == nodeId)
                .boxed()
                .toList();
    }

    @Override
    public List<String> listKeys(int partitionId, @Nullable String previousKey) {
        return node.getKeyedClient().listKeys(partitionId, previousKey).join();
    }
}
