package io.stageflow.cluster.membership;

import static io.stageflow.cluster.membership.MembershipMethods.CREATE_CLUSTER;
import static io.stageflow.cluster.membership.MembershipMethods.FETCH_MAP;
import static io.stageflow.cluster.membership.MembershipMethods.HEARTBEAT;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.io.PeerDirectory;
import io.stageflow.cluster.membership.proto.MapKnowledge;
import io.stageflow.cluster.membership.proto.MapRecord;
import io.stageflow.cluster.membership.proto.MapRequest;
import io.stageflow.cluster.membership.proto.NodeIdentity;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.core.graph.UnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Obtains the committed map with which a process starts: from its disk, a peer or a seed. It creates a map only in
 * {@link #createCluster} (I13). It receives the transport's frames until the node starts. Owned by the event loop.
 */
public final class NodeBootstrap {
    /** How a node first enters its cluster. */
    public sealed interface Origin {}

    /** The node is one of those in {@code foundingMap}, which {@link #createCluster} makes the first map. */
    public record Founder(ClusterMap foundingMap) implements Origin {}

    /** The node joins an existing cluster. */
    public non-sealed interface Seed extends Origin {
        /**
         * Asks a running node to admit {@code node}, and completes on the event loop with that node's map. Fails with
         * {@link IllegalArgumentException} if the join is refused.
         */
        CompletableFuture<ClusterMap> requestJoin(NodeInfo node);
    }

    private static final Duration ROUND_INTERVAL = Duration.ofMillis(500);
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);
    private static final int POLLED_SUCCESSOR_COUNT = 4;

    /** A map that lacks this node's address may be stale, so peers get this many rounds to supply a newer one. */
    private static final int MAX_MISMATCH_ROUND_COUNT = 6;

    private final NodeEnvironment environment;
    private final String clusterId;
    private final NodeInfo ownNode;
    private final Origin origin;
    private final IdentityFile identityFile;
    private final Rpc rpc;
    private final CompletableFuture<ClusterMap> result = new CompletableFuture<>();
    private final Set<Integer> pendingFetchNodeIds = new HashSet<>();
    private @Nullable ClusterMap newestMap;
    private boolean isIdentityCurrent;
    private int mismatchRoundCount;
    private String lastFailure = "";

    public NodeBootstrap(NodeEnvironment environment, String clusterId, NodeInfo ownNode, Origin origin) {
        this.environment = environment;
        this.clusterId = clusterId;
        this.ownNode = ownNode;
        this.origin = origin;
        this.identityFile = new IdentityFile(environment.getDisk());
        this.rpc = new Rpc(environment);
    }

    /**
     * Returns a map that has this node at its configured address; at once if the disk holds one. Fails with
     * {@link IllegalArgumentException} if the data directory or the configuration is not that of such a node. Halts the
     * process if it is excluded or a duplicate. Called once. Blocks for the disk.
     */
    public CompletableFuture<ClusterMap> obtainMap() {
        rpc.registerHandler(FETCH_MAP, (_, _) -> CompletableFuture.completedFuture(encodeKnowledge()));
        rpc.registerHandler(CREATE_CLUSTER, (senderId, request) -> handleCreation(senderId, request.message()));
        rpc.registerListener(HEARTBEAT, (senderId, _) -> fetchMap(senderId));
        rpc.setExclusionListener(this::haltAsExcluded);
        if (origin instanceof Founder(ClusterMap foundingMap)) {
            environment
                    .getTransport()
                    .setPeers(new PeerDirectory(
                            null, foundingMap.createPeerDirectory().addresses(), Map.of()));
        }
        try {
            readStoredMaps();
        } catch (IOException | UncheckedIOException | IllegalArgumentException failure) {
            result.completeExceptionally(failure);
        }
        runRound();
        return result;
    }

    /**
     * Creates the cluster unless it exists, and returns its map. The founder with the lowest id does that, once every
     * founder has told it that it has no map, so repeated and concurrent calls create one cluster. Fails with
     * {@link UnavailableException} if it should be repeated.
     */
    public CompletableFuture<ClusterMap> createCluster() {
        if (newestMap != null) {
            return CompletableFuture.completedFuture(newestMap);
        }
        if (!(origin instanceof Founder(ClusterMap foundingMap))) {
            return CompletableFuture.failedFuture(new IllegalArgumentException(
                    "nodeId=%d has seeds; create the cluster on a founding node".formatted(ownNode.nodeId())));
        }
        return rpc.call(
                        getLowestNodeId(foundingMap),
                        CREATE_CLUSTER,
                        Packet.of(MapCodec.encodeMap(foundingMap)),
                        FETCH_TIMEOUT.multipliedBy(2))
                .thenApply(response -> {
                    adoptKnowledge(response.message());
                    return MapCodec.decodeMap(response.message().getCommittedMap());
                });
    }

    /** Runs the {@link EarlierReleaseCheck} on the result of {@link #obtainMap}. The transport must be listening. */
    public CompletableFuture<ClusterMap> checkReleases(ClusterMap map) {
        environment.getTransport().setPeers(map.createPeerDirectory().withEarlierReleases());
        List<Integer> peerIds = Stream.concat(map.listPartners(ownNode.nodeId()).stream(), listPolledNodeIds().stream())
                .filter(nodeId -> nodeId != ownNode.nodeId())
                .distinct()
                .toList();
        return EarlierReleaseCheck.checkPeers(rpc, map, peerIds);
    }

    /** Returns why {@link #obtainMap} has not completed. */
    public String describeWait() {
        String state = newestMap != null
                ? "confirming that address=%s is that of nodeId=%d".formatted(ownNode.address(), ownNode.nodeId())
                : origin instanceof Founder
                        ? "waiting for the cluster map; if the cluster is new, run `stageflow cluster create`"
                        : "waiting to join through the seeds";
        return lastFailure.isEmpty() ? state : state + " (" + lastFailure + ")";
    }

    private void readStoredMaps() throws IOException {
        NodeIdentity identity = identityFile.readIdentity();
        if (identity != null) {
            if (identity.getNodeId() != ownNode.nodeId()
                    || !identity.getClusterId().equals(clusterId)) {
                throw new IllegalArgumentException(
                        "cannot use data_directory: it holds the data of node_id=%d of cluster_id=%s"
                                .formatted(identity.getNodeId(), identity.getClusterId()));
            }
            if (identity.getFormatVersion() != IdentityFile.TEXT_FORMAT_VERSION) {
                ClusterMap map = MapCodec.decodeMap(identity.getMap());
                isIdentityCurrent = hasOwnAddress(map);
                recordMap(map);
            } else if (origin instanceof Founder(ClusterMap foundingMap)) {
                recordMap(foundingMap);
            }
        }
        MapKnowledge cached = MapFile.readKnowledge(environment.getDisk());
        if (cached.hasCommittedMap()) {
            recordMap(MapCodec.decodeMap(cached.getCommittedMap()));
        }
    }

    private void runRound() {
        completeIfMember();
        if (result.isDone()) {
            return;
        }
        ClusterMap map = newestMap;
        if (map != null
                && !hasOwnAddress(map)
                && (origin instanceof Founder || map.nodes().containsKey(ownNode.nodeId()))
                && ++mismatchRoundCount > MAX_MISMATCH_ROUND_COUNT) {
            result.completeExceptionally(new IllegalArgumentException(describeMismatch(map)));
            return;
        }
        Runnable scheduleRound = () -> environment.getEventLoop().schedule(ROUND_INTERVAL.toNanos(), this::runRound);
        listPolledNodeIds().forEach(this::fetchMap);
        if (origin instanceof Seed seed) {
            Futures.handleResult(environment, requestJoin(seed), _ -> scheduleRound.run(), _ -> scheduleRound.run());
        } else {
            scheduleRound.run();
        }
    }

    private CompletableFuture<Void> requestJoin(Seed seed) {
        return seed.requestJoin(ownNode).thenAccept(this::adoptMap).exceptionallyCompose(failure -> {
            Throwable cause = Futures.unwrapFailure(failure);
            lastFailure = String.valueOf(cause.getMessage());
            if (cause instanceof IllegalArgumentException) {
                result.completeExceptionally(cause);
                return CompletableFuture.allOf();
            }
            return CompletableFuture.failedFuture(cause);
        });
    }

    /** A few nodes suffice, because running nodes send heartbeats to each member of their map. */
    private List<Integer> listPolledNodeIds() {
        ClusterMap map = newestMap == null && origin instanceof Founder founder ? founder.foundingMap() : newestMap;
        if (map == null) {
            return List.of();
        }
        Stream<Integer> successorIds = map.nodes().keySet().stream()
                .sorted(Comparator.comparing(nodeId -> nodeId <= ownNode.nodeId()))
                .limit(POLLED_SUCCESSOR_COUNT);
        return Stream.concat(Stream.of(getLowestNodeId(map)), successorIds).toList();
    }

    private void fetchMap(int nodeId) {
        if (!result.isDone() && nodeId != ownNode.nodeId() && pendingFetchNodeIds.add(nodeId)) {
            Futures.handleResult(
                    environment,
                    rpc.call(nodeId, FETCH_MAP, Packet.of(MapRequest.getDefaultInstance()), FETCH_TIMEOUT)
                            .whenComplete((_, _) -> pendingFetchNodeIds.remove(nodeId)),
                    response -> adoptKnowledge(response.message()),
                    _ -> {});
        }
    }

    private CompletableFuture<Packet<MapKnowledge>> handleCreation(int senderId, MapRecord proposal) {
        if (newestMap != null) {
            return CompletableFuture.completedFuture(encodeKnowledge());
        }
        if (!(origin instanceof Founder(ClusterMap foundingMap)) || !proposal.equals(MapCodec.encodeMap(foundingMap))) {
            throw new UnavailableException("nodes %d and %d differ in nodes.*, seeds or planned_node_count"
                    .formatted(ownNode.nodeId(), senderId));
        }
        List<Integer> founderIds = List.copyOf(foundingMap.nodes().keySet());
        return rpc.callAll(founderIds, FETCH_MAP, MapRequest.getDefaultInstance(), FETCH_TIMEOUT, _ -> false)
                .thenApply(responses -> {
                    responses.values().forEach(this::adoptKnowledge);
                    if (newestMap == null) {
                        List<Integer> silentIds = founderIds.stream()
                                .filter(nodeId -> !responses.containsKey(nodeId))
                                .toList();
                        if (!silentIds.isEmpty()) {
                            throw new UnavailableException("the founding nodes " + silentIds + " do not answer");
                        }
                        commitFirstMap(proposal);
                    }
                    return encodeKnowledge();
                });
    }

    /** No peer sees the map before it is durable here, so a restart of this node cannot lead to a second one. */
    private void commitFirstMap(MapRecord foundingMap) {
        ClusterMap map = MapCodec.decodeMap(foundingMap.toBuilder()
                .setCreationId(environment.getRandom().nextLong())
                .build());
        try {
            storeIdentity(map);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        adoptMap(map);
    }

    private void adoptKnowledge(MapKnowledge knowledge) {
        if (knowledge.hasCommittedMap()) {
            adoptMap(MapCodec.decodeMap(knowledge.getCommittedMap()));
        }
    }

    private void adoptMap(ClusterMap map) {
        recordMap(map);
        completeIfMember();
    }

    private void recordMap(ClusterMap map) {
        if (newestMap == null || (map.creationId() == newestMap.creationId() && map.epoch() > newestMap.epoch())) {
            newestMap = map;
        }
    }

    private void completeIfMember() {
        ClusterMap map = newestMap;
        if (map == null || result.isDone()) {
            return;
        }
        if (map.isExcluded(ownNode.nodeId())) {
            haltAsExcluded();
        } else if (hasOwnAddress(map)) {
            try {
                storeIdentity(map);
                result.complete(map);
            } catch (IOException failure) {
                lastFailure = "cannot write the identity file: " + failure.getMessage();
            }
        } else {
            environment.getTransport().setPeers(map.createPeerDirectory().withEarlierReleases());
        }
    }

    private void haltAsExcluded() {
        environment.halt(new NodeExcludedException(ownNode.nodeId()));
    }

    private void storeIdentity(ClusterMap map) throws IOException {
        if (!isIdentityCurrent) {
            identityFile.writeIdentity(clusterId, ownNode.nodeId(), map);
            isIdentityCurrent = true;
        }
    }

    private boolean hasOwnAddress(ClusterMap map) {
        NodeInfo member = map.nodes().get(ownNode.nodeId());
        return member != null && member.address().equalsIgnoreCase(ownNode.address());
    }

    private String describeMismatch(ClusterMap map) {
        NodeInfo member = map.nodes().get(ownNode.nodeId());
        return member == null
                ? "nodeId=%d is not a node of the existing cluster; set seeds to join it".formatted(ownNode.nodeId())
                : ("nodeId=%d has address=%s in the cluster map, but this process is configured with address=%s. A copy"
                                + " of a node cannot run at another address; to move the node itself, stop it and run"
                                + " `stageflow node update`")
                        .formatted(ownNode.nodeId(), member.address(), ownNode.address());
    }

    private Packet<MapKnowledge> encodeKnowledge() {
        return Packet.of(
                newestMap == null
                        ? MapKnowledge.getDefaultInstance()
                        : MapKnowledge.newBuilder()
                                .setCommittedMap(MapCodec.encodeMap(newestMap))
                                .build());
    }

    private static int getLowestNodeId(ClusterMap map) {
        return map.nodes().keySet().iterator().next();
    }
}
