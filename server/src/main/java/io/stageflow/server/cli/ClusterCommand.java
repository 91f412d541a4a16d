package io.stageflow.server.cli;

import io.stageflow.cluster.membership.NodeInfo;
import io.stageflow.server.admin.AdminClient;
import io.stageflow.server.admin.NodeOperations;
import io.stageflow.server.local.ClusterFile;
import io.stageflow.server.local.LocalCluster;
import io.stageflow.server.node.ApplicationLoader;
import io.stageflow.server.node.ClusterSize;
import io.stageflow.server.node.ClusterStatus;
import io.stageflow.server.node.LostIdRange;
import io.stageflow.server.node.LostItemsPage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "cluster",
        subcommands = RestartCommand.class,
        description = "Create, inspect or restart any cluster, or manage a local one on loopback.")
final class ClusterCommand {
    /** The option that every subcommand has. */
    static final class DirectoryOption {
        @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The cluster's directory.")
        Path directory = Path.of("");
    }

    @Command(
            name = "create",
            description = "Create a cluster once all its founding nodes run. Changes nothing if it exists.")
    void createCluster(
            @Mixin AdminOptions admin,
            @Option(
                            names = "--timeout-seconds",
                            paramLabel = "S",
                            defaultValue = "600",
                            description = "How long to wait for the nodes (default 600).")
                    int timeoutSeconds)
            throws IOException, InterruptedException {
        try (AdminClient client = admin.createClient()) {
            ClusterSize size = client.repeatRequest(
                    ClusterSize.CREATION_PATH,
                    ClusterSize.class,
                    Duration.ofSeconds(timeoutSeconds),
                    reason -> System.err.println("Waiting: " + reason));
            admin.printResult(
                    size,
                    () -> System.out.printf(
                            "The cluster exists, with %d nodes and %d partitions.%n",
                            size.nodeCount(), size.partitionCount()));
        }
    }

    @Command(name = "start", description = "Start or reopen a cluster, and return when mail can be delivered.")
    void startCluster(
            @Mixin DirectoryOption option,
            @Option(names = "--nodes", paramLabel = "N", description = "Number of nodes (default 5).") @Nullable
                    Integer nodeCount,
            @Option(
                            names = "--zones",
                            paramLabel = "Z",
                            description =
                                    "Put node K in the failure domain zone-(K mod Z) (default: one domain per node).")
                    @Nullable
                    Integer zoneCount,
            @Option(
                            names = "--base-port",
                            paramLabel = "P",
                            description = "First of 5 ports per node (default 2525; 0 selects free ports).")
                    @Nullable
                    Integer basePort,
            @Option(
                            names = "--cores-per-node",
                            paramLabel = "C",
                            description = "Cores for which a node sizes its thread pools (default: an equal share).")
                    @Nullable
                    Integer coresPerNode,
            @Option(names = "--heap-mib", paramLabel = "M", description = "Maximum heap of a node (default 512).")
                    @Nullable
                    Integer heapMib,
            @Option(
                            names = "--set",
                            paramLabel = "KEY=VALUE",
                            description =
                                    "A setting of every node. It is kept for later starts; an empty value removes it.")
                    @Nullable
                    Map<String, String> settings,
            @Option(
                            names = "--application",
                            paramLabel = "JAR",
                            description = "Run the application in JAR instead of the mail server.")
                    @Nullable
                    Path applicationJar)
            throws IOException, InterruptedException {
        Map<String, String> allSettings = new TreeMap<>(Objects.requireNonNullElse(settings, Map.of()));
        if (applicationJar != null) {
            allSettings.put(
                    ApplicationLoader.JAR_KEY, applicationJar.toRealPath().toString());
        }
        LocalCluster localCluster = new LocalCluster(option.directory);
        ClusterFile cluster = localCluster.start(
                new LocalCluster.StartOptions(nodeCount, zoneCount, basePort, coresPerNode, heapMib, allSettings));
        ClusterFile.Node first = cluster.nodes().getFirst();
        if (!localCluster.isMailCluster()) {
            System.out.printf(
                    "The cluster is ready. Node 0: application %s, dashboard %s/%n",
                    first.smtp(), localCluster.getAdminUrl(first));
            return;
        }
        System.out.printf(
                "The cluster is ready. Node 0: SMTP %s, IMAP %s, %s/%nAll addresses and the IMAP password are in %s%n",
                first.smtp(), first.imap(), localCluster.getAdminUrl(first), option.directory.resolve("cluster.json"));
    }

