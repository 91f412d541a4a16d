package io.stageflow.bench.cluster;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps the last status of each node, so that a paused or slow node does not delay a sample. Thread-safe. */
public final class StatusPoller implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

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

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }

    private void updateStatus(ClusterFile.Node node) {
        ClusterMonitor.fetchStatus(node).ifPresent(status -> statuses.put(node.id(), status));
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
