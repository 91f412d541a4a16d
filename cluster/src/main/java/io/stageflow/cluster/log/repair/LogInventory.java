package io.stageflow.cluster.log.repair;

import com.google.protobuf.MessageLite;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.StreamGaps;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.append.PairAppender;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.InventoryRequest;
import io.stageflow.cluster.log.proto.InventoryResponse;
import io.stageflow.cluster.log.proto.StreamExchange;
import io.stageflow.cluster.log.proto.StreamState;
import io.stageflow.cluster.log.proto.UnrelatedSequences;
import io.stageflow.cluster.log.proto.WindowRequest;
import io.stageflow.cluster.log.proto.WindowResponse;
import io.stageflow.cluster.log.read.CopyFinder;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.LogReplica;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.rpc.RpcMethod;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the stored records of all streams, finished or not, for the replay of a partition and for the
 * {@link CopySweeper}. Owned by the event loop.
 *
 * <p>Every operation fails unless each pair answers: with both members, or with one that has finished its repair.
 */
public final class LogInventory {

    /**
     * The records with an input in a range of sequences, in sequence order, the sequences known to have no key in the
     * partition, and those that may have had one but have no copy left.
     */
    public record Window(
            List<StoredRecord> records, SequenceSet unrelated, SequenceSet missing, long endSequence, boolean isLast) {}

    /** All stored records in a range of sequences, in sequence order. */
    record CopyWindow(List<CopyGroup> records, long endSequence, boolean isLast, boolean hasIndexGap) {}

    private final LogContext context;
    private final CopyFinder copyFinder;
    private final PairAppender appender;

    public LogInventory(LogContext context, CopyFinder copyFinder, PairAppender appender) {
        this.context = context;
        this.copyFinder = copyFinder;
        this.appender = appender;
    }

    /** Lists the streams in ascending order. No append below a stream's {@code endSequence} is still in progress. */
    public CompletableFuture<List<StoredStream>> listStreams() {
        return listStreams(InventoryRequest.getDefaultInstance());
    }

    /** Also asks the writers which records {@link #listNextRecords} can skip for {@code partitionId}. */
    public CompletableFuture<List<StoredStream>> listStreams(int partitionId) {
        return listStreams(
                InventoryRequest.newBuilder().setPartitionId(partitionId).build());
    }

    private CompletableFuture<List<StoredStream>> listStreams(InventoryRequest request) {
        return listSilentNodes()
                .thenCompose(silentNodeIds ->
                        listStreamsWithout(silentNodeIds, context.getMap().epoch(), request));
    }

    /**
     * Finds the nodes that store each stream. Precedes {@link #listNextRecords}, and is repeated after that has failed.
     */
    public CompletableFuture<Void> locateStreams(List<StoredStream> streams) {
        return listSilentNodes().thenCompose(silentNodeIds -> {
            long mapEpoch = context.getMap().epoch();
            return requestInventories(silentNodeIds).thenAccept(inventories -> {
                Map<StreamId, List<Integer>> holders = new TreeMap<>();
                Map<StreamId, StoredStream> streamsById =
                        streams.stream().collect(Collectors.toMap(StoredStream::getStreamId, stream -> stream));
                inventories.forEach((nodeId, inventory) -> {
                    checkMapEpoch(mapEpoch, inventory.getMapEpoch());
                    // A node that has evicted its last batch of a stream is not asked for its windows.
                    for (StreamState state : inventory.getOtherStreamsList()) {
                        StoredStream stream = streamsById.get(new StreamId(state.getNodeId(), state.getEpoch()));
                        if (stream != null) {
                            stream.addEvicted(state.getEvictedDeltasList());
                        }
                    }
                    inventory
                            .getStoredStreamsList()
                            .forEach(state -> holders.computeIfAbsent(
                                            new StreamId(state.getNodeId(), state.getEpoch()), _ -> new ArrayList<>())
                                    .add(nodeId));
                });
                for (StoredStream stream : streams) {
                    stream.mapEpoch = mapEpoch;
                    stream.silentNodeIds = silentNodeIds;
                    stream.holderNodeIds = holders.getOrDefault(stream.streamId, List.of());
                }
            });
        });
    }

    private CompletableFuture<List<Integer>> listSilentNodes() {
        List<Integer> nodeIds = listDataNodeIds(List.of());
        return context.rpc()
                .callAll(
                        nodeIds,
                        LogMethods.INVENTORY,
                        InventoryRequest.getDefaultInstance(),
                        LogMethods.TIMEOUT,
                        responses -> nodeIds.stream()
                                .allMatch(nodeId -> responses.containsKey(nodeId)
                                        || context.membership().isSuspected(nodeId)))
                .thenApply(responses -> listDataNodeIds(responses.keySet()));
    }

