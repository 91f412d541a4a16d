package io.stageflow.server.config;

import io.netty.util.NetUtil;
import io.stageflow.core.graph.UnavailableException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * The configuration file of a machine with several nodes. A key {@code node.ID.KEY} applies to one node, and any other
 * key to all. Each node's ports are the shared ones plus the distance of its transport's port from the shared one.
 */
public final class MachineSettings {
    public static final String CPUS_KEY = "cpus";
    public static final String HEAP_KEY = "heap_percent";
    public static final String DISK_MARKER_NAME = "stageflow-disk";

    private static final String DATA_DIRECTORY_KEY = "data_directory";
    private static final String TRANSPORT_KEY = "transport.listen";
    private static final String NODE_PREFIX = "node.";

    private final Settings settings;
    private final List<Integer> nodeIds;

    public MachineSettings(Settings settings) {
        this.settings = settings;
        nodeIds = settings.listKeys(NODE_PREFIX).stream()
                .map(this::parseNodeId)
                .distinct()
                .sorted()
                .toList();
    }

    /** Returns the ascending ids of the machine's nodes. The file of a single node has none. */
    public List<Integer> listNodeIds() {
        return nodeIds;
    }

    /** Returns the name of the key that sets {@code key} for one node. */
    public static String formatNodeKey(int nodeId, String key) {
        return NODE_PREFIX + nodeId + "." + key;
    }

    /** Returns the settings with which a node starts, after checking the file and that the node's disk is mounted. */
    public Settings prepareNode(int nodeId) {
        checkSiblings();
        if (!nodeIds.contains(nodeId)) {
            throw settings.createError(formatNodeKey(nodeId, DATA_DIRECTORY_KEY), "the key is required");
        }
        Path marker = getDataDirectory(nodeId).resolve(DISK_MARKER_NAME);
        if (!Files.exists(marker)) {
            String message = ("nodeId=%d waits for the file %s. Mount its disk. Only if the disk is new, or holds this"
                            + " node's data, create that file with touch.")
                    .formatted(nodeId, marker);
            throw new UserError(message, new UnavailableException(message));
        }
        return selectNode(nodeId);
    }

    /** Returns the settings of one node, as if it had a file of its own. */
    public Settings selectNode(int nodeId) {
        int portOffset = getTransportAddress(nodeId).getPort()
                - settings.require(TRANSPORT_KEY, Settings::parseAddress).getPort();
        Map<String, String> values = new TreeMap<>();
        boolean joinsLater = !getValue("seeds").isEmpty();
        for (String key : settings.listKeys("")) {
            if (key.endsWith("listen") && !key.startsWith(NODE_PREFIX)) {
                settings.find(key, value -> shiftPort(value, portOffset)).ifPresent(value -> values.put(key, value));
            } else if (!key.startsWith(NODE_PREFIX)
                    && !(joinsLater && key.startsWith("nodes.") && !key.equals("nodes." + nodeId))) {
                values.put(key, getValue(key));
            }
        }
        String prefix = formatNodeKey(nodeId, "");
        settings.listKeys(prefix).forEach(key -> values.put(key.substring(prefix.length()), getValue(key)));
        values.keySet().removeAll(List.of(CPUS_KEY, HEAP_KEY));
        values.put("node_id", String.valueOf(nodeId));
        return settings.copyWithValues(values);
    }

    /** Throws a {@link UserError} unless the nodes share their host and failure domain, and no port or directory. */
    public void checkSiblings() {
        if (nodeIds.isEmpty()) {
            throw settings.createError(NODE_PREFIX + "ID." + DATA_DIRECTORY_KEY, "a machine needs at least one node");
        }
        for (String key : List.of("node_id", DATA_DIRECTORY_KEY, CPUS_KEY)) {
            if (!getValue(key).isEmpty()) {
                throw settings.createError(key, "the nodes of a machine cannot share this key");
            }
        }
        int firstNodeId = nodeIds.getFirst();
        Map<InetSocketAddress, String> ownersByAddress = new HashMap<>();
        for (int nodeId : nodeIds) {
            if (!describeLocation(nodeId).equals(describeLocation(firstNodeId))) {
                throw settings.createError(
                        "nodes." + nodeId,
                        "the nodes of a machine fail together, so they need the same host and failure domain; nodes.%d has %s"
                                .formatted(firstNodeId, describeLocation(firstNodeId)));
            }
            for (int otherId : nodeIds) {
                if (otherId != nodeId && getDataDirectory(nodeId).startsWith(getDataDirectory(otherId))) {
                    throw settings.createError(
                            formatNodeKey(nodeId, DATA_DIRECTORY_KEY), "it overlaps that of nodeId=" + otherId);
                }
            }
            Settings node = selectNode(nodeId);
            for (String key : node.listKeys("")) {
                if (key.endsWith("listen")) {
                    node.find(key, Settings::parseAddress).ifPresent(address -> {
                        String owner = ownersByAddress.put(address, key + " of nodeId=" + nodeId);
                        if (owner != null) {
                            throw node.createError(key, "nodeId=%d would share it with %s".formatted(nodeId, owner));
                        }
                    });
                }
            }
        }
    }

    private Path getDataDirectory(int nodeId) {
        return settings.require(formatNodeKey(nodeId, DATA_DIRECTORY_KEY), settings::resolvePath);
    }

    private InetSocketAddress getTransportAddress(int nodeId) {
        return settings.require("nodes." + nodeId, value -> Settings.parseAddress(value.split("\\s+", -1)[0]));
    }

    private String describeLocation(int nodeId) {
        String host = getTransportAddress(nodeId).getHostString();
        String[] fields = getValue("nodes." + nodeId).split("\\s+", -1);
        return "host=%s failure_domain=%s"
                .formatted(host, fields.length > 1 ? fields[1] : host)
                .toLowerCase(Locale.ROOT);
    }

    private String getValue(String key) {
        return settings.find(key, value -> value).orElse("");
    }

    private int parseNodeId(String key) {
        if (!key.matches("node\\.(0|[1-9][0-9]{0,6})\\..+")) {
            throw settings.createError(key, "expected a key of the form node.ID.KEY");
        }
        return Integer.parseInt(key.split("\\.", -1)[1]);
    }

    private static String shiftPort(String value, int offset) {
        InetSocketAddress address = Settings.parseAddress(value);
        return NetUtil.toSocketAddressString(address.getHostString(), address.getPort() + offset);
    }
}