    @Command(name = "restart-node", description = "Start a node again with whatever its data directory holds.")
    void restartNode(
            @Mixin DirectoryOption option,
            @Option(names = "--id", required = true, paramLabel = "K", description = "The node's id.") int nodeId)
            throws IOException, InterruptedException {
        new LocalCluster(option.directory).restartNode(nodeId);
        System.out.printf("Node %d is running.%n", nodeId);
    }

    @Command(
            name = "list-lost",
            description =
                    "Read every stored message, and list those without a copy and the ids that no node can account for."
                            + " Exits with 1 if there are any.")
    int listLostMessages(@Mixin AdminOptions admin) throws IOException, InterruptedException {
        record Losses(List<LostItemsPage.Item> items, List<LostIdRange> unknownRanges) {}
        List<LostIdRange> ranges = new ArrayList<>();
        List<LostItemsPage.Item> items = new ArrayList<>();
        try (AdminClient client = admin.createClient()) {
            ranges.addAll(List.of(client.sendRequest("GET", "/lost-ranges", Map.of(), LostIdRange[].class)));
            LostItemsPage.Cursor cursor = new LostItemsPage.Cursor(0, 1);
            while (cursor != null) {
                LostItemsPage page = client.sendRequest(
                        "GET",
                        "/lost-items",
                        Map.of("partition", cursor.partitionId(), "sequence", cursor.sequence()),
                        LostItemsPage.class);
                items.addAll(page.items());
                ranges.addAll(page.unknownRanges());
                if (page.next() == null || page.next().partitionId() != cursor.partitionId()) {
                    System.err.printf("Checked partition %d.%n", cursor.partitionId());
                }
                cursor = page.next();
            }
        }
        admin.printResult(new Losses(items, ranges), () -> {
            items.forEach(item -> System.out.println(item.messageId() + "  " + item.key()));
            System.out.printf("%d messages have no copy left.%n", items.size());
            if (!ranges.isEmpty()) {
                System.out.println(
                        "That list may be incomplete. If a sender holds one of these queue ids, the message has no copy,"
                                + " and no surviving node knows all its recipients:");
                ranges.forEach(range -> System.out.println(range.formatLine()));
            }
        });
        return items.isEmpty() && ranges.isEmpty() ? 0 : 1;
    }

    @Command(name = "acknowledge-loss", description = "End the notice and the alert for the data that is lost so far.")
    int acknowledgeLoss(@Mixin AdminOptions admin) throws IOException, InterruptedException {
        NodeOperations.Result<?>[] results =
                admin.sendRequest("POST", "/acknowledge-loss", Map.of(), NodeOperations.Result[].class);
        List<Integer> silentNodeIds = Stream.of(results)
                .filter(result -> result.error() != null)
                .map(result -> result.nodeId())
                .toList();
        admin.printResult(
                Map.of("silent_node_ids", silentNodeIds),
                () -> System.out.println(
                        silentNodeIds.isEmpty()
                                ? "The loss is acknowledged."
                                : "Repeat the command when the nodes %s answer.".formatted(silentNodeIds)));
        return silentNodeIds.isEmpty() ? 0 : 1;
    }

    @Command(
            name = "declare-restore",
            description =
                    "Declare that the data directories were rolled back. Every folder gets a greater UIDVALIDITY.")
    void declareRestore(@Mixin AdminOptions admin) throws IOException, InterruptedException {
        int partitionCount = admin.sendRequest("POST", "/declare-restore", Map.of(), Integer.class);
        admin.printResult(
                Map.of("partition_count", partitionCount),
                () -> System.out.printf("Declared the restore in %d partitions.%n", partitionCount));
    }

    @Command(name = "stop", description = "Stop all nodes. Their data stays.")
    void stopCluster(@Mixin DirectoryOption option) throws IOException, InterruptedException {
        System.out.printf("Stopped %d nodes.%n", new LocalCluster(option.directory).stop());
    }

