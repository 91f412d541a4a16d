package io.stageflow.server.cli;

import io.netty.util.NetUtil;
import io.stageflow.server.admin.AdminClient;
import io.stageflow.server.admin.AdminCredentials;
import io.stageflow.server.config.Json;
import io.stageflow.server.config.MachineSettings;
import io.stageflow.server.config.Settings;
import io.stageflow.server.config.UserError;
import io.stageflow.server.local.ClusterFile;
import io.stageflow.server.local.LocalCluster;
import io.stageflow.server.node.NodeSettings;
import io.stageflow.server.tls.BearerToken;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SNIServerName;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** The options of each command that uses the admin API. */
final class AdminOptions {
    static final class Target {
        @Option(names = "--dir", paramLabel = "DIR", description = "A local cluster's directory.")
        @Nullable
        Path clusterDirectory;

        @Option(
                names = "--config",
                paramLabel = "FILE",
                description = "The configuration file of a node or machine here.")
        @Nullable
        Path configurationFile;

        @Option(names = "--url", paramLabel = "URL", description = "The admin API of any node.")
        String url = "";
    }

    private static final Pattern DNS_NAME = Pattern.compile("[A-Za-z0-9]+([.-]+[A-Za-z0-9]+)*");

    @ArgGroup(multiplicity = "1")
    private Target target = new Target();

    @Option(
            names = "--credentials",
            paramLabel = "DIR",
            description = "A directory with ca.pem and admin.token, for an https --url.")
    private @Nullable Path credentialsDirectory;

    @Option(names = "--token-file", paramLabel = "FILE", description = "The node's admin token, for an http --url.")
    private @Nullable Path tokenFile;

    @Option(names = "--json", description = "Print JSON.")
    private boolean printsJson;

    AdminClient createClient() throws IOException {
        return createClient(_ -> true);
    }

    /** {@code nodeIdFilter} selects among the nodes of a local cluster or a machine. */
    AdminClient createClient(IntPredicate nodeIdFilter) throws IOException {
        if (target.clusterDirectory != null) {
            return new LocalCluster(target.clusterDirectory)
                    .createClient(ClusterFile.readFile(target.clusterDirectory).nodes().stream()
                            .filter(node -> nodeIdFilter.test(node.id()))
                            .toList());
        }
        if (target.configurationFile != null) {
            return createNodeClient(readNodeSettings(target.configurationFile, nodeIdFilter));
        }
        try {
            return new AdminClient(List.of(AdminClient.parseUrl(target.url)), readUrlCredentials());
        } catch (IllegalArgumentException failure) {
            throw new UserError("--url %s: %s".formatted(target.url, failure.getMessage()), failure);
        }
    }

    <T> T sendRequest(String method, String path, Map<String, ?> parameters, Class<T> responseType)
            throws IOException, InterruptedException {
        try (AdminClient client = createClient()) {
            return client.sendRequest(method, path, parameters, responseType);
        }
    }

    /** Like {@link #sendRequest}, but a machine's file names all its nodes instead of any. */
    <T> List<T> sendToEachNode(String method, String path, Class<T> responseType)
            throws IOException, InterruptedException {
        if (target.configurationFile == null) {
            return List.of(sendRequest(method, path, Map.of(), responseType));
        }
        List<T> responses = new ArrayList<>();
        UserError lastError = null;
        for (Settings node : readNodeSettings(target.configurationFile, _ -> true)) {
            try (AdminClient client = createNodeClient(List.of(node))) {
                responses.add(client.sendRequest(method, path, Map.of(), responseType));
            } catch (UserError error) {
                lastError = error;
            }
        }
        if (lastError != null) {
            throw lastError;
        }
        return responses;
    }

    void printResult(Object result, Runnable textPrinter) {
        if (printsJson) {
            System.out.println(Json.MAPPER.writeValueAsString(result));
        } else {
            textPrinter.run();
        }
    }

    private AdminCredentials readUrlCredentials() throws IOException {
        if (tokenFile != null && !target.url.startsWith("https:")) {
            BearerToken.readFile(tokenFile);
            return new AdminCredentials.TokenFile(tokenFile);
        }
        return credentialsDirectory == null
                ? new AdminCredentials.Anonymous()
                : new AdminCredentials.Directory(credentialsDirectory);
    }

    /** Returns the settings of the node, or of each node of the machine, that {@code file} configures. */
    private static List<Settings> readNodeSettings(Path file, IntPredicate nodeIdFilter) {
        Settings settings = Settings.readFile(file);
        MachineSettings machine = new MachineSettings(settings);
        // The filter only sets the order, so that the last node of a machine reports its own error.
        return machine.listNodeIds().isEmpty()
                ? List.of(settings)
                : machine.listNodeIds().stream()
                        .sorted(Comparator.comparing(nodeId -> !nodeIdFilter.test(nodeId)))
                        .map(machine::selectNode)
                        .toList();
    }

    private static AdminClient createNodeClient(List<Settings> nodes) throws IOException {
        AdminCredentials credentials = AdminCredentials.readSettings(nodes.getFirst());
        return new AdminClient(
                nodes.stream()
                        .filter(node -> AdminCredentials.readSettings(node).equals(credentials))
                        .map(node -> createUrl(node, credentials))
                        .toList(),
                credentials,
                listServerNames(nodes.getFirst()));
    }

    /** Returns the DNS name under which peers verify the node, since its certificate may lack its IP address. */
    private static List<SNIServerName> listServerNames(Settings node) {
        return node
                .find("node_id", Integer::parseInt)
                .flatMap(nodeId ->
                        node.find("nodes." + nodeId, value -> Settings.parseAddress(value.split("\\s+", -1)[0])))
                .map(InetSocketAddress::getHostString)
                .filter(host -> DNS_NAME.matcher(host).matches() && !NetUtil.isValidIpV4Address(host))
                .<SNIServerName>map(SNIHostName::new)
                .stream()
                .toList();
    }

    private static URI createUrl(Settings settings, AdminCredentials credentials) {
        InetSocketAddress address = settings.require(NodeSettings.HTTP_ADDRESS_KEY, Settings::resolveAddress);
        String host = address.getAddress().isAnyLocalAddress() ? "127.0.0.1" : address.getHostString();
        return URI.create(credentials.getScheme() + "://" + NetUtil.toSocketAddressString(host, address.getPort()));
    }
}
