package io.stageflow.cluster.log.store;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.ReadResult;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.proto.AppendRequest;
import io.stageflow.cluster.log.proto.AppendResponse;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.Exclusion;
import io.stageflow.cluster.log.proto.IndexedBatch;
import io.stageflow.cluster.log.proto.ListRequest;
import io.stageflow.cluster.log.proto.ListResponse;
import io.stageflow.cluster.log.proto.MemberRequirement;
import io.stageflow.cluster.log.proto.PairPeer;
import io.stageflow.cluster.log.proto.ReadRequest;
import io.stageflow.cluster.log.proto.ReadResponse;
import io.stageflow.cluster.log.proto.ScanResponse;
import io.stageflow.cluster.log.proto.StreamExchange;
import io.stageflow.cluster.log.proto.StreamState;
import io.stageflow.cluster.log.proto.WindowRequest;
import io.stageflow.cluster.log.proto.WindowResponse;
import io.stageflow.cluster.log.store.StreamTable.KnownStream;
import io.stageflow.cluster.membership.Placement;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.util.SequenceSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** Answers the log's requests from the local store. Owned by the event loop. */
public final class LogReplica {
    public static final int LIST_PAGE_SIZE = 512;

    /** The size limit of a listing or a window. Batch headers grow with the keys that have released their records. */
    public static final int MAX_LISTING_SIZE_BYTES = 2 << 20;

    private static final int WINDOW_PAGE_SIZE = 64;
    private static final int MAX_FILTERED_BYTES = 32 << 20;
    private static final int FILTER_STEP_SIZE_BYTES = 2 << 20;

    private final LogContext context;
    private final PeerTable.Peer self;
    private final BiFunction<Integer, Integer, List<Exclusion>> exclusionReporter;

    /** {@code exclusionReporter} takes the ids of a copyset and of a node that catches up there. */
    public LogReplica(LogContext context, BiFunction<Integer, Integer, List<Exclusion>> exclusionReporter) {
        this.exclusionReporter = exclusionReporter;
        this.context = context;
        this.self = context.peers().getPeer(context.getNodeId());
    }

    /** Whether further batches may follow the response to a request with {@link #MAX_LISTING_SIZE_BYTES}. */
    public static boolean isFullPage(List<BatchHeader> batches) {
        return batches.size() == LIST_PAGE_SIZE
                || batches.stream().mapToLong(BatchHeader::getSerializedSize).sum() >= MAX_LISTING_SIZE_BYTES;
    }

    public void registerHandlers() {
        Rpc rpc = context.rpc();
        rpc.registerHandler(
                LogMethods.WINDOW, (_, request) -> readWindow(request.message()).thenApply(Packet::of));
        rpc.registerHandler(
                LogMethods.APPEND,
                (_, request) ->
                        appendBatch(request.message(), request.attachments()).thenApply(Packet::of));

        rpc.registerHandler(LogMethods.READ, (_, request) -> readRecords(request.message()));
        rpc.registerHandler(
                LogMethods.EXCHANGE,
                (senderNodeId, request) ->
                        exchangeStreams(senderNodeId, request.message()).thenApply(Packet::of));
        rpc.registerHandler(
                LogMethods.SCAN,
                (_, request) -> scanStream(request.message())
                        .thenApply(response -> Packet.of(response.toBuilder()
                                .setMapEpoch(context.getMap().epoch())
                                .setIncarnation(self.incarnation)
                                .addAllPeers(request.message().getIsFenced() ? listPairPeers(response) : List.of())
                                .build())));
        rpc.registerHandler(
                LogMethods.LIST, (_, request) -> listBatches(request.message()).thenApply(Packet::of));
    }