    @Command(
            name = "status",
            description = "Show each node's state and whom it awaits. Exits with 1 unless all are ready.")
    int showStatus(@Mixin AdminOptions admin, @ArgGroup @Nullable NodeSelection selection)
            throws IOException, InterruptedException {
        ClusterStatus cluster = admin.sendRequest("GET", "/cluster", Map.of(), ClusterStatus.class);
        ClusterStatus selected = new ClusterStatus(
                cluster.mapEpoch(),
                cluster.partitionCount(),
                cluster.unavailablePartitionCount(),
                cluster.stages(),
                selection == null ? cluster.nodes() : selection.selectNodes(cluster));
        List<String> directoryProblems =
                findMaxMetric(cluster, "directory_stale") + findMaxMetric(cluster, "directory_waiting_users") > 0
                        ? UserFileReport.summarizeProblems(admin)
                        : List.of();
        admin.printResult(selected, () -> {
            System.out.println(
                    "node  address                  accepted  undelivered  unindexed  build           state");
            for (ClusterStatus.Node node : selected.nodes()) {
                System.out.printf(
                        "%4d  %-22s %10s %12s %10s  %-14s  %s%s%s%n",
                        node.nodeId(),
                        node.address(),
                        formatMetric(node, "source_accepted_requests"),
                        formatMetric(node, "source_undelivered_requests"),
                        formatMetric(node, "deferred_backlog_items"),
                        formatBuild(node),
                        node.problems().isEmpty() ? "ready" : String.join("; ", node.problems()),
                        formatRepairProgress(node),
                        node.state() == NodeInfo.State.ACTIVE
                                ? ""
                                : node.holdsData() ? "; being replaced" : "; can be removed");
            }
            printOutages(cluster);
            printTransitions(cluster);
            if (cluster.unavailablePartitionCount() > 0) {
                System.out.printf(
                        "%d of %d partitions are unavailable.%n",
                        cluster.unavailablePartitionCount(), cluster.partitionCount());
            }
            if (findMaxMetric(cluster, ClusterStatus.LOSS_METRIC) > 0) {
                System.out.println(
                        "Accepted data is lost. `cluster list-lost` lists it, and `cluster acknowledge-loss` ends this notice.");
            }
            directoryProblems.forEach(System.out::println);
        });
        return selected.nodes().stream().allMatch(ClusterStatus.Node::ready) ? 0 : 1;
    }

    /** Names the zones and machines that have several nodes, none of which runs. */
    private static void printOutages(ClusterStatus cluster) {
        printOutages(cluster, "zone", ClusterStatus.Node::failureDomain);
        printOutages(cluster, "machine", ClusterStatus.Node::parseMachine);
    }

    private static void printOutages(ClusterStatus cluster, String kind, Function<ClusterStatus.Node, String> getName) {
        cluster.nodes().stream()
                .collect(Collectors.groupingBy(getName, TreeMap::new, Collectors.toList()))
                .forEach((name, nodes) -> {
                    if (nodes.size() > 1 && nodes.stream().noneMatch(ClusterStatus.Node::running)) {
                        System.out.printf("All %d nodes of the %s %s are down.%n", nodes.size(), kind, name);
                    }
                });
    }

    private static void printTransitions(ClusterStatus cluster) {
        long pendingCount = findMaxMetric(cluster, "membership_pending_partitions");
        if (pendingCount > 0) {
            System.out.printf(
                    "Growing to %d partitions; %d are still copying.%n", cluster.partitionCount(), pendingCount);
        }
        long formatVersion = findMaxMetric(cluster, "membership_format_version");
        if (formatVersion < findMaxMetric(cluster, "node_format_version")) {
            System.out.printf(
                    "The cluster keeps format version %d until every node runs the new build.%n", formatVersion);
        }
    }

    private static long findMaxMetric(ClusterStatus cluster, String name) {
        return Math.round(cluster.nodes().stream()
                .mapToDouble(node -> node.sumMetric(name))
                .max()
                .orElse(0));
    }

    private static String formatMetric(ClusterStatus.Node node, String name) {
        return node.metrics().isEmpty() ? "-" : Long.toString(Math.round(node.sumMetric(name)));
    }

    private static String formatBuild(ClusterStatus.Node node) {
        return node.metrics().keySet().stream()
                .filter(name -> name.startsWith("node_build{"))
                .map(name -> name.replaceAll(".*=|}", ""))
                .findAny()
                .orElse("-");
    }

    private static String formatRepairProgress(ClusterStatus.Node node) {
        double remainingBytes = node.sumMetric("log_repair_remaining_bytes");
        double bytesPerSecond = node.sumMetric("log_repair_bytes_per_second");
        return remainingBytes == 0 || bytesPerSecond == 0
                ? ""
                : "; %.0f MB copied, %.0f MB left, about %s at %.1f MB/s"
                        .formatted(
                                node.sumMetric("log_repaired_bytes") / 1e6,
                                remainingBytes / 1e6,
                                Duration.ofSeconds(1 + (long) (remainingBytes / bytesPerSecond))
                                        .toString()
                                        .substring("PT".length())
                                        .toLowerCase(Locale.ROOT),
                                bytesPerSecond / 1e6);
    }
}
