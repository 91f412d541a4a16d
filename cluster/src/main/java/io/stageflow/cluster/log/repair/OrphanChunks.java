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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

    /** Takes the next records. After a failure, it takes the same ones again. */
    CompletableFuture<Void> addRecords(StreamId streamId, List<CopyGroup> records) {
        if (!streamIds.contains(streamId)) {
            return CompletableFuture.allOf();
        }
        return Futures.runSequentially(
                context.environment(),
                records.stream()
                        .filter(record -> !record.getReleases().getIsReleased())
                        .gather(Gatherers.windowFixed(MAX_CONCURRENT_READ_COUNT))
                        .toList(),
                step -> {
                    step.stream()
                            .filter(record -> !record.hasInput && record.isLive())
                            .forEach(record -> unlistedRecords.put(record.messageId, record));
                    return Futures.awaitAll(step.stream()
                            .filter(record -> record.hasInput && !unlistedRecords.isEmpty())
                            .map(record -> record.readHeader(copyFinder, /* prefixBytes= */ 0)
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
                        .flatMap(chunk -> chunk.listLiveLocations().stream())
                        .map(location -> releases.sendRelease(location, Releases.DISCARDED))
                        .toList()))
                .thenAccept(results -> {
                    if (!results.contains(false) && !hasUnreadableRecord) {
                        checkedListener.accept(streamId);
                    }
                });
    }

    /** A record with keys but no input is a body to which a command may refer. */
    private CompletableFuture<Void> removeUnlessChunk(CopyGroup record) {
        return record.readHeader(copyFinder, BodyReader.WHOLE_BODY).thenAccept(header -> {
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
