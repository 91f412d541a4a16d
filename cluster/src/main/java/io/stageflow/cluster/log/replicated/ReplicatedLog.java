package io.stageflow.cluster.log.replicated;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.BodyShares;
import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.MessageLog;
import io.stageflow.cluster.log.RecordArchive;
import io.stageflow.cluster.log.RecordArchivedException;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.RecordContent;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.StreamRecovery;
import io.stageflow.cluster.log.append.PairAppender;
import io.stageflow.cluster.log.append.PartitionActivity;
import io.stageflow.cluster.log.append.RecentChunks;
import io.stageflow.cluster.log.append.StreamOpener;
import io.stageflow.cluster.log.append.StreamWriter;
import io.stageflow.cluster.log.proto.InventoryRequest;
import io.stageflow.cluster.log.proto.InventoryResponse;
import io.stageflow.cluster.log.proto.LogHeartbeat;
import io.stageflow.cluster.log.proto.RecordHeader;
import io.stageflow.cluster.log.proto.RecordReleases;
import io.stageflow.cluster.log.proto.StreamState;
import io.stageflow.cluster.log.read.ChunkedBody;
import io.stageflow.cluster.log.read.CopyFinder;
import io.stageflow.cluster.log.read.RecordPush;
import io.stageflow.cluster.log.read.ReplicaSelector;
import io.stageflow.cluster.log.read.StoredBody;
import io.stageflow.cluster.log.read.SummarizedBody;
import io.stageflow.cluster.log.reclaim.ReleaseReceiver;
import io.stageflow.cluster.log.reclaim.ReleaseSender;
import io.stageflow.cluster.log.repair.CopyLister;
import io.stageflow.cluster.log.repair.CopySweeper;
import io.stageflow.cluster.log.repair.LogInventory;
import io.stageflow.cluster.log.repair.LogMaintenance;
import io.stageflow.cluster.log.repair.MemberExclusions;
import io.stageflow.cluster.log.repair.PairVerifier;
import io.stageflow.cluster.log.repair.StreamScanner;
import io.stageflow.cluster.log.store.ArchiveTier;
import io.stageflow.cluster.log.store.ExclusionTable;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.LogIndex;
import io.stageflow.cluster.log.store.LogReplica;
import io.stageflow.cluster.log.store.LogStore;
import io.stageflow.cluster.log.store.PeerTable;
import io.stageflow.cluster.log.store.StreamTable;
import io.stageflow.cluster.log.store.StreamTable.KnownStream;
import io.stageflow.cluster.log.store.UnreadableSources;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.BodyUnreadableException;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.EventLoop;
import io.stageflow.core.scheduler.Priority;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Assembles one node's message log. Owned by the event loop. */
public final class ReplicatedLog implements MessageLog {
    private static final Duration STREAM_CHECK_INTERVAL = Duration.ofMillis(100);
    private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(2);

    private final LogContext context;
    private final PeerTable.Peer self;
    private final CopyFinder copyFinder;
    private final PairAppender appender;
    private final RecordPush recordPush;
    private final RecentChunks recentChunks;
    private final StreamOpener opener;
    private final StreamScanner scanner;
    private final LogMaintenance maintenance;
    private final MemberExclusions exclusions;
    private final ReleaseSender releases;
    private final PartitionActivity activity = new PartitionActivity();
    private @Nullable StreamWriter writer;

    /** See {@link MemberExclusions} for {@code isDemoted}. */
    public ReplicatedLog(
            NodeEnvironment environment, Rpc rpc, Membership membership, BiPredicate<Integer, Integer> isDemoted) {
        LogStore store = new LogStore(environment);
        context = new LogContext(
                environment,
                rpc,
                membership,
                store,
                new StreamTable(store),
                new PeerTable(),
                new ExclusionTable(environment, store),
                new UnreadableSources(environment.getNodeId()),
                new ArchiveTier(membership));
        self = context.peers().getPeer(environment.getNodeId());
        self.incarnation = membership.getIncarnation();
        recordPush = new RecordPush(environment, membership);
        recentChunks = new RecentChunks(MemoryShare.MESSAGE_LOG.getBytes(environment) / 8);
        ReplicaSelector selector = new ReplicaSelector(context, recordPush);
        copyFinder = new CopyFinder(context, selector);
        releases = new ReleaseSender(context);
        appender = new PairAppender(context, releases);
        opener = new StreamOpener(context);
        scanner = new StreamScanner(context, selector, appender, opener, releases);
        exclusions = new MemberExclusions(context, isDemoted);
        maintenance = new LogMaintenance(context, selector, copyFinder, exclusions);
    }

