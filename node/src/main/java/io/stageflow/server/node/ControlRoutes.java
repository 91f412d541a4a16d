package io.stageflow.server.node;

import com.sun.net.httpserver.HttpExchange;
import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.MapCodec;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.cluster.membership.Revocation;
import io.stageflow.cluster.partition.PartitionClient;
import io.stageflow.cluster.topology.ClusterAdministration;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.admin.NodeOperations;
import io.stageflow.server.config.Json;
import io.stageflow.server.config.Settings;
import io.stageflow.server.config.UserError;
import io.stageflow.server.tls.NodeCredentials;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The routes of the admin API that change the cluster's membership or reload files. */
public final class ControlRoutes {
    static final String JOIN_PATH = "/nodes/join";

    private static final String TOKEN_OPERATION = "get-token-digest";
    private static final Duration RELOAD_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

    private final Application.Services<?> services;
    private final ClusterNode<?> clusterNode;
    private final ClusterAdministration administration;
    private final NodeSettings nodeSettings;
    private final @Nullable RemovedHostCheck removedHostCheck;

    ControlRoutes(ClusterNode<?> clusterNode, Application.Services<?> services, NodeSettings nodeSettings) {
        this.services = services;
        this.clusterNode = clusterNode;
        this.administration = clusterNode.getAdministration();
        this.nodeSettings = nodeSettings;
        Supplier<NodeCredentials> credentials = nodeSettings.credentials();
        removedHostCheck =
                credentials == null ? null : new RemovedHostCheck(clusterNode.getMembership()::getMap, credentials);
    }

    /** Returns the parameter {@code id}, which must name a node of the cluster. */
    public static int getNodeIdParameter(HttpExchange exchange, NodeOperations operations) {
        return getNodeParameter(exchange, operations).nodeId();
    }

    private static NodeInfo getNodeParameter(HttpExchange exchange, NodeOperations operations) {
        return operations.getNode(getIdParameter(exchange));
    }

    private static int getIdParameter(HttpExchange exchange) {
        return AdminServer.getParameter(exchange, "id", Settings.createIntegerParser(0, NodeSettings.MAX_NODE_ID));
    }

    void addRoutes(Settings settings) {
        AdminServer server = services.adminServer();
        Supplier<NodeCredentials> credentials = nodeSettings.credentials();
        if (credentials != null) {
            services.operations()
                    .addOperation(TOKEN_OPERATION, _ -> credentials.get().computeTokenDigest());
        }
        if (removedHostCheck != null) {
            server.setClientCheck(removedHostCheck);
        }
        addMapRoute("drain", node -> administration.drainNode(node.nodeId()));
        addMapRoute("undrain", node -> administration.undrainNode(node.nodeId()));
        server.addRoute("POST", "/nodes/remove", this::removeNode);
        addMapRoute("declare-lost", node -> administration.declareLost(node.nodeId()));
        server.addRoute("POST", "/nodes/update", this::updateNode);
        server.addRoute("POST", "/declare-restore", _ -> declareRestore());
        server.addRoute(
                "POST",
                ClusterSize.CREATION_PATH,
                _ -> ClusterSize.createResponse(clusterNode.getMembership().getMap()));
        server.addRoute("POST", JOIN_PATH, this::joinNode);
        server.addRoute("GET", "/nodes/check-stop", exchange -> {
            int nodeId = getNodeParameter(exchange, services.operations()).nodeId();
            boolean keepsDisk = isFlagSet(exchange, "keep_disk");
            return AdminServer.Response.createJson(
                    200, (keepsDisk ? clusterNode.checkRestart(nodeId) : clusterNode.checkStop(nodeId)).join());
        });
        server.addRoute("GET", "/nodes/copyset-count", exchange -> {
            int nodeId = getNodeParameter(exchange, services.operations()).nodeId();
            ClusterMap map = clusterNode.getMembership().getMap();
            // A node that has left its last copyset holds data until its successor has copied it and it has deleted it.
            return AdminServer.Response.createJson(
                    200,
                    Math.max(
                            map.listCopysets(nodeId).size(),
                            map.holdsData(nodeId) || Objects.equals(askIsEvacuated(nodeId), false) ? 1 : 0));
        });
        server.addRoute(
                "POST",
                "/reload/self",
                _ -> AdminServer.Response.createJson(
                        200,
                        List.of(services.operations()
                                .runOnNode(nodeSettings.nodeId(), "reload", "", String[].class, RELOAD_TIMEOUT)
                                .join())));
        services.operations()
                .addOperation(
                        "is-evacuated",
                        _ -> CompletableFuture.supplyAsync(
                                        clusterNode.getLog()::isEvacuated, clusterNode.getEventLoop())
                                .join());
        services.operations().addOperation("reload", _ -> settings.reloadFiles());
        server.addRoute(
                "POST",
                "/reload",
                _ -> AdminServer.Response.createJson(
                        200, services.operations().runOnAllNodes("reload", "", String[].class, RELOAD_TIMEOUT)));
    }

    static boolean isFlagSet(HttpExchange exchange, String name) {
        return ("&" + exchange.getRequestURI().getRawQuery() + "&").contains("&" + name + "=true&");
    }