    private CompletableFuture<AppendResponse> appendBatch(AppendRequest request, List<byte[]> records) {
        RecordLocation location = RecordLocation.getFirst(request.getBatch());
        KnownStream stream = request.hasStream() ? context.streams().mergeState(request.getStream()) : null;
        if (stream != null && stream.isFenced) {
            throw new UnavailableException("streamId=" + location.messageId().streamId() + " is fenced");
        }
        // A takeover's copy is of an accepted message, so it may use the disk reserve.
        if (!self.readyCopysetIds.contains(location.copysetId())
                || (request.hasStream() && context.store().isFull())) {
            throw new UnavailableException(
                    "this node is full, or has not caught up in copysetId=" + location.copysetId());
        }
        // A takeover would take a batch on both members for durable, although this node's next process may lack it.
        for (int nodeId : location.listNodeIds(context.getMap())) {
            if (context.exclusions().isExcluded(location.copysetId(), nodeId)) {
                throw new UnavailableException("this node excludes the other member of location=" + location);
            }
        }
        CompletableFuture<Void> streamStored = stream == null
                ? CompletableFuture.completedFuture(null)
                : context.streams().persistIdentity(stream);
        return context.store().appendBatch(request.getBatch(), records).thenCombine(streamStored, (_, _) -> {
            List<Integer> nodeIds = location.listNodeIds(context.getMap());
            if (!nodeIds.contains(context.getNodeId())) {
                throw new UnavailableException("this node is not in the pair " + nodeIds);
            }
            int peerNodeId = nodeIds.get(1 - nodeIds.indexOf(context.getNodeId()));
            return AppendResponse.newBuilder()
                    .setIncarnation(self.incarnation)
                    .setPeerIncarnation(context.getPairIncarnation(location.copysetId(), peerNodeId))
                    .build();
        });
    }

    private CompletableFuture<Packet<ReadResponse>> readRecords(ReadRequest request) {
        List<RecordLocation> locations = new ArrayList<>(request.getLocationsCount());
        for (ByteString location : request.getLocationsList()) {
            locations.add(RecordLocation.decode(location.toByteArray()));
        }
        return context.readLocalRecords(
                locations, request.getPrefixSizesList(), Priority.valueOf(request.getPriority()));
    }

    private CompletableFuture<StreamExchange> exchangeStreams(int senderNodeId, StreamExchange request) {
        // With a stale map, a member would catch up from nodes that have left its copyset.
        if (request.hasCopysetId() && request.getMapEpoch() != context.getMap().epoch()) {
            throw new UnavailableException("this node does not have mapEpoch=" + request.getMapEpoch());
        }
        checkRequirement(request.getRequirement());
        context.peers().getPeer(senderNodeId).incarnation = request.getIncarnation();
        CompletableFuture<?>[] durable = request.getStreamsList().stream()
                .map(context.streams()::mergeState)
                .map(context.streams()::persistStream)
                .toArray(CompletableFuture<?>[]::new);
        StreamExchange.Builder response = StreamExchange.newBuilder().setIncarnation(self.incarnation);
        context.streams()
                .listStreams(
                        stream -> (request.hasWriterNodeId() && stream.streamId.nodeId() == request.getWriterNodeId())
                                || (request.hasCopysetId() && stream.copysetIds.contains(request.getCopysetId())))
                .forEach(stream -> response.addStreams(stream.encodeState()));
        if (request.hasCopysetId()) {
            response.addAllExclusions(exclusionReporter.apply(request.getCopysetId(), senderNodeId));
        }
        return CompletableFuture.allOf(durable).thenApply(_ -> response.build());
    }

    private CompletableFuture<ScanResponse> scanStream(StreamState request) {
        KnownStream stream = context.streams().mergeState(request);
        ScanResponse.Builder response = ScanResponse.newBuilder()
                .addAllReadyCopysetIds(context.peers().caughtUpCopysetIds)
                .setStream(stream.encodeState());
        if (stream.isClosed) {
            return CompletableFuture.completedFuture(response.build());
        }
        SequenceSet checkpoint = SequenceSet.fromDeltas(response.getStream().getCheckpointDeltasList());
        MessageId firstUnfinished = new MessageId(stream.streamId, checkpoint.findNextAbsent(1));
        CompletableFuture<Void> fenced = request.getIsFenced()
                ? context.streams().persistStream(stream)
                : CompletableFuture.completedFuture(null);
        boolean hasUnreadableSource = context.unreadableSources().mayHoldRecordsOf(context.getMap(), stream);
        return fenced.thenCompose(_ -> context.store().queryIndex(Priority.ACCEPTED, index -> {
            response.setHasIndexGap(
                    hasUnreadableSource || context.store().indexGaps.hasGap());
            for (int copysetId : stream.copysetIds) {
                for (int excludedSlot = 0; excludedSlot < Placement.COPYSET_SIZE; excludedSlot++) {
                    RecordLocation start = new RecordLocation(copysetId, excludedSlot, false, firstUnfinished);
                    streamUnfinishedBatches(index, start, checkpoint).forEach(response::addBatches);
                    streamUnfinishedBatches(index, start.toCopy(), checkpoint)
                            .filter(copy -> !Releases.isDead(copy, 0))
                            .forEach(response::addCopies);
                }
            }
            return response.build();
        }));
    }

