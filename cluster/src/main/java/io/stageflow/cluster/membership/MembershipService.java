package io.stageflow.cluster.membership;

import static io.stageflow.cluster.membership.MembershipMethods.FETCH_MAP;
import static io.stageflow.cluster.membership.MembershipMethods.HEARTBEAT;
import static io.stageflow.cluster.membership.MembershipMethods.STORE_KNOWLEDGE;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.stageflow.cluster.io.DuplicateProcessException;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.proto.MapKnowledge;
import io.stageflow.cluster.membership.proto.MapRecord;
import io.stageflow.cluster.membership.proto.MapRequest;
import io.stageflow.cluster.membership.proto.NodeHeartbeat;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.control.load.LoadMonitor;
import io.stageflow.control.peer.NodeCondition;
import io.stageflow.control.peer.PeerHealth;
import io.stageflow.control.peer.PeerSelector;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.scheduler.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exchanges heartbeats with the node's partners, and keeps the newest cluster map. Owned by the event loop. */
public final class MembershipService implements Membership {
    /** Only one in this many heartbeats of an idle node, and to or from a starved one, has all topics. */
    private static final int COMPLETE_ROUND_INTERVAL = 5;

    /** A longer gap between two rounds may be a lack of CPU, which only the ticks of an active node measure. */
    private static final long MAX_IDLE_ROUND_GAP_NANOS = HEARTBEAT_INTERVAL.toNanos() * 6 / 5;

    /** Much shorter than the silence of a suspected partner. */
    private static final long MAX_IDLE_SILENCE_NANOS = HEARTBEAT_INTERVAL.toNanos() * 5 / 4;

    private static final double MAX_IDLE_UTILIZATION = 0.1;

    private static final Logger LOGGER = LoggerFactory.getLogger(MembershipService.class);
    private static final List<HeartbeatTopic> TOPICS = List.of(HeartbeatTopic.values());
    private static final Set<HeartbeatTopic> ALL_TOPICS = EnumSet.allOf(HeartbeatTopic.class);
    private static final Set<HeartbeatTopic> STARVED_TOPICS = EnumSet.of(HeartbeatTopic.HEALTH, HeartbeatTopic.RAFT);
    private static final Set<HeartbeatTopic> IDLE_TOPICS =
            EnumSet.of(HeartbeatTopic.HEALTH, HeartbeatTopic.RAFT, HeartbeatTopic.APPLICATION);
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration STORE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration EPOCH_EXCHANGE_INTERVAL = Duration.ofSeconds(1);

    private final NodeEnvironment environment;
    private final Rpc rpc;
    private final long incarnation;
    private final PeerHealth peerHealth;
    private final PeerSelector peerSelector;
    private final HealthExchange healthExchange;
    private final MapFile mapFile;
    private final Map<HeartbeatTopic, HeartbeatExtension> extensions = new EnumMap<>(HeartbeatTopic.class);
    private final List<Consumer<ClusterMap>> listeners = new ArrayList<>();

    /**
     * Declarations that {@code committedMap} does not contain yet. They spread by heartbeats, because the map group may
     * be waiting for the same nodes.
     */
    private final Set<Integer> lostNodeIds = new TreeSet<>();

    private ClusterMap committedMap;

    /** {@code committedMap} with {@code lostNodeIds} applied. */
    private volatile ClusterMap map;

    private List<Integer> partnerIds = List.of();

    /** The other nodes that are not lost, in ascending order. */
    private int[] otherNodeIds = {};

    private boolean isFetchingMap;
    private long heartbeatRoundCount;
    private long lastRoundNanos;