    private CompletableFuture<List<StoredStream>> listStreamsWithout(
            List<Integer> silentNodeIds, long mapEpoch, InventoryRequest request) {
        // The second round settles every stream that the first one found.
        return requestInventories(silentNodeIds)
                .thenCompose(found -> requestInventories(silentNodeIds, request).thenApply(settled -> {
                    found.values().forEach(inventory -> checkMapEpoch(mapEpoch, inventory.getMapEpoch()));
                    Map<StreamId, StoredStream> streams = new TreeMap<>();
                    List<Integer> listingNodeIds = List.copyOf(found.keySet());
                    List<Integer> archivingNodeIds = found.entrySet().stream()
                            .filter(entry -> entry.getValue().getHasArchive())
                            .map(Map.Entry::getKey)
                            .toList();
                    found.values()
                            .forEach(inventory -> Stream.concat(
                                            inventory.getStoredStreamsList().stream(),
                                            inventory.getOtherStreamsList().stream())
                                    .forEach(state -> {
                                        StoredStream stream = streams.computeIfAbsent(
                                                new StreamId(state.getNodeId(), state.getEpoch()), StoredStream::new);
                                        stream.hasLostPair |= state.getHasLostPair();
                                        stream.isClosed |= state.getIsClosed();
                                        stream.addEvicted(state.getEvictedDeltasList());
                                        if (state.getCopysetIdsCount() > 0) {
                                            stream.copysetIds = state.getCopysetIdsList();
                                        }
                                        stream.listingNodeIds = listingNodeIds;
                                        stream.archivingNodeIds = archivingNodeIds;
                                        stream.finished.addAll(SequenceSet.fromDeltas(state.getCheckpointDeltasList()));
                                        stream.deliverable.addAll(stream.finished);
                                        stream.allowsGaps |= state.getHasLostPair();
                                        if (stream.allowsGaps && silentNodeIds.contains(state.getNodeId())) {
                                            // Only the writer can tell a lost record from one that it is still
                                            // appending.
                                            throw new UnavailableException(
                                                    "awaiting nodes " + List.of(state.getNodeId()));
                                        }
                                        InventoryResponse writer = settled.getOrDefault(
                                                state.getNodeId(), InventoryResponse.getDefaultInstance());
                                        if (writer.getSettledEpoch() == state.getEpoch()) {
                                            stream.endSequence = writer.getSettledSequence() + 1;
                                            stream.allowsGaps |= writer.getIsDurable();
                                        }
                                    }));
                    settled.forEach((nodeId, inventory) -> {
                        for (UnrelatedSequences unrelated : inventory.getUnrelatedSequencesList()) {
                            StoredStream stream = streams.get(new StreamId(nodeId, unrelated.getEpoch()));
                            if (stream != null && inventory.getMapEpoch() == mapEpoch) {
                                stream.unrelated.addAll(SequenceSet.fromDeltas(unrelated.getDeltasList()));
                            }
                        }
                    });
                    return List.copyOf(streams.values());
                }));
    }

