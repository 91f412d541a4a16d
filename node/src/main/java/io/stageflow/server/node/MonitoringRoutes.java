package io.stageflow.server.node;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.delivery.UndeliveredRequest;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.cluster.partition.PartitionStatus;
import io.stageflow.core.graph.Graph;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.admin.Dashboard;
import io.stageflow.server.admin.MetricSample;
import io.stageflow.server.admin.NodeOperations;
import io.stageflow.server.admin.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The routes of the admin API that change nothing. */
public final class MonitoringRoutes {
    /** The response of {@code GET /queue}: the oldest undelivered requests of the nodes that answered. */
    public record QueueListing(List<UndeliveredRequest> requests, List<Integer> silentNodeIds) {}

    public static final int MAX_LISTED_REQUEST_COUNT = 100;
    static final Duration NODE_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration MAX_HEARTBEAT_AGE = Duration.ofSeconds(2);

    private final ProductionEnvironment environment;
    private final ClusterNode<?> node;
    private final AdminServer server;
    private final NodeOperations operations;
    private final List<ClusterStatus.Stage> stages;

    MonitoringRoutes(
            ProductionEnvironment environment, ClusterNode<?> node, Application.Services<?> services, Graph<?> graph) {
        this.environment = environment;
        this.node = node;
        server = services.adminServer();
        operations = services.operations();
        stages = ClusterStatus.Stage.listStages(graph);
    }

    void addRoutes(LostItemsPage.ReferenceFinder references) {
        long startNanos = environment.getEventLoop().getNanoTime();
        environment
                .getMetrics()
                .registerGauge(
                        "node_uptime_seconds",
                        "Time since the node started",
                        () -> (double) (environment.getEventLoop().getNanoTime() - startNanos) / 1e9);
        environment
                .getMetrics()
                .registerGauge(
                        "node_problems",
                        "Reasons why the node is not fully in service",
                        () -> node.listProblems().size());
        environment
                .getMetrics()
                .registerGauge(
                        "raft_state_mismatches",
                        "Replicas on this node whose state checksum differs from another member's",
                        () -> node.listStateMismatches().size());
        operations.addOperation("status", _ -> createStatus(sample -> sample.value() != 0));
        operations.addOperation(
                "queue",
                _ -> environment.callOnEventLoop(
                        () -> node.listUndeliveredRequests(_ -> true, MAX_LISTED_REQUEST_COUNT)));
        server.addRoute("GET", "/status", _ -> AdminServer.Response.createJson(200, createStatus(_ -> true)));
        server.addRoute("GET", "/cluster", _ -> AdminServer.Response.createJson(200, collectClusterStatus()));
        server.addRoute(
                "GET",
                "/copysets",
                _ -> AdminServer.Response.createJson(
                        200,
                        node.getMembership().getMap().copysets().stream()
                                .map(Copyset::nodeIds)
                                .toList()));
        server.addRoute(
                "GET",
                "/lost-items",
                exchange -> AdminServer.Response.createJson(200, LostItemsPage.readPage(exchange, node, references)));
        server.addRoute(
                "GET",
                "/lost-ranges",
                _ -> AdminServer.Response.createJson(
                        200, LostIdRange.listRanges(node.listStreamGaps().join(), null)));
        server.addRoute("GET", "/queue", _ -> AdminServer.Response.createJson(200, collectQueue()));
        server.addRoute(
                "GET",
                "/metrics",
                _ -> MetricSample.createPrometheusResponse(
                        readSamples(), environment.getMetrics().listHistograms()));
        server.addPublicRoute("/ready", _ -> {
            boolean isAccepting = !node.isStopping() && environment.callOnEventLoop(node::isAccepting);
            return AdminServer.Response.createJson(isAccepting ? 200 : 503, Map.of("accepting", isAccepting));
        });
        Dashboard.addRoutes(server);
    }

    private List<MetricSample> readSamples() {
        return environment.callOnEventLoop(() -> MetricSample.readSamples(environment.getMetrics()));
    }

    private NodeStatus createStatus(Predicate<MetricSample> filter) {
        Map<String, Double> values = new TreeMap<>();
        readSamples().stream().filter(filter).forEach(sample -> values.put(sample.formatName(), sample.value()));
        List<String> problems = new ArrayList<>(environment.callOnEventLoop(node::listProblems));
        boolean isReady = problems.isEmpty();
        double unrepairedCount = values.getOrDefault("log_unrepaired_copysets", 0.0);
        if (unrepairedCount > 0) {
            problems.add("repairing %.0f copysets, whose bodies may have one copy".formatted(unrepairedCount));
        }
        return new NodeStatus(
                environment.getNodeId(),
                ProcessHandle.current().pid(),
                isReady,
                problems,
                environment.callOnEventLoop(this::listLivePartnerIds),
                environment.callOnEventLoop(node.getLostItemFinder()::listPartitions).stream()
                        .filter(partition -> !partition.isReplaying())
                        .map(PartitionStatus::partitionId)
                        .toList(),
                environment.callOnEventLoop(node.getAdministration()::listDemotedNodeIds),
                ProcessMetrics.getCpuSeconds(),
                values);
    }

