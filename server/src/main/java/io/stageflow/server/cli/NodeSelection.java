package io.stageflow.server.cli;

import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.server.admin.AdminClient;
import io.stageflow.server.config.UserError;
import io.stageflow.server.node.ClusterStatus;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The exclusive options that name one node, a machine's nodes or a failure domain's. Without one, all are selected. */
final class NodeSelection {
    @Option(names = "--id", paramLabel = "K", description = "One node.")
    private @Nullable Integer nodeId;

    @Option(names = "--machine", paramLabel = "HOST", description = "The nodes whose address has this host.")
    private @Nullable String machine;

    @Option(names = "--zone", paramLabel = "NAME", description = "The nodes of this failure domain.")
    private @Nullable String zone;

    /** Leaves out the nodes of a machine or zone that were declared lost. */
    List<Integer> fetchNodeIds(AdminClient client) throws InterruptedException {
        if (nodeId != null) {
            return List.of(nodeId);
        }
        return listNodeIds(selectNodes(client.sendRequest("GET", "/cluster", Map.of(), ClusterStatus.class)).stream()
                .filter(node -> node.state() != NodeInfo.State.LOST)
                .toList());
    }

    /** Throws a {@link UserError} if no node matches. */
    List<ClusterStatus.Node> selectNodes(ClusterStatus cluster) {
        if (nodeId != null) {
            return filterNodes(cluster, "--id", nodeId.toString(), node -> String.valueOf(node.nodeId()));
        }
        if (machine != null) {
            return filterNodes(cluster, "--machine", machine, ClusterStatus.Node::parseMachine);
        }
        return zone == null ? cluster.nodes() : filterNodes(cluster, "--zone", zone, ClusterStatus.Node::failureDomain);
    }

    static List<Integer> listNodeIds(List<ClusterStatus.Node> nodes) {
        return nodes.stream().map(ClusterStatus.Node::nodeId).toList();
    }

    private static List<ClusterStatus.Node> filterNodes(
            ClusterStatus cluster, String option, String value, Function<ClusterStatus.Node, String> getValue) {
        List<ClusterStatus.Node> nodes = cluster.nodes().stream()
                .filter(node -> getValue.apply(node).equalsIgnoreCase(value))
                .toList();
        if (nodes.isEmpty()) {
            throw new UserError("%s %s matches no node; the cluster has %s"
                    .formatted(
                            option,
                            value,
                            cluster.nodes().stream().map(getValue).distinct().toList()));
        }
        return nodes;
    }
}