    private List<PairPeer> listPairPeers(ScanResponse response) {
        return response.getReadyCopysetIdsList().stream()
                .filter(response.getStream().getCopysetIdsList()::contains)
                .flatMap(copysetId -> context.getMap().copysets().get(copysetId).nodeIds().stream()
                        .filter(nodeId -> nodeId != context.getNodeId())
                        .map(nodeId -> PairPeer.newBuilder()
                                .setCopysetId(copysetId)
                                .setNodeId(nodeId)
                                .setIncarnation(context.getPairIncarnation(copysetId, nodeId))
                                .build()))
                .toList();
    }

    private static Stream<BatchHeader> streamUnfinishedBatches(
            LogIndex index, RecordLocation start, SequenceSet checkpoint) {
        return index.listBatchesFrom(start, Integer.MAX_VALUE).stream()
                .map(IndexedBatch::getHeader)
                .filter(batch -> checkpoint.findNextAbsent(
                                RecordLocation.getFirst(batch).messageId().sequence())
                        <= RecordLocation.getLast(batch).messageId().sequence());
    }

    private CompletableFuture<WindowResponse> readWindow(WindowRequest request) {
        context.getMap()
                .listCopysets(context.getNodeId())
                .forEach(copyset -> checkRequirement(MemberRequirement.newBuilder()
                        .setCopysetId(copyset.copysetId())
                        .setIsRepaired(request.getRepairedCopysetIdsList().contains(copyset.copysetId()))
                        .build()));
        // Read before the index, since a gap ends after its entries are added.
        boolean hasIndexGap = context.store().indexGaps.hasGap();
        return context.store()
                .queryIndex(Priority.CATCH_UP, index -> listWindow(index, request))
                .thenApply(window -> {
                    StreamId streamId = new StreamId(
                            request.getStream().getNodeId(), request.getStream().getEpoch());
                    return window.toBuilder()
                            .setHasIndexGap(hasIndexGap)
                            .addAllEvictedDeltas(context.streams()
                                    .getEvictedSequences(streamId)
                                    .toDeltas())
                            .build();
                })
                .thenCompose(window -> addUnrelatedSequences(
                        window, request.getPartitionId(), SequenceSet.fromDeltas(request.getCoveredDeltasList())));
    }

    /**
     * Reads records locally, so that the replay need not fetch those of other partitions. Stops early to meet the
     * caller's timeout.
     */
    private CompletableFuture<WindowResponse> addUnrelatedSequences(
            WindowResponse window, int partitionId, SequenceSet covered) {
        WindowResponse.Builder response = window.toBuilder();
        List<List<RecordLocation>> steps = new ArrayList<>();
        long sizeBytes = 0;
        for (BatchHeader batch : window.getBatchesList()) {
            RecordLocation first = RecordLocation.getFirst(batch);
            for (int index = 0; index < batch.getRecordSizesCount() && sizeBytes < MAX_FILTERED_BYTES; index++) {
                if (covered.contains(first.messageId().sequence() + index)) {
                    continue;
                }
                if (batch.getPredecessorDistances(index) >= 0) {
                    if (sizeBytes >= (long) steps.size() * FILTER_STEP_SIZE_BYTES) {
                        steps.add(new ArrayList<>());
                    }
                    steps.getLast().add(first.addToSequence(index));
                    sizeBytes += batch.getRecordSizes(index);
                } else {
                    response.addUnrelatedSequences(first.messageId().sequence() + index);
                }
            }
        }

        long deadlineNanos = context.getNanoTime() + LogMethods.TIMEOUT.toNanos() / 2;
        return Futures.runSequentially(
                        context.environment(),
                        steps,
                        locations -> context.getNanoTime() - deadlineNanos > 0
                                ? CompletableFuture.completedFuture(null)
                                : context.store()
                                        .reader
                                        .readRecords(locations, Priority.CATCH_UP)
                                        .thenAccept(records -> {
                                            for (int index = 0; index < records.size(); index++) {
                                                MessageId messageId =
                                                        locations.get(index).messageId();
                                                if (records.get(index) instanceof ReadResult.Intact(byte[] record)
                                                        && RecordCodec.decodeHeader(record).getKeysList().stream()
                                                                .noneMatch(key -> context.getMap()
                                                                                .findPartitionId(key)
                                                                        == partitionId)) {
                                                    response.addUnrelatedSequences(messageId.sequence());
                                                }
                                            }
                                        }))
                .thenApply(_ -> response.build());
    }

