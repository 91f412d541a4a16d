package io.stageflow.server.node;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.admin.NodeOperations;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Samples the node into its {@link NodeHistory}, and serves that of the whole cluster as {@code GET /history}. */
final class HistoryRoutes {
    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
    private static final double MIN_FREE_DISK_BYTES = 1 << 30;

    private final ProductionEnvironment environment;
    private final ClusterNode<?> node;
    private final NodeHistory history = new NodeHistory();
    private final Map<String, List<Metrics.Metric>> metricsByName;
    private double acceptedCount;
    private double refusedCount;

    /** Call it after the front ends have registered their metrics. */
    HistoryRoutes(ProductionEnvironment environment, ClusterNode<?> node) {
        this.environment = environment;
        this.node = node;
        metricsByName =
                environment.getMetrics().listMetrics().stream().collect(Collectors.groupingBy(Metrics.Metric::name));
    }

    void addRoutes(AdminServer server, NodeOperations operations) {
        environment
                .getEventLoop()
                .execute(() -> environment.getEventLoop().scheduleRepeatedly(SAMPLE_INTERVAL, this::takeSample));
        operations.addOperation("history", _ -> history.createListing());
        server.addRoute(
                "GET",
                "/history",
                _ ->
                        AdminServer.Response.createJson(
                                200,
                                NodeHistory.Listing.mergeListings(operations
                                        .runOnAllNodes(
                                                "history", "", NodeHistory.Listing.class, MonitoringRoutes.NODE_TIMEOUT)
                                        .stream()
                                        .flatMap(result -> Stream.ofNullable(result.value()))
                                        .toList())));
    }

    private void takeSample() {
        Set<String> conditions = new HashSet<>();
        String subject = "node " + environment.getNodeId();
        Map.of(
                        " is overloaded and refuses some requests",
                        sumMetric("admission_overloaded") > 0,
                        " is slow",
                        sumMetric("raft_node_slow") > 0,
                        " has less than 1 GiB of free disk space",
                        sumMetric("disk_free_bytes") < MIN_FREE_DISK_BYTES,
                        " accepts no requests",
                        !node.isAccepting())
                .forEach((predicate, applies) -> {
                    if (applies) {
                        conditions.add(subject + predicate);
                    }
                });
        Membership membership = node.getMembership();
        membership.listPartners().stream()
                .filter(membership::isSuspected)
                .forEach(nodeId -> conditions.add("node " + nodeId + " does not answer"));
        double newAcceptedCount = sumMetric("source_accepted_requests");
        double newRefusedCount =
                sumMetric(metricsByName.containsKey("front_end_refusals") ? "front_end_refusals" : "source_refusals");
        history.recordSample(
                Instant.now().getEpochSecond(),
                newAcceptedCount - acceptedCount,
                newRefusedCount - refusedCount,
                conditions);
        acceptedCount = newAcceptedCount;
        refusedCount = newRefusedCount;
    }

    private double sumMetric(String name) {
        return Objects.requireNonNull(metricsByName.get(name), name).stream()
                .mapToDouble(metric -> metric.supplier().getAsDouble())
                .sum();
    }
}