    public void start() {
        context.streams().restoreStreams(context.store().open());
        context.exclusions().restoreExclusions();
        exclusions.start();
        new LogReplica(context, exclusions.getWitness()::reportExclusions).registerHandlers();
        copyFinder.registerHandler();
        new ReleaseReceiver(context, releases).registerHandler();
        context.rpc()
                .registerHandler(
                        LogMethods.INVENTORY,
                        (_, request) -> createInventory(request.message()).thenApply(Packet::of));
        context.rpc()
                .registerHandler(
                        LogMethods.LOST_PAIR_STREAMS,
                        (_, _) -> CompletableFuture.completedFuture(Packet.of(scanner.listLostPairStreams())));
        context.membership().registerHeartbeatExtension(Membership.HeartbeatTopic.MESSAGE_LOG, new Heartbeats());
        maintenance.start();
        EventLoop eventLoop = context.environment().getEventLoop();
        context.environment()
                .scheduleUnlessIdle(STREAM_CHECK_INTERVAL, () -> opener.ensureStream(appender.listOwnCopysetIds()));
        eventLoop.schedule(CHECKPOINT_INTERVAL.toNanos(), this::persistCheckpoints);
    }

    /** See {@link CopySweeper}. */
    public void startCopySweeps(BiFunction<BodyReference, String, CompletableFuture<?>> unappliedReleaser) {
        new CopySweeper(context, getInventory(), copyFinder, releases, unappliedReleaser).start();
    }

    /** Once the map has an archive, {@code archive} gets every release, and the reads that no node can answer. */
    public void setArchive(RecordArchive archive) {
        context.archiveTier().setArchive(archive);
    }

    /** Whether this node knows that the nodes delete their copies of a record, because the archive has it. */
    public boolean isEvicted(MessageId messageId) {
        return context.streams().isEvicted(messageId);
    }

    /** Asks all nodes for their streams. */
    public CompletableFuture<CopyLister> listStreams() {
        LogInventory inventory = getInventory();
        return inventory.listStreams().thenApply(streams -> new CopyLister(context, inventory, copyFinder, streams));
    }

    public LogInventory getInventory() {
        return new LogInventory(context, copyFinder, appender);
    }

    /** Asks the holders of {@code reference} whether they have evicted its record. It never asks the archive. */
    public CompletableFuture<Boolean> isBodyEvicted(BodyReference reference) {
        if (!context.getMap().hasArchive() || reference.equals(BodyReference.EMPTY)) {
            return CompletableFuture.completedFuture(false);
        }
        return copyFinder
                .readAnyCopy(
                        List.of(RecordLocation.decode(reference.encoded())), /* prefixBytes= */ 0, Priority.CATCH_UP)
                .handle((_, failure) ->
                        failure != null && Futures.unwrapFailure(failure) instanceof RecordArchivedException);
    }

    public CompletableFuture<Boolean> isBodyLost(BodyReference reference) {
        return readBodyStatus(reference).thenApply(status -> status == BodyStatus.LOST);
    }

    /** Reads a body. Fails while a holder of an unreadable part may still return. */
    public CompletableFuture<BodyStatus> readBodyStatus(BodyReference reference) {
        return readContent(reference, Priority.CATCH_UP)
                .thenCompose(this::readChunks)
                .thenApply(_ -> BodyStatus.READABLE)
                .exceptionallyCompose(failure -> BodyUnreadableException.isUnreadableOrLost(failure)
                        ? CompletableFuture.completedFuture(
                                Futures.unwrapFailure(failure) instanceof BodyReclaimedException
                                        ? BodyStatus.RECLAIMED
                                        : BodyStatus.LOST)
                        : CompletableFuture.failedFuture(failure));
    }

    @Override
    public CompletableFuture<Boolean> hasUnreadableChunk(RecordContent content) {
        return readChunks(content)
                .thenApply(_ -> false)
                .exceptionallyCompose(failure -> UnavailableException.isPermanentLoss(failure)
                        ? CompletableFuture.completedFuture(true)
                        : CompletableFuture.failedFuture(failure));
    }

    public boolean hasArchive() {
        return context.getMap().hasArchive();
    }

    /** Whether this node's disk takes no new bodies. */
    public boolean isFull() {
        return context.store().isFull();
    }

    public RecordPush getRecordPush() {
        return recordPush;
    }

    public StreamRecovery getRecovery() {
        return scanner;
    }

    /** Returns the nodes without which this node cannot catch up in one of its copysets. */
    public List<Integer> listAwaitedNodeIds() {
        return maintenance.listAwaitedNodeIds();
    }

