package io.stageflow.server.node;

import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.MapCodec;
import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.cluster.membership.Placement;
import io.stageflow.cluster.membership.proto.MapRecord;
import io.stageflow.cluster.transport.NettyTransport;
import io.stageflow.server.admin.AdminClient;
import io.stageflow.server.config.Json;
import io.stageflow.server.config.PrivateFiles;
import io.stageflow.server.config.Settings;
import io.stageflow.server.config.UserError;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The origin of a node's first cluster map. Founding nodes compute it from one node list; a later node asks a seed. */
public final class Bootstrap {
    private final NodeInfo ownNode;
    private final List<URI> seeds;
    private final @Nullable Path credentialsDirectory;
    private final @Nullable ClusterMap foundingMap;

    Bootstrap(Settings settings, int nodeId) {
        String ownKey = "nodes." + nodeId;
        ownNode = settings.require(ownKey, value -> parseNode(ownKey, value));
        seeds = settings.getList("seeds", AdminClient::parseUrl);
        credentialsDirectory = settings.find(NodeSettings.CREDENTIALS_KEY, settings::resolvePath)
                .orElse(null);
        foundingMap = seeds.isEmpty() ? settings.require(ownKey, _ -> createFoundingMap(settings)) : null;
    }

    /**
     * Returns the first map. A node that has joined stores it, so that a restart needs no seed and does not end a
     * drain.
     */
    ClusterMap obtainInitialMap(String clusterId, Path dataDirectory) throws IOException, InterruptedException {
        if (foundingMap != null) {
            return foundingMap;
        }
        Path file = dataDirectory.resolve("joined-map");
        if (!Files.exists(file)) {
            try (AdminClient client = new AdminClient(seeds, credentialsDirectory)) {
                PrivateFiles.writeBytes(
                        file,
                        client.sendRequest(
                                "POST",
                                "/nodes/join",
                                Map.of("cluster_id", clusterId, "node", Json.MAPPER.writeValueAsString(ownNode)),
                                byte[].class));
            } catch (UserError error) {
                throw new UserError("cannot join through seeds=%s: %s".formatted(seeds, error.getMessage()), error);
            }
        }
        return MapCodec.decodeMap(MapRecord.parseFrom(Files.readAllBytes(file)));
    }

    private static ClusterMap createFoundingMap(Settings settings) {
        List<NodeInfo> nodes = settings.listKeys("nodes.").stream()
                .map(key -> settings.require(key, value -> parseNode(key, value)))
                .sorted(Comparator.comparingInt(NodeInfo::nodeId))
                .toList();
        return Placement.createInitialMap(
                nodes,
                settings.find(
                                "planned_node_count",
                                Settings.createIntegerParser(nodes.size(), NodeSettings.MAX_NODE_ID))
                        .orElse(nodes.size()));
    }

    /** Parses {@code nodes.ID = host:port failureDomain weight}. The defaults of the last two are the host and 1. */
    private static NodeInfo parseNode(String key, String value) throws Exception {
        String[] fields = value.split("\\s+", 3);
        String host = NettyTransport.parseAddress(fields[0]).getHostString().toLowerCase(Locale.ROOT);
        return new NodeInfo(
                Settings.createIntegerParser(0, NodeSettings.MAX_NODE_ID).parseValue(key.substring("nodes.".length())),
                fields[0],
                fields.length > 1 ? fields[1].toLowerCase(Locale.ROOT) : host,
                fields.length > 2 ? Double.parseDouble(fields[2]) : 1,
                NodeInfo.State.ACTIVE);
    }
}
