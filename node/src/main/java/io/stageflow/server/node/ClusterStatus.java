package io.stageflow.server.node;

import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.core.graph.Graph;
import io.stageflow.server.config.Settings;
import java.util.List;
import java.util.Map;

/**
 * The response of {@code GET /cluster}. A partition is unavailable unless two members run and one reports it in
 * service.
 */
public record ClusterStatus(
        long mapEpoch, int partitionCount, int unavailablePartitionCount, List<Stage> stages, List<Node> nodes) {
    public static final String LOSS_METRIC = "data_loss_found";

    /**
     * A vertex of the graph; {@code kind} is source, stateless, keyed or deferred. Its {@code predecessors} are earlier
     * in the list.
     */
    public record Stage(String name, String kind, List<String> predecessors) {
        static List<Stage> listStages(Graph<?> graph) {
            return graph.vertices().stream()
                    .map(vertex -> new Stage(vertex.name(), getKind(vertex), graph.listPredecessorNames(vertex)))
                    .toList();
        }

        private static String getKind(Graph.Vertex vertex) {
            return switch (vertex) {
                case Graph.SourceVertex<?> _ -> "source";
                case Graph.StatelessVertex<?, ?> _ -> "stateless";
                case Graph.KeyedVertex<?> _ -> "keyed";
                case Graph.DeferredVertex _ -> "deferred";
            };
        }
    }

    /**
     * A node of the cluster map. {@code metrics} omits values of 0, and is empty if the node did not answer. It is
     * {@code running} if it answered, or timed out while a partner had its heartbeats.
     */
    public record Node(
            int nodeId,
            String address,
            String failureDomain,
            NodeInfo.State state,
            boolean holdsData,
            boolean running,
            boolean ready,
            List<String> problems,
            double responseSeconds,
            Map<String, Double> metrics) {
        /** Returns the host of the node's address, which the nodes of one machine share. */
        public String parseMachine() {
            return Settings.parseAddress(address).getHostString();
        }

        /** Returns the sum of a metric over its labels. */
        public double sumMetric(String name) {
            return metrics.entrySet().stream()
                    .filter(entry ->
                            entry.getKey().equals(name) || entry.getKey().startsWith(name + "{"))
                    .mapToDouble(Map.Entry::getValue)
                    .sum();
        }
    }
}
