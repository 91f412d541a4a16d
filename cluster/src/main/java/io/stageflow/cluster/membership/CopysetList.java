package io.stageflow.cluster.membership;

import java.util.AbstractList;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The immutable copysets of a map, which remember those of each node. Periodic tasks and status requests ask for them,
 * and 1,000 nodes have over 1,300. Thread-safe.
 */
final class CopysetList extends AbstractList<Copyset> implements RandomAccess {
    private final List<Copyset> copysets;
    private final Map<Integer, List<Copyset>> copysetsByNodeId = new ConcurrentHashMap<>();

    private CopysetList(List<Copyset> copysets) {
        this.copysets = List.copyOf(copysets);
    }

    static CopysetList copyOf(List<Copyset> copysets) {
        return copysets instanceof CopysetList list ? list : new CopysetList(copysets);
    }

    List<Copyset> listCopysets(int nodeId) {
        return copysetsByNodeId.computeIfAbsent(
                nodeId,
                _ -> copysets.stream()
                        .filter(copyset -> copyset.nodeIds().contains(nodeId))
                        .toList());
    }

    @Override
    public Copyset get(int copysetId) {
        return copysets.get(copysetId);
    }

    @Override
    public int size() {
        return copysets.size();
    }
}
