package io.stageflow.cluster.topology;

import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.membership.Placement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Adds copysets when a cluster has outgrown its slots, so that every node gets some.
 *
 * <p>A new copyset has the members of an existing one and no bodies. It takes over one of that copyset's partitions, as
 * long as there are several. No Raft group changes its members and no data moves: later slot moves do that.
 */
final class CopysetSplitter {
    /** A split triples the slots, so an earlier one would leave nodes with many partners and small batches. */
    private static final int MIN_SLOTS_PER_NODE = 2;

    private CopysetSplitter() {}

    /**
     * Returns {@code map} with the copysets that {@code nodeCount} nodes need. Only a copyset for which
     * {@code isSettled} holds is split.
     */
    static ClusterMap splitCopysets(ClusterMap map, int nodeCount, Predicate<Copyset> isSettled) {
        int minCopysetCount = Math.ceilDiv(MIN_SLOTS_PER_NODE * nodeCount, Placement.COPYSET_SIZE);
        if (map.copysets().size() >= minCopysetCount) {
            return map;
        }
        List<Copyset> copysets = new ArrayList<>(map.copysets());
        List<Integer> partitionCopysetIds = new ArrayList<>();
        Set<Integer> occupiedCopysetIds = new HashSet<>();
        for (int copysetId : map.partitionCopysetIds()) {
            Copyset parent = copysets.get(copysetId);
            if (occupiedCopysetIds.add(copysetId)) {
                partitionCopysetIds.add(copysetId);
            } else if (isSettled.test(parent)) {
                partitionCopysetIds.add(copysets.size());
                copysets.add(new Copyset(copysets.size(), parent.nodeIds()));
            } else {
                return map; // All copysets split together, so that slots stay equal.
            }
        }
        // With one partition per copyset, further copysets only store bodies.
        map.copysets().stream()
                .filter(isSettled)
                .limit(Math.max(0, minCopysetCount - copysets.size()))
                .forEach(parent -> copysets.add(new Copyset(copysets.size(), parent.nodeIds())));
        return new ClusterMap(
                map.epoch(),
                map.nodes(),
                List.copyOf(copysets),
                List.copyOf(partitionCopysetIds),
                map.mapCopysetId(),
                map.removedAddresses(),
                map.creationId());
    }
}
