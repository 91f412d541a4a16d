package io.stageflow.cluster.log.repair;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordArchive;
import io.stageflow.cluster.log.RecordArchivedException;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.RecordHeader;
import io.stageflow.cluster.log.proto.RecordReleases;
import io.stageflow.cluster.log.read.CopyFinder;
import io.stageflow.cluster.log.store.ArchiveTier;
import io.stageflow.cluster.log.store.Releases;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.BodyUnreadableException;
import io.stageflow.core.scheduler.Priority;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The copies of one record on all pairs, as their batch headers describe them. */
public final class CopyGroup {
    public final MessageId messageId;
    public final boolean hasInput;

    private final Set<RecordLocation> liveLocations = new LinkedHashSet<>();
    private @Nullable RecordHeader archivedHeader;
    private int sizeBytes;
    private RecordReleases releases = RecordReleases.getDefaultInstance();

    CopyGroup(MessageId messageId, boolean hasInput) {
        this.messageId = messageId;
        this.hasInput = hasInput;
    }

    void addCopy(RecordLocation location, BatchHeader batch, int index) {
        if (!Releases.isDead(batch, index)) {
            liveLocations.add(location);
            sizeBytes = Math.max(sizeBytes, batch.getRecordSizes(index));
        }
        if (batch.containsReleases(index)) {
            // A discard concerns one location.
            releases = Releases.mergeReleases(
                    releases,
                    Releases.getReleases(batch, index).toBuilder()
                            .clearIsDiscarded()
                            .build());
        }
    }

    void addArchivedCopy(RecordArchive.Summary summary) {
        archivedHeader = summary.header();
    }

    /** Returns what the keys have released, at any location. */
    public RecordReleases getReleases() {
        return releases;
    }

    public List<RecordLocation> listLiveLocations() {
        return List.copyOf(liveLocations);
    }

    /** Returns the stored size of a live record. */
    public int getSizeBytes() {
        return sizeBytes;
    }

    public boolean isLive() {
        return !releases.getIsReleased() && (!liveLocations.isEmpty() || archivedHeader != null);
    }

    /** Whether a live copy may lack some of the releases. */
    boolean hasUnsharedReleases() {
        return releases.getIsReleased()
                || (liveLocations.size() > 1 && !releases.equals(RecordReleases.getDefaultInstance()));
    }

    /** Returns nothing if no live copy is readable. Only {@code BodyReader.WHOLE_BODY} gives the keys. */
    CompletableFuture<Optional<RecordHeader>> readHeader(
            CopyFinder copyFinder, ArchiveTier archiveTier, int prefixBytes) {
        if (archivedHeader != null || liveLocations.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.ofNullable(archivedHeader));
        }
        return ignoreUnreadable(archiveTier.recoverRead(messageId, readLiveCopy(copyFinder, prefixBytes)))
                .thenApply(record -> record.map(RecordCodec::decodeHeader));
    }

    /** Returns nothing if no node has a readable copy. */
    CompletableFuture<Optional<byte[]>> readRecord(CopyFinder copyFinder) {
        return liveLocations.isEmpty()
                ? CompletableFuture.completedFuture(Optional.empty())
                : ignoreUnreadable(readLiveCopy(copyFinder, BodyReader.WHOLE_BODY));
    }

    private CompletableFuture<byte[]> readLiveCopy(CopyFinder copyFinder, int prefixBytes) {
        return copyFinder
                .readAnyCopy(listLiveLocations(), prefixBytes, Priority.REPAIR)
                .thenApply(CopyFinder.Copy::record);
    }

    private static CompletableFuture<Optional<byte[]>> ignoreUnreadable(CompletableFuture<byte[]> record) {
        return record.thenApply(Optional::of)
                .exceptionallyCompose(failure -> BodyUnreadableException.isUnreadableOrLost(failure)
                                || Futures.unwrapFailure(failure) instanceof RecordArchivedException
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
    }
}
