package io.stageflow.cluster.log.repair;

import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.RecordHeader;
import io.stageflow.cluster.log.proto.RecordReleases;
import io.stageflow.cluster.log.read.CopyFinder;
import io.stageflow.cluster.log.store.Releases;
import io.stageflow.core.graph.BodyUnreadableException;
import io.stageflow.core.scheduler.Priority;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The copies of one record on all pairs, as their batch headers describe them. */
public final class CopyGroup {
    public final MessageId messageId;
    public final boolean hasInput;

    private final Set<RecordLocation> liveLocations = new LinkedHashSet<>();
    private List<RecordLocation> discardedLocations = List.of();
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
        } else if (Releases.isOnlyDiscarded(batch, index)) {
            discardedLocations = Stream.concat(discardedLocations.stream(), Stream.of(location))
                    .toList();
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

    public boolean isDiscardedAt(RecordLocation location) {
        return discardedLocations.contains(location);
    }

    public boolean isLive() {
        return !releases.getIsReleased() && !liveLocations.isEmpty();
    }

    /** Whether a live copy may lack some of the releases. */
    boolean hasUnsharedReleases() {
        return releases.getIsReleased()
                || (liveLocations.size() > 1 && !releases.equals(RecordReleases.getDefaultInstance()));
    }

    /** Returns nothing if no live copy is readable. Only {@code BodyReader.WHOLE_BODY} gives the keys. */
    CompletableFuture<Optional<RecordHeader>> readHeader(CopyFinder copyFinder, int prefixBytes) {
        return readRecord(copyFinder, prefixBytes).thenApply(record -> record.map(RecordCodec::decodeHeader));
    }

    CompletableFuture<Optional<byte[]>> readRecord(CopyFinder copyFinder, int prefixBytes) {
        if (liveLocations.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return copyFinder
                .readAnyCopy(listLiveLocations(), prefixBytes, Priority.REPAIR)
                .thenApply(copy -> Optional.of(copy.record()))
                .exceptionallyCompose(failure -> BodyUnreadableException.isUnreadableOrLost(failure)
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
    }
}
