package io.stageflow.server.cli;

import io.stageflow.cluster.topology.StopCheck;
import io.stageflow.mail.application.MailApplication;
import io.stageflow.server.admin.AdminClient;
import io.stageflow.server.admin.NodeOperations;
import io.stageflow.server.config.UserError;
import io.stageflow.server.node.ApplicationLoader;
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

    @CommandLine.Spec
    private CommandLine.Model.@Nullable CommandSpec commandSpec;

    @Override
    public Integer call() throws InterruptedException {
        if (configurationFile == null) {
            throw new CommandLine.ParameterException(
                    Objects.requireNonNull(commandSpec).commandLine(), "Missing --config=FILE or a subcommand");
        }
        try {
            NodeProcess.run(configurationFile, new ApplicationLoader(MailApplication::new));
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
            description = "Tell whether the cluster can do without a node and its disk now. Exits with 1 if it cannot.")
    int checkStop(
            @Mixin AdminOptions admin,
            @Mixin NodeOption node,
            @Option(names = "--keep-disk", description = "For a restart: the partners do not read their copies.")
                    boolean keepsDisk)
            throws IOException, InterruptedException {
        String[] reasons = awaitStopCheck(admin, keepsDisk, node.nodeId);
        boolean isSafe = reasons.length == 0;
        admin.printResult(
                Map.of("safe", isSafe, "reasons", reasons),
                () -> System.out.printf(
                        "Stopping node %d is %s%n",
                        node.nodeId, isSafe ? "safe." : "not safe:\n" + String.join("\n", reasons)));
        return isSafe ? 0 : 1;
    }

    @Command(
            name = "drain",
            description = "Move a node's partitions and bodies to other nodes, and wait until it holds none.")
    void drainNode(
            @Mixin AdminOptions admin,
            @Mixin NodeOption node,
            @Option(names = "--no-wait", description = "Return once the drain has started.") boolean returnsEarly)
            throws IOException, InterruptedException {
        changeNode(admin, node, "drain", "is draining");
        Instant start = Instant.now();
        while (!returnsEarly) {
            int copysetCount =
                    admin.sendRequest("GET", "/nodes/copyset-count", Map.of("id", node.nodeId), Integer.class);
            System.err.printf(
                    "%d s: node %d holds data of %d copysets%n",
                    Duration.between(start, Instant.now()).toSeconds(), node.nodeId, copysetCount);
            if (copysetCount == 0) {
                return;
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    @Command(name = "undrain", description = "End a drain, so that the node takes its share again.")
    void undrainNode(@Mixin AdminOptions admin, @Mixin NodeOption node) throws IOException, InterruptedException {
        changeNode(admin, node, "undrain", "is active");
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
        changeNode(admin, node, "declare-lost", "is declared lost");
    }

    @Command(name = "reload", description = "Make every node read its certificates, token, model and signatures again.")
    int reloadFiles(
            @Mixin AdminOptions admin,
            @Option(names = "--this-node", description = "Only the node that --config or --url names.")
                    boolean isSingleNode)
            throws IOException, InterruptedException {
        NodeOperations.Result<?>[] results = admin.sendRequest(
                "POST", isSingleNode ? "/reload/self" : "/reload", Map.of(), NodeOperations.Result[].class);
        admin.printResult(
                results,
                () -> Stream.of(results)
                        .forEach(result -> System.out.printf(
                                "node %d: %s%n",
                                result.nodeId(),
                                result.error() == null ? "reloaded " + result.value() : result.error())));
        return Stream.of(results).allMatch(result -> result.error() == null) ? 0 : 1;
    }

    /** Returns the obstacles, once they are not only partners that are still reading. */
    private static String[] awaitStopCheck(AdminOptions admin, boolean keepsDisk, int nodeId)
            throws IOException, InterruptedException {
        Instant start = Instant.now();
        while (true) {
            String[] reasons = admin.sendRequest(
                    "GET", "/nodes/check-stop", Map.of("id", nodeId, "keep_disk", keepsDisk), String[].class);
            if (reasons.length == 0
                    || !Stream.of(reasons).allMatch(reason -> reason.endsWith(StopCheck.VERIFYING_DESCRIPTION))) {
                return reasons;
            }
            System.err.printf(
                    "%d s: %s%n", Duration.between(start, Instant.now()).toSeconds(), String.join("; ", reasons));
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private static void changeNode(AdminOptions admin, NodeOption node, String action, String outcome)
            throws IOException, InterruptedException {
        admin.printResult(
                admin.sendRequest("POST", "/nodes/" + action, Map.of("id", node.nodeId), Object.class),
                () -> System.out.printf("Node %d %s.%n", node.nodeId, outcome));
    }
}
