package io.stageflow.cluster.log.repair;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.RecordLostException;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.StreamRecovery;
import io.stageflow.cluster.log.append.PairAppender;
import io.stageflow.cluster.log.append.StreamOpener;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.PairPeer;
import io.stageflow.cluster.log.proto.ScanResponse;
import io.stageflow.cluster.log.proto.StreamExchange;
import io.stageflow.cluster.log.read.ReplicaSelector;
import io.stageflow.cluster.log.reclaim.ReleaseSender;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.PeerTable;
import io.stageflow.cluster.log.store.Releases;
import io.stageflow.cluster.log.store.StreamTable.KnownStream;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.core.graph.BodyUnreadableException;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.util.SequenceSet;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds, fences and closes streams on their holders. Owned by the event loop. */
public final class StreamScanner implements StreamRecovery {
    private static final Duration PROMPT_TIMEOUT = Duration.ofSeconds(1);
    private static final Logger LOGGER = LoggerFactory.getLogger(StreamScanner.class);

    /** A disk can return wrong bytes for a while, so both copies must stay corrupt this long to count as lost. */
    private static final Duration MIN_LOSS_DURATION = Duration.ofMinutes(1);

    private static final int MAX_ANNOUNCED_STREAM_COUNT = 8;

    private final LogContext context;
    private final ReplicaSelector selector;
    private final PairAppender appender;
    private final StreamOpener opener;
    private final ReleaseSender releases;
    private final Map<RecordLocation, Long> lossNanosByLocation = new HashMap<>();

    /** The records at which a read error or damage has stopped a takeover on this node. Some may be finished. */
    private final Set<MessageId> unreadableMessageIds = new LinkedHashSet<>();

    private List<Integer> partnerIds;

    public StreamScanner(
            LogContext context,
            ReplicaSelector selector,
            PairAppender appender,
            StreamOpener opener,
            ReleaseSender releases) {
        this.releases = releases;
        this.context = context;
        this.selector = selector;
        this.appender = appender;
        this.opener = opener;
        partnerIds = context.getMap().listPartners(context.getNodeId());
        context.membership().addMapListener(map -> partnerIds = map.listPartners(context.getNodeId()));
        context.membership()
                .addMapListener(_ -> context.streams().listOpenStreams().forEach(this::detectLostPair));
    }

    @Override
    public List<OpenStream> listOpenStreams() {
        int copysetCount = context.getMap().copysets().size();
        return context.streams().listOpenStreams().stream()
                .filter(stream -> stream.copysetIds.stream().allMatch(copysetId -> copysetId < copysetCount))
                .map(stream -> new OpenStream(
                        stream.streamId, listHolders(stream), isSuperseded(stream), isUnconfirmed(stream)))
                .toList();
    }

    @Override
    public CompletableFuture<StreamScan> scanStream(StreamId streamId) {
        KnownStream stream = context.streams().getStream(streamId);
        List<Integer> nodeIds = listHolders(stream).stream()
                .filter(nodeId -> !context.membership().isSuspected(nodeId))
                .toList();
        return context.rpc()
                .callAll(nodeIds, LogMethods.SCAN, stream.encodeState(), PROMPT_TIMEOUT, _ -> false)
                .thenApply(responses -> mergeResponses(stream, responses, /* isSealed= */ false));
    }

    @Override
    public CompletableFuture<StreamScan> fenceAndScanStream(StreamId streamId) {
        KnownStream stream = context.streams().getStream(streamId);
        stream.isFenced = true;
        List<Integer> nodeIds = listHolders(stream);
        // Further responses show more records on two machines, which then need no copy.
        Predicate<Map<Integer, ScanResponse>> isComplete = responses -> isSealed(stream, responses)
                && nodeIds.stream()
                        .allMatch(nodeId -> responses.containsKey(nodeId)
                                || context.membership().isSuspected(nodeId));
        return context.rpc()
                .callAll(nodeIds, LogMethods.SCAN, stream.encodeState(), LogMethods.TIMEOUT, isComplete)
                .thenApply(responses -> {
                    boolean isSealed = isSealed(stream, responses);
                    StreamScan scan = mergeResponses(stream, responses, isSealed);
                    if (!stream.isClosed && !isSealed) {
                        throw new UnavailableException("cannot fence streamId=" + streamId + ": only nodeIds="
                                + responses.keySet() + " answered");
                    }
                    return scan;
                });
    }

    @Override
    public CompletableFuture<List<StreamId>> closeStream(StreamId streamId) {
        KnownStream stream = context.streams().getStream(streamId);
        stream.isClosed = true;
        // A holder that misses this request learns of the close from its own attempt to seal.
        listHolders(stream)
                .forEach(nodeId -> context.rpc().send(nodeId, LogMethods.SCAN, Packet.of(stream.encodeState())));
        return context.streams().persistStream(stream).thenApply(_ -> listFloors(streamId.nodeId()));
    }

