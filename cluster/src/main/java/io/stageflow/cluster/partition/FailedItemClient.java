package io.stageflow.cluster.partition;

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

    public static final MessageId LOWEST_ID = new MessageId(new StreamId(0, 0), 0);

    private static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final EventLoop eventLoop;
    private final Membership membership;
    private final RaftGroups groups;

    public FailedItemClient(NodeEnvironment environment, Membership membership, RaftGroups groups) {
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
        return sendRequest(() -> groups.runQuery(partitionId, query, TIMEOUT));
    }

    /** Applies the items of one page again, unless that has happened already. Returns those that fail again. */
    public CompletableFuture<Page> retryItems(int partitionId, List<Item> items) {
        return replicateOperation(partitionId, PartitionOperation.newBuilder().setRetriedItems(encodeIds(items)));
    }

    /** Deletes the items of one page and releases their bodies. Returns no items. */
    public CompletableFuture<Page> discardItems(int partitionId, List<Item> items) {
        return replicateOperation(partitionId, PartitionOperation.newBuilder().setDiscardedItems(encodeIds(items)));
    }

    private CompletableFuture<Page> replicateOperation(int partitionId, PartitionOperation.Builder operation) {
        operation.setFormatVersion(membership.getMap().formatVersion());
        return sendRequest(() ->
                groups.replicateWithDeadline(partitionId, operation.build().toByteArray(), TIMEOUT));
    }

    private CompletableFuture<Page> sendRequest(Supplier<CompletableFuture<byte[]>> request) {
        return CompletableFuture.supplyAsync(request, eventLoop)
                .thenCompose(Function.identity())
                .thenApply(FailedItemClient::decodePage);
    }

    private static Page decodePage(byte[] bytes) {
        FailedItems page = Codec.decodeTrusted(FailedItems::parseFrom, bytes);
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
