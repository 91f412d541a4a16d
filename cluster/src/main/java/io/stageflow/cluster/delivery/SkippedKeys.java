package io.stageflow.cluster.delivery;

import io.stageflow.cluster.membership.Partitioning;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a bypass of a {@link ChannelSender} omits. A split changes the keys of a partition id, so each set of
 * ids keeps its own partitioning.
 *
 * @param inherited the keys that the enclosing bypass omits, if there is one
 */
record SkippedKeys(@Nullable SkippedKeys inherited, Partitioning partitioning, Set<Integer> partitionIds) {
    boolean containsKey(String key) {
        return partitionIds.contains(partitioning.findPartitionId(key))
                || (inherited != null && inherited.containsKey(key));
    }

    String formatPartitionIds() {
        return (inherited == null ? "" : inherited.formatPartitionIds()) + partitionIds;
    }
}
