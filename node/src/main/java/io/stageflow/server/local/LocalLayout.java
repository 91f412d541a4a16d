package io.stageflow.server.local;

import io.stageflow.server.admin.AdminCredentials;
import io.stageflow.server.config.SettingsSyntax;
import io.stageflow.server.node.ApplicationLoader;
import io.stageflow.server.tls.BearerToken;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What stays the same when a local cluster is reopened. Stored as {@code layout.json}, outside the nodes' data
 * directories.
 *
 * @param zoneCount null if each node is a failure domain of its own
 * @param settings node settings that override the generated ones
 */
public record LocalLayout(
        int formatVersion,
        String clusterId,
        String password,
        int nodeCount,
        @Nullable Integer zoneCount,
        int basePort,
        int coresPerNode,
        int heapMib,
        Map<String, String> settings) {
    static final int FORMAT_VERSION = 1;
    static final String DOMAIN = "carabao.test";
    static final long MAILBOX_COUNT = 40_000_000;
    static final String CERTIFICATE_FILE = "certificate.pem";
    static final String KEY_FILE = "key.pem";

    /** The offsets of a node's ports. The fifth port is free for an optional listener. */
    static final int SMTP = 0;

    static final int IMAP = 1;
    static final int HTTP = 2;
    static final int TRANSPORT = 3;
    static final int PORTS_PER_NODE = 5;

    String getAddress(int nodeId, int portOffset) {
        return "127.0.0.1:" + (getFirstPort(nodeId) + portOffset);
    }

    /** A second loopback address, because the ports of an existing cluster cannot move. */
    String getSecondAddress(int nodeId, int portOffset) {
        return "127.0.0.2:" + (getFirstPort(nodeId) + portOffset);
    }

    /** Returns the second address, or null if the cluster runs another application. */
    @Nullable
    String findMailAddress(int nodeId, int portOffset) {
        return settings.containsKey(ApplicationLoader.JAR_KEY) ? null : getSecondAddress(nodeId, portOffset);
    }

    int getFirstPort(int nodeId) {
        return basePort + nodeId * PORTS_PER_NODE;
    }

    static OptionalInt findBusyPort(int firstPort, int nodeCount) {
        return IntStream.range(firstPort, firstPort + nodeCount * PORTS_PER_NODE)
                .filter(LocalLayout::isPortBusy)
                .findFirst();
    }

    private static boolean isPortBusy(int port) {
        try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return false;
        } catch (IOException _) {
            return true;
        }
    }

    /** Returns the configuration file of a node, for use in the cluster's directory. */
    String createConfiguration(int nodeId) {
        Map<String, String> properties = new TreeMap<>();
        properties.put("node_id", String.valueOf(nodeId));
        properties.put("cluster_id", clusterId);
        properties.put("data_directory", "node-" + nodeId);
        if (!settings.containsKey(AdminCredentials.DIRECTORY_KEY)) {
            properties.put(AdminCredentials.TOKEN_FILE_KEY, BearerToken.ADMIN_FILE_NAME);
        }
        properties.put("http.listen", getAddress(nodeId, HTTP));
        properties.put("transport.listen", getAddress(nodeId, TRANSPORT));
        if (settings.containsKey(ApplicationLoader.JAR_KEY)) {
            properties.put("application.listen", getAddress(nodeId, SMTP));
        } else {
            properties.put("hostname", "mx" + nodeId + "." + DOMAIN);
            properties.put("smtp.listen", getAddress(nodeId, SMTP));
            properties.put("lmtp.listen", getSecondAddress(nodeId, SMTP));
            properties.put("managesieve.listen", getSecondAddress(nodeId, IMAP));
            properties.put("imap.listen", getAddress(nodeId, IMAP));
            properties.put("tls.certificate_file", CERTIFICATE_FILE);
            properties.put("tls.key_file", KEY_FILE);
            if (!settings.containsKey("directory.type")) {
                properties.put("directory.type", "synthetic");
                properties.put("directory.domain", DOMAIN);
                properties.put("directory.mailbox_count", String.valueOf(MAILBOX_COUNT));
                properties.put("directory.password", password);
            }
        }
        for (int memberId = 0; memberId < nodeCount; memberId++) {
            String failureDomain = zoneCount == null ? "process-" + memberId : "zone-" + memberId % zoneCount;
            properties.put("nodes." + memberId, getAddress(memberId, TRANSPORT) + " " + failureDomain);
        }
        properties.putAll(settings);
        StringBuilder text = new StringBuilder(
                "# Written at each start. Change a setting with `stageflow cluster start --set KEY=VALUE`.\n");
        properties.forEach((key, value) -> text.append(SettingsSyntax.formatLine(key, value)));
        return text.toString();
    }
}
