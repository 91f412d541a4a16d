package io.stageflow.server.node;

import io.stageflow.cluster.delivery.DeliveryForwarder;
import io.stageflow.cluster.io.Compression;
import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.topology.ClusterAdministration;
import io.stageflow.server.admin.AdminCredentials;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.config.PrivateFiles;
import io.stageflow.server.config.Settings;
import io.stageflow.server.config.UserError;
import io.stageflow.server.tls.BearerToken;
import io.stageflow.server.tls.NodeCredentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The settings of a node that do not depend on its application. */
public record NodeSettings(
        int nodeId,
        String clusterId,
        Path dataDirectory,
        Bootstrap bootstrap,
        InetSocketAddress transportAddress,
        InetSocketAddress httpAddress,
        @Nullable InetSocketAddress agentCheckAddress,
        @Nullable Supplier<NodeCredentials> credentials,
        AdminCredentials adminCredentials,
        long memoryBudgetBytes,
        Compression bodyCompression,
        Duration replacementDelay,
        Duration stopDelay,
        Duration erasurePeriod,
        int minRelayNodeCount,
        Set<Mechanism> disabledMechanisms) {
    public static final String CREDENTIALS_KEY = AdminCredentials.DIRECTORY_KEY;
    public static final String HTTP_ADDRESS_KEY = "http.listen";
    static final int MAX_NODE_ID = 1_000_000;

    /** HAProxy asks an agent every 2 s by default. */
    private static final int DEFAULT_STOP_DELAY_SECONDS = 3;

    /** Returns a parser of listen addresses that refuses to expose a listener without credentials. */
    public static Settings.ValueParser<InetSocketAddress> createProtectedAddressParser(
            Settings settings, boolean hasCredentials) {
        boolean allowsPlaintext = settings.find("security.allow_plaintext", Settings::parseBoolean)
                .orElse(false);
        return value -> {
            InetSocketAddress address = Settings.resolveAddress(value);
            if (!address.getAddress().isLoopbackAddress() && !hasCredentials && !allowsPlaintext) {
                throw new IllegalArgumentException(
                        "an address other than loopback needs %s; create one with `stageflow certificates`"
                                .formatted(CREDENTIALS_KEY));
            }
            return Settings.resolveListenAddress(value);
        };
    }

    static NodeSettings readSettings(Settings settings) {
        int nodeId = settings.require("node_id", Settings.createIntegerParser(0, MAX_NODE_ID));
        int maxBudgetMib = (int) (Runtime.getRuntime().maxMemory() >> 20);
        long budgetMib = settings.find("memory_budget_mib", Settings.createIntegerParser(32, maxBudgetMib))
                .orElse(Math.min(4096, maxBudgetMib / 2));
        Supplier<NodeCredentials> credentials = settings.findReloadable(
                        CREDENTIALS_KEY, value -> new NodeCredentials(settings.resolvePath(value)))
                .orElse(null);
        var protectedAddressParser = createProtectedAddressParser(settings, credentials != null);
        AdminCredentials adminCredentials = AdminCredentials.readSettings(settings);
        return new NodeSettings(
                nodeId,
                settings.requireString("cluster_id"),
                settings.require(
                        "data_directory", value -> PrivateFiles.restrictDirectory(settings.resolvePath(value))),
                new Bootstrap(settings, nodeId, adminCredentials),
                settings.require("transport.listen", protectedAddressParser),
                settings.require(HTTP_ADDRESS_KEY, protectedAddressParser),
                settings.find("agent_check.listen", Settings::resolveListenAddress)
                        .orElse(null),
                credentials,
                adminCredentials,
                budgetMib << 20,
                settings.find("body_compression", Settings.createEnumParser(Compression.class))
                        .orElse(Compression.DEFAULT),
                settings.find("replacement_delay_seconds", Settings.createIntegerParser(1, Integer.MAX_VALUE))
                        .map(Duration::ofSeconds)
                        .orElse(ClusterAdministration.DEFAULT_REPLACEMENT_DELAY),
                Duration.ofSeconds(settings.find("stop_delay_seconds", Settings.createIntegerParser(0, 30))
                        .orElse(DEFAULT_STOP_DELAY_SECONDS)),
                settings.find("erasure_period", Settings::parseDuration).orElse(NodeEnvironment.DEFAULT_ERASURE_PERIOD),
                settings.find("relay_min_node_count", Settings.createIntegerParser(0, MAX_NODE_ID))
                        .orElse(DeliveryForwarder.DEFAULT_MIN_RELAY_NODE_COUNT),
                Set.copyOf(settings.getList("disabled_mechanisms", Settings.createEnumParser(Mechanism.class))));
    }

    /** Also creates the token of a node without credentials. */
    AdminServer createAdminServer() {
        if (!(adminCredentials instanceof AdminCredentials.TokenFile(Path file))) {
            return new AdminServer(httpAddress, Objects.requireNonNull(credentials));
        }
        try {
            return new AdminServer(httpAddress, BearerToken.prepareFile(file));
        } catch (IOException failure) {
            throw new UserError(AdminCredentials.TOKEN_FILE_KEY + ": " + UserError.describeFailure(failure));
        }
    }

    /** Returns the part of the memory budget that front ends may use for their responses. */
    public long getFrontEndMemoryBytes() {
        return MemoryShare.CLIENT_READS.getBytes(memoryBudgetBytes);
    }
}
