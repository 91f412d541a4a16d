package io.stageflow.cluster.log.repair;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordArchivedException;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.RecordContent;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.RecordLostException;
import io.stageflow.cluster.log.StreamRecovery;
import io.stageflow.cluster.log.append.PairAppender;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.RecordReleases;
import io.stageflow.cluster.log.read.CopyFinder;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.Releases;
import io.stageflow.core.graph.BodyUnreadableException;
import io.stageflow.core.scheduler.Priority;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** A record with an input, and all its copies. */
public final class StoredRecord {
    private final LogContext context;
    private final CopyFinder copyFinder;
    private final PairAppender appender;
    private final MessageId messageId;
    private final long mapEpoch;
    private final Set<RecordLocation> locations = new LinkedHashSet<>();
    private final Set<String> releasedKeys = new HashSet<>();
    private boolean isArchived;
    boolean isReleased;
    boolean hasCompletePair;
    long predecessorDistance = Long.MAX_VALUE;

    StoredRecord(LogContext context, CopyFinder copyFinder, PairAppender appender, MessageId messageId) {
        this.context = context;
        this.copyFinder = copyFinder;
        this.appender = appender;
        this.messageId = messageId;
        this.mapEpoch = context.getMap().epoch();
    }

    void addCopy(RecordLocation location, BatchHeader batch, int index) {
        RecordReleases releases = Releases.getReleases(batch, index);
        hasCompletePair |= !locations.add(location);
        predecessorDistance = Math.min(predecessorDistance, batch.getPredecessorDistances(index));
        releasedKeys.addAll(releases.getKeysList());
        isReleased |= releases.getIsReleased();
    }

    /** An archived record is finished, so it needs no predecessor. */
    void addArchivedCopy(RecordReleases releases) {
        isArchived = true;
        hasCompletePair = true;
        predecessorDistance = 0;
        releasedKeys.addAll(releases.getKeysList());
    }

    public MessageId getMessageId() {
        return messageId;
    }

    /**
     * Reads the record and stores it on a live pair (I4). The original pair may have one member left, or may be one
     * whose copy the writer is about to discard.
     *
     * <p>The result lists only the keys that {@code keyFilter} accepts and that have not released the record. It is
     * empty if there is no such key. Fails with {@link RecordLostException} if no copy is intact.
     */
    public CompletableFuture<Optional<StreamRecovery.RecoveredRecord>> recover(Predicate<String> keyFilter) {
        return readAnyCopy().thenCompose(copy -> recoverFrom(copy.location(), copy.record(), keyFilter));
    }

    /** Whether no copy is intact, although none was reclaimed. */
    CompletableFuture<Boolean> isCorrupt() {
        return readAnyCopy()
                .thenApply(_ -> false)
                .exceptionallyCompose(failure -> BodyUnreadableException.isUnreadableOrLost(failure)
                        ? CompletableFuture.completedFuture(
                                Futures.unwrapFailure(failure) instanceof RecordLostException lost && !lost.isDiscarded)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<CopyFinder.Copy> readAnyCopy() {
        CompletableFuture<CopyFinder.Copy> onNodes = isArchived
                ? CompletableFuture.failedFuture(new RecordArchivedException(messageId))
                : copyFinder.readAnyCopy(List.copyOf(locations), Priority.CATCH_UP);
        return context.archiveTier()
                .recoverRead(messageId, onNodes.thenApply(CopyFinder.Copy::record))
                // The archive ignores the pair of a reference.
                .thenApply(record -> onNodes.isCompletedExceptionally()
                        ? new CopyFinder.Copy(new RecordLocation(0, 0, /* isCopy= */ true, messageId), record)
                        : onNodes.resultNow())
                .exceptionallyCompose(failure -> {
                    LogInventory.checkMapEpoch(mapEpoch, context.getMap().epoch());
                    return CompletableFuture.failedFuture(failure);
                });
    }

    private CompletableFuture<Optional<StreamRecovery.RecoveredRecord>> recoverFrom(
            RecordLocation location, byte[] record, Predicate<String> keyFilter) {
        RecordContent stored = RecordCodec.decodeRecord(record);
        List<String> keys = stored.keys().stream()
                .filter(key -> keyFilter.test(key) && !releasedKeys.contains(key))
                .toList();
        if (keys.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        RecordContent content =
                new RecordContent(stored.predecessorSequence(), keys, stored.input(), stored.chunks(), stored.tail());
        // A drained leader has no partner at all. Its append fails, and the next leader replays.
        List<Integer> partnerIds = context.getMap().listPartners(context.getNodeId());
        boolean needsCopy = partnerIds.isEmpty() || !partnerIds.stream().allMatch(context::isLost);
        CompletableFuture<RecordLocation> copied = needsCopy
                ? appender.appendBatch(
                        new PairAppender.Batch(messageId, List.of(record), List.of(predecessorDistance)), null)
                : CompletableFuture.completedFuture(location);
        return copied.thenApply(copy -> Optional.of(new StreamRecovery.RecoveredRecord(content, copy.toReference())));
    }
}
