package io.stageflow.cluster.log.repair;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.read.CopyFinder;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.core.graph.BodyReader;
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

    /** The stored records of a range, in sequence order. */
    public record Listing(List<CopyGroup> records, boolean hasLaterRecords) {}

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

    /** Whether both holders of some of the writer's records may have been declared lost. */
    public boolean hasLostPair(int writerNodeId) {
        return streamStreamsOf(writerNodeId).anyMatch(stream -> stream.hasLostPair);
    }

    /** Lists {@code [startSequence, endSequence)}. Calls must not overlap. */
    public CompletableFuture<Listing> listCopies(StreamId streamId, long startSequence, long endSequence) {
        StoredStream stream = streams.get(streamId);
        if (stream == null) {
            return CompletableFuture.completedFuture(new Listing(List.of(), false));
        }
        if (located == null) {
            located = inventory.locateStreams(List.copyOf(streams.values()));
        }
        List<CopyGroup> records = new ArrayList<>();
        AtomicBoolean hasLaterRecords = new AtomicBoolean();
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
                                    return !window.isLast() && window.endSequence() < endSequence;
                                })))
                .thenApply(_ -> new Listing(records, hasLaterRecords.get()));
    }

    /** Reads a record at the lowest priority. Returns nothing if no live copy is readable. */
    public CompletableFuture<Optional<byte[]>> readRecord(CopyGroup record) {
        return record.readRecord(copyFinder, BodyReader.WHOLE_BODY);
    }

    private Stream<StoredStream> streamStreamsOf(int writerNodeId) {
        return streams.values().stream().filter(stream -> stream.streamId.nodeId() == writerNodeId);
    }
}
