package io.stageflow.cluster.log.repair;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.proto.RecordHeader;
import io.stageflow.cluster.log.read.CopyFinder;
import io.stageflow.cluster.log.reclaim.ReleaseSender;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.Releases;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.util.SequenceSets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/**
 * Discards the chunks of the uploads that the end of a writer's process has interrupted. It takes the records of closed
 * streams in order, and reads them only while some chunk is unlisted. Owned by the event loop.
 */
final class OrphanChunks {
    private static final int MAX_CONCURRENT_READ_COUNT = 16;

    private final LogContext context;
    private final CopyFinder copyFinder;
    private final ReleaseSender releases;
    private final Consumer<StreamId> checkedListener;
    private final List<StreamId> streamIds;
    private final Map<MessageId, CopyGroup> unlistedRecords = new LinkedHashMap<>();
    private boolean hasUnreadableRecord;
    private boolean hasLostPair;

    /**
     * {@code streamIds} are all streams of some ended processes of one writer, in ascending order.
     * {@code checkedListener} gets the last once none has an orphan.
     */
    OrphanChunks(
            LogContext context,
            CopyFinder copyFinder,
            ReleaseSender releases,
            Consumer<StreamId> checkedListener,
            List<StreamId> streamIds) {
        this.context = context;
        this.copyFinder = copyFinder;
        this.releases = releases;
        this.checkedListener = checkedListener;
        this.streamIds = streamIds;
    }

    /** Takes the window at the cursor of {@code stream}. After a failure, it takes the same one again. */
    CompletableFuture<Void> addWindow(StoredStream stream, LogInventory.CopyWindow window) {
        if (!streamIds.contains(stream.streamId)) {
            return CompletableFuture.allOf();
        }
        if (!context.getMap().hasArchive()) {
            return addRecords(stream, window.records());
        }
        hasLostPair |= stream.hasLostPair;
        // A store that is down must not stop the rest of the sweep.
        return Futures.recoverFromOperatingError(
                ArchivedRecords.readRecords(
                                context, stream, SequenceSets.createRange(stream.nextSequence, window.endSequence()))
                        // An index from before the next window's listing could lack a record that lists a chunk.
                        .whenComplete((_, _) -> stream.archivedBlock = null)
                        .thenCompose(archived -> addRecords(stream, mergeRecords(stream, window.records(), archived)))
                        .thenRun(() -> {
                            if (window.hasIndexGap()) {
                                removeListedChunks(Optional.empty());
                            }
                        }),
                () -> removeListedChunks(Optional.empty()));
    }

    /** Whether the archive may have records beyond the cursor, which may list chunks. */
    boolean needsLaterWindow(StoredStream stream) {
        return context.getMap().hasArchive()
                && streamIds.contains(stream.streamId)
                && stream.mayHaveArchivedFrom(stream.nextSequence);
    }

    private static List<CopyGroup> mergeRecords(StoredStream stream, List<CopyGroup> listed, ArchivedRecords archived) {
        Map<Long, CopyGroup> records = new TreeMap<>();
        listed.forEach(record -> records.put(record.messageId.sequence(), record));
        // After a restore, keys can refer to a copy on the nodes that the archive has erased.
        records.keySet()
                .removeIf(sequence -> archived.erased().contains(sequence) && stream.evicted.contains(sequence));
        archived.records()
                .forEach((sequence, summary) -> records.computeIfAbsent(
                                sequence,
                                _ -> new CopyGroup(new MessageId(stream.streamId, sequence), summary.hasInput()))
                        .addArchivedCopy(summary));
        return List.copyOf(records.values());
    }

    /** An unfinished record that is discarded everywhere had no intact copy, so nothing can read its chunks. */
    private CompletableFuture<Void> addRecords(StoredStream stream, List<CopyGroup> records) {
        return Futures.runSequentially(
                context.environment(),
                records.stream()
                        .filter(record -> !record.getReleases().getIsReleased())
                        .filter(record ->
                                record.isLive() || stream.hasLostPair || stream.isFinished(record.messageId.sequence()))
                        .gather(Gatherers.windowFixed(MAX_CONCURRENT_READ_COUNT))
                        .toList(),
                step -> {
                    step.stream()
                            .filter(record -> !record.hasInput && record.isLive())
                            .forEach(record -> unlistedRecords.put(record.messageId, record));
                    return Futures.awaitAll(step.stream()
                            .filter(record -> record.hasInput && !unlistedRecords.isEmpty())
                            .map(record -> record.readHeader(copyFinder, context.archiveTier(), /* prefixBytes= */ 0)
                                    .thenAccept(this::removeListedChunks))
                            .toList());
                });
    }

    /** Discards the orphans if {@code streamId} is the last stream. */
    CompletableFuture<Void> endStream(StreamId streamId) {
        if (streamIds.isEmpty() || !streamId.equals(streamIds.getLast())) {
            return CompletableFuture.allOf();
        }
        return Futures.runSequentially(
                        context.environment(), List.copyOf(unlistedRecords.values()), this::removeUnlessChunk)
                .thenCompose(_ -> Futures.collectResults(unlistedRecords.values().stream()
                        .map(this::discardOrphan)
                        .toList()))
                .thenAccept(results -> {
                    if (!results.contains(false) && !hasUnreadableRecord) {
                        checkedListener.accept(streamId);
                    }
                });
    }

    private CompletableFuture<Boolean> discardOrphan(CopyGroup chunk) {
        CompletableFuture<Boolean> onNodes = Futures.collectResults(chunk.listLiveLocations().stream()
                        .map(location -> releases.sendRelease(location, Releases.DISCARDED))
                        .toList())
                .thenApply(results -> !results.contains(false));
        // With a lost pair, the archive may have an unfinished record that lists the chunk, beyond the last window.
        return hasLostPair
                ? onNodes
                : context.archiveTier().forwardRelease(chunk.messageId, Releases.RELEASED, onNodes);
    }

    /** A record with keys but no input is a body to which a command may refer. */
    private CompletableFuture<Void> removeUnlessChunk(CopyGroup record) {
        return record.readHeader(copyFinder, context.archiveTier(), BodyReader.WHOLE_BODY)
                .thenAccept(header -> {
                    if (header.isEmpty() || header.get().getKeysCount() > 0) {
                        unlistedRecords.remove(record.messageId);
                        removeListedChunks(header);
                    }
                });
    }

    /** An unreadable record may list any earlier chunk, so those wait for the next sweep. */
    private void removeListedChunks(Optional<RecordHeader> header) {
        if (header.isEmpty()) {
            hasUnreadableRecord = true;
            unlistedRecords.clear();
        } else {
            RecordCodec.listChunks(header.get())
                    .forEach(chunk -> unlistedRecords.remove(MessageId.fromReference(chunk)));
        }
    }
}
