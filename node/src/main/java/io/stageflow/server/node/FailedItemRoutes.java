package io.stageflow.server.node;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.partition.FailedItemClient;
import io.stageflow.cluster.partition.FailedItemClient.Item;
import io.stageflow.cluster.partition.FailedItemClient.Page;
import io.stageflow.cluster.partition.FailedItemClient.PendingResult;
import io.stageflow.cluster.partition.FailedItemSelector;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.server.admin.AdminServer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** The routes of the admin API for the items on which a keyed stage or an edge threw an exception. */
public final class FailedItemRoutes {
    /** One item of the request {@code requestId}. */
    public record ListedItem(String id, String requestId, String key, String vertex, String exceptionClass) {}

    /** The response of {@code GET /failed-items}. */
    public record Listing(List<ListedItem> items, long totalCount, List<Integer> unavailablePartitionIds) {}

    /** The response to a retry or a discard. */
    public record Outcome(long selectedCount, long failedCount, List<Integer> unavailablePartitionIds) {}

    /** The value of the parameter {@code id} that selects every item. */
    public static final String ALL_IDS = FailedItemSelector.ALL_IDS;

    private static final int MAX_LISTED_ITEM_COUNT = 1000;
    private static final int MAX_CONCURRENT_PARTITION_COUNT = 64;

    /** An outbox reports its progress only a few times a second, so this many pages share one wait. */
    private static final int MAX_PENDING_PAGE_COUNT = 64;

    private final ClusterNode<?> node;
    private final FailedItemClient client;
    private final AdminServer server;

    FailedItemRoutes(ClusterNode<?> node, AdminServer server) {
        this.node = node;
        this.client = node.getFailedItemClient();
        this.server = server;
    }

    void addRoutes() {
        server.addRoute("GET", "/failed-items", _ -> AdminServer.Response.createJson(200, listItems()));
        addActionRoute("retry", client::startRetry);
        addActionRoute(
                "discard",
                (partitionId, items) -> client.discardItems(partitionId, items)
                        .thenApply(page -> () -> CompletableFuture.completedFuture(page)));
    }

    private Listing listItems() {
        Set<Integer> unavailableIds = new ConcurrentSkipListSet<>();
        List<Map.Entry<Integer, Page>> pages = callPartitions(
                partitionId -> Map.entry(
                        partitionId,
                        client.readPage(partitionId, FailedItemClient.LOWEST_ID, 0)
                                .join()),
                unavailableIds);
        return new Listing(
                pages.stream()
                        .flatMap(page -> page.getValue().items().stream()
                                .map(item -> new ListedItem(
                                        FailedItemSelector.formatId(page.getKey(), item),
                                        item.messageId().toString(),
                                        item.key(),
                                        item.vertexName(),
                                        item.exceptionClass())))
                        .limit(MAX_LISTED_ITEM_COUNT)
                        .toList(),
                pages.stream().mapToLong(page -> page.getValue().totalCount()).sum(),
                List.copyOf(unavailableIds));
    }

    private void addActionRoute(String name, BiFunction<Integer, List<Item>, CompletableFuture<PendingResult>> action) {
        server.addRoute("POST", "/failed-items/" + name, exchange -> {
            FailedItemSelector selector = AdminServer.getParameter(exchange, "id", FailedItemSelector::new);
            Set<Integer> unavailableIds = new ConcurrentSkipListSet<>();
            List<Outcome> outcomes =
                    callPartitions(partitionId -> applyAction(partitionId, selector, action), unavailableIds);
            return AdminServer.Response.createJson(
                    200,
                    new Outcome(
                            outcomes.stream().mapToLong(Outcome::selectedCount).sum(),
                            outcomes.stream().mapToLong(Outcome::failedCount).sum(),
                            List.copyOf(unavailableIds)));
        });
    }

    /** Passes the items of {@code selector} to {@code action}: one page at a time and in order of their ids. */
    private Outcome applyAction(
            int partitionId,
            FailedItemSelector selector,
            BiFunction<Integer, List<Item>, CompletableFuture<PendingResult>> action) {
        long selectedCount = 0;
        long failedCount = 0;
        List<PendingResult> pendingResults = new ArrayList<>();
        MessageId startId = selector.getStartId();
        long startNumber = 0;
        while (true) {
            List<Item> items = client.readPage(partitionId, startId, startNumber).join().items().stream()
                    .filter(item -> selector.includesRequest(item.messageId()))
                    .toList();
            if (items.isEmpty()) {
                return new Outcome(selectedCount, failedCount + countFailedItems(pendingResults), List.of());
            }
            List<Item> selectedItems = items.stream()
                    .filter(item -> selector.includesItem(partitionId, item))
                    .toList();
            if (!selectedItems.isEmpty()) {
                selectedCount += selectedItems.size();
                pendingResults.add(action.apply(partitionId, selectedItems).join());
            }
            if (pendingResults.size() == MAX_PENDING_PAGE_COUNT) {
                failedCount += countFailedItems(pendingResults);
                pendingResults.clear();
            }
            startId = items.getLast().messageId();
            startNumber = items.getLast().number() + 1;
        }
    }

    private static long countFailedItems(List<PendingResult> results) {
        return results.stream()
                .mapToLong(result -> result.awaitFailedItems().join().items().size())
                .sum();
    }

    /**
     * Returns the results of {@code call} for the partitions that answer, and adds the others to
     * {@code unavailableIds}.
     */
    private <T> List<T> callPartitions(IntFunction<T> call, Set<Integer> unavailableIds) {
        return IntStream.range(0, node.getMembership().getMap().getPartitionCount())
                .boxed()
                .gather(Gatherers.<Integer, Optional<T>>mapConcurrent(MAX_CONCURRENT_PARTITION_COUNT, partitionId -> {
                    try {
                        return Optional.of(call.apply(partitionId));
                    } catch (CompletionException failure) {
                        if (!(failure.getCause() instanceof UnavailableException)) {
                            throw failure;
                        }
                        unavailableIds.add(partitionId);
                        return Optional.empty();
                    }
                }))
                .flatMap(Optional::stream)
                .toList();
    }
}
