package io.stageflow.cluster.log.reclaim;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.ReadResult;
import io.stageflow.cluster.log.ReadResult.Absence;
import io.stageflow.cluster.log.ReadResult.Intact;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.AppendRequest;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.ListRequest;
import io.stageflow.cluster.log.proto.ReadRequest;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.LogReplica;
import io.stageflow.cluster.log.store.Releases;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.scheduler.Priority;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ensures that both current members of a pair that this node has left hold this node's batches. A move does not copy a
 * batch that reached only the leaving member. Owned by the event loop.
 */
record PairHandover(LogContext context, RecordLocation pair) {
    private static final Logger LOGGER = LoggerFactory.getLogger(PairHandover.class);
    private static final int VERIFY_STEP_BATCH_COUNT = 16;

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
                                        sendMissingBatches(nodeId, listing.getBatchesList(), droppableBatches)))
                .thenApply(_ -> List.copyOf(droppableBatches));
    }

    private CompletableFuture<Void> sendMissingBatches(
            int nodeId, List<BatchHeader> listing, Set<BatchHeader> droppableBatches) {
        Map<RecordLocation, BatchHeader> listed =
                listing.stream().collect(Collectors.toMap(RecordLocation::getLast, Function.identity()));
        boolean isFullPage = LogReplica.isFullPage(listing);
        boolean isMoving = context.getMap().copysets().get(pair.copysetId()).move() != null;
        List<BatchHeader> listedBatches = new ArrayList<>();
        List<BatchHeader> missingBatches = new ArrayList<>();
        for (BatchHeader batch : List.copyOf(droppableBatches)) {
            BatchHeader memberBatch = listed.get(RecordLocation.getLast(batch));
            if (memberBatch != null) {
                if (isMoving
                        && !Releases.listMissingReleases(batch, memberBatch).isEmpty()) {
                    // A replaced target has confirmed releases that the source never got. Repair passes them on (I5).
                    droppableBatches.remove(batch);
                } else {
                    listedBatches.add(batch);
                }
            } else if (isFullPage && Arrays.compareUnsigned(toIndexKey(batch), toIndexKey(listing.getLast())) > 0) {
                droppableBatches.remove(batch);
            } else {
                missingBatches.add(batch);
            }
        }
        return findDamagedBatches(nodeId, listedBatches).thenCompose(damagedBatches -> {
            missingBatches.addAll(damagedBatches);
            if (isMoving) {
                missingBatches.forEach(droppableBatches::remove);
                return CompletableFuture.allOf();
            }
            return Futures.runSequentially(
                    context.environment(),
                    missingBatches,
                    batch -> sendBatch(nodeId, batch, listed.containsKey(RecordLocation.getLast(batch)))
                            .thenAccept(isDroppable -> {
                                if (!isDroppable) {
                                    droppableBatches.remove(batch);
                                }
                            }));
        });
    }

    /** A member also lists a batch in which repair has stored zeros for an unreadable record. */
    private CompletableFuture<List<BatchHeader>> findDamagedBatches(int nodeId, List<BatchHeader> batches) {
        List<BatchHeader> damagedBatches = new ArrayList<>();
        Function<BatchHeader, CompletableFuture<Void>> batchVerifier =
                batch -> readMemberRecords(nodeId, batch, /* prefixBytes= */ 0).thenAccept(records -> {
                    if (IntStream.range(0, records.size())
                            .anyMatch(index -> needsIntactCopy(batch, index, records.get(index)))) {
                        damagedBatches.add(batch);
                    }
                });
        return Futures.runSequentially(
                        context.environment(),
                        batches.stream()
                                .gather(Gatherers.windowFixed(VERIFY_STEP_BATCH_COUNT))
                                .toList(),
                        step -> Futures.awaitAll(
                                step.stream().map(batchVerifier).toList()))
                .thenApply(_ -> damagedBatches);
    }

    /** The member verifies each whole record before it truncates it to {@code prefixBytes}. */
    private CompletableFuture<List<ReadResult>> readMemberRecords(int nodeId, BatchHeader batch, int prefixBytes) {
        ReadRequest.Builder request = ReadRequest.newBuilder().setPriority(Priority.REPAIR.name());
        listLocations(batch)
                .forEach(location ->
                        request.addLocations(location.toByteString()).addPrefixSizes(prefixBytes));
        return context.rpc()
                .call(nodeId, LogMethods.READ, Packet.of(request.build()), LogMethods.TIMEOUT)
                .thenApply(
                        response -> ReadResult.fromAttachments(RecordLocation.getFirst(batch), response.attachments()));
    }

    /** Returns false if this node may still have a record that the member lacks. */
    private CompletableFuture<Boolean> sendBatch(int nodeId, BatchHeader batch, boolean isListed) {
        return context.store()
                .reader
                .readRecords(listLocations(batch), Priority.REPAIR)
                .thenCompose(localRecords -> isListed
                        ? readMemberRecords(nodeId, batch, BodyReader.WHOLE_BODY)
                                .thenCompose(memberRecords ->
                                        replaceDamagedRecords(nodeId, batch, localRecords, memberRecords))
                        : sendUnlistedBatch(nodeId, batch, localRecords));
    }

    /** Skips a corrupt batch, which is of no use to the member. */
    private CompletableFuture<Boolean> sendUnlistedBatch(int nodeId, BatchHeader batch, List<ReadResult> records) {
        if (records.contains(Absence.UNREADABLE)) {
            return keepBatch(nodeId, batch);
        }
        return IntStream.range(0, records.size())
                        .allMatch(index -> Releases.isDead(batch, index) || records.get(index) instanceof Intact)
                ? appendBatch(
                        nodeId,
                        batch,
                        records.stream().map(ReadResult::toAttachment).toList())
                : CompletableFuture.completedFuture(true);
    }

    /** An append replaces the member's whole batch, so it must include the records that only the member has. */
    private CompletableFuture<Boolean> replaceDamagedRecords(
            int nodeId, BatchHeader batch, List<ReadResult> localRecords, List<ReadResult> memberRecords) {
        List<byte[]> records = new ArrayList<>();
        boolean hasReplacement = false;
        boolean overwritesUnreadableRecord = false;
        for (int index = 0; index < localRecords.size(); index++) {
            ReadResult localRecord = localRecords.get(index);
            ReadResult memberRecord = memberRecords.get(index);
            boolean isNeeded = needsIntactCopy(batch, index, memberRecord);
            if (localRecord instanceof Intact(byte[] record)) {
                hasReplacement |= isNeeded;
                records.add(record);
            } else if (memberRecord instanceof Intact(byte[] record)) {
                records.add(record);
            } else if (isNeeded && localRecord == Absence.UNREADABLE) {
                return keepBatch(nodeId, batch);
            } else {
                overwritesUnreadableRecord |= isNeeded && memberRecord == Absence.UNREADABLE;
                records.add(new byte[batch.getRecordSizes(index)]);
            }
        }
        if (!hasReplacement) {
            return CompletableFuture.completedFuture(true);
        }
        return overwritesUnreadableRecord ? keepBatch(nodeId, batch) : appendBatch(nodeId, batch, records);
    }

    private static CompletableFuture<Boolean> keepBatch(int nodeId, BatchHeader batch) {
        LOGGER.warn(
                "A read error delays the handover of the batch at messageId={} to nodeId={}",
                RecordLocation.getFirst(batch).messageId(),
                nodeId);
        return CompletableFuture.completedFuture(false);
    }

    private CompletableFuture<Boolean> appendBatch(int nodeId, BatchHeader batch, List<byte[]> records) {
        BatchHeader.Builder header = batch.toBuilder();
        List<byte[]> liveRecords = new ArrayList<>(records);
        for (int index = 0; index < records.size(); index++) {
            if (Releases.isDead(batch, index)) {
                header.setRecordSizes(index, 0);
                liveRecords.set(index, new byte[0]);
            }
        }
        return context.rpc()
                .call(
                        nodeId,
                        LogMethods.APPEND,
                        new Packet<>(AppendRequest.newBuilder().setBatch(header).build(), liveRecords),
                        LogMethods.TIMEOUT)
                .thenApply(_ -> true);
    }

    private static boolean needsIntactCopy(BatchHeader batch, int index, ReadResult memberRecord) {
        return !Releases.isDead(batch, index)
                && (memberRecord == Absence.MISSING || memberRecord == Absence.UNREADABLE);
    }

    private static List<RecordLocation> listLocations(BatchHeader batch) {
        return IntStream.range(0, batch.getRecordSizesCount())
                .mapToObj(RecordLocation.getFirst(batch)::addToSequence)
                .toList();
    }

    private static byte[] toIndexKey(BatchHeader batch) {
        return RecordLocation.getLast(batch).toIndexKey();
    }
}
