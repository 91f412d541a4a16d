package io.stageflow.cluster.log.read;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.RecordLostException;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.IndexedBatch;
import io.stageflow.cluster.log.proto.RecordCopies;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.Releases;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.BodyUnreadableException;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads a record from any pair. Hedging, a takeover or a replay may have left a copy on another pair than the
 * referenced one. Owned by the event loop.
 */
public final class CopyFinder {
    public record Copy(RecordLocation location, byte[] record) {}

    private final LogContext context;
    private final ReplicaSelector selector;

    public CopyFinder(LogContext context, ReplicaSelector selector) {
        this.context = context;
        this.selector = selector;
    }

    public void registerHandler() {
        context.rpc().registerHandler(LogMethods.FIND_COPIES, (_, request) -> {
            MessageId messageId = RecordLocation.decode(
                            request.message().getLocations(0).toByteArray())
                    .messageId();
            return listLocalCopies(messageId)
                    .thenCompose(copies -> Futures.runSequentially(
                            context.environment(),
                            copies,
                            copy -> Futures.recoverFromOperatingError(restoreIfDiscarded(copy), () -> {})))
                    .thenCompose(_ -> listLocalCopies(messageId))
                    .thenApply(copies -> Packet.of(RecordCopies.newBuilder()
                            .addAllLocations(copies.stream()
                                    .map(RecordLocation::toByteString)
                                    .toList())
                            .build()));
        });
    }

    public CompletableFuture<List<RecordLocation>> listLocalCopies(MessageId messageId) {
        return context.store().queryIndex(Priority.CATCH_UP, index -> index.listCopies(messageId));
    }

    /**
     * Reads the first intact one of {@code locations}, which is not empty. If their pairs lack the record, asks every
     * node.
     */
    public CompletableFuture<Copy> readAnyCopy(List<RecordLocation> locations, Priority priority) {
        return readAnyCopy(locations, BodyReader.WHOLE_BODY, priority);
    }

    /** The result may be {@linkplain RecordCodec#truncateRecord truncated} to {@code prefixBytes}. */
    public CompletableFuture<Copy> readAnyCopy(List<RecordLocation> locations, int prefixBytes, Priority priority) {
        return readFirstIntactCopy(locations, prefixBytes, priority).exceptionallyCompose(failure -> {
            Throwable cause = Futures.unwrapFailure(failure);
            if (!(cause instanceof RecordLostException
                    || cause instanceof BodyUnreadableException
                    || cause instanceof ReplicaSelector.RecordAbsentException)) {
                return CompletableFuture.failedFuture(failure);
            }
            return findOtherCopies(locations)
                    .thenCompose(copies -> copies.isEmpty()
                            ? CompletableFuture.failedFuture(failure)
                            : readFirstIntactCopy(copies, prefixBytes, priority))
                    .exceptionallyCompose(otherFailure -> CompletableFuture.failedFuture(
                            UnavailableException.isPermanentLoss(otherFailure) ? failure : otherFailure));
        });
    }

    private CompletableFuture<Copy> readFirstIntactCopy(
            List<RecordLocation> locations, int prefixBytes, Priority priority) {
        CompletableFuture<Copy> first = selector.readRecord(locations.getFirst(), prefixBytes, priority)
                .thenApply(record -> new Copy(locations.getFirst(), record));
        return locations.size() == 1
                ? first
                : first.exceptionallyCompose(failure -> UnavailableException.isPermanentLoss(failure)
                        ? readFirstIntactCopy(locations.subList(1, locations.size()), prefixBytes, priority)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<List<RecordLocation>> findOtherCopies(List<RecordLocation> locations) {
        List<Integer> nodeIds = context.getMap().nodes().keySet().stream()
                .filter(nodeId ->
                        !context.isLost(nodeId) && !context.membership().isSuspected(nodeId))
                .toList();
        RecordCopies request = RecordCopies.newBuilder()
                .addLocations(locations.getFirst().toByteString())
                .build();
        return context.rpc()
                .callAll(nodeIds, LogMethods.FIND_COPIES, request, LogMethods.TIMEOUT, _ -> false)
                .thenApply(responses -> responses.values().stream()
                        .flatMap(response -> response.getLocationsList().stream())
                        .distinct()
                        .map(copy -> RecordLocation.decode(copy.toByteArray()))
                        .filter(copy -> !locations.contains(copy))
                        .toList());
    }

    /**
     * Rewrites a discarded record that compaction has not yet removed, as a copy on the same pair. Nothing discards
     * that.
     */
    private CompletableFuture<Void> restoreIfDiscarded(RecordLocation location) {
        RecordLocation restored = location.toCopy();
        return context.store()
                .queryIndex(
                        Priority.CATCH_UP,
                        index -> Optional.ofNullable(index.findBatch(location))
                                .map(IndexedBatch::getHeader)
                                .filter(batch -> Releases.isOnlyDiscarded(batch, location.getIndexIn(batch))
                                        && index.findBatch(restored) == null))
                .thenCompose(batch -> batch.isEmpty()
                        ? CompletableFuture.completedFuture(null)
                        : context.store()
                                .reader
                                .readRawRecord(location)
                                .thenCompose(record -> RecordCodec.isIntact(location.messageId(), record)
                                        ? context.store()
                                                .appendBatch(
                                                        BatchHeader.newBuilder()
                                                                .setFirstLocation(restored.toByteString())
                                                                .addPredecessorDistances(batch.get()
                                                                        .getPredecessorDistances(
                                                                                location.getIndexIn(batch.get())))
                                                                .addRecordSizes(record.length)
                                                                .build(),
                                                        List.of(record))
                                        : CompletableFuture.completedFuture(null)));
    }
}