    private List<Integer> listLivePartnerIds() {
        return node.getMembership().listPartners().stream()
                .filter(partnerId ->
                        node.getMembership().getPeerHealth().getSilenceNanos(partnerId) < MAX_HEARTBEAT_AGE.toNanos())
                .toList();
    }

    private ClusterStatus collectClusterStatus() {
        ClusterMap map = node.getMembership().getMap();
        Map<Integer, NodeOperations.Result<NodeStatus>> results =
                operations.runOnAllNodes("status", "", NodeStatus.class, NODE_TIMEOUT).stream()
                        .collect(Collectors.toMap(NodeOperations.Result::nodeId, result -> result));
        Set<Integer> livePartnerIds = results.values().stream()
                .flatMap(result -> Stream.ofNullable(result.value()))
                .flatMap(status -> status.livePartnerIds().stream())
                .collect(Collectors.toSet());
        // A request to a killed process fails at once.
        Set<Integer> runningNodeIds = results.values().stream()
                .filter(result -> result.value() != null
                        || (livePartnerIds.contains(result.nodeId())
                                && result.responseSeconds() > MAX_HEARTBEAT_AGE.toSeconds()))
                .map(NodeOperations.Result::nodeId)
                .collect(Collectors.toSet());
        Set<Integer> demotedNodeIds = results.values().stream()
                .flatMap(result -> Stream.ofNullable(result.value()))
                .flatMap(status -> Stream.ofNullable(status.demotedNodeIds()).flatMap(List::stream))
                .collect(Collectors.toSet());
        List<ClusterStatus.Node> nodes = new ArrayList<>();
        for (NodeInfo info : map.nodes().values()) {
            var result = results.getOrDefault(
                    info.nodeId(), new NodeOperations.Result<>(info.nodeId(), null, "declared lost", 0));
            NodeStatus status = result.value();
            List<String> problems =
                    new ArrayList<>(status == null ? List.of(String.valueOf(result.error())) : status.problems());
            if (demotedNodeIds.contains(info.nodeId()) && !map.isLost(info.nodeId())) {
                problems.add("demoted: its partitions need both other members until it catches up");
            }
            nodes.add(new ClusterStatus.Node(
                    info.nodeId(),
                    info.address(),
                    info.failureDomain(),
                    info.state(),
                    map.holdsData(info.nodeId()),
                    runningNodeIds.contains(info.nodeId()),
                    problems.isEmpty(),
                    problems,
                    result.responseSeconds(),
                    status == null ? Map.of() : status.metrics()));
        }
        return new ClusterStatus(
                map.epoch(),
                map.getPartitionCount(),
                (int) IntStream.range(0, map.getPartitionCount())
                        .filter(partitionId -> !isAvailable(map, partitionId, runningNodeIds, results))
                        .count(),
                stages,
                nodes);
    }

    private static boolean isAvailable(
            ClusterMap map,
            int partitionId,
            Set<Integer> runningNodeIds,
            Map<Integer, NodeOperations.Result<NodeStatus>> results) {
        List<Integer> runningMemberIds = map.getGroupCopyset(partitionId).nodeIds().stream()
                .filter(runningNodeIds::contains)
                .toList();
        return runningMemberIds.size() >= 2
                && runningMemberIds.stream()
                        .flatMap(nodeId -> Stream.ofNullable(
                                Objects.requireNonNull(results.get(nodeId)).value()))
                        .anyMatch(status -> status.servedPartitionIds() == null
                                ? status.ready()
                                : status.servedPartitionIds().contains(partitionId));
    }

    private QueueListing collectQueue() {
        Set<String> listedIds = new HashSet<>();
        var results = operations.runOnAllNodes("queue", "", UndeliveredRequest[].class, NODE_TIMEOUT);
        return new QueueListing(
                results.stream()
                        .flatMap(result -> Stream.ofNullable(result.value()))
                        .flatMap(Stream::of)
                        .sorted(Comparator.comparingDouble(UndeliveredRequest::ageSeconds)
                                .reversed())
                        .filter(request -> listedIds.add(request.id()))
                        .limit(MAX_LISTED_REQUEST_COUNT)
                        .toList(),
                results.stream()
                        .filter(result -> result.value() == null)
                        .map(NodeOperations.Result::nodeId)
                        .toList());
    }
}
