package io.stageflow.cluster.log.store;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.log.BodyShares;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.BodyShare;
import io.stageflow.cluster.log.proto.RecordReleases;
import io.stageflow.cluster.log.proto.ReleaseEntry;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Operations on the releases that a batch header carries (I5). */
public final class Releases {
    public static final RecordReleases DISCARDED =
            RecordReleases.newBuilder().setIsDiscarded(true).build();
    public static final RecordReleases RELEASED =
            RecordReleases.newBuilder().setIsReleased(true).build();

    private Releases() {}

    public static RecordReleases getReleases(BatchHeader batch, int recordIndex) {
        return batch.getReleasesOrDefault(recordIndex, RecordReleases.getDefaultInstance());
    }

    public static boolean isDead(BatchHeader batch, int recordIndex) {
        return isDead(getReleases(batch, recordIndex));
    }

    public static boolean isDead(RecordReleases releases) {
        return releases.getIsDiscarded() || releases.getIsReleased();
    }

    /** Whether the record is dead at this location although its keys have not released it. */
    public static boolean isOnlyDiscarded(BatchHeader batch, int recordIndex) {
        RecordReleases releases = getReleases(batch, recordIndex);
        return releases.getIsDiscarded() && !releases.getIsReleased();
    }

    public static RecordReleases mergeReleases(RecordReleases first, RecordReleases second) {
        return mergeReleases(List.of(first, second));
    }

    public static RecordReleases mergeReleases(List<RecordReleases> values) {
        RecordReleases.Builder merged = RecordReleases.newBuilder();
        boolean areChunksReleased = false;
        for (RecordReleases value : values) {
            merged.mergeFrom(value);
            areChunksReleased |= value.getIsReleased() && value.getPendingChunksCount() == 0;
        }
        Set<ByteString> pendingChunks = areChunksReleased || merged.getPendingChunksCount() == 0
                ? Set.of()
                : new LinkedHashSet<>(merged.getPendingChunksList());
        Set<String> keys = new TreeSet<>(merged.getIsReleased() ? List.of() : merged.getKeysList());
        List<BodyShare> shares = merged.getIsReleased() || merged.getSharesCount() == 0
                ? List.of()
                : BodyShares.mergeShares(merged.getSharesList(), keys);
        return merged.clearKeys()
                .addAllKeys(keys)
                .clearShares()
                .addAllShares(shares)
                .clearPendingChunks()
                .addAllPendingChunks(pendingChunks)
                .build();
    }

    static BatchHeader addReleases(BatchHeader batch, Map<Integer, RecordReleases> releasesByIndex) {
        BatchHeader.Builder merged = batch.toBuilder();
        releasesByIndex.forEach(
                (index, releases) -> merged.putReleases(index, mergeReleases(getReleases(batch, index), releases)));
        return merged.build();
    }

    /** Returns the releases that {@code source} has and {@code target}, another copy of the same batch, lacks. */
    public static List<ReleaseEntry> listMissingReleases(BatchHeader source, BatchHeader target) {
        List<ReleaseEntry> entries = new ArrayList<>();
        source.getReleasesMap().forEach((index, releases) -> {
            RecordReleases known = getReleases(target, index);
            if (!mergeReleases(known, releases).equals(known)) {
                entries.add(createEntry(RecordLocation.getFirst(source).addToSequence(index), releases));
            }
        });
        return entries;
    }

    public static ReleaseEntry createEntry(RecordLocation location, RecordReleases releases) {
        return ReleaseEntry.newBuilder()
                .setLocation(location.toByteString())
                .setReleases(releases)
                .build();
    }

    /** Returns the bytes that compaction would write for {@code batch}. */
    public static long computeLiveBytes(BatchHeader batch) {
        long liveBytes = SegmentFiles.PREFIX_SIZE_BYTES + (long) batch.getSerializedSize();
        for (int index = 0; index < batch.getRecordSizesCount(); index++) {
            liveBytes += isDead(batch, index) ? 0 : batch.getRecordSizes(index);
        }
        return liveBytes;
    }
}
