package io.stageflow.cluster.membership;

import static io.stageflow.cluster.membership.MembershipMethods.FETCH_MAP;
import static io.stageflow.cluster.membership.MembershipMethods.GET_HEALTH;

import io.stageflow.cluster.membership.proto.MapKnowledge;
import io.stageflow.cluster.membership.proto.MapRequest;
import io.stageflow.cluster.rpc.Rpc;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Refuses a start beside an earlier release while the cluster is below {@link FormatVersions#FORMAT_2}. This build
 * writes and sends what such a cluster's nodes may misread. A node that starts after the check fails the transport's
 * handshake instead; see {@link ClusterMap#createPeerDirectory}.
 */
public final class EarlierReleaseCheck {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private EarlierReleaseCheck() {}

    public static boolean isRequired(ClusterMap map) {
        return map.formatVersion() < FormatVersions.FORMAT_2;
    }

    /**
     * Returns the map to start with, which is a peer's if {@code map} was stale. Fails with
     * {@link IllegalArgumentException} if the start is refused.
     */
    static CompletableFuture<ClusterMap> checkPeers(Rpc rpc, ClusterMap map, List<Integer> peerIds) {
        return rpc.callAll(peerIds, GET_HEALTH, MapRequest.getDefaultInstance(), TIMEOUT, _ -> false)
                .thenCompose(healthByNodeId -> {
                    List<Integer> earlierNodeIds = healthByNodeId.entrySet().stream()
                            .filter(entry -> entry.getValue().getNewestFormatVersion() <= FormatVersions.FORMAT_2)
                            .map(Map.Entry::getKey)
                            .toList();
                    return earlierNodeIds.isEmpty()
                            ? CompletableFuture.completedFuture(map)
                            : fetchUpgradedMap(rpc, map, earlierNodeIds);
                });
    }

    private static CompletableFuture<ClusterMap> fetchUpgradedMap(
            Rpc rpc, ClusterMap map, List<Integer> earlierNodeIds) {
        return rpc.callAll(earlierNodeIds, FETCH_MAP, MapRequest.getDefaultInstance(), TIMEOUT, _ -> false)
                .thenApply(knowledgeByNodeId -> knowledgeByNodeId.values().stream()
                        .filter(MapKnowledge::hasCommittedMap)
                        .map(knowledge -> MapCodec.decodeMap(knowledge.getCommittedMap()))
                        .filter(peerMap -> !isRequired(peerMap))
                        .max(Comparator.comparingLong(ClusterMap::epoch))
                        .orElseThrow(() -> new IllegalArgumentException(
                                ("nodeIds=%s run an earlier release, and the cluster has formatVersion=%d. This build runs"
                                                + " beside that release only from formatVersion=%d. Finish the upgrade to"
                                                + " b4d3e84c first, or stop all nodes before you start this build")
                                        .formatted(earlierNodeIds, map.formatVersion(), FormatVersions.FORMAT_2))));
    }
}
