package io.stageflow.cluster.log.store;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.ReadResult;
import io.stageflow.cluster.log.RecordArchive;
import io.stageflow.cluster.log.RecordArchivedException;
import io.stageflow.cluster.log.RecordLostException;
import io.stageflow.cluster.log.proto.RecordReleases;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.core.graph.BodyUnreadableException;
import io.stageflow.core.graph.UnavailableException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Combines the answers of a record's holders with those of the archive. Owned by the event loop. */
public final class ArchiveTier {
    private final Membership membership;
    private @Nullable RecordArchive archive;

    public ArchiveTier(Membership membership) {
        this.membership = membership;
    }

    public void setArchive(RecordArchive archive) {
        this.archive = archive;
    }

    public boolean hasStore() {
        return archive != null && archive.hasStore();
    }

    public RecordArchive getArchive() {
        if (archive == null) {
            throw new UnavailableException("this node's map does not have the archive yet");
        }
        return archive;
    }

    /** Returns nothing unless the cluster has an archive that stores the record. */
    public CompletableFuture<Optional<byte[]>> findRecord(MessageId messageId) {
        if (!membership.getMap().hasArchive()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return getArchive()
                .readRecord(messageId, RecordArchive.NodeAnswer.UNKNOWN)
                .thenApply(result -> {
                    if (result == ReadResult.Absence.UNREADABLE) {
                        throw new BodyUnreadableException(
                                "the archived copy of messageId=" + messageId + " is missing or damaged");
                    }
                    return result instanceof ReadResult.Intact(byte[] record) ? Optional.of(record) : Optional.empty();
                });
    }

    /** Reads the record from the archive if {@code nodeRead} fails. */
    public CompletableFuture<byte[]> recoverRead(MessageId messageId, CompletableFuture<byte[]> nodeRead) {
        return nodeRead.exceptionallyCompose(failure -> {
            if (!(Futures.unwrapFailure(failure) instanceof UnavailableException nodeFailure)
                    || nodeFailure instanceof BodyReclaimedException
                    || !(membership.getMap().hasArchive() || nodeFailure instanceof RecordArchivedException)) {
                return CompletableFuture.failedFuture(failure);
            }
            return getArchive()
                    .readRecord(messageId, classifyFailure(nodeFailure))
                    .thenApply(result -> {
                        if (result instanceof ReadResult.Intact(byte[] record)) {
                            return record;
                        }
                        throw combineFailures(nodeFailure, (ReadResult.Absence) result);
                    });
        });
    }

    private static RecordArchive.NodeAnswer classifyFailure(UnavailableException nodeFailure) {
        if (nodeFailure instanceof RecordArchivedException) {
            return RecordArchive.NodeAnswer.EVICTED;
        }
        return BodyUnreadableException.isUnreadableOrLost(nodeFailure)
                ? RecordArchive.NodeAnswer.ABSENT
                : RecordArchive.NodeAnswer.UNKNOWN;
    }

    private static UnavailableException combineFailures(UnavailableException nodeFailure, ReadResult.Absence absence) {
        boolean isEvicted = nodeFailure instanceof RecordArchivedException;
        // A silent holder may have the record even if the archive has erased it, after a restore of old disks.
        if (!isEvicted && !BodyUnreadableException.isUnreadableOrLost(nodeFailure)) {
            return nodeFailure;
        }
        return switch (absence) {
            case MISSING, DISCARDED, ARCHIVED ->
                isEvicted
                        ? new RecordLostException(nodeFailure.getMessage() + ", and was given up there", false)
                        : nodeFailure;
            case RECLAIMED -> new BodyReclaimedException(nodeFailure.getMessage() + ", and the archive has erased it");
            // The object may be restored, so the loss is not permanent.
            case UNREADABLE ->
                new BodyUnreadableException(nodeFailure.getMessage() + ", and its archived copy is missing or damaged");
        };
    }

    /**
     * Passes a release on to the archive after {@code nodeRelease}, even if that is false: holders without an intact
     * copy never confirm one.
     */
    public CompletableFuture<Boolean> forwardRelease(
            MessageId messageId, RecordReleases releases, CompletableFuture<Boolean> nodeRelease) {
        return nodeRelease.thenCompose(isStored -> {
            if (!membership.getMap().hasArchive()) {
                return nodeRelease;
            }
            AtomicBoolean isForwarded = new AtomicBoolean(true);
            return Futures.recoverFromOperatingError(
                            getArchive().addRelease(messageId, releases), () -> isForwarded.set(false))
                    .thenApply(_ -> isStored && isForwarded.get());
        });
    }
}