    /**
     * Lists the deliverable records among the next {@code sequenceCount} sequences, except those in {@code applied} and
     * those that all their keys released.
     */
    public CompletableFuture<Window> listNextRecords(
            StoredStream stream, int partitionId, SequenceSet applied, int sequenceCount) {
        SequenceSet covered = applied.copy();
        covered.addAll(stream.unrelated);
        // A covered sequence that is not finished may be the missing predecessor of a later one.
        long startSequence = Math.min(
                covered.findNextAbsent(stream.nextSequence),
                stream.allowsGaps ? Long.MAX_VALUE : stream.deliverable.findNextAbsent(stream.nextSequence));
        long endSequence = Math.min(stream.endSequence, startSequence + sequenceCount);
        SequenceSet coveredInWindow = covered.copy();
        coveredInWindow.removeRange(0, startSequence);
        coveredInWindow.removeRange(endSequence, Long.MAX_VALUE);
        WindowRequest.Builder request = WindowRequest.newBuilder()
                .addAllCoveredDeltas(coveredInWindow.toDeltas())
                .setPartitionId(partitionId)
                .setStartSequence(startSequence)
                .setEndSequence(endSequence);
        return requestWindow(stream, request, listCopysetsOf(stream.silentNodeIds))
                .thenCompose(responses -> {
                    long listedEnd = findListedEnd(endSequence, responses);
                    TreeMap<Long, StoredRecord> records = new TreeMap<>();
                    SequenceSet storedOrCovered = covered.copy();
                    for (BatchHeader batch : listReadableBatches(responses)) {
                        long firstSequence =
                                RecordLocation.getFirst(batch).messageId().sequence();
                        storedOrCovered.addRange(firstSequence, firstSequence + batch.getRecordSizesCount());
                        addBatch(records, batch);
                    }
                    SequenceSet unrelated = new SequenceSet();
                    responses
                            .values()
                            .forEach(response ->
                                    response.getUnrelatedSequencesList().forEach(unrelated::add));
                    Map<Long, StoredRecord> windowRecords =
                            records.subMap(startSequence, Math.max(startSequence, listedEnd));
                    boolean hasArchive = context.getMap().hasArchive();
                    boolean isLast = isLastWindow(stream, endSequence, responses)
                            && !(hasArchive && stream.mayHaveArchivedFrom(listedEnd));
                    // The releases in a header end with the record's eviction, so the archive is asked even if one is
                    // listed.
                    SequenceSet unlisted = SequenceSets.computeDifference(stream.finished, storedOrCovered);
                    unlisted.addAll(SequenceSets.computeDifference(stream.evicted, covered));
                    SequenceSet unneeded = covered.copy();
                    return ArchivedRecords.readRecords(
                                    context,
                                    stream,
                                    SequenceSets.computeIntersection(
                                            unlisted,
                                            SequenceSets.createRange(startSequence, hasArchive ? listedEnd : 0)))
                            .thenCompose(archived -> {
                                storedOrCovered.addAll(archived.erased());
                                archived.records().keySet().forEach(storedOrCovered::add);
                                addArchivedRecords(stream, partitionId, archived, windowRecords, unrelated);
                                unneeded.addAll(unrelated);
                                unneeded.addAll(archived.erased());
                                return removeCorruptSingleCopies(stream, windowRecords, unneeded);
                            })
                            .thenApply(_ -> {
                                if (isLast) {
                                    stream.archivedBlock = null;
                                }
                                return new Window(
                                        listDeliverableRecords(stream, windowRecords, unneeded),
                                        unrelated,
                                        stream.findMissingSequences(startSequence, listedEnd, isLast, storedOrCovered),
                                        listedEnd,
                                        isLast);
                            });
                });
    }

    private void addArchivedRecords(
            StoredStream stream,
            int partitionId,
            ArchivedRecords archived,
            Map<Long, StoredRecord> records,
            SequenceSet unrelated) {
        archived.records().forEach((sequence, summary) -> {
            if (summary.hasInput()
                    && summary.header().getKeysList().stream()
                            .anyMatch(key -> context.getMap().findPartitionId(key) == partitionId)) {
                records.computeIfAbsent(
                                sequence,
                                _ -> new StoredRecord(
                                        context, copyFinder, appender, new MessageId(stream.streamId, sequence)))
                        .addArchivedCopy(summary.releases());
            } else {
                unrelated.add(sequence);
            }
        });
    }

    /**
     * Lists the copies of the next {@code sequenceCount} sequences. Fails unless each holder has finished its repair.
     */
    CompletableFuture<CopyWindow> listNextCopies(StoredStream stream, int sequenceCount) {
        long startSequence = stream.nextSequence;
        long endSequence = Math.max(startSequence, Math.min(stream.endSequence, startSequence + sequenceCount));
        WindowRequest.Builder request = WindowRequest.newBuilder()
                .addAllCoveredDeltas(SequenceSets.createRange(0, Long.MAX_VALUE).toDeltas())
                .setStartSequence(startSequence)
                .setEndSequence(endSequence);
        return requestWindow(stream, request, listCopysetsOf(stream.holderNodeIds))
                .thenApply(responses -> {
                    long listedEnd = findListedEnd(endSequence, responses);
                    TreeMap<Long, CopyGroup> records = new TreeMap<>();
                    for (BatchHeader batch : listReadableBatches(responses)) {
                        RecordLocation first = RecordLocation.getFirst(batch);
                        for (int index = 0; index < batch.getRecordSizesCount(); index++) {
                            RecordLocation location = first.addToSequence(index);
                            boolean hasInput = batch.getPredecessorDistances(index) >= 0;
                            records.computeIfAbsent(
                                            location.messageId().sequence(),
                                            _ -> new CopyGroup(location.messageId(), hasInput))
                                    .addCopy(location, batch, index);
                        }
                    }
                    return new CopyWindow(
                            List.copyOf(records.subMap(startSequence, listedEnd).values()),
                            listedEnd,
                            isLastWindow(stream, endSequence, responses),
                            responses.values().stream().anyMatch(WindowResponse::getHasIndexGap));
                });
    }