    /**
     * Returns the unreadable undelivered records, and the closed streams that lost a pair. Fails while this node waits
     * for another such stream to be sealed.
     */
    public StreamExchange listLostPairStreams() {
        StreamExchange.Builder response = StreamExchange.newBuilder();
        for (KnownStream stream : context.streams().listStreams(known -> known.hasLostPair)) {
            if (stream.isClosed) {
                response.addStreams(stream.encodeState());
            } else if (isSuperseded(stream)
                    || (isUnconfirmed(stream) && !context.membership().isSuspected(stream.streamId.nodeId()))) {
                throw new UnavailableException("streamId=" + stream.streamId + " is not sealed yet");
            }
        }
        unreadableMessageIds.removeIf(this::isFinished);
        unreadableMessageIds.forEach(messageId -> response.addUnreadableRecordsBuilder()
                .setNodeId(messageId.streamId().nodeId())
                .setEpoch(messageId.streamId().epoch())
                .setSequence(messageId.sequence()));
        return response.build();
    }

    private void addUnreadableRecord(MessageId messageId) {
        if (unreadableMessageIds.add(messageId)) {
            unreadableMessageIds.removeIf(this::isFinished);
        }
    }

    private boolean isFinished(MessageId messageId) {
        KnownStream stream = context.streams().getStream(messageId.streamId());
        return stream.isClosed || stream.checkpoint.contains(messageId.sequence());
    }

    /**
     * Only a process that has opened an ordered stream has heard of all earlier ones. A partition learns of a floor
     * with this process's next delivery, so the floors of the latest unordered streams are repeated.
     */
    private List<StreamId> listFloors(int writerNodeId) {
        if (writerNodeId != context.getNodeId()) {
            return List.of();
        }
        List<KnownStream> ownStreams =
                context.streams().listStreams(stream -> stream.streamId.nodeId() == writerNodeId);
        long orderedEnd = opener.getLastOrderedEpoch() + 1;
        long orderedFloor = ownStreams.stream()
                .filter(stream -> !stream.isClosed)
                .mapToLong(stream -> stream.streamId.epoch())
                .reduce(orderedEnd, Math::min);
        return Stream.concat(
                        Stream.of(orderedFloor).filter(_ -> opener.getLastOrderedEpoch() != 0),
                        ownStreams.reversed().stream()
                                .filter(stream -> stream.isClosed && StreamId.isUnordered(stream.streamId.epoch()))
                                .limit(MAX_ANNOUNCED_STREAM_COUNT)
                                .map(stream -> stream.streamId.epoch() + 1))
                .map(epoch -> new StreamId(writerNodeId, epoch))
                .toList();
    }

    /** The scan of a takeover tells the writer of the stream, and the writer seals it unless it is the current one. */
    private boolean isUnconfirmed(KnownStream stream) {
        long currentEpoch = context.peers().getPeer(stream.streamId.nodeId()).currentEpoch;
        return currentEpoch != PeerTable.UNKNOWN_EPOCH && currentEpoch < stream.streamId.epoch();
    }

    /** A partner's epoch comes from a heartbeat, which may be older than the stream. This node's own is exact. */
    private boolean isSuperseded(KnownStream stream) {
        int writerNodeId = stream.streamId.nodeId();
        long currentEpoch = context.peers().getPeer(writerNodeId).currentEpoch;
        return stream.isFenced
                || context.isLost(writerNodeId)
                || currentEpoch > stream.streamId.epoch()
                || (writerNodeId == context.getNodeId() && currentEpoch != stream.streamId.epoch())
                || (writerNodeId != context.getNodeId()
                        && !partnerIds.contains(writerNodeId)
                        && listHolders(stream).contains(context.getNodeId()));
    }

    private List<Integer> listMembers(int copysetId) {
        return context.getMap().copysets().get(copysetId).nodeIds().stream()
                .filter(nodeId -> !context.isLost(nodeId))
                .toList();
    }

    private List<Integer> listHolders(KnownStream stream) {
        Set<Integer> nodeIds = new TreeSet<>();
        for (int copysetId : stream.copysetIds) {
            nodeIds.addAll(context.getMap().copysets().get(copysetId).nodeIds());
        }
        nodeIds.removeIf(context::isLost);
        return List.copyOf(nodeIds);
    }