    /** Reads the stored map, which blocks, and uses it if it is newer than {@code initialMap}. */
    public MembershipService(NodeEnvironment environment, Rpc rpc, ClusterMap initialMap) {
        this.environment = environment;
        this.rpc = rpc;
        this.incarnation = environment.getRandom().nextLong() | 1;
        this.peerHealth =
                new PeerHealth(environment.getNodeId(), environment.getEventLoop()::getNanoTime, HEARTBEAT_INTERVAL);
        this.peerSelector = new PeerSelector(peerHealth, environment.getRandom());
        this.healthExchange = new HealthExchange(environment, peerHealth);
        extensions.put(HeartbeatTopic.HEALTH, healthExchange);
        this.mapFile = new MapFile(environment, this::encodeKnowledge);
        MapKnowledge stored = MapFile.readKnowledge(environment.getDisk());
        this.committedMap = stored.getCommittedMap().getEpoch() > initialMap.epoch()
                ? MapCodec.decodeMap(stored.getCommittedMap())
                : initialMap;
        this.map = committedMap;
        lostNodeIds.addAll(stored.getLostNodeIdsList());
        publishMap();
        // The transport cannot verify a node that the map lacks, but that node may be the only source of a newer map.
        rpc.restrictSenders(nodeId -> !map.isLost(nodeId), Set.of(HEARTBEAT, FETCH_MAP));
        Metrics metrics = environment.getMetrics();
        metrics.registerGauge(
                "membership_map_epoch", "Epoch of the newest known cluster map", () -> (double) map.epoch());
        metrics.registerGauge("membership_suspected_partners", "Partners that have missed three heartbeats", () ->
                (double) partnerIds.stream().filter(this::isSuspected).count());
        metrics.registerGauge(
                "membership_node_idle",
                "1 while periodic tasks run less often",
                () -> environment.getLoadMonitor().idleness.isIdle() ? 1.0 : 0.0);
    }

    public void startHeartbeats() {
        rpc.registerListener(HEARTBEAT, (senderId, request) -> onHeartbeat(senderId, request.message()));
        rpc.registerHandler(FETCH_MAP, (_, _) -> CompletableFuture.completedFuture(Packet.of(encodeKnowledge())));
        rpc.registerHandler(STORE_KNOWLEDGE, (_, request) -> {
            mergeKnowledge(
                    request.message().getCommittedMap(), request.message().getLostNodeIdsList());
            return mapFile.storeKnowledge().thenApply(_ -> Packet.of(MapRequest.getDefaultInstance()));
        });
        EventLoop eventLoop = environment.getEventLoop();
        eventLoop.execute(this::sendHeartbeats);
        eventLoop.scheduleRepeatedly(HEARTBEAT_INTERVAL, this::sendHeartbeats);
        eventLoop.scheduleRepeatedly(EPOCH_EXCHANGE_INTERVAL, this::exchangeEpochOutsidePartners);
        rpc.setExclusionListener(this::haltAsExcluded);
        addMapListener(this::haltIfExcluded);
        eventLoop.execute(() -> haltIfExcluded(map));
    }

    @Override
    public ClusterMap getMap() {
        return map;
    }

    @Override
    public List<Integer> listPartners() {
        return partnerIds;
    }

    @Override
    public long getIncarnation() {
        return incarnation;
    }

    @Override
    public void addMapListener(Consumer<ClusterMap> listener) {
        listeners.add(listener);
    }

    @Override
    public void registerHeartbeatExtension(HeartbeatTopic topic, HeartbeatExtension extension) {
        if (extensions.putIfAbsent(topic, extension) != null) {
            throw new IllegalStateException("topic=" + topic + " is registered twice");
        }
    }

    @Override
    public PeerHealth getPeerHealth() {
        return peerHealth;
    }

    @Override
    public PeerSelector getPeerSelector() {
        return peerSelector;
    }

    /** Adopts and spreads a map that the map group has committed, unless a newer one is known. */
    public void adoptCommittedMap(MapRecord record) {
        mergeKnowledge(record, List.of());
    }

    /** Adopts {@code record} if it is newer than the current map, and the declarations in {@code declaredNodeIds}. */
    private void mergeKnowledge(MapRecord record, List<Integer> declaredNodeIds) {
        boolean isChanged = record.getEpoch() > committedMap.epoch();
        if (isChanged) {
            committedMap = MapCodec.decodeMap(record);
        }
        for (int nodeId : declaredNodeIds) {
            isChanged |= !committedMap.isLost(nodeId) && lostNodeIds.add(nodeId);
        }
        if (isChanged) {
            publishMap();
            mapFile.storeKnowledge();
        }
    }