    /** Asks each holder, which fails if it is a member of one of {@code repairedCopysets} and has not repaired it. */
    private CompletableFuture<Map<Integer, WindowResponse>> requestWindow(
            StoredStream stream, WindowRequest.Builder request, List<Copyset> repairedCopysets) {
        request.getStreamBuilder().setNodeId(stream.streamId.nodeId()).setEpoch(stream.streamId.epoch());
        request.setMaxSizeBytes(LogReplica.MAX_LISTING_SIZE_BYTES);
        repairedCopysets.forEach(copyset -> request.addRepairedCopysetIds(copyset.copysetId()));
        return callEveryNode(stream.holderNodeIds, LogMethods.WINDOW, request.build())
                .thenApply(responses -> {
                    checkMapEpoch(stream.mapEpoch, context.getMap().epoch());
                    responses.values().forEach(response -> checkMapEpoch(stream.mapEpoch, response.getMapEpoch()));
                    responses.values().forEach(response -> stream.addEvicted(response.getEvictedDeltasList()));
                    return responses;
                });
    }

    private List<BatchHeader> listReadableBatches(Map<Integer, WindowResponse> responses) {
        return responses.entrySet().stream()
                .flatMap(entry -> entry.getValue().getBatchesList().stream()
                        .filter(batch -> isReadableOn(entry.getKey(), RecordLocation.getFirst(batch))))
                .toList();
    }

    private static boolean isLastWindow(StoredStream stream, long endSequence, Map<Integer, WindowResponse> responses) {
        return findListedEnd(endSequence, responses) == endSequence
                && (endSequence == stream.endSequence
                        || responses.values().stream().noneMatch(WindowResponse::getHasLaterRecords));
    }

    /** Returns the sequence up to which every holder has listed a window. */
    private static long findListedEnd(long requestedEnd, Map<Integer, WindowResponse> responses) {
        return responses.values().stream()
                .filter(WindowResponse::hasEndSequence)
                .mapToLong(WindowResponse::getEndSequence)
                .reduce(requestedEnd, Math::min);
    }

    /**
     * An unfinished record that no pair holds was never acknowledged. Without an intact copy it is a gap, as for a
     * takeover (I9).
     */
    private CompletableFuture<Void> removeCorruptSingleCopies(
            StoredStream stream, Map<Long, StoredRecord> records, SequenceSet unneeded) {
        List<StoredRecord> singleCopies = new ArrayList<>();
        records.forEach((sequence, record) -> {
            if (!record.hasCompletePair
                    && !stream.allowsGaps
                    && !stream.isFinished(sequence)
                    && !unneeded.contains(sequence)) {
                singleCopies.add(record);
            }
        });
        return Futures.runSequentially(
                context.environment(),
                singleCopies,
                record -> record.isCorrupt().thenAccept(isCorrupt -> {
                    if (isCorrupt) {
                        records.remove(record.getMessageId().sequence());
                    }
                }));
    }

    private static List<StoredRecord> listDeliverableRecords(
            StoredStream stream, Map<Long, StoredRecord> records, SequenceSet unneeded) {
        List<StoredRecord> listed = new ArrayList<>();
        records.forEach((sequence, record) -> {
            if (stream.allowsGaps
                    || record.predecessorDistance == 0
                    || stream.deliverable.contains(sequence - record.predecessorDistance)) {
                stream.deliverable.add(sequence);
            }
            if (stream.deliverable.contains(sequence) && !unneeded.contains(sequence) && !record.isReleased) {
                listed.add(record);
            }
        });
        return listed;
    }

    /**
     * Lists the unfinished sequences of the closed streams that lost a pair. Sealing has finished each record that had
     * a copy. Adds the records whose takeover awaits the end of a read error. Fails unless every node answers and has
     * seen those streams closed.
     */
    public CompletableFuture<List<StreamGaps>> listGaps() {
        return callEveryNode(
                        listDataNodeIds(List.of()), LogMethods.LOST_PAIR_STREAMS, InventoryRequest.getDefaultInstance())
                .thenApply(responses -> {
                    responses
                            .values()
                            .forEach(response -> response.getStreamsList().forEach(context.streams()::mergeState));
                    Stream<StreamGaps> lostPairGaps =
                            context.streams().listStreams(stream -> stream.hasLostPair && stream.isClosed).stream()
                                    .map(stream -> {
                                        SequenceSet unfinished = SequenceSets.computeDifference(
                                                SequenceSets.createRange(1, Long.MAX_VALUE), stream.checkpoint);
                                        return new StreamGaps(
                                                stream.streamId, unfinished, stream.lastAppendEpochMillis);
                                    });
                    return Stream.concat(lostPairGaps, streamUnreadableRecords(responses.values()))
                            .toList();
                });
    }