    /** Halves the window until the response is within the request's size limit. */
    private WindowResponse listWindow(LogIndex index, WindowRequest request) {
        WindowResponse.Builder response = WindowResponse.newBuilder().setEndSequence(request.getEndSequence());
        long sequenceCount = request.getEndSequence() - request.getStartSequence();
        long sizeBytes = 0;
        MessageId start = new MessageId(
                new StreamId(
                        request.getStream().getNodeId(), request.getStream().getEpoch()),
                request.getStartSequence());
        for (RecordLocation pair : index.listFirstOfEachPair()) {
            for (boolean isCopy : List.of(false, true)) {
                ArrayDeque<IndexedBatch> next = new ArrayDeque<>(index.listBatchesFrom(
                        new RecordLocation(pair.copysetId(), pair.excludedSlot(), isCopy, start), 1));
                while (!next.isEmpty()
                        && RecordLocation.getFirst(next.getFirst().getHeader())
                                        .messageId()
                                        .sequence()
                                < request.getEndSequence()) {
                    response.addBatches(next.getFirst().getHeader());
                    sizeBytes += next.getFirst().getSerializedSize();
                    if (request.getMaxSizeBytes() > 0 && sizeBytes > request.getMaxSizeBytes() && sequenceCount > 1) {
                        return listWindow(
                                index,
                                request.toBuilder()
                                        .setEndSequence(request.getStartSequence() + sequenceCount / 2)
                                        .build());
                    }
                    RecordLocation last = RecordLocation.getLast(next.remove().getHeader());
                    if (next.isEmpty()) {
                        next.addAll(index.listBatchesFrom(last.addToSequence(1), WINDOW_PAGE_SIZE));
                    }
                }
                response.setHasLaterRecords(response.getHasLaterRecords() || !next.isEmpty());
            }
        }
        return response.setMapEpoch(context.getMap().epoch()).build();
    }

    private void checkRequirement(MemberRequirement requirement) {
        int copysetId = requirement.getCopysetId();
        if ((requirement.getIsReady() && !context.peers().caughtUpCopysetIds.contains(copysetId))
                || (requirement.getIsCompleteSource()
                        && !context.peers().completeSourceCopysetIds.contains(copysetId))
                || (requirement.getIsRepaired() && !self.repairedCopysetIds.contains(copysetId))) {
            throw new UnavailableException("this node is still copying in copysetId=" + copysetId);
        }
    }

    private CompletableFuture<ListResponse> listBatches(ListRequest request) {
        checkRequirement(request.getRequirement());
        // Read before the index, since these conditions end after their batches are added.
        ListResponse.Builder response = ListResponse.newBuilder()
                .setHasIndexGap(context.store().indexGaps.hasGap());
        context.unreadableSources()
                .streamSources(context.getMap(), request.getRequirement().getCopysetId())
                .forEach(source -> response.addUnreadableSourcesBuilder()
                        .setNodeId(source.nodeId())
                        .setExcludedSlot(source.excludedSlot()));
        return context.store().queryIndex(Priority.CATCH_UP, index -> {
            List<IndexedBatch> batches = index.listUnknownBatches(request, LIST_PAGE_SIZE);
            return response.addAllBatches(
                            batches.stream().map(IndexedBatch::getHeader).toList())
                    .build();
        });
    }
}