    /** Declares {@code lostNodeId} lost, and completes when each of {@code witnessNodeIds} has stored that. */
    public CompletableFuture<Void> storeDeclaration(int lostNodeId, List<Integer> witnessNodeIds) {
        mergeKnowledge(MapRecord.getDefaultInstance(), List.of(lostNodeId));
        Packet<MapKnowledge> request = Packet.of(encodeKnowledge());
        return Futures.awaitAll(witnessNodeIds.stream()
                .map(nodeId -> rpc.call(nodeId, STORE_KNOWLEDGE, request, STORE_TIMEOUT))
                .toList());
    }

    /** Makes every node fetch this node's map now, instead of from a partner after some heartbeats. */
    public void announceEpoch() {
        Packet<NodeHeartbeat> heartbeat = Packet.of(createHeartbeat().build());
        map.nodes().keySet().stream()
                .filter(nodeId -> nodeId != environment.getNodeId() && !map.isLost(nodeId))
                .forEach(nodeId -> rpc.send(nodeId, HEARTBEAT, heartbeat));
    }

    public boolean hasUncommittedDeclarations() {
        return !lostNodeIds.isEmpty();
    }

    private void publishMap() {
        lostNodeIds.removeIf(committedMap::isLost);
        ClusterMap newMap = committedMap;
        for (int nodeId : lostNodeIds) {
            newMap = newMap.withNode(newMap.getNode(nodeId).withState(NodeInfo.State.LOST));
        }
        haltIfMoved(newMap);
        map = newMap;
        environment.getTransport().setPeers(map.createPeerDirectory());
        partnerIds = map.listPartners(environment.getNodeId());
        otherNodeIds = map.nodes().values().stream()
                .filter(node -> node.nodeId() != environment.getNodeId() && node.state() != NodeInfo.State.LOST)
                .mapToInt(NodeInfo::nodeId)
                .toArray();
        environment.getLoadMonitor().idleness.recordActivity();
        peerHealth.setPartners(partnerIds);
        try {
            List.copyOf(listeners).forEach(listener -> listener.accept(map));
        } catch (RuntimeException failure) {
            // A caller would take an I/O error for temporary, but no listener gets this map again.
            environment.halt(failure);
        }
    }

    private void haltIfExcluded(ClusterMap newMap) {
        if (newMap.isExcluded(environment.getNodeId())) {
            haltAsExcluded();
        }
    }

    private void haltAsExcluded() {
        environment.halt(new NodeExcludedException(environment.getNodeId()));
    }

    private void haltIfMoved(ClusterMap newMap) {
        int nodeId = environment.getNodeId();
        if (!map.isLost(nodeId)
                && !newMap.isLost(nodeId)
                && !newMap.getNode(nodeId)
                        .address()
                        .equalsIgnoreCase(map.getNode(nodeId).address())) {
            environment.halt(new DuplicateProcessException("nodeId=%d has moved to address=%s"
                    .formatted(nodeId, newMap.getNode(nodeId).address())));
        }
    }

    private MapKnowledge encodeKnowledge() {
        return MapKnowledge.newBuilder()
                .setCommittedMap(MapCodec.encodeMap(committedMap))
                .addAllLostNodeIds(lostNodeIds)
                .build();
    }

    private NodeHeartbeat.Builder createHeartbeat() {
        return NodeHeartbeat.newBuilder().setMapEpoch(map.epoch()).addAllLostNodeIds(lostNodeIds);
    }

    private void sendHeartbeats() {
        healthExchange.updateLocalReport(map, partnerIds);
        heartbeatRoundCount++;
        LoadMonitor monitor = environment.getLoadMonitor();
        updateIdleness(monitor);
        for (int partnerId : partnerIds) {
            NodeHeartbeat.Builder heartbeat = createHeartbeat();
            Set<HeartbeatTopic> topics = selectTopics(monitor, partnerId);
            for (HeartbeatTopic topic : TOPICS) {
                HeartbeatExtension extension = topics.contains(topic) ? extensions.get(topic) : null;
                heartbeat.addPayloads(extension == null ? ByteString.EMPTY : extension.createPayload(partnerId));
            }
            rpc.send(partnerId, HEARTBEAT, Packet.of(heartbeat.build()));
        }
    }

