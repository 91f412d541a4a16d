package io.stageflow.server.cli;

import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.cluster.membership.Placement;
import io.stageflow.mail.application.MailApplication;
import io.stageflow.server.admin.AdminClient;
import io.stageflow.server.admin.NodeOperations;
import io.stageflow.server.config.UserError;
import io.stageflow.server.node.ApplicationLoader;
import io.stageflow.server.node.ClusterStatus;
import io.stageflow.server.node.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "node",
        description = "Run one node in the foreground, or change a running cluster's nodes.",
        exitCodeOnExecutionException = NodeProcess.DEFECT_EXIT_CODE)
final class NodeCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

    static final class NodeOption {
        @Option(names = "--id", required = true, paramLabel = "K", description = "The node's id.")
        int nodeId;
    }

    @Option(names = "--config", paramLabel = "FILE", description = "The configuration file of the node to run.")
    private @Nullable Path configurationFile;

    @Option(names = "--machine-node", paramLabel = "K", description = "Run node K of a machine's configuration file.")
    private @Nullable Integer machineNodeId;

    @CommandLine.Spec
    private CommandLine.Model.@Nullable CommandSpec commandSpec;

    @Override
    public Integer call() throws InterruptedException {
        if (configurationFile == null) {
            throw new CommandLine.ParameterException(
                    Objects.requireNonNull(commandSpec).commandLine(), "Missing --config=FILE or a subcommand");
        }
        try {
            NodeProcess.run(configurationFile, machineNodeId, new ApplicationLoader(MailApplication::new));
        } catch (UserError | IOException failure) {
            if (failure instanceof UserError error && !error.isTemporary()) {
                throw error;
            }
            System.err.println("stageflow: " + UserError.describeFailure(failure));
            return NodeProcess.TEMPORARY_FAILURE_EXIT_CODE;
        }
        return 0;
    }

    @Command(
            name = "check-stop",
            description =
                    "Tell whether the cluster can do without nodes and their disks now. Exits with 1 if it cannot.")
    int checkStop(
            @Mixin AdminOptions admin,
            @ArgGroup(multiplicity = "1") NodeSelection selection,
            @Option(names = "--keep-disk", description = "For a restart: the partners do not read their copies.")
                    boolean keepsDisk)
            throws IOException, InterruptedException {
        try (AdminClient client = admin.createClient()) {
            List<Integer> nodeIds = selection.fetchNodeIds(client);
            List<String> reasons = GroupStopCheck.listObstacles(client, nodeIds, keepsDisk);
            admin.printResult(
                    Map.of("safe", reasons.isEmpty(), "reasons", reasons),
                    () -> System.out.printf(
                            "Stopping %s is %s%n",
                            nodeIds.size() == 1 ? "node " + nodeIds.getFirst() : "nodes " + nodeIds,
                            reasons.isEmpty() ? "safe." : "not safe:\n" + String.join("\n", reasons)));
            return reasons.isEmpty() ? 0 : 1;
        }
    }

    @Command(
            name = "drain",
            description = "Move the partitions and bodies of nodes to others, and wait until they hold none.")
    void drainNodes(
            @Mixin AdminOptions admin,
            @ArgGroup(multiplicity = "1") NodeSelection selection,
            @Option(names = "--no-wait", description = "Return once the drain has started.") boolean returnsEarly)
            throws IOException, InterruptedException {
        try (AdminClient client = admin.createClient()) {
            List<Integer> nodeIds = selection.fetchNodeIds(client);
            if (nodeIds.size() > 1) {
                requireRemainingDomains(client, nodeIds);
            }
            changeNodes(admin, client, nodeIds, "drain", "is draining");
            Instant start = Instant.now();
            for (int nodeId : returnsEarly ? List.<Integer>of() : nodeIds) {
                awaitDrain(client, nodeId, start);
            }
        }
    }

    @Command(name = "undrain", description = "End a drain, so that the nodes take their share again.")
    void undrainNodes(@Mixin AdminOptions admin, @ArgGroup(multiplicity = "1") NodeSelection selection)
            throws IOException, InterruptedException {
        try (AdminClient client = admin.createClient()) {
            changeNodes(admin, client, selection.fetchNodeIds(client), "undrain", "is active");
        }
    }

    @Command(
            name = "update",
            description = "Change a node's address, failure domain or weight. Stop it before its address changes.")
    void updateNode(
            @Mixin AdminOptions admin,
            @Mixin NodeOption node,
            @Parameters(
                            arity = "1..3",
                            paramLabel = "VALUE",
                            description = "As in nodes.ID: host:port [failure_domain [weight]].")
                    List<String> fields)
            throws IOException, InterruptedException {
        admin.printResult(
                admin.sendRequest(
                        "POST",
                        "/nodes/update",
                        Map.of("id", node.nodeId, "node", String.join(" ", fields)),
                        Object.class),
                () -> System.out.printf("Node %d is updated.%n", node.nodeId));
    }

    @Command(
            name = "remove",
            description =
                    "Remove a node that is drained, or lost and replaced. Its process stops. Exits with 1 while its host holds a valid admin token.")
    void removeNode(
            @Mixin AdminOptions admin,
            @Mixin NodeOption node,
            @Option(names = "--keep-token", description = "The host's copy of the admin token is destroyed or trusted.")
                    boolean keepsToken,
            @Option(
                            names = "--skip-erasure",
                            description = "The node does not answer, and you erase its disk yourself.")
                    boolean skipsErasure)
            throws IOException, InterruptedException {
        try (AdminClient client = admin.createClient(nodeId -> nodeId != node.nodeId)) {
            admin.printResult(
                    client.sendRequest(
                            "POST",
                            "/nodes/remove",
                            Map.of("id", node.nodeId, "keep_token", keepsToken, "skip_erasure", skipsErasure),
                            Object.class),
                    () -> System.out.printf("Node %d is removed.%n", node.nodeId));
        }
    }

    @Command(
            name = "declare-lost",
            description = "Declare that a stopped node's data is gone, so that nobody awaits it. Cannot be undone.")
    void declareLost(@Mixin AdminOptions admin, @Mixin NodeOption node) throws IOException, InterruptedException {
        try (AdminClient client = admin.createClient()) {
            changeNodes(admin, client, List.of(node.nodeId), "declare-lost", "is declared lost");
        }
    }

    @Command(name = "reload", description = "Make every node read its certificates, token, model and signatures again.")
    int reloadFiles(
            @Mixin AdminOptions admin,
            @Option(names = "--this-node", description = "Only the node or machine that --config or --url names.")
                    boolean isSingleNode)
            throws IOException, InterruptedException {
        NodeOperations.Result<?>[] results = isSingleNode
                ? admin.sendToEachNode("POST", "/reload/self", NodeOperations.Result[].class).stream()
                        .flatMap(Stream::of)
                        .toArray(NodeOperations.Result<?>[]::new)
                : admin.sendRequest("POST", "/reload", Map.of(), NodeOperations.Result[].class);
        admin.printResult(
                results,
                () -> Stream.of(results)
                        .forEach(result -> System.out.printf(
                                "node %d: %s%n",
                                result.nodeId(),
                                result.error() == null ? "reloaded " + result.value() : result.error())));
        return Stream.of(results).allMatch(result -> result.error() == null) ? 0 : 1;
    }

    /** The cluster would refuse only the last node of a domain, which would then receive the data of all others. */
    private static void requireRemainingDomains(AdminClient client, List<Integer> nodeIds) throws InterruptedException {
        List<String> domains = client.sendRequest("GET", "/cluster", Map.of(), ClusterStatus.class).nodes().stream()
                .filter(node -> node.state() == NodeInfo.State.ACTIVE && !nodeIds.contains(node.nodeId()))
                .map(ClusterStatus.Node::failureDomain)
                .distinct()
                .toList();
        if (domains.size() < Placement.COPYSET_SIZE) {
            throw new UserError("draining nodeIds=%s would leave only failureDomains=%s; a cluster needs %d"
                    .formatted(nodeIds, domains, Placement.COPYSET_SIZE));
        }
    }

    private static void awaitDrain(AdminClient client, int nodeId, Instant start) throws InterruptedException {
        while (true) {
            int copysetCount = client.sendRequest("GET", "/nodes/copyset-count", Map.of("id", nodeId), Integer.class);
            System.err.printf(
                    "%d s: node %d holds data of %d copysets%n",
                    Duration.between(start, Instant.now()).toSeconds(), nodeId, copysetCount);
            if (copysetCount == 0) {
                return;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Prints the response to the last change as JSON. */
    private static void changeNodes(
            AdminOptions admin, AdminClient client, List<Integer> nodeIds, String action, String outcome)
            throws InterruptedException {
        Object response = Map.of();
        for (int nodeId : nodeIds) {
            response = client.sendRequest("POST", "/nodes/" + action, Map.of("id", nodeId), Object.class);
        }
        admin.printResult(response, () -> nodeIds.forEach(id -> System.out.printf("Node %d %s.%n", id, outcome)));
    }
}