    /** Any pair contains one of two fenced members, provided that both have caught up (I11). */
    private boolean isSealed(KnownStream stream, Map<Integer, ScanResponse> responses) {
        return stream.copysetIds.stream().allMatch(copysetId -> {
            List<Integer> memberIds = listMembers(copysetId);
            List<Integer> fencedIds = memberIds.stream()
                    .filter(nodeId -> responses
                            .getOrDefault(nodeId, ScanResponse.getDefaultInstance())
                            .getReadyCopysetIdsList()
                            .contains(copysetId))
                    .toList();
            return memberIds.size() < 2
                    ? fencedIds.equals(memberIds)
                    : fencedIds.stream()
                            .anyMatch(firstId -> fencedIds.stream()
                                    .anyMatch(secondId -> firstId < secondId
                                            && namesProcess(responses, copysetId, firstId, secondId)
                                            && namesProcess(responses, copysetId, secondId, firstId)));
        });
    }

    /** A member that restarts after its response copies the fence only from a member that has it by then. */
    private static boolean namesProcess(Map<Integer, ScanResponse> responses, int copysetId, int nodeId, int peerId) {
        ScanResponse response = Objects.requireNonNull(responses.get(nodeId));
        long peerIncarnation = Objects.requireNonNull(responses.get(peerId)).getIncarnation();
        return response.getIncarnation() == 0
                || peerIncarnation == 0
                || response.getPeersList()
                        .contains(PairPeer.newBuilder()
                                .setCopysetId(copysetId)
                                .setNodeId(peerId)
                                .setIncarnation(peerIncarnation)
                                .build());
    }

    private void detectLostPair(KnownStream stream) {
        stream.hasLostPair |= stream.copysetIds.stream()
                .anyMatch(
                        copysetId -> copysetId < context.getMap().copysets().size() && countLostSlots(copysetId) >= 2);
    }

    /** A slot that is still moving from a lost node counts as lost. */
    private long countLostSlots(int copysetId) {
        Copyset copyset = context.getMap().copysets().get(copysetId);

        return copyset.nodeIds().stream()
                .filter(nodeId -> context.isLost(nodeId)
                        || (copyset.isMoveTarget(nodeId)
                                && copyset.listMoveSources().stream().anyMatch(context::isLost)))
                .count();
    }

    private StreamScan mergeResponses(KnownStream stream, Map<Integer, ScanResponse> responses, boolean isSealed) {
        responses.values().forEach(response -> context.streams().mergeState(response.getStream()));
        detectLostPair(stream);
        Map<Long, ScannedRecord> records = new TreeMap<>();
        responses.forEach((nodeId, response) ->
                addRecords(stream, nodeId, response.getMapEpoch(), response.getBatchesList(), isSealed, records));
        // A record keeps its first location, so a copy is read only in place of a missing original.
        responses.forEach((nodeId, response) ->
                addRecords(stream, nodeId, response.getMapEpoch(), response.getCopiesList(), isSealed, records));
        records.keySet().removeIf(stream.checkpoint::contains);
        boolean hasIndexGap = responses.values().stream().anyMatch(ScanResponse::getHasIndexGap);
        if (isSealed) {
            if (hasIndexGap) {
                requireDurableRecords(stream, records.keySet());
            }
            detectLostRecords(stream, records);
        }
        if (stream.hasLostPair && isSealed) {
            // A missing predecessor may have been acknowledged and then lost, so its successors are delivered, in
            // sequence order.
            long previousSequence = 0;
            for (ScannedRecord record : records.values()) {
                record.predecessorSequence = previousSequence;
                previousSequence = record.getMessageId().sequence();
            }
        }
        return new StreamScan(stream.checkpoint.copy(), List.copyOf(records.values()), hasIndexGap);
    }

    private void addRecords(
            KnownStream stream,
            int nodeId,
            long holderMapEpoch,
            List<BatchHeader> batches,
            boolean isSealed,
            Map<Long, ScannedRecord> records) {
        for (BatchHeader batch : batches) {
            RecordLocation first = RecordLocation.getFirst(batch);
            BitSet durablePredecessors =
                    BitSet.valueOf(batch.getDurablePredecessors().toByteArray());
            for (int index = 0;
                    index < batch.getRecordSizesCount()
                            && first.listNodeIds(context.getMap()).contains(nodeId);
                    index++) {
                RecordLocation location = first.addToSequence(index);
                long sequence = location.messageId().sequence();
                long distance = batch.getPredecessorDistances(index);
                if (durablePredecessors.get(index)) {
                    stream.durableSequences.add(sequence - distance);
                }
                if (Releases.isDead(batch, index) && !stream.isClosed) {
                    stream.checkpoint.add(sequence); // Until its stream is closed, only a finished record dies.
                }
                if (distance >= 0
                        && !stream.corruptLocations.contains(location)
                        && !stream.isClosed
                        && !stream.checkpoint.contains(sequence)) {
                    records.computeIfAbsent(
                                    sequence,
                                    _ -> new ScannedRecord(location, distance == 0 ? 0 : sequence - distance, isSealed))
                            .addCopy(location, holderMapEpoch);
                }
            }
        }
    }

