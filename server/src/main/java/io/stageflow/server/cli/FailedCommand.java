package io.stageflow.server.cli;

import io.stageflow.mail.application.FallbackRoutes;
import io.stageflow.server.config.Json;
import io.stageflow.server.node.FailedItemRoutes;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "failed",
        description = "Manage the items for which a keyed stage or an edge threw an exception, and unscanned mail.")
final class FailedCommand {
    private static final String ID_DESCRIPTION =
            "An id from `failed list`, the id of a request, or `" + FailedItemRoutes.ALL_IDS + "`.";

    @Command(name = "list", description = "Count the failed items, and list the first ones of each partition.")
    int listItems(@Mixin AdminOptions admin) throws IOException, InterruptedException {
        var listing = admin.sendRequest("GET", "/failed-items", Map.of(), FailedItemRoutes.Listing.class);
        admin.printResult(listing, () -> {
            listing.items()
                    .forEach(item -> System.out.printf(
                            "%s  %s  %s  %s%n",
                            item.id(),
                            Json.MAPPER.writeValueAsString(item.key()),
                            item.vertex(),
                            item.exceptionClass()));
            System.out.printf("%d of %d failed items listed.%n", listing.items().size(), listing.totalCount());
            printUnavailable(listing.unavailablePartitionIds());
        });
        return listing.unavailablePartitionIds().isEmpty() ? 0 : 1;
    }

    @Command(name = "retry", description = "Apply failed items again. Those that throw again are kept.")
    int retryItems(@Mixin AdminOptions admin, @Parameters(paramLabel = "ID", description = ID_DESCRIPTION) String id)
            throws IOException, InterruptedException {
        return runAction(admin, "retry", id, "%d items retried; %d failed again.%n");
    }

    @Command(name = "discard", description = "Delete failed items and release their bodies. This is final.")
    int discardItems(@Mixin AdminOptions admin, @Parameters(paramLabel = "ID", description = ID_DESCRIPTION) String id)
            throws IOException, InterruptedException {
        return runAction(admin, "discard", id, "%d items discarded.%n");
    }

    @Command(name = "list-unscanned", description = "List the messages in Junk whose scoring failed.")
    int listFallbacks(@Mixin AdminOptions admin) throws IOException, InterruptedException {
        var listing = admin.sendRequest("GET", "/fallbacks", Map.of(), FallbackRoutes.Listing.class);
        admin.printResult(listing, () -> {
            listing.messages()
                    .forEach(message -> System.out.printf(
                            "%s  failed rescans: %d  next: %s%n",
                            message.queueId(),
                            message.attemptCount(),
                            Objects.requireNonNullElse(message.nextAttempt(), "after `failed rescan`")));
            System.out.printf(
                    "%d of %d unscanned messages listed.%n", listing.messages().size(), listing.totalCount());
            printUnavailable(listing.unavailablePartitionIds());
        });
        return listing.unavailablePartitionIds().isEmpty() ? 0 : 1;
    }

    @Command(name = "rescan", description = "Scan such messages again within a minute.")
    int rescanFallbacks(
            @Mixin AdminOptions admin, @Parameters(paramLabel = "ID", description = "A queue id, or `all`.") String id)
            throws IOException, InterruptedException {
        var listing = admin.sendRequest("POST", "/fallbacks/rescan", Map.of("id", id), FallbackRoutes.Listing.class);
        admin.printResult(listing, () -> {
            System.out.printf("%d messages will be scanned again.%n", listing.totalCount());
            printUnavailable(listing.unavailablePartitionIds());
        });
        boolean isFound = listing.totalCount() > 0 || id.equals(FailedItemRoutes.ALL_IDS);
        return isFound && listing.unavailablePartitionIds().isEmpty() ? 0 : 1;
    }

    private static int runAction(AdminOptions admin, String action, String id, String format)
            throws IOException, InterruptedException {
        var outcome =
                admin.sendRequest("POST", "/failed-items/" + action, Map.of("id", id), FailedItemRoutes.Outcome.class);
        admin.printResult(outcome, () -> {
            System.out.printf(format, outcome.selectedCount(), outcome.failedCount());
            printUnavailable(outcome.unavailablePartitionIds());
        });
        boolean isFound = outcome.selectedCount() > 0 || id.equals(FailedItemRoutes.ALL_IDS);
        return isFound
                        && outcome.failedCount() == 0
                        && outcome.unavailablePartitionIds().isEmpty()
                ? 0
                : 1;
    }

    private static void printUnavailable(List<Integer> partitionIds) {
        if (!partitionIds.isEmpty()) {
            System.out.printf("Partitions %s did not answer, and are not counted.%n", partitionIds);
        }
    }
}