    /** Whether this node or a partner, since its start, has copied every body of its pairs in the copyset. */
    public boolean isRepaired(int nodeId, int copysetId) {
        return context.peers().getPeer(nodeId).repairedCopysetIds.contains(copysetId);
    }

    /** Whether this node has repaired the copyset, and knows of no later damage to its segments. */
    public boolean isIntact(int copysetId) {
        return maintenance.isIntact(copysetId);
    }

    /** Completes when {@link #isIntact} reflects every segment that was deleted or truncated before this call. */
    public CompletableFuture<?> verifySegmentSizes() {
        return context.store().reader.verifySegmentSizes(Priority.CATCH_UP);
    }

    /** See {@link PairVerifier#verifyPairs}. */
    public CompletableFuture<Boolean> verifyPairs(int partnerNodeId, long verificationId) {
        return maintenance.getPairVerifier().verifyPairs(partnerNodeId, verificationId);
    }

    /** Whether a read error may hide records of this node from its partners. */
    public boolean hasIndexGap() {
        return context.store().indexGaps.hasGap();
    }

    /** Returns the nodes on which a read error may hide records of the copyset that this node lacks. */
    public List<Integer> listUnreadableSources(int copysetId) {
        return context.unreadableSources().listNodeIds(context.getMap(), copysetId);
    }

    /** Whether this node has no slot, and has deleted every file that held a body. */
    public boolean isEvacuated() {
        return maintenance.isEvacuated();
    }

    @Override
    public @Nullable StreamId getCurrentStream() {
        KnownStream stream = opener.getCurrentStream();
        return stream == null ? null : stream.streamId;
    }

    @Override
    public @Nullable StreamId getCommandStreamId() {
        return opener.getCommandStreamId();
    }

    @Override
    public @Nullable OverloadReason checkWritable() {
        return opener.getCurrentStream() == null ? OverloadReason.NOT_READY : appender.checkWritable();
    }

    @Override
    public Append append(RecordContent content) {
        KnownStream stream = opener.getCurrentStream();
        if (stream == null) {
            throw new UnavailableException("this node has no open stream");
        }
        if (writer == null || !writer.getStreamId().equals(stream.streamId)) {
            writer = new StreamWriter(context, appender, recordPush, stream);
        }
        Append append = writer.append(content);
        activity.addRecord(append.messageId(), content.keys(), context.getMap().partitioning());
        return append;
    }

    @Override
    public void endLinger() {
        if (writer != null) {
            writer.endLinger();
        }
    }

    @Override
    public boolean isDiskExhausted() {
        return context.store().isDiskExhausted();
    }

    @Override
    public CompletableFuture<BodyReference> appendChunk(byte[] chunk) {
        return CompletableFuture.completedFuture(chunk)
                .thenCompose(tail -> append(new RecordContent(0, List.of(), null, List.of(), tail))
                        .durable())
                .thenApply(reference -> {
                    recentChunks.addChunk(reference, chunk);
                    return reference;
                });
    }

    @Override
    public void discardChunks(List<BodyReference> chunks) {
        chunks.forEach(recentChunks::removeChunk);
        chunks.forEach(chunk -> releases.discardChunk(RecordLocation.decode(chunk.encoded())));
    }

    @Override
    public CompletableFuture<Void> releaseBody(BodyReference reference, String key) {
        RecordLocation location = RecordLocation.decode(reference.encoded());
        RecordReleases release = BodyShares.createRelease(reference, key);
        return releases.releaseRecord(location, release).thenAccept(isStored -> {
            if (!isStored) {
                throw new UnavailableException("a replica has not stored the release of reference=" + reference);
            }
        });
    }

    @Override
    public void markApplied(MessageId messageId, BodyReference delivered, boolean mayBeDuplicate) {
        releases.resolveCopies(messageId, delivered, mayBeDuplicate);
    }

    @Override
    public boolean isFinished(MessageId messageId) {
        return context.streams().getStream(messageId.streamId()).isClosed || isCheckpointed(messageId);
    }

    @Override
    public boolean isCheckpointed(MessageId messageId) {
        return context.streams().getStream(messageId.streamId()).checkpoint.contains(messageId.sequence());
    }

    @Override
    public void markFinished(MessageId messageId) {
        context.streams().getStream(messageId.streamId()).checkpoint.add(messageId.sequence());
    }

    @Override
    public CompletableFuture<Body> openBody(BodyReference reference, Priority priority) {
        return openPrefix(reference, WHOLE_BODY, priority);
    }

