package io.stageflow.bench.cluster;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Keeps the last status of each node, so that a paused or slow node does not delay a sample, and all its reports of
 * backlogs. Thread-safe.
 */
public final class StatusPoller implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private record Series(int nodeId, Backlog backlog) {}

    private final Map<Series, Queue<Backlog.Reading>> readings = new ConcurrentHashMap<>();
    private final Map<Integer, ClusterMonitor.NodeStatus> statuses = new ConcurrentHashMap<>();
    private final List<Thread> threads;

    public StatusPoller(ClusterFile cluster) {
        cluster.nodes().parallelStream().forEach(this::updateStatus);
        threads = cluster.nodes().stream()
                .map(node -> Thread.startVirtualThread(() -> pollNode(node)))
                .toList();
    }

    public ClusterMonitor.Sample getLatestSample() {
        return new ClusterMonitor.Sample(System.nanoTime(), List.copyOf(statuses.values()));
    }

    public List<Backlog.Reading> listReadings(int nodeId, Backlog backlog) {
        return List.copyOf(getReadings(nodeId, backlog));
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }

    private void updateStatus(ClusterFile.Node node) {
        double epochSeconds = System.currentTimeMillis() / 1e3;
        ClusterMonitor.fetchStatus(node).ifPresent(status -> {
            statuses.put(node.id(), status);
            for (Backlog backlog : Backlog.values()) {
                getReadings(node.id(), backlog).add(backlog.createReading(epochSeconds, status));
            }
        });
    }

    private Queue<Backlog.Reading> getReadings(int nodeId, Backlog backlog) {
        return readings.computeIfAbsent(new Series(nodeId, backlog), _ -> new ConcurrentLinkedQueue<>());
    }

    private void pollNode(ClusterFile.Node node) {
        try {
            while (true) {
                updateStatus(node);
                Thread.sleep(POLL_INTERVAL);
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }
}
