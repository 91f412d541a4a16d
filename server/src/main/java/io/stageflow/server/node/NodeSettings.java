package io.stageflow.server.node;

import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.cluster.membership.Placement;
import io.stageflow.server.config.Settings;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** The settings of a node that do not depend on its application. */
public record NodeSettings(
        int nodeId,
        String clusterId,
        Path dataDirectory,
        ClusterMap initialMap,
        InetSocketAddress transportAddress,
        InetSocketAddress httpAddress,
        long memoryBudgetBytes,
        Set<Mechanism> disabledMechanisms) {
    private static final int MAX_NODE_ID = 1_000_000;

    static NodeSettings readSettings(Settings settings) {
        int nodeId = settings.require("node_id", Settings.createIntegerParser(0, MAX_NODE_ID));
        List<NodeInfo> nodes = settings.listKeys("nodes.").stream()
                .map(key -> settings.require(key, value -> parseNode(key, value)))
                .sorted(Comparator.comparingInt(NodeInfo::nodeId))
                .toList();
        int plannedNodeCount = settings.find(
                        "planned_node_count", Settings.createIntegerParser(nodes.size(), MAX_NODE_ID))
                .orElse(nodes.size());
        ClusterMap initialMap =
                settings.require("nodes." + nodeId, _ -> Placement.createInitialMap(nodes, plannedNodeCount));
        int maxBudgetMib = (int) (Runtime.getRuntime().maxMemory() >> 20);
        long budgetMib = settings.find("memory_budget_mib", Settings.createIntegerParser(32, maxBudgetMib))
                .orElse(Math.min(4096, maxBudgetMib / 2));
        return new NodeSettings(
                nodeId,
                settings.requireString("cluster_id"),
                settings.require("data_directory", settings::resolvePath),
                initialMap,
                settings.require("transport.listen", Settings::resolveAddress),
                settings.require("http.listen", Settings::resolveAddress),
                budgetMib << 20,
                Set.copyOf(settings.getList("disabled_mechanisms", Settings.createEnumParser(Mechanism.class))));
    }

    /** Parses {@code nodes.ID = host:port [failureDomain [weight]]}. The default failure domain is the host. */
    private static NodeInfo parseNode(String key, String value) throws Exception {
        String[] fields = value.split("\\s+", 3);
        String host = Settings.parseAddress(fields[0]).getHostString();
        return new NodeInfo(
                Settings.createIntegerParser(0, MAX_NODE_ID).parseValue(key.substring("nodes.".length())),
                fields[0],
                fields.length > 1 ? fields[1] : host,
                fields.length > 2 ? Double.parseDouble(fields[2]) : 1,
                NodeInfo.State.ACTIVE);
    }
}
