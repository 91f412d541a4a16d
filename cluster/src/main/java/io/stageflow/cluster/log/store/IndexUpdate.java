package io.stageflow.cluster.log.store;

import io.stageflow.cluster.io.KeyValueStore.Mutation;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.IndexedBatch;
import io.stageflow.cluster.log.proto.ReleaseEntry;
import io.stageflow.cluster.log.proto.SegmentEntry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One atomic change of the {@link LogIndex}, on the log's write thread. Applying an entry twice has no further effect.
 */
final class IndexUpdate {
    private final LogIndex index;
    private final List<Mutation> mutations = new ArrayList<>();
    /** By the location of the last record. */
    private final Map<RecordLocation, IndexedBatch> changedBatches = new LinkedHashMap<>();

    private final Map<Long, Long> liveByteChanges = new TreeMap<>();

    IndexUpdate(LogIndex index) {
        this.index = index;
    }

    void addEntry(SegmentEntry entry, long position) {
        if (entry.hasBatch()) {
            IndexedBatch earlier = index.registerBatch(entry.getBatch()) ? null : getBatch(entry.getBatch());
            BatchHeader header = earlier == null
                    ? entry.getBatch()
                    : Releases.addReleases(entry.getBatch(), earlier.getHeader().getReleasesMap());
            replaceBatch(earlier, header, position);
        } else if (entry.hasStream()) {
            mutations.add(new Mutation(
                    LogIndex.createStreamKey(entry.getStream()),
                    entry.getStream().toByteArray()));
        } else {
            entry.getReleases().getEntriesList().forEach(this::addRelease);
        }
    }

    void removeBatch(BatchHeader header) {
        IndexedBatch batch = index.getBatch(header);
        if (batch != null) {
            addLiveBytes(batch, -1);
            mutations.add(new Mutation(RecordLocation.getLast(header).toIndexKey(), null));
        }
    }

    /** Writes the change; the segments are then indexed up to {@code position}. */
    void commit(long position) {
        changedBatches.forEach((last, batch) -> mutations.add(new Mutation(last.toIndexKey(), batch.toByteArray())));
        liveByteChanges.forEach((segmentId, change) -> mutations.add(index.createLiveBytesMutation(segmentId, change)));
        index.addEntries(mutations, position);
    }

    private void addRelease(ReleaseEntry release) {
        RecordLocation location = RecordLocation.decode(release.getLocation().toByteArray());
        IndexedBatch stored = index.findBatch(location);
        IndexedBatch batch = stored == null ? null : getBatch(stored.getHeader());
        if (batch != null) {
            replaceBatch(
                    batch,
                    Releases.addReleases(
                            batch.getHeader(), Map.of(location.getIndexIn(batch.getHeader()), release.getReleases())),
                    batch.getPosition());
        }
    }

    private @Nullable IndexedBatch getBatch(BatchHeader header) {
        IndexedBatch changed = changedBatches.get(RecordLocation.getLast(header));
        return changed != null ? changed : index.getBatch(header);
    }

    private void replaceBatch(@Nullable IndexedBatch earlier, BatchHeader header, long position) {
        IndexedBatch batch = IndexedBatch.newBuilder()
                .setHeader(header)
                .setPosition(position)
                .build();
        if (earlier != null) {
            addLiveBytes(earlier, -1);
        }
        addLiveBytes(batch, 1);
        changedBatches.put(RecordLocation.getLast(header), batch);
    }

    private void addLiveBytes(IndexedBatch batch, int sign) {
        if (sign < 0) {
            mutations.add(new Mutation(LogIndex.createInspectedSizeKey(batch.getPosition() >>> 32), null));
        }
        liveByteChanges.merge(
                batch.getPosition() >>> 32, sign * Releases.computeLiveBytes(batch.getHeader()), Long::sum);
    }
}