    /** A repetition for a removed node only checks the token again. */
    private AdminServer.Response removeNode(HttpExchange exchange) {
        int nodeId = getIdParameter(exchange);
        ClusterMap map = clusterNode.getMembership().getMap();
        if (!map.removedAddresses().containsKey(nodeId)) {
            map = submitRemoval(services.operations().getNode(nodeId), isFlagSet(exchange, "skip_erasure"))
                    .join();
        }
        Long heldDigest = removedHostCheck == null
                ? null
                : removedHostCheck.findHeldTokenDigest(map, nodeId).orElse(null);
        if (heldDigest != null && !isFlagSet(exchange, "keep_token")) {
            List<Integer> acceptingNodeIds =
                    services.operations().runOnAllNodes(TOKEN_OPERATION, "", Long.class, PROBE_TIMEOUT).stream()
                            .filter(result -> heldDigest.equals(result.value()))
                            .map(NodeOperations.Result::nodeId)
                            .toList();
            if (!acceptingNodeIds.isEmpty()) {
                return AdminServer.Response.createError(
                        409,
                        ("nodeId=%d is removed, but its host holds an admin token that nodeIds=%s still accept."
                                        + " Replace admin.token on all nodes, run `node reload` and repeat this command."
                                        + " If the host's copy is destroyed, pass --keep-token (keep_token=true).")
                                .formatted(nodeId, acceptingNodeIds));
            }
        }
        return createEpochResponse(map);
    }

    private CompletableFuture<ClusterMap> submitRemoval(NodeInfo node, boolean skipsErasure) {
        if (node.nodeId() == nodeSettings.nodeId()) {
            throw new UserError(
                    "nodeId=" + node.nodeId()
                            + " cannot remove itself, because it would stop before its reply. Run the command through another node.");
        }
        if (node.state() != NodeInfo.State.ACTIVE
                && !clusterNode.getMembership().getMap().holdsData(node.nodeId())) {
            checkErasure(node, skipsErasure);
        }
        Supplier<NodeCredentials> credentials = nodeSettings.credentials();
        return administration.removeNode(
                node.nodeId(),
                credentials == null
                        ? null
                        : new Revocation(
                                credentials.get().computeTokenDigest(),
                                Instant.now().getEpochSecond()));
    }

    private void checkErasure(NodeInfo node, boolean skipsErasure) {
        Boolean isEvacuated = askIsEvacuated(node.nodeId());
        if (isEvacuated == null && !skipsErasure) {
            throw new UserError(("nodeId=%d does not answer, so it cannot delete its data. Erase or destroy its disk"
                            + " yourself, and pass --skip-erasure (skip_erasure=true).")
                    .formatted(node.nodeId()));
        }
        if (node.state() == NodeInfo.State.DRAINING && Objects.equals(isEvacuated, false)) {
            throw new UserError(
                    "nodeId=%d has not yet deleted its bodies; `node drain` waits for that".formatted(node.nodeId()));
        }
    }

    /** Returns null for a node that does not answer. */
    private @Nullable Boolean askIsEvacuated(int nodeId) {
        return services.operations()
                .runOnNode(nodeId, "is-evacuated", "", Boolean.class, PROBE_TIMEOUT)
                .join()
                .value();
    }

    private void addMapRoute(String name, Function<NodeInfo, CompletableFuture<ClusterMap>> change) {
        services.adminServer()
                .addRoute(
                        "POST",
                        "/nodes/" + name,
                        exchange -> awaitEpoch(change.apply(getNodeParameter(exchange, services.operations()))));
    }

    private static AdminServer.Response awaitEpoch(CompletableFuture<ClusterMap> change) {
        return createEpochResponse(change.join());
    }

    private static AdminServer.Response createEpochResponse(ClusterMap map) {
        return AdminServer.Response.createJson(200, Map.of("map_epoch", map.epoch()));
    }

    private AdminServer.Response declareRestore() {
        PartitionClient partitions = clusterNode.getKeyedClient();
        Futures.awaitAll(IntStream.range(0, partitions.getPartitionCount())
                        .mapToObj(partitions::declareRestore)
                        .toList())
                .join();
        return AdminServer.Response.createJson(200, partitions.getPartitionCount());
    }

    private AdminServer.Response updateNode(HttpExchange exchange) {
        int nodeId = getNodeParameter(exchange, services.operations()).nodeId();
        return awaitEpoch(administration.updateNode(
                AdminServer.getParameter(exchange, "node", value -> Bootstrap.parseNode(nodeId, value))));
    }

    static NodeInfo getJoiningNode(HttpExchange exchange) {
        return AdminServer.getParameter(exchange, "node", value -> Json.MAPPER.readValue(value, NodeInfo.class));
    }

    private AdminServer.Response joinNode(HttpExchange exchange) {
        if (!AdminServer.getParameter(exchange, "cluster_id").equals(nodeSettings.clusterId())) {
            throw new UserError("the seed belongs to cluster_id=" + nodeSettings.clusterId());
        }
        NodeInfo node = getJoiningNode(exchange);
        return AdminServer.Response.createJson(
                200, MapCodec.encodeMap(administration.joinNode(node).join()).toByteArray());
    }
}
