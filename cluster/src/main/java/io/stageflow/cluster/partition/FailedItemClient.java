package io.stageflow.cluster.partition;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.FailedItems;
import io.stageflow.cluster.keyed.proto.ItemId;
import io.stageflow.cluster.keyed.proto.ItemIds;
import io.stageflow.cluster.keyed.proto.KeyedQuery;
import io.stageflow.cluster.keyed.proto.PartitionOperation;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Lists, retries and discards the items for which a keyed stage or an edge threw an exception. Thread-safe. */
public final class FailedItemClient {
    /** An item of the request {@code messageId} at one key and vertex. {@code number} is unique in its partition. */
    public record Item(MessageId messageId, long number, String key, String vertexName, String exceptionClass) {}

    /** Some items of a partition that has {@code totalCount} failed ones. */
    public record Page(List<Item> items, long totalCount) {}

    /** The result of a replicated operation, whose items may still be in the outbox. */
    public interface PendingResult {
        CompletableFuture<Page> awaitFailedItems();
    }

    public static final MessageId LOWEST_ID = new MessageId(new StreamId(0, 0), 0);

    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration OUTBOX_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final NodeEnvironment environment;
    private final EventLoop eventLoop;
    private final Membership membership;
    private final RaftGroups groups;

    public FailedItemClient(NodeEnvironment environment, Membership membership, RaftGroups groups) {
        this.environment = environment;
        this.membership = membership;
        this.eventLoop = environment.getEventLoop();
        this.groups = groups;
        environment
                .getMetrics()
                .registerGauge(
                        "keyed_failed_items",
                        "Items that await a retry in the partitions that this node leads",
                        () -> (double) groups.listLocalGroups().stream()
                                .filter(groupId -> groupId != ClusterMap.MAP_GROUP_ID && groups.isLocalLeader(groupId))
                                .flatMap(partitionId -> Stream.ofNullable(groups.getLocalState(partitionId)))
                                .mapToLong(FailedItemTable::countItems)
                                .sum());
    }

    /** Returns the first items from {@code startId} and {@code startNumber} on. The last page is empty. */
    public CompletableFuture<Page> readPage(int partitionId, MessageId startId, long startNumber) {
        byte[] query = KeyedQuery.newBuilder()
                .setFailedItemsFrom(encodeId(startId, startNumber))
                .build()
                .toByteArray();
        return sendRequest(() -> groups.runQuery(partitionId, query, TIMEOUT)).thenApply(FailedItemClient::decodePage);
    }

    /**
     * Applies the items of one page again, unless that has happened already. Returns those that fail again, in their
     * keyed stage or in their edges.
     */
    public CompletableFuture<Page> retryItems(int partitionId, List<Item> items) {
        return startRetry(partitionId, items).thenCompose(PendingResult::awaitFailedItems);
    }

    /** Like {@link #retryItems}, but completes once the retry is replicated, so that the next page may follow. */
    public CompletableFuture<PendingResult> startRetry(int partitionId, List<Item> items) {
        ItemIds ids = encodeIds(items);
        return replicateOperation(partitionId, PartitionOperation.newBuilder().setRetriedItems(ids))
                .thenApply(_ ->
                        () -> awaitRetriedItems(partitionId, ids, eventLoop.getNanoTime() + OUTBOX_TIMEOUT.toNanos()));
    }

    /** Deletes the items of one page and releases their bodies. Returns no items. */
    public CompletableFuture<Page> discardItems(int partitionId, List<Item> items) {
        return replicateOperation(partitionId, PartitionOperation.newBuilder().setDiscardedItems(encodeIds(items)));
    }

    /** An output passes its edges after the retry's operation, from the outbox. */
    private CompletableFuture<Page> awaitRetriedItems(int partitionId, ItemIds ids, long deadlineNanos) {
        byte[] query = KeyedQuery.newBuilder().setRetriedItems(ids).build().toByteArray();
        return sendRequest(() -> groups.runQuery(partitionId, query, TIMEOUT)).thenCompose(result -> {
            if (!result.getHasQueuedItem()) {
                return CompletableFuture.completedFuture(decodePage(result));
            }
            if (eventLoop.getNanoTime() - deadlineNanos > 0) {
                throw new UnavailableException("retried items are still in the outbox of partitionId=" + partitionId);
            }
            return Futures.awaitDelay(environment, POLL_INTERVAL)
                    .thenCompose(_ -> awaitRetriedItems(partitionId, ids, deadlineNanos));
        });
    }

    private CompletableFuture<Page> replicateOperation(int partitionId, PartitionOperation.Builder operation) {
        operation.setFormatVersion(membership.getMap().formatVersion());
        return sendRequest(() -> groups.replicateWithDeadline(
                        partitionId, operation.build().toByteArray(), TIMEOUT))
                .thenApply(FailedItemClient::decodePage);
    }

    private CompletableFuture<FailedItems> sendRequest(Supplier<CompletableFuture<byte[]>> request) {
        return CompletableFuture.supplyAsync(request, eventLoop)
                .thenCompose(Function.identity())
                .thenApply(bytes -> Codec.decodeTrusted(FailedItems::parseFrom, bytes));
    }

    private static Page decodePage(FailedItems page) {
        return new Page(
                page.getItemsList().stream()
                        .map(item -> new Item(
                                PartitionLayout.decodeMessageId(item.getId()),
                                item.getId().getNumber(),
                                item.getPending().getItem().getKey(),
                                item.getPending().getItem().getPosition().getVertexName(),
                                item.getExceptionClass()))
                        .toList(),
                page.getTotalCount());
    }

    private static ItemIds encodeIds(List<Item> items) {
        return ItemIds.newBuilder()
                .addAllIds(items.stream()
                        .map(item -> encodeId(item.messageId(), item.number()))
                        .toList())
                .build();
    }

    private static ItemId encodeId(MessageId messageId, long number) {
        return ItemId.newBuilder()
                .setStream(PartitionLayout.encodeStreamId(messageId.streamId()))
                .setSequence(messageId.sequence())
                .setNumber(number)
                .build();
    }
}
