package io.stageflow.cluster.membership;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.proto.HealthPayload;
import io.stageflow.control.load.LoadMonitor;
import io.stageflow.control.peer.HealthReport;
import io.stageflow.control.peer.NodeCondition;
import io.stageflow.control.peer.PeerHealth;
import io.stageflow.control.peer.Resource;
import io.stageflow.core.metrics.Metrics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Carries {@link HealthReport}s in heartbeats, and measures the heartbeats' round trips. Owned by the event loop. */
final class HealthExchange implements Membership.HeartbeatExtension {
    private final NodeEnvironment environment;
    private final PeerHealth health;
    /** By partner: the send time of its last heartbeat on its clock, less the arrival time on this node's. */
    private final Map<Integer, Long> clockOffsetNanos = new HashMap<>();

    private final Map<Integer, Float> availableCoresByPartnerId = new HashMap<>();
    private final Map<Integer, Float> coldnessByPartnerId = new HashMap<>();
    private int[] slowNodeLifetimes = {};
    private double coldness;

    HealthExchange(NodeEnvironment environment, PeerHealth health) {
        health.setStarvationDetector(environment.getLoadMonitor().starvation);
        this.environment = environment;
        this.health = health;
        Metrics metrics = environment.getMetrics();
        metrics.registerGauge(
                "event_loop_delay_seconds",
                "Recent lateness of timers on the event loop",
                () -> (double) getLocalReport().cpuDelayNanos() / 1e9);
        metrics.registerGauge(
                "node_disk_delay_seconds",
                "Recent duration of an fsync",
                () -> (double) getLocalReport().diskDelayNanos() / 1e9);
        metrics.registerGauge(
                "node_network_delay_seconds",
                "Shortest round trip to a partner",
                () -> (double) getLocalReport().networkDelayNanos() / 1e9);
        metrics.registerGauge(
                "node_cpu_utilization_ratio",
                "Share of the node's available CPU time that work other than deferred stages uses",
                () -> getLocalReport().cpuUtilization());
        metrics.registerGauge(
                "node_offload_level",
                "Up to 1, the share of its partners' work that the node declines; above 1, it also sends its own away",
                () -> getLocalReport().offloadLevel());
        metrics.registerGauge(
                "node_busy",
                "1 while this node takes over no leadership, because its partners have more spare CPU",
                () -> getLocalReport().condition() == NodeCondition.BUSY ? 1 : 0);
        metrics.registerGauge(
                "raft_node_slow",
                "1 while this node is slow relative to its partners",
                () -> health.isLocalNodeSlow() ? 1 : 0);
        metrics.registerGauge(
                "node_cpu_starved",
                "1 while this node has so little CPU that it refuses all clients",
                () -> environment.getLoadMonitor().isStarved() ? 1 : 0);
    }

    /** Compares this node with {@code partnerIds}, before it sends them its heartbeats. */
    void updateLocalReport(ClusterMap map, List<Integer> partnerIds) {
        availableCoresByPartnerId.keySet().retainAll(partnerIds);
        double[] coresPerWeight = availableCoresByPartnerId.entrySet().stream()
                .mapToDouble(
                        entry -> entry.getValue() / map.getNode(entry.getKey()).weight())
                .sorted()
                .toArray();
        // The upper median, so that two starved nodes of three compare themselves with the third.
        double expectedCores = coresPerWeight.length == 0
                ? 0
                : coresPerWeight[coresPerWeight.length / 2]
                        * map.getNode(environment.getNodeId()).weight();
        LoadMonitor monitor = environment.getLoadMonitor();
        updateColdness(monitor, partnerIds);
        HealthReport report = health.updateLocalReport(monitor.getLoad());
        monitor.setRoundTrip(report.networkDelayNanos());
        monitor.starvation.recordTick(getNanoTime(), report.cpuDelayNanos(), expectedCores);
        slowNodeLifetimes = health.slowNodes.listLifetimes();
    }

    private void updateColdness(LoadMonitor monitor, List<Integer> partnerIds) {
        coldness = monitor.measureColdness();
        coldnessByPartnerId.keySet().retainAll(partnerIds);
        double minColdness = coldnessByPartnerId.entrySet().stream()
                .filter(entry -> !health.isSuspected(entry.getKey()))
                .mapToDouble(Map.Entry::getValue)
                .reduce(coldness, Math::min);
        monitor.setRelativeColdness(coldness - minColdness);
        health.setRelativeColdness(coldness - minColdness);
    }

    @Override
    public ByteString createPayload(int partnerNodeId) {
        HealthReport report = getLocalReport();
        long nowNanos = getNanoTime();
        HealthPayload.Builder payload = HealthPayload.newBuilder()
                .setCpuDelayNanos(report.cpuDelayNanos())
                .setDiskDelayNanos(report.diskDelayNanos())
                .setNetworkDelayNanos(report.networkDelayNanos())
                .setCpuUtilization((float) report.cpuUtilization())
                .setOffloadLevel((float) report.offloadLevel())
                .setCondition(HealthPayload.Condition.valueOf(report.condition().name()))
                .setAvailableCores(
                        (float) environment.getLoadMonitor().starvation.getAvailableCores())
                .setIsStarved(environment.getLoadMonitor().isStarved())
                .setColdness((float) coldness)
                .setSendTimeNanos(nowNanos);
        if (!health.isSlow(partnerNodeId)) {
            for (int value : slowNodeLifetimes) {
                payload.addSlowNodeLifetimes(value);
            }
        }
        Long offsetNanos = clockOffsetNanos.remove(partnerNodeId);
        if (offsetNanos != null) {
            payload.setEchoTimeNanos(nowNanos + offsetNanos);
        }
        return payload.build().toByteString();
    }

    @Override
    public void onPayload(int partnerNodeId, ByteString encodedPayload) throws InvalidProtocolBufferException {
        HealthPayload payload = HealthPayload.parseFrom(encodedPayload);
        if (payload.getCondition() == HealthPayload.Condition.UNRECOGNIZED) {
            throw new InvalidProtocolBufferException("condition=" + payload.getConditionValue() + " is unknown");
        }
        long nowNanos = getNanoTime();
        clockOffsetNanos.put(partnerNodeId, payload.getSendTimeNanos() - nowNanos);
        health.recordStarvation(partnerNodeId, payload.getIsStarved());
        health.slowNodes.mergeLifetimes(payload::getSlowNodeLifetimes, payload.getSlowNodeLifetimesCount());
        availableCoresByPartnerId.put(partnerNodeId, payload.getAvailableCores());
        coldnessByPartnerId.put(partnerNodeId, payload.getColdness());
        if (payload.hasEchoTimeNanos()) {
            health.recordLatency(partnerNodeId, Resource.HEARTBEAT, (double) (nowNanos - payload.getEchoTimeNanos()));
        }
        health.recordReport(
                partnerNodeId,
                new HealthReport(
                        payload.getCpuDelayNanos(),
                        payload.getDiskDelayNanos(),
                        payload.getNetworkDelayNanos(),
                        payload.getCpuUtilization(),
                        payload.getOffloadLevel(),
                        NodeCondition.valueOf(payload.getCondition().name())));
    }

    private HealthReport getLocalReport() {
        return health.getReport(environment.getNodeId());
    }

    private long getNanoTime() {
        return environment.getEventLoop().getNanoTime();
    }
}
