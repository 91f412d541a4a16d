package io.stageflow.cluster.log.repair;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.proto.StreamState;
import io.stageflow.cluster.log.read.CopyFinder;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The streams of the cluster at one time, and the copies of their records. Any failure may be due to a later map, so
 * the caller then creates a new lister. Owned by the event loop.
 */
public final class CopyLister {
    private static final int WINDOW_SEQUENCE_COUNT = 4096;

    /** Bounds a stream's state. Beyond it, records that would add a range stay on the nodes. */
    private static final int MAX_EVICTED_RANGE_COUNT = 4096;

    /**
     * The stored records of a range, in sequence order.
     *
     * @param evicted the sequences of the range that some node knows to be evicted
     * @param mayLackCopies whether a lost pair or a read error may hide a live copy
     */
    public record Listing(
            List<CopyGroup> records, boolean hasLaterRecords, SequenceSet evicted, boolean mayLackCopies) {}

    private final LogContext context;
    private final LogInventory inventory;
    private final CopyFinder copyFinder;
    private final Map<StreamId, StoredStream> streams = new TreeMap<>();
    private @Nullable CompletableFuture<Void> located;

    public CopyLister(LogContext context, LogInventory inventory, CopyFinder copyFinder, List<StoredStream> streams) {
        this.context = context;
        this.inventory = inventory;
        this.copyFinder = copyFinder;
        streams.forEach(stream -> this.streams.put(stream.streamId, stream));
    }

    /** Whether this node archives a writer's streams. Several nodes may think so at once. */
    public boolean isAssignedHere(int writerNodeId) {
        return streams.values().stream()
                .limit(1)
                .anyMatch(stream ->
                        StoredStream.isAssignedTo(context.getNodeId(), writerNodeId, stream.archivingNodeIds));
    }

    /**
     * Returns, by epoch, the sequence below which all records of each of the writer's streams are finished. That is
     * {@code Long.MAX_VALUE} for a closed stream.
     */
    public Map<Long, Long> listFinishedEnds(int writerNodeId) {
        Map<Long, Long> ends = new TreeMap<>();
        streamStreamsOf(writerNodeId)
                .forEach(stream -> ends.put(
                        stream.streamId.epoch(), stream.isClosed ? Long.MAX_VALUE : stream.finished.findNextAbsent(1)));
        return ends;
    }

    /** Whether any node has deleted a record because the archive had it. */
    public boolean hasEvictedRecords() {
        return streams.values().stream().anyMatch(stream -> !stream.evicted.isEmpty());
    }

    /** Whether a checkpoint says that every partition has applied the record. */
    public boolean isFinished(MessageId messageId) {
        StoredStream stream = streams.get(messageId.streamId());
        return stream != null && stream.isFinished(messageId.sequence());
    }

    /** Lists {@code [startSequence, endSequence)}. Calls must not overlap. */
    public CompletableFuture<Listing> listCopies(StreamId streamId, long startSequence, long endSequence) {
        StoredStream stream = streams.get(streamId);
        if (stream == null) {
            return CompletableFuture.completedFuture(new Listing(List.of(), false, new SequenceSet(), true));
        }
        if (located == null) {
            located = inventory.locateStreams(List.copyOf(streams.values()));
        }
        List<CopyGroup> records = new ArrayList<>();
        AtomicBoolean hasLaterRecords = new AtomicBoolean();
        AtomicBoolean mayLackCopies = new AtomicBoolean(stream.hasLostPair);
        stream.nextSequence = startSequence;
        return located.thenCompose(_ -> Futures.repeatWhileTrue(
                        context.environment(),
                        () -> inventory
                                .listNextCopies(stream, (int)
                                        Math.min(WINDOW_SEQUENCE_COUNT, endSequence - stream.nextSequence))
                                .thenApply(window -> {
                                    records.addAll(window.records());
                                    stream.nextSequence = window.endSequence();
                                    hasLaterRecords.set(!window.isLast());
                                    mayLackCopies.compareAndSet(false, window.hasIndexGap());
                                    return !window.isLast() && window.endSequence() < endSequence;
                                })))
                .thenApply(_ -> new Listing(
                        records,
                        hasLaterRecords.get()
                                || (!stream.evicted.isEmpty()
                                        && stream.evicted.listRanges().getLast().end() > endSequence),
                        SequenceSets.computeIntersection(
                                stream.evicted, SequenceSets.createRange(startSequence, endSequence)),
                        mayLackCopies.get()));
    }

    /**
     * Makes the nodes delete their copies of {@code sequences}, which a committed index has stored or erased. Follows
     * {@link #listCopies}. A node that misses the request gets the sequences with the next one, or from a partner.
     */
    public CompletableFuture<?> evictRecords(StreamId streamId, SequenceSet sequences) {
        StoredStream stream = streams.get(streamId);
        // A store that only a minority reaches may be a mistake, such as a directory on one node's own disk.
        if (stream == null
                || stream.copysetIds.isEmpty()
                || 2 * stream.archivingNodeIds.size() <= stream.listingNodeIds.size()) {
            return CompletableFuture.completedFuture(null);
        }
        SequenceSet evicted = stream.evicted.copy();
        evicted.addAll(sequences);
        if (evicted.getRangeCount() <= Math.max(MAX_EVICTED_RANGE_COUNT, stream.evicted.getRangeCount())) {
            stream.evicted.addAll(sequences);
        }
        StreamState state = StreamState.newBuilder()
                .setNodeId(streamId.nodeId())
                .setEpoch(streamId.epoch())
                .addAllCopysetIds(stream.copysetIds)
                .addAllCheckpointDeltas(stream.finished.toDeltas())
                .setIsClosed(stream.isClosed)
                .setHasLostPair(stream.hasLostPair)
                .addAllEvictedDeltas(stream.evicted.toDeltas())
                .build();
        List<Integer> nodeIds = Stream.concat(
                        stream.holderNodeIds.stream(),
                        context.getMap().copysets().stream()
                                .filter(copyset -> stream.copysetIds.contains(copyset.copysetId()))
                                .flatMap(copyset -> copyset.nodeIds().stream()))
                .distinct()
                .filter(nodeId ->
                        !context.isLost(nodeId) && !context.membership().isSuspected(nodeId))
                .toList();
        return context.rpc().callAll(nodeIds, LogMethods.EVICT, state, LogMethods.TIMEOUT, _ -> false);
    }

    /** Reads a record at the lowest priority. Returns nothing if no live copy is readable. */
    public CompletableFuture<Optional<byte[]>> readRecord(CopyGroup record) {
        return record.readRecord(copyFinder);
    }

    private Stream<StoredStream> streamStreamsOf(int writerNodeId) {
        return streams.values().stream().filter(stream -> stream.streamId.nodeId() == writerNodeId);
    }
}
