package io.stageflow.cluster.partition;

import com.google.protobuf.Empty;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.GraphVersion;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.rpc.Rpc;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The stage versions of all nodes, while one may run the previous release. Any node queries any partition, so a new
 * partition must then start with versions that all of them implement. Owned by the event loop.
 */
final class ClusterVersions {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final NodeEnvironment environment;
    private final Rpc rpc;
    private final Membership membership;
    private final Map<Integer, GraphVersion> versionsByNodeId = new TreeMap<>();
    private boolean isFetching;

    ClusterVersions(NodeEnvironment environment, Rpc rpc, Membership membership) {
        this.environment = environment;
        this.rpc = rpc;
        this.membership = membership;
    }

    /** Requests the missing versions, and returns whether none is missing. */
    boolean pollVersions() {
        List<Integer> missingIds = streamNodeIds()
                .filter(nodeId -> !versionsByNodeId.containsKey(nodeId))
                .toList();
        if (!missingIds.isEmpty() && !isFetching) {
            isFetching = true;
            Futures.handleResult(
                    environment,
                    rpc.callAll(
                                    missingIds,
                                    VersionActivator.GET_VERSION,
                                    Empty.getDefaultInstance(),
                                    TIMEOUT,
                                    _ -> false)
                            .whenComplete((_, _) -> isFetching = false),
                    versionsByNodeId::putAll,
                    _ -> {});
        }
        return missingIds.isEmpty();
    }

    Stream<GraphVersion> streamVersions() {
        return streamNodeIds().flatMap(nodeId -> Stream.ofNullable(versionsByNodeId.get(nodeId)));
    }

    private Stream<Integer> streamNodeIds() {
        ClusterMap map = membership.getMap();
        return map.formatVersion() >= FormatVersions.NEWEST
                ? Stream.empty()
                : map.nodes().keySet().stream().filter(nodeId -> !map.isLost(nodeId));
    }
}