    private static Stream<StreamGaps> streamUnreadableRecords(Collection<StreamExchange> responses) {
        Map<StreamId, SequenceSet> sequencesByStream = new TreeMap<>();
        responses.forEach(response -> response.getUnreadableRecordsList()
                .forEach(record -> sequencesByStream
                        .computeIfAbsent(new StreamId(record.getNodeId(), record.getEpoch()), _ -> new SequenceSet())
                        .add(record.getSequence())));
        return sequencesByStream.entrySet().stream().map(entry -> new StreamGaps(entry.getKey(), entry.getValue(), 0));
    }

    /** A slot move shifts records between nodes, so listings from different map epochs can miss a record. */
    static void checkMapEpoch(long expectedEpoch, long actualEpoch) {
        if (actualEpoch != expectedEpoch) {
            throw new UnavailableException("a node has mapEpoch=" + actualEpoch + ", expected " + expectedEpoch);
        }
    }

    private boolean isReadableOn(int nodeId, RecordLocation location) {
        return location.listNodeIds(context.getMap()).contains(nodeId)
                || context.getMap()
                        .copysets()
                        .get(location.copysetId())
                        .listPairSources(location.excludedSlot())
                        .contains(nodeId);
    }

    private void addBatch(Map<Long, StoredRecord> records, BatchHeader batch) {
        RecordLocation first = RecordLocation.getFirst(batch);
        for (int index = 0; index < batch.getRecordSizesCount(); index++) {
            if (batch.getPredecessorDistances(index) >= 0) {
                RecordLocation location = first.addToSequence(index);
                StoredRecord record = records.computeIfAbsent(
                        location.messageId().sequence(),
                        _ -> new StoredRecord(context, copyFinder, appender, location.messageId()));
                record.addCopy(location, batch, index);
            }
        }
    }

    private List<Integer> listDataNodeIds(Collection<Integer> excludedNodeIds) {
        return context.getMap().nodes().keySet().stream()
                .filter(nodeId -> context.getMap().holdsData(nodeId)
                        && !context.isLost(nodeId)
                        && !excludedNodeIds.contains(nodeId))
                .toList();
    }

    /** Returns the copysets of which one of {@code nodeIds} is a member or the source of a move. */
    private List<Copyset> listCopysetsOf(List<Integer> nodeIds) {
        return context.getMap().copysets().stream()
                .filter(copyset -> nodeIds.stream().anyMatch(copyset::holdsData))
                .toList();
    }

    private CompletableFuture<Map<Integer, InventoryResponse>> requestInventories(List<Integer> silentNodeIds) {
        return requestInventories(silentNodeIds, InventoryRequest.getDefaultInstance());
    }

    private CompletableFuture<Map<Integer, InventoryResponse>> requestInventories(
            List<Integer> silentNodeIds, InventoryRequest request) {
        return callEveryNode(listDataNodeIds(silentNodeIds), LogMethods.INVENTORY, request)
                .thenApply(inventories -> {
                    Predicate<Copyset> hasTwoRepairedMembers = copyset -> copyset.nodeIds().stream()
                                    .filter(nodeId -> inventories
                                            .getOrDefault(nodeId, InventoryResponse.getDefaultInstance())
                                            .getRepairedCopysetIdsList()
                                            .contains(copyset.copysetId()))
                                    .count()
                            >= 2;
                    List<Integer> awaitedNodeIds = silentNodeIds.stream()
                            .filter(nodeId ->
                                    !listCopysetsOf(List.of(nodeId)).stream().allMatch(hasTwoRepairedMembers))
                            .toList();
                    if (!awaitedNodeIds.isEmpty()) {
                        throw new UnavailableException("awaiting nodes " + awaitedNodeIds);
                    }
                    return inventories;
                });
    }

    private <Q extends MessageLite, R extends MessageLite> CompletableFuture<Map<Integer, R>> callEveryNode(
            List<Integer> nodeIds, RpcMethod<Q, R> method, Q request) {
        return context.rpc()
                .callAll(nodeIds, method, request, LogMethods.TIMEOUT, _ -> false)
                .thenApply(responses -> {
                    if (responses.size() < nodeIds.size()) {
                        throw new UnavailableException("awaiting nodes "
                                + nodeIds.stream()
                                        .filter(nodeId -> !responses.containsKey(nodeId))
                                        .sorted()
                                        .toList());
                    }
                    return responses;
                });
    }
}
