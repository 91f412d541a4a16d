package io.stageflow.server.cli;

import io.stageflow.cluster.archive.Archive;
import io.stageflow.server.admin.AdminClient;
import io.stageflow.server.archive.ArchiveRoutes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "archive", description = "Inspect the archive of old mail in the object store.")
final class ArchiveCommand {
    private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);

    /** The totals of {@code archive verify}. */
    record Report(
            long blockCount,
            long packCount,
            long recordCount,
            long archiveOnlyCount,
            long releasedCount,
            List<String> problems) {}

    @Command(
            name = "status",
            description = "Show the progress and the problems of each node. Exits with 1 on a problem.")
    int printStatus(@Mixin AdminOptions admin) throws IOException, InterruptedException {
        List<ArchiveRoutes.NodeState> nodes =
                List.of(admin.sendRequest("GET", "/archive", Map.of(), ArchiveRoutes.NodeState[].class));
        admin.printResult(nodes, () -> nodes.forEach(ArchiveCommand::printNode));
        return nodes.stream()
                        .map(ArchiveRoutes.NodeState::status)
                        .allMatch(status -> status != null && status.problems().isEmpty())
                ? 0
                : 1;
    }

    @Command(
            name = "resume",
            description =
                    "Archive and erase again after all nodes were down. Never run it on a clone, which would erase its original's mail.")
    void resumeWrites(@Mixin AdminOptions admin) throws IOException, InterruptedException {
        try (AdminClient client = admin.createClient()) {
            admin.printResult(
                    repeatRequest(client, "POST", "/archive/resume", Map.of(), Boolean.class),
                    () -> System.out.println("Archiving and its erasure continue."));
        }
    }

    @Command(
            name = "take-over",
            description =
                    "Make this cluster the owner of its store, after a restore or a change of archive.url. Any other copy of the cluster loses the store, and this one erases what it expunges.")
    void takeOverStore(
            @Mixin AdminOptions admin,
            @Option(
                            names = "--allow-empty",
                            description =
                                    "Accept a store without this cluster's objects, although the nodes have deleted archived mail.")
                    boolean allowsEmptyStore)
            throws IOException, InterruptedException {
        try (AdminClient client = admin.createClient()) {
            admin.printResult(
                    repeatRequest(
                            client,
                            "POST",
                            "/archive/take-over",
                            Map.of("allow_empty", allowsEmptyStore),
                            Boolean.class),
                    () -> System.out.println("This cluster owns the store. Run `archive verify --repair` next."));
        }
    }

    private static void printNode(ArchiveRoutes.NodeState node) {
        Archive.Status status = node.status();
        if (status == null) {
            System.out.printf("node %d  %s%n", node.nodeId(), node.error());
            return;
        }
        System.out.printf(
                "node %d  %d records archived since its start, %.0f s behind; last erasure pass began %.0f s ago%n",
                node.nodeId(), status.recordCount(), status.delaySeconds(), status.erasureAgeSeconds());
        if (!status.pauseReason().isEmpty()) {
            System.out.println("  paused: " + status.pauseReason());
        }
        status.problems().forEach(problem -> System.out.println("  problem: " + problem));
    }

    @Command(
            name = "verify",
            description =
                    "Read the whole archive, and compare it with the catalog and the nodes' copies. Exits with 1 on a problem.")
    int verifyArchive(
            @Mixin AdminOptions admin,
            @Option(
                            names = "--repair",
                            description = "Upload what is missing or damaged again, from the nodes' copies.")
                    boolean isRepair,
            @Option(
                            names = "--accept-loss",
                            description =
                                    "Repair, and give up for good the mail that neither the archive nor a node has.")
                    boolean acceptsLoss)
            throws IOException, InterruptedException {
        List<Archive.Verification> results;
        try (AdminClient client = admin.createClient()) {
            results = verifyBlocks(
                    client,
                    acceptsLoss
                            ? Archive.Repair.ACCEPT_LOSS
                            : isRepair ? Archive.Repair.FROM_COPIES : Archive.Repair.NONE);
        }
        Report report = new Report(
                results.size(),
                results.stream().mapToLong(Archive.Verification::packCount).sum(),
                results.stream().mapToLong(Archive.Verification::recordCount).sum(),
                results.stream()
                        .mapToLong(Archive.Verification::archiveOnlyCount)
                        .sum(),
                results.stream().mapToLong(Archive.Verification::releasedCount).sum(),
                results.stream().flatMap(result -> result.problems().stream()).toList());
        admin.printResult(report, () -> {
            report.problems().forEach(System.out::println);
            System.out.printf(
                    "%d intact records in %d packs of %d blocks; %d have no copy on a node, and %d await erasure. %d problems.%n",
                    report.recordCount(),
                    report.packCount(),
                    report.blockCount(),
                    report.archiveOnlyCount(),
                    report.releasedCount(),
                    report.problems().size());
        });
        return report.problems().isEmpty() ? 0 : 1;
    }

    private static List<Archive.Verification> verifyBlocks(AdminClient client, Archive.Repair repair)
            throws InterruptedException {
        List<Archive.Verification> results = new ArrayList<>();
        for (int nodeId : repeatRequest(client, "POST", "/archive/verify-store", Map.of(), int[].class)) {
            for (String block :
                    repeatRequest(client, "GET", "/archive/blocks", Map.of("node_id", nodeId), String[].class)) {
                results.add(repeatRequest(
                        client,
                        "POST",
                        "/archive/verify-block",
                        Map.of("block", block, "repair", repair),
                        Archive.Verification.class));
            }
        }
        return results;
    }

    private static <T> T repeatRequest(
            AdminClient client, String method, String path, Map<String, ?> parameters, Class<T> type)
            throws InterruptedException {
        return AdminClient.repeatCall(
                () -> client.sendRequest(method, path, parameters, type), RETRY_TIMEOUT, System.err::println);
    }
}