    /** Fails if a record that the writer knew to be durable is neither finished nor in {@code foundSequences}. */
    private void requireDurableRecords(KnownStream stream, Set<Long> foundSequences) {
        SequenceSet knownSequences = stream.checkpoint.copy();
        foundSequences.forEach(knownSequences::add);
        long sequence = knownSequences.findNextAbsent(1);
        if (!stream.isClosed && !stream.hasLostPair && stream.durableSequences.contains(sequence)) {
            MessageId messageId = new MessageId(stream.streamId, sequence);
            addUnreadableRecord(messageId);
            LOGGER.warn("The takeover awaits messageId={}, which a read error may have hidden", messageId);
            throw new UnavailableException("a read error may have hidden messageId=" + messageId);
        }
    }

    /** The scan of a sealed stream lists each unfinished record of a complete pair, unless both copies are gone. */
    private static void detectLostRecords(KnownStream stream, Map<Long, ScannedRecord> records) {
        Set<Long> sequences = new TreeSet<>();
        records.values().forEach(record -> sequences.add(record.predecessorSequence));
        stream.corruptLocations.forEach(
                location -> sequences.add(location.messageId().sequence()));
        for (long sequence : sequences) {
            if (!stream.hasLostPair
                    && stream.durableSequences.contains(sequence)
                    && !stream.checkpoint.contains(sequence)
                    && !records.containsKey(sequence)) {
                LOGGER.error(
                        "Both copies of the undelivered messageId={} are missing or damaged",
                        new MessageId(stream.streamId, sequence));
                stream.hasLostPair = true;
            }
        }
    }

    private final class ScannedRecord implements FoundRecord {
        private final boolean isStreamSealed;
        private long predecessorSequence;
        private final Set<RecordLocation> foundLocations = new LinkedHashSet<>();
        private RecordLocation bestLocation;
        private boolean hasTwoCopies;

        ScannedRecord(RecordLocation location, long predecessorSequence, boolean isStreamSealed) {
            this.isStreamSealed = isStreamSealed;
            this.bestLocation = location;
            this.predecessorSequence = predecessorSequence;
        }

        /**
         * Counts only originals. Under another map, the holder may have left the pair, and its successor may lack the
         * record.
         */
        void addCopy(RecordLocation location, long holderMapEpoch) {
            if (!location.isCopy() && holderMapEpoch == context.getMap().epoch() && !foundLocations.add(location)) {
                bestLocation = location;
                hasTwoCopies = true;
            }
        }

        @Override
        public MessageId getMessageId() {
            return bestLocation.messageId();
        }

        @Override
        public long getPredecessorSequence() {
            return predecessorSequence;
        }

        /** A record with two copies may have been acknowledged, so its successors must not depend on it for ever. */
        private void recordLoss() {
            KnownStream stream = context.streams().getStream(getMessageId().streamId());
            if (!hasTwoCopies) {
                stream.corruptLocations.add(bestLocation);
                return;
            }
            addUnreadableRecord(getMessageId());
            if (isStreamSealed
                    && context.getNanoTime()
                                    - lossNanosByLocation.computeIfAbsent(bestLocation, _ -> context.getNanoTime())
                            >= MIN_LOSS_DURATION.toNanos()) {
                LOGGER.error("Both copies of the undelivered messageId={} are damaged", getMessageId());
                lossNanosByLocation.remove(bestLocation);
                stream.corruptLocations.add(bestLocation);
                stream.hasLostPair = true;
            }
        }

        @Override
        public CompletableFuture<RecoveredRecord> recover() {
            releases.registerCopies(getMessageId(), List.copyOf(foundLocations));
            return selector.readRecord(bestLocation, Priority.ACCEPTED)
                    .whenComplete((_, failure) -> {
                        if (failure == null) {
                            unreadableMessageIds.remove(getMessageId());
                        } else if (BodyUnreadableException.isUnreadable(failure)) {
                            addUnreadableRecord(getMessageId());
                        }
                        if (failure != null && Futures.unwrapFailure(failure) instanceof RecordLostException) {
                            recordLoss();
                        } else {
                            lossNanosByLocation.remove(bestLocation);
                        }
                    })
                    .thenCompose(record -> {
                        CompletableFuture<RecordLocation> durable = hasTwoCopies
                                ? CompletableFuture.completedFuture(bestLocation)
                                : appender.appendBatch(
                                        new PairAppender.Batch(
                                                getMessageId(),
                                                List.of(record),
                                                List.of(
                                                        predecessorSequence == 0
                                                                ? 0
                                                                : getMessageId().sequence() - predecessorSequence)),
                                        null);
                        return durable.thenApply(location ->
                                new RecoveredRecord(RecordCodec.decodeRecord(record), location.toReference()));
                    });
        }
    }
}