    @Override
    public CompletableFuture<Body> openPrefix(BodyReference reference, int prefixBytes, Priority priority) {
        if (reference.equals(BodyReference.EMPTY)) {
            return CompletableFuture.completedFuture(Body.wrap(new byte[0]));
        }
        return readRecord(reference, prefixBytes, priority).thenCompose(record -> {
            RecordHeader header = RecordCodec.decodeHeader(record);
            List<BodyReference> chunks = RecordCodec.listChunks(header);
            if (!chunks.isEmpty() && prefixBytes <= Body.CHUNK_SIZE_BYTES) {
                return openPrefix(chunks.getFirst(), prefixBytes, priority);
            }
            return CompletableFuture.completedFuture(prependChunks(
                    chunks, new StoredBody(record, header.getTailSize()), chunk -> openBody(chunk, priority)));
        });
    }

    @Override
    public List<CompletableFuture<Body>> openBodies(List<BodyReference> references, Priority priority) {
        // On a shared core, the event loop would otherwise preempt the caller and send each read by itself.
        CompletableFuture<List<CompletableFuture<Body>>> bodies = CompletableFuture.supplyAsync(
                () -> MessageLog.super.openBodies(references, priority),
                context.environment().getEventLoop());
        return IntStream.range(0, references.size())
                .mapToObj(index -> bodies.thenCompose(opened -> opened.get(index)))
                .toList();
    }

    @Override
    public Body createBody(RecordContent content, Priority priority) {
        Body body =
                prependChunks(content.chunks(), Body.wrap(content.tail()), chunk -> openRecentChunk(chunk, priority));
        return content.summaryConsumer() == null ? body : new SummarizedBody(body, content.summaryConsumer());
    }

    @Override
    public RecordContent requestSummary(RecordContent content, BodyReference reference) {
        return new RecordContent(
                content.predecessorSequence(),
                content.keys(),
                content.input(),
                content.chunks(),
                content.tail(),
                recordPush.createSummaryConsumer(reference, content.keys().size()));
    }

    private static Body prependChunks(
            List<BodyReference> chunks, Body tail, Function<BodyReference, CompletableFuture<Body>> reader) {
        return chunks.isEmpty() ? tail : new ChunkedBody(chunks, tail, reader);
    }

    private CompletableFuture<Body> openRecentChunk(BodyReference reference, Priority priority) {
        Body chunk = recentChunks.removeChunk(reference);
        return chunk == null ? openBody(reference, priority) : CompletableFuture.completedFuture(chunk);
    }

    /** Returns a reference for each copy of {@code messageId} in this node's index. Thread-safe. */
    public CompletableFuture<List<BodyReference>> findLocalCopies(MessageId messageId) {
        return CompletableFuture.supplyAsync(
                        () -> copyFinder
                                .listLocalCopies(messageId)
                                .thenApply(copies -> copies.stream()
                                        .map(RecordLocation::toReference)
                                        .toList()),
                        context.environment().getEventLoop())
                .thenCompose(Function.identity());
    }

    @Override
    public CompletableFuture<RecordContent> readContent(BodyReference reference, Priority priority) {
        return reference.equals(BodyReference.EMPTY)
                ? CompletableFuture.completedFuture(new RecordContent(0, List.of(), null, List.of(), new byte[0]))
                : readRecord(reference, WHOLE_BODY, priority).thenApply(RecordCodec::decodeRecord);
    }

    /** Returns nothing unless the cluster has an archive that stores the record. Thread-safe. */
    public CompletableFuture<Optional<RecordContent>> readArchivedContent(MessageId messageId) {
        return CompletableFuture.completedFuture(messageId)
                .thenComposeAsync(
                        context.archiveTier()::findRecord, context.environment().getEventLoop())
                .thenApply(record -> record.map(RecordCodec::decodeRecord));
    }

