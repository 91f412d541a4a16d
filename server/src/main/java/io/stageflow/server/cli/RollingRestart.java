package io.stageflow.server.cli;

import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.control.load.LoadMonitor;
import io.stageflow.server.admin.AdminClient;
import io.stageflow.server.config.UserError;
import io.stageflow.server.node.ClusterStatus;
import io.stageflow.server.node.ProcessInfo;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Restarts nodes through the admin API, in steps whose nodes share a failure domain. Each step waits until its nodes
 * can stop, and then until they are back in service. The node that answers may itself be part of a step.
 */
final class RollingRestart {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);
    private static final int MAX_PARALLEL_REQUEST_COUNT = 16;
    private static final int MAX_LISTED_OBSTACLE_COUNT = 10;

    /** A cold node above this predicted utilization would refuse requests. */
    private static final double MAX_UTILIZATION = 0.8;

    private interface Condition {
        /** Returns an empty list once the condition holds. */
        List<String> listObstacles() throws InterruptedException;
    }

    private final AdminClient client;
    private final Duration timeout;
    private final Instant start = Instant.now();
    private final List<Integer> restartedNodeIds = new ArrayList<>();

    RollingRestart(AdminClient client, Duration timeout) {
        this.client = client;
        this.timeout = timeout;
    }

    /** Returns the ids of the restarted nodes, or throws a {@link UserError} that names them and the obstacle. */
    List<Integer> restartNodes(NodeSelection selection, boolean isUpgrade, int maxNodeCount)
            throws InterruptedException {
        if (maxNodeCount < 1) {
            throw new UserError("--max-nodes %d: expected at least 1".formatted(maxNodeCount));
        }
        ClusterStatus cluster = fetchCluster();
        List<ClusterStatus.Node> nodes = selection.selectNodes(cluster).stream()
                .filter(node -> node.state() != NodeInfo.State.LOST)
                .toList();
        Map<Integer, ProcessInfo> processes = fetchInitialProcesses(nodes);
        if (isUpgrade) {
            requireOneInstalledBuild(processes);
            processes.values().removeIf(process -> process.build().equals(process.installedBuild()));
        }
        List<List<Integer>> steps = planSteps(
                nodes.stream()
                        .filter(node -> processes.containsKey(node.nodeId()))
                        .toList(),
                maxNodeCount);
        long activeCount =
                cluster.nodes().stream().filter(ClusterStatus.Node::holdsData).count();
        for (List<Integer> nodeIds : steps) {
            double loadFactor = (double) activeCount / (double) Math.max(1, activeCount - nodeIds.size());
            awaitCondition("the restarted nodes can take more load", () -> listColdNodes(nodeIds, loadFactor));
            Map<Integer, ProcessInfo> oldProcesses = new TreeMap<>(processes);
            oldProcesses.keySet().retainAll(nodeIds);
            restartProcesses(oldProcesses);
        }
        return restartedNodeIds;
    }

    /** The first node goes alone, so that a build or a configuration that cannot start stops only one. */
    static List<List<Integer>> planSteps(List<ClusterStatus.Node> nodes, int maxNodeCount) {
        List<List<Integer>> steps = new ArrayList<>();
        for (List<ClusterStatus.Node> zone : nodes.stream()
                .collect(Collectors.groupingBy(ClusterStatus.Node::failureDomain, TreeMap::new, Collectors.toList()))
                .values()) {
            List<Integer> nodeIds = NodeSelection.listNodeIds(zone);
            if (steps.isEmpty()) {
                steps.add(nodeIds.subList(0, 1));
                nodeIds = nodeIds.subList(1, nodeIds.size());
            }
            nodeIds.stream()
                    .gather(Gatherers.windowFixed(Math.min(maxNodeCount, zone.size())))
                    .forEach(steps::add);
        }
        return steps;
    }

    private Map<Integer, ProcessInfo> fetchInitialProcesses(List<ClusterStatus.Node> nodes)
            throws InterruptedException {
        List<Callable<ProcessInfo>> requests = nodes.stream()
                .<Callable<ProcessInfo>>map(node -> () -> fetchProcess(node.nodeId(), true))
                .toList();
        Map<Integer, ProcessInfo> processes = new TreeMap<>();
        try (ExecutorService executor = Executors.newFixedThreadPool(MAX_PARALLEL_REQUEST_COUNT)) {
            List<Future<ProcessInfo>> responses = executor.invokeAll(requests);
            for (int index = 0; index < nodes.size(); index++) {
                processes.put(nodes.get(index).nodeId(), responses.get(index).get());
            }
        } catch (ExecutionException failure) {
            throw new UserError(
                    ("no node was restarted: %s. Every selected node must run, in a release that has `cluster restart`;"
                                    + " see \"Upgrade\" in docs/operations.md.")
                            .formatted(
                                    failure.getCause() instanceof UserError error
                                            ? error.getMessage()
                                            : failure.getCause()),
                    failure);
        }
        return processes;
    }

    private static void requireOneInstalledBuild(Map<Integer, ProcessInfo> processes) {
        Map<String, List<Integer>> nodeIdsByBuild = new TreeMap<>();
        processes.forEach((nodeId, process) -> nodeIdsByBuild
                .computeIfAbsent(String.valueOf(process.installedBuild()), _ -> new ArrayList<>())
                .add(nodeId));
        if (nodeIdsByBuild.size() > 1) {
            throw new UserError(
                    "no node was restarted: different builds are installed, nodeIdsByBuild=" + nodeIdsByBuild);
        }
    }

    private void restartProcesses(Map<Integer, ProcessInfo> oldProcesses) throws InterruptedException {
        List<Integer> nodeIds = List.copyOf(oldProcesses.keySet());
        awaitCondition("nodeIds=" + nodeIds + " can stop", () -> requestRestartsIfSafe(oldProcesses));
        awaitCondition("nodeIds=" + nodeIds + " have restarted", () -> {
            List<String> obstacles = new ArrayList<>();
            for (Map.Entry<Integer, ProcessInfo> entry : oldProcesses.entrySet()) {
                if (fetchProcess(entry.getKey(), false)
                        .startId()
                        .equals(entry.getValue().startId())) {
                    obstacles.add("nodeId=" + entry.getKey() + " is stopping");
                }
            }
            return obstacles;
        });
        awaitCondition(
                "nodeIds=" + nodeIds + " are in service",
                () -> fetchCluster().nodes().stream()
                        .filter(node -> nodeIds.contains(node.nodeId()) && !node.ready())
                        .map(node -> "nodeId=%d: %s".formatted(node.nodeId(), String.join(", ", node.problems())))
                        .toList());
    }

    /** A step begins only if all its nodes can stop. Each then checks again, which excludes a concurrent command. */
    private List<String> requestRestartsIfSafe(Map<Integer, ProcessInfo> oldProcesses) throws InterruptedException {
        Map<Integer, ProcessInfo> pendingProcesses = new TreeMap<>(oldProcesses);
        pendingProcesses.keySet().removeAll(restartedNodeIds);
        List<String> obstacles =
                GroupStopCheck.listObstacles(client, List.copyOf(pendingProcesses.keySet()), /* keepsDisks= */ true);
        if (!obstacles.isEmpty()) {
            return obstacles;
        }
        for (Map.Entry<Integer, ProcessInfo> entry : pendingProcesses.entrySet()) {
            String[] refusals = client.sendRequest(
                    "POST",
                    "/nodes/restart",
                    Map.of("id", entry.getKey(), "start_id", entry.getValue().startId()),
                    String[].class);
            if (refusals.length > 0) {
                return List.of(refusals);
            }
            restartedNodeIds.add(entry.getKey());
        }
        return List.of();
    }

    /** Lists the restarted nodes that could not yet serve {@code loadFactor} times the load of {@code warmNodeIds}. */
    private List<String> listColdNodes(List<Integer> warmNodeIds, double loadFactor) throws InterruptedException {
        double utilization = 0;
        for (int nodeId : warmNodeIds) {
            utilization += loadFactor * fetchProcess(nodeId, false).cpuUtilization() / warmNodeIds.size();
        }
        List<String> obstacles = new ArrayList<>();
        for (int nodeId : restartedNodeIds) {
            double coldness = fetchProcess(nodeId, false).coldness();
            if (coldness > 0 && utilization * LoadMonitor.computeSlowdown(coldness) > MAX_UTILIZATION) {
                obstacles.add("nodeId=%d has coldness=%.2f".formatted(nodeId, coldness));
            }
        }
        return obstacles;
    }

    private void awaitCondition(String description, Condition condition) throws InterruptedException {
        Instant deadline = Instant.now().plus(timeout);
        for (Instant reportTime = Instant.now().plus(REPORT_INTERVAL); ; Thread.sleep(POLL_INTERVAL)) {
            List<String> obstacles = evaluateCondition(condition);
            if (obstacles.isEmpty()) {
                printProgress(description);
                return;
            }
            String text = obstacles.stream().limit(MAX_LISTED_OBSTACLE_COUNT).collect(Collectors.joining("; "));
            if (Instant.now().isAfter(deadline)) {
                throw new UserError(
                        "stopped with restartedNodeIds=%s, after waiting timeoutSeconds=%d until %s. Obstacles: %s"
                                .formatted(restartedNodeIds, timeout.toSeconds(), description, text));
            }
            if (Instant.now().isAfter(reportTime)) {
                printProgress("waiting until %s: %s".formatted(description, text));
                reportTime = Instant.now().plus(REPORT_INTERVAL);
            }
        }
    }

    /** A node that is restarting does not answer, which is an obstacle like any other. */
    private static List<String> evaluateCondition(Condition condition) throws InterruptedException {
        try {
            return condition.listObstacles();
        } catch (UserError error) {
            if (!error.isTemporary()) {
                throw error;
            }
            return List.of(String.valueOf(error.getMessage()));
        }
    }

    private ClusterStatus fetchCluster() throws InterruptedException {
        return client.sendRequest("GET", "/cluster", Map.of(), ClusterStatus.class);
    }

    private ProcessInfo fetchProcess(int nodeId, boolean includesInstalledBuild) throws InterruptedException {
        return client.sendRequest(
                "GET",
                "/nodes/process",
                Map.of("id", nodeId, "installed_build", includesInstalledBuild),
                ProcessInfo.class);
    }

    private void printProgress(String text) {
        System.err.printf("%d s: %s%n", Duration.between(start, Instant.now()).toSeconds(), text);
    }
}
