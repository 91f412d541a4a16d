package io.stageflow.cluster.topology;

import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.proto.NodeHealth;
import io.stageflow.cluster.raft.IncompatibleCodeException;
import java.util.Map;

/** Keeps the map's {@linkplain FormatVersions format version} at the highest one that every node reads. */
final class FormatUpgrade {
    private FormatUpgrade() {}

    /** A node that does not answer may return with its old build, so it prevents an increase until it is lost. */
    static ClusterMap raiseVersion(ClusterMap map, Map<Integer, NodeHealth> healthByNodeId) {
        int commonVersion = map.nodes().keySet().stream()
                .filter(nodeId -> !map.isLost(nodeId))
                .mapToInt(nodeId -> healthByNodeId
                        .getOrDefault(nodeId, NodeHealth.getDefaultInstance())
                        .getNewestFormatVersion())
                .min()
                .orElse(0);
        return map.withFormatVersion(Math.max(map.formatVersion(), commonVersion));
    }

    static void checkVersion(ClusterMap map, int newestVersion) {
        if (map.formatVersion() > newestVersion) {
            throw new IncompatibleCodeException(
                    "the cluster uses formatVersion=%d, but this build reads only versions up to %d. Install the newer release"
                            .formatted(map.formatVersion(), newestVersion));
        }
    }
}
