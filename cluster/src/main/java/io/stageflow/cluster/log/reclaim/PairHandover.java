package io.stageflow.cluster.log.reclaim;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.AppendRequest;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.ListRequest;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.LogReplica;
import io.stageflow.cluster.log.store.LogStore;
import io.stageflow.cluster.log.store.Releases;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.core.scheduler.Priority;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Ensures that both current members of a pair that this node has left hold this node's batches. A move does not copy a
 * batch that reached only the leaving member. Owned by the event loop.
 */
record PairHandover(LogContext context, RecordLocation pair) {
    /** Sends the members those of {@code batches} that they lack, and returns those that this node need not keep. */
    CompletableFuture<List<BatchHeader>> handOverBatches(List<BatchHeader> batches, byte[] endKey) {
        ListRequest request = ListRequest.newBuilder()
                .setStartKey(ByteString.copyFrom(toIndexKey(batches.getFirst())))
                .setEndKey(ByteString.copyFrom(endKey))
                .setMaxSizeBytes(LogReplica.MAX_LISTING_SIZE_BYTES)
                .build();
        Set<BatchHeader> droppableBatches = new LinkedHashSet<>(batches);
        return Futures.runSequentially(
                        context.environment(),
                        pair.listNodeIds(context.getMap()),
                        nodeId -> context.call(nodeId, LogMethods.LIST, request)
                                .thenCompose(listing ->
                                        sendUnlistedBatches(nodeId, listing.getBatchesList(), droppableBatches)))
                .thenApply(_ -> List.copyOf(droppableBatches));
    }

    private CompletableFuture<Void> sendUnlistedBatches(
            int nodeId, List<BatchHeader> listing, Set<BatchHeader> droppableBatches) {
        Set<RecordLocation> listed =
                listing.stream().map(RecordLocation::getLast).collect(Collectors.toSet());
        boolean isFullPage = LogReplica.isFullPage(listing);
        boolean isMoving = context.getMap().copysets().get(pair.copysetId()).move() != null;
        List<BatchHeader> missingBatches = new ArrayList<>();
        for (BatchHeader batch : List.copyOf(droppableBatches)) {
            if (listed.contains(RecordLocation.getLast(batch))) {
                continue;
            }
            boolean isBeyondListing =
                    isFullPage && Arrays.compareUnsigned(toIndexKey(batch), toIndexKey(listing.getLast())) > 0;
            if (isMoving || isBeyondListing) {
                droppableBatches.remove(batch);
            } else {
                missingBatches.add(batch);
            }
        }
        return Futures.runSequentially(context.environment(), missingBatches, batch -> sendBatch(nodeId, batch));
    }

    /** Skips a corrupt batch, which is of no use to the member. */
    private CompletableFuture<?> sendBatch(int nodeId, BatchHeader batch) {
        List<RecordLocation> locations = IntStream.range(0, batch.getRecordSizesCount())
                .mapToObj(RecordLocation.getFirst(batch)::addToSequence)
                .toList();
        return context.store().readRecords(locations, Priority.REPAIR).thenCompose(records -> {
            BatchHeader.Builder header = batch.toBuilder();
            List<byte[]> liveRecords = new ArrayList<>(records);
            for (int index = 0; index < records.size(); index++) {
                if (Releases.isDead(batch, index)) {
                    header.setRecordSizes(index, 0);
                    liveRecords.set(index, LogStore.NO_RECORD);
                } else if (!RecordCodec.isIntact(locations.get(index).messageId(), records.get(index))) {
                    return CompletableFuture.allOf();
                }
            }
            return context.rpc()
                    .call(
                            nodeId,
                            LogMethods.APPEND,
                            new Packet<>(
                                    AppendRequest.newBuilder().setBatch(header).build(), liveRecords),
                            LogMethods.TIMEOUT)
                    .thenRun(() -> {});
        });
    }

    private static byte[] toIndexKey(BatchHeader batch) {
        return RecordLocation.getLast(batch).toIndexKey();
    }
}