    private Set<HeartbeatTopic> selectTopics(LoadMonitor monitor, int partnerId) {
        if (heartbeatRoundCount % COMPLETE_ROUND_INTERVAL == 0) {
            return ALL_TOPICS;
        }
        if (monitor.isStarved() || peerHealth.isStarved(partnerId)) {
            return STARVED_TOPICS;
        }
        return monitor.idleness.isIdle() ? IDLE_TOPICS : ALL_TOPICS;
    }

    private void updateIdleness(LoadMonitor monitor) {
        long nowNanos = environment.getEventLoop().getNanoTime();
        if (monitor.getLoad().cpuUtilization() > MAX_IDLE_UTILIZATION || isAnyNodeUnhealthy()) {
            monitor.idleness.recordActivity();
        } else if (nowNanos - lastRoundNanos > MAX_IDLE_ROUND_GAP_NANOS || isAnyHeartbeatLate()) {
            monitor.idleness.recordDelay();
        } else {
            monitor.idleness.recordTick();
        }
        lastRoundNanos = nowNanos;
    }

    private boolean isAnyNodeUnhealthy() {
        for (int partnerId : partnerIds) {
            if (peerHealth.getCondition(partnerId) != NodeCondition.HEALTHY || isSuspected(partnerId)) {
                return true;
            }
        }
        return peerHealth.getCondition(environment.getNodeId()) != NodeCondition.HEALTHY;
    }

    @Override
    public boolean isAnyHeartbeatLate() {
        for (int partnerId : partnerIds) {
            if (peerHealth.getSilenceNanos(partnerId) > MAX_IDLE_SILENCE_NANOS) {
                return true;
            }
        }
        return false;
    }

    /**
     * The ring of node ids connects groups of nodes that share no copyset. A node without a live partner tries random
     * nodes.
     */
    private void exchangeEpochOutsidePartners() {
        if (otherNodeIds.length == 0) {
            return;
        }
        int successorIndex = (-Arrays.binarySearch(otherNodeIds, environment.getNodeId()) - 1) % otherNodeIds.length;
        boolean isIsolated = partnerIds.stream().allMatch(this::isSuspected);
        sendEpochOutsidePartners(
                otherNodeIds[isIsolated ? environment.getRandom().nextInt(otherNodeIds.length) : successorIndex]);
    }

    private void sendEpochOutsidePartners(int nodeId) {
        if (!partnerIds.contains(nodeId)) {
            rpc.send(nodeId, HEARTBEAT, Packet.of(createHeartbeat().build()));
        }
    }

    private void onHeartbeat(int senderId, NodeHeartbeat heartbeat) {
        if (heartbeat.getMapEpoch() < map.epoch()) {
            sendEpochOutsidePartners(senderId);
        } else if (heartbeat.getMapEpoch() > map.epoch()) {
            fetchMap(senderId);
        }
        if (map.isLost(senderId)) {
            return;
        }
        peerHealth.recordHeartbeat(senderId);

        // On an older map, a declaration could make a repaired pair look lost. It arrives with the fetched map instead.
        if (heartbeat.getMapEpoch() <= map.epoch()) {
            mergeKnowledge(MapRecord.getDefaultInstance(), heartbeat.getLostNodeIdsList());
        }
        for (int index = 0; index < Math.min(heartbeat.getPayloadsCount(), TOPICS.size()); index++) {
            HeartbeatExtension extension = extensions.get(TOPICS.get(index));
            if (extension != null && !heartbeat.getPayloads(index).isEmpty()) {
                try {
                    extension.onPayload(senderId, heartbeat.getPayloads(index));
                } catch (InvalidProtocolBufferException exception) {
                    LOGGER.warn("Dropped a malformed payload of topic={} from nodeId={}", TOPICS.get(index), senderId);
                }
            }
        }
    }

    private void fetchMap(int nodeId) {
        if (isFetchingMap) {
            return;
        }
        isFetchingMap = true;
        Futures.handleResult(
                environment,
                rpc.call(nodeId, FETCH_MAP, Packet.of(MapRequest.getDefaultInstance()), FETCH_TIMEOUT),
                response -> {
                    isFetchingMap = false;
                    mergeKnowledge(
                            response.message().getCommittedMap(),
                            response.message().getLostNodeIdsList());
                },
                _ -> isFetchingMap = false);
    }
}
