package io.stageflow.server.node;

import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.MapCodec;
import io.stageflow.cluster.membership.NodeBootstrap;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.cluster.membership.Placement;
import io.stageflow.cluster.membership.proto.MapRecord;
import io.stageflow.cluster.transport.NettyTransport;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.server.admin.AdminClient;
import io.stageflow.server.admin.AdminCredentials;
import io.stageflow.server.config.Json;
import io.stageflow.server.config.Settings;
import io.stageflow.server.config.UserError;
import io.stageflow.server.tls.NodeCredentials;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** The settings with which a node first enters its cluster: the list of founding nodes, or seeds. */
public final class Bootstrap {
    private final NodeInfo ownNode;
    private final List<URI> seeds;
    private final AdminCredentials credentials;
    private final @Nullable ClusterMap foundingMap;

    Bootstrap(Settings settings, int nodeId, AdminCredentials credentials) {
        String ownKey = "nodes." + nodeId;
        ownNode = settings.require(ownKey, value -> parseNode(nodeId, value));
        seeds = settings.getList("seeds", AdminClient::parseUrl);
        this.credentials = credentials;
        foundingMap = seeds.isEmpty() ? settings.require(ownKey, _ -> createFoundingMap(settings)) : null;
    }

    NodeBootstrap createNodeBootstrap(NodeEnvironment environment, String clusterId) {
        NodeBootstrap.Seed seed =
                node -> CompletableFuture.supplyAsync(() -> requestJoin(clusterId, node), Thread::startVirtualThread)
                        .whenCompleteAsync((_, _) -> {}, environment.getEventLoop());
        return new NodeBootstrap(
                environment, clusterId, ownNode, foundingMap == null ? seed : new NodeBootstrap.Founder(foundingMap));
    }

    private ClusterMap requestJoin(String clusterId, NodeInfo node) {
        // A seed that answers may itself be waiting for the map, so each attempt starts with a random one.
        List<URI> shuffledSeeds = new ArrayList<>(seeds);
        Collections.shuffle(shuffledSeeds);
        try (AdminClient client = new AdminClient(shuffledSeeds, credentials)) {
            Map<String, String> parameters =
                    new HashMap<>(Map.of("cluster_id", clusterId, "node", Json.MAPPER.writeValueAsString(node)));
            if (credentials instanceof AdminCredentials.Directory(Path directory)) {
                parameters.put("certificate", NodeCredentials.encodeCertificate(directory));
            }
            return MapCodec.decodeMap(
                    MapRecord.parseFrom(client.sendRequest("POST", ControlRoutes.JOIN_PATH, parameters, byte[].class)));
        } catch (UserError error) {
            String message = "cannot join through seeds=%s: %s".formatted(seeds, error.getMessage());
            throw error.isTemporary()
                    ? new UnavailableException(message)
                    : new IllegalArgumentException(message, error);
        } catch (IOException | InterruptedException | CertificateException failure) {
            throw new CompletionException(failure);
        }
    }

    private static ClusterMap createFoundingMap(Settings settings) {
        List<NodeInfo> nodes = settings.listKeys("nodes.").stream()
                .map(key -> settings.require(
                        key,
                        value -> parseNode(
                                Settings.createIntegerParser(0, NodeSettings.MAX_NODE_ID)
                                        .parseValue(key.substring("nodes.".length())),
                                value)))
                .sorted(Comparator.comparingInt(NodeInfo::nodeId))
                .toList();
        return Placement.createInitialMap(
                nodes,
                settings.find(
                                "planned_node_count",
                                Settings.createIntegerParser(nodes.size(), NodeSettings.MAX_NODE_ID))
                        .orElse(nodes.size()));
    }

    /** Parses {@code host:port failureDomain weight}. The defaults of the last two are the host and 1. */
    static NodeInfo parseNode(int nodeId, String value) {
        String[] fields = value.split("\\s+", 3);
        String host = NettyTransport.parseAddress(fields[0]).getHostString().toLowerCase(Locale.ROOT);
        return new NodeInfo(
                nodeId,
                fields[0],
                fields.length > 1 ? fields[1].toLowerCase(Locale.ROOT) : host,
                fields.length > 2 ? Double.parseDouble(fields[2]) : 1,
                NodeInfo.State.ACTIVE);
    }
}
