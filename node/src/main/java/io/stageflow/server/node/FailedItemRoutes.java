package io.stageflow.server.node;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.partition.FailedItemClient;
import io.stageflow.cluster.partition.FailedItemClient.Item;
import io.stageflow.cluster.partition.FailedItemClient.Page;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.server.admin.AdminServer;
import java.util.List;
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
    /** The delivery of the message {@code id} to one key. */
    public record ListedItem(String id, String key, String vertex, String exceptionClass) {}

    /** The response of {@code GET /failed-items}. */
    public record Listing(List<ListedItem> items, long totalCount, List<Integer> unavailablePartitionIds) {}

    /** The response to a retry or a discard. */
    public record Outcome(long selectedCount, long failedCount, List<Integer> unavailablePartitionIds) {}

    /** The value of the parameter {@code id} that selects every item. */
    public static final String ALL_IDS = "all";

    private static final int MAX_LISTED_ITEM_COUNT = 1000;
    private static final int MAX_CONCURRENT_PARTITION_COUNT = 64;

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
        addActionRoute("retry", client::retryItems);
        addActionRoute("discard", client::discardItems);
    }

    private Listing listItems() {
        Set<Integer> unavailableIds = new ConcurrentSkipListSet<>();
        List<Page> pages = callPartitions(
                partitionId -> client.readPage(partitionId, FailedItemClient.LOWEST_ID, 0)
                        .join(),
                unavailableIds);
        return new Listing(
                pages.stream()
                        .flatMap(page -> page.items().stream())
                        .limit(MAX_LISTED_ITEM_COUNT)
                        .map(item -> new ListedItem(
                                item.messageId().toString(), item.key(), item.vertexName(), item.exceptionClass()))
                        .toList(),
                pages.stream().mapToLong(Page::totalCount).sum(),
                List.copyOf(unavailableIds));
    }

    private void addActionRoute(String name, BiFunction<Integer, List<Item>, CompletableFuture<Page>> action) {
        server.addRoute("POST", "/failed-items/" + name, exchange -> {
            Optional<MessageId> messageId = AdminServer.getParameter(
                    exchange,
                    "id",
                    text -> text.equals(ALL_IDS) ? Optional.empty() : Optional.of(MessageId.parseText(text)));
            Set<Integer> unavailableIds = new ConcurrentSkipListSet<>();
            List<Outcome> outcomes =
                    callPartitions(partitionId -> applyAction(partitionId, messageId, action), unavailableIds);
            return AdminServer.Response.createJson(
                    200,
                    new Outcome(
                            outcomes.stream().mapToLong(Outcome::selectedCount).sum(),
                            outcomes.stream().mapToLong(Outcome::failedCount).sum(),
                            List.copyOf(unavailableIds)));
        });
    }

    /**
     * Passes the items of {@code messageId}, or all, to {@code action}: one page at a time and in order of their ids.
     */
    private Outcome applyAction(
            int partitionId,
            Optional<MessageId> messageId,
            BiFunction<Integer, List<Item>, CompletableFuture<Page>> action) {
        long selectedCount = 0;
        long failedCount = 0;
        MessageId startId = messageId.orElse(FailedItemClient.LOWEST_ID);
        long startNumber = 0;
        while (true) {
            List<Item> items = client.readPage(partitionId, startId, startNumber).join().items().stream()
                    .filter(item -> messageId.isEmpty() || messageId.get().equals(item.messageId()))
                    .toList();
            if (items.isEmpty()) {
                return new Outcome(selectedCount, failedCount, List.of());
            }
            selectedCount += items.size();
            failedCount += action.apply(partitionId, items).join().items().size();
            startId = items.getLast().messageId();
            startNumber = items.getLast().number() + 1;
        }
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
