package io.stageflow.bench.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.DoubleBinaryOperator;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Reads the status of a running cluster over HTTP. */
public record ClusterMonitor(ClusterFile cluster) {
    public static final JsonMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();
    public static final String INDEX_BACKLOG = "deferred_backlog_items";
    public static final String OLDEST_UNINDEXED = "deferred_backlog_age_seconds";
    public static final String SENT_BYTES = "transport_sent_bytes";
    public static final String UNDELIVERED = "source_undelivered_requests";
    public static final String OLDEST_UNDELIVERED = "source_oldest_undelivered_seconds";
    public static final List<String> BACKLOGS = List.of(UNDELIVERED, "takeover_unsealed_streams", INDEX_BACKLOG);

    private static final int HTTP_TIMEOUT_MILLIS = 5_000;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(10);

    /** The answer of one node to {@code GET /status}. */
    public record NodeStatus(boolean ready, double cpuSeconds, Map<String, Double> metrics) {
        /** Returns the value for each set of labels. */
        DoubleStream streamMetric(String name) {
            return metrics.entrySet().stream()
                    .filter(entry ->
                            entry.getKey().equals(name) || entry.getKey().startsWith(name + "{"))
                    .mapToDouble(Map.Entry::getValue);
        }
    }

    /** The statuses of the nodes that answered at one time. */
    public record Sample(long timeNanos, List<NodeStatus> statuses) {
        public double sumCpuSeconds() {
            return statuses.stream().mapToDouble(NodeStatus::cpuSeconds).sum();
        }

        long countReadyNodes() {
            return statuses.stream().filter(NodeStatus::ready).count();
        }

        /** Sums over nodes and labels. A metric that no node has is an error, never 0. */
        public double sumMetric(String name) {
            return reduceMetric(name, Double::sum);
        }

        public double findMaxMetric(String name) {
            return reduceMetric(name, Double::max);
        }

        private double reduceMetric(String name, DoubleBinaryOperator operator) {
            return statuses.stream()
                    .flatMapToDouble(status -> status.streamMetric(name))
                    .reduce(operator)
                    .orElseThrow(() -> new IllegalStateException("No node reports metric=" + name));
        }
    }

    public static ClusterMonitor open(Path clusterFile) throws IOException {
        return new ClusterMonitor(JSON.readValue(Files.readAllBytes(clusterFile), ClusterFile.class));
    }

    public Sample takeSample() {
        return new Sample(
                System.nanoTime(),
                cluster.nodes().parallelStream()
                        .map(ClusterMonitor::fetchStatus)
                        .flatMap(Optional::stream)
                        .toList());
    }

    /** Waits until all nodes answer, and have delivered and indexed what was accepted. */
    public Sample waitUntilDrained() throws IOException, InterruptedException {
        return waitUntilZero(cluster.nodes().size(), BACKLOGS);
    }

    /** Waits until every node has caught up and holds all its copies again. */
    public void waitUntilRepaired() throws IOException, InterruptedException {
        waitUntilZero(
                cluster.nodes().size(),
                List.of(
                        "log_unrepaired_copysets",
                        "raft_replicas{phase=probing}",
                        "raft_replicas{phase=without_leader}",
                        "raft_replicas{phase=catching_up}"));
    }

    public List<Integer> fetchFirstCopyset() throws IOException {
        return List.of(fetchJson(cluster.nodes().getFirst(), "/copysets", Integer[][].class)[0]);
    }

    /**
     * Waits until {@code nodeCount} nodes answer and each of {@code metricNames} is 0 in two samples in a row. Returns
     * the second.
     */
    public Sample waitUntilZero(int nodeCount, List<String> metricNames) throws IOException, InterruptedException {
        return waitUntil(
                sample -> sample.statuses().size() >= nodeCount
                        && metricNames.stream().allMatch(name -> sample.sumMetric(name) == 0),
                "metrics=%s did not reach 0 on nodeCount=%d".formatted(metricNames, nodeCount));
    }

    public void waitUntilReady() throws IOException, InterruptedException {
        waitUntil(sample -> sample.countReadyNodes() == cluster.nodes().size(), "Not all nodes became ready");
    }

    private Sample waitUntil(Predicate<Sample> condition, String failure) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
        int matchCount = 0;
        while (System.nanoTime() < deadlineNanos) {
            Sample sample = takeSample();
            matchCount = condition.test(sample) ? matchCount + 1 : 0;
            if (matchCount == 2) {
                return sample;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        throw new IOException(failure + " within timeout=" + DRAIN_TIMEOUT);
    }

    static Optional<NodeStatus> fetchStatus(ClusterFile.Node node) {
        try {
            return Optional.of(fetchJson(node, "/status", NodeStatus.class));
        } catch (IOException unreachable) {
            return Optional.empty();
        }
    }

    private static HttpURLConnection openConnection(ClusterFile.Node node, String path) throws IOException {
        HttpURLConnection connection = (HttpURLConnection)
                URI.create("http://" + node.http() + path).toURL().openConnection();
        connection.setConnectTimeout(HTTP_TIMEOUT_MILLIS);
        connection.setReadTimeout(HTTP_TIMEOUT_MILLIS);
        Optional.ofNullable(System.getenv("STAGEFLOW_ADMIN_TOKEN"))
                .ifPresent(token -> connection.setRequestProperty("Authorization", "Bearer " + token));
        return connection;
    }

    private static <T> T fetchJson(ClusterFile.Node node, String path, Class<T> type) throws IOException {
        try (InputStream body = openConnection(node, path).getInputStream()) {
            return JSON.readValue(body.readAllBytes(), type);
        }
    }
}