    private CompletableFuture<byte[]> readRecord(BodyReference reference, int prefixBytes, Priority priority) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            RecordLocation location = RecordLocation.decode(reference.encoded());
                            CompletableFuture<byte[]> record = copyFinder
                                    .readAnyCopy(List.of(location), prefixBytes, priority)
                                    .thenApply(CopyFinder.Copy::record);
                            return context.archiveTier().recoverRead(location.messageId(), record);
                        },
                        context.environment().getEventLoop())
                .thenCompose(Function.identity());
    }

    private CompletableFuture<Void> readChunks(RecordContent content) {
        return Futures.runSequentially(
                context.environment(), content.chunks(), chunk -> readContent(chunk, Priority.CATCH_UP));
    }

    private CompletableFuture<InventoryResponse> createInventory(InventoryRequest request) {
        CompletableFuture<MessageId> settled = writer == null
                ? CompletableFuture.completedFuture(new MessageId(new StreamId(context.getNodeId(), 0), 0))
                : writer.awaitSettled();
        List<Integer> repairedCopysetIds = List.copyOf(self.repairedCopysetIds);
        return settled.thenCombine(
                context.store().queryIndex(Priority.CATCH_UP, LogIndex::listStoredStreams), (last, streamIds) -> {
                    InventoryResponse.Builder response = InventoryResponse.newBuilder()
                            .setSettledEpoch(last.streamId().epoch())
                            .setSettledSequence(last.sequence())
                            .addAllRepairedCopysetIds(repairedCopysetIds)
                            .setHasArchive(context.archiveTier().hasStore())
                            .setMapEpoch(context.getMap().epoch())
                            .setIsDurable(last.streamId().equals(getCurrentStream()));
                    if (request.hasPartitionId()) {
                        response.addAllUnrelatedSequences(activity.listUnrelatedSequences(
                                request.getPartitionId(), context.getMap().partitioning()));
                    }
                    // A replay must also report the streams of which no record is left.
                    context.streams()
                            .listStreams(stream ->
                                    (stream.hasLostPair || !stream.checkpoint.isEmpty() || !stream.evicted.isEmpty())
                                            && !streamIds.contains(stream.streamId))
                            .forEach(stream -> response.addOtherStreams(stream.encodeState()));
                    for (StreamId streamId : streamIds) {
                        KnownStream stream = context.streams().findStream(streamId);
                        response.addStoredStreams(
                                stream != null
                                        ? stream.encodeState()
                                        : StreamState.newBuilder()
                                                .setNodeId(streamId.nodeId())
                                                .setEpoch(streamId.epoch())
                                                .build());
                    }
                    return response.build();
                });
    }

    private void persistCheckpoints() {
        context.streams()
                .persistStreams()
                .whenComplete((_, _) -> context.schedule(CHECKPOINT_INTERVAL.toNanos(), this::persistCheckpoints));
    }

    private final class Heartbeats implements Membership.HeartbeatExtension {
        @Override
        public ByteString createPayload(int partnerNodeId) {
            LogHeartbeat.Builder heartbeat = LogHeartbeat.newBuilder()
                    .setCurrentEpoch(self.currentEpoch)
                    .setIncarnation(self.incarnation)
                    .addAllReadyCopysetIds(context.store().isIndexBlocked() ? List.of() : self.readyCopysetIds)
                    .addAllRepairedCopysetIds(self.repairedCopysetIds)
                    .addAllExclusions(context.exclusions().listExclusions(context.getNodeId()))
                    .setDiskFill((float) context.store().getDiskFill())
                    .setIsFull(context.store().isFull());
            KnownStream ownStream = opener.getCurrentStream();
            if (ownStream != null) {
                heartbeat.addStreams(ownStream.encodeState());
            }
            KnownStream partnerStream = context.streams()
                    .findStream(new StreamId(partnerNodeId, context.peers().getPeer(partnerNodeId).currentEpoch));
            if (partnerStream != null) {
                heartbeat.addStreams(partnerStream.encodeState());
            }
            // A writer that has lost its disk and its clock may not know that this stream needs sealing.
            KnownStream lastStream = context.streams().findLastStream(partnerNodeId);
            if (lastStream != null
                    && lastStream.streamId.epoch() > context.peers().getPeer(partnerNodeId).currentEpoch
                    && context.peers().getPeer(partnerNodeId).currentEpoch > 0) {
                heartbeat.addStreams(lastStream.encodeState());
            }
            return heartbeat.build().toByteString();
        }

        @Override
        public void onPayload(int partnerNodeId, ByteString payload) throws InvalidProtocolBufferException {
            LogHeartbeat heartbeat = LogHeartbeat.parseFrom(payload);
            PeerTable.Peer peer = context.peers().getPeer(partnerNodeId);
            peer.currentEpoch = heartbeat.getCurrentEpoch();
            peer.incarnation = heartbeat.getIncarnation();
            peer.diskFill = heartbeat.getDiskFill();
            peer.exclusions = heartbeat.getExclusionsList();
            peer.isFull = heartbeat.getIsFull();
            peer.readyCopysetIds.clear();
            peer.readyCopysetIds.addAll(heartbeat.getReadyCopysetIdsList());
            peer.repairedCopysetIds.clear();
            peer.repairedCopysetIds.addAll(heartbeat.getRepairedCopysetIdsList());
            heartbeat.getStreamsList().forEach(context.streams()::mergeState);
        }
    }
}
