package io.stageflow.cluster.log.replicated;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.ReadResult;
import io.stageflow.cluster.log.RecordArchive;
import io.stageflow.cluster.log.proto.RecordReleases;
import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.core.graph.BodyUnreadableException;
import io.stageflow.core.graph.UnavailableException;
import java.util.concurrent.CompletableFuture;

/** Combines the answers of a record's holders with those of the archive. Owned by the event loop. */
record ArchiveTier(RecordArchive archive) {
    /** Reads the record from the archive if {@code nodeRead} fails. */
    CompletableFuture<byte[]> recoverRead(MessageId messageId, CompletableFuture<byte[]> nodeRead) {
        return nodeRead.exceptionallyCompose(failure -> {
            if (!(Futures.unwrapFailure(failure) instanceof UnavailableException nodeFailure)
                    || nodeFailure instanceof BodyReclaimedException) {
                return CompletableFuture.failedFuture(failure);
            }
            return archive.readRecord(messageId).thenApply(result -> {
                if (result instanceof ReadResult.Intact(byte[] record)) {
                    return record;
                }
                throw combineFailures(nodeFailure, (ReadResult.Absence) result);
            });
        });
    }

    private static UnavailableException combineFailures(UnavailableException nodeFailure, ReadResult.Absence absence) {
        // A silent holder may have the record even if the archive has erased it, after a restore of old disks.
        if (!BodyUnreadableException.isUnreadableOrLost(nodeFailure)) {
            return nodeFailure;
        }
        return switch (absence) {
            case MISSING, DISCARDED -> nodeFailure;
            case RECLAIMED -> new BodyReclaimedException(nodeFailure.getMessage() + ", and the archive has erased it");
            // The object may be restored, so the loss is not permanent.
            case UNREADABLE ->
                new BodyUnreadableException(nodeFailure.getMessage() + ", and its archived copy is missing or damaged");
        };
    }

    /**
     * Passes a release on to the archive after {@code nodeRelease}, even if that has failed: holders without an intact
     * copy never confirm one.
     */
    CompletableFuture<Void> forwardRelease(
            MessageId messageId, RecordReleases releases, CompletableFuture<Void> nodeRelease) {
        return Futures.recoverFromOperatingError(nodeRelease, () -> {})
                .thenCompose(_ -> archive.addRelease(messageId, releases))
                .thenCompose(_ -> nodeRelease);
    }
}
