package io.stageflow.cluster.log.store;

import io.stageflow.cluster.io.KeyValueStore.Mutation;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.IndexedBatch;
import io.stageflow.cluster.log.proto.RecordReleases;
import io.stageflow.cluster.log.proto.ReleaseEntry;
import io.stageflow.cluster.log.proto.SegmentEntry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

    private final Map<Long, SegmentUsage> usageChanges = new TreeMap<>();

    /** By the start of the block. */
    private final Map<RecordLocation, Long> digestChanges = new LinkedHashMap<>();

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
            addReleases(entry.getReleases().getEntriesList());
        }
    }

    void removeBatch(BatchHeader header) {
        IndexedBatch batch = index.getBatch(header);
        if (batch != null) {
            addToTotals(batch, -1);
            mutations.add(new Mutation(RecordLocation.getLast(header).toIndexKey(), null));
        }
    }

    /** Writes the change; the segments are then indexed up to {@code position}. */
    void commit(long position) {
        index.addEntries(createMutations(), position);
        index.changedSegmentIds.add(position >>> 32);
        index.changedSegmentIds.addAll(usageChanges.keySet());
    }

    /** Ends the change. */
    List<Mutation> createMutations() {
        changedBatches.forEach((last, batch) -> mutations.add(new Mutation(last.toIndexKey(), batch.toByteArray())));
        usageChanges.forEach((segmentId, change) -> mutations.add(index.createUsageMutation(segmentId, change)));
        digestChanges.forEach((blockStart, change) -> mutations.add(index.createDigestMutation(blockStart, change)));
        return mutations;
    }

    /** Reads, hashes and replaces each batch once, however many of {@code releases} it gets. */
    private void addReleases(List<ReleaseEntry> releases) {
        BatchFinder finder = new BatchFinder(index);
        Map<RecordLocation, Map<Integer, RecordReleases>> releasesByBatch = new LinkedHashMap<>();
        for (ReleaseEntry release : releases) {
            RecordLocation location =
                    RecordLocation.decode(release.getLocation().toByteArray());
            IndexedBatch stored = finder.findBatch(location);
            if (stored != null) {
                releasesByBatch
                        .computeIfAbsent(RecordLocation.getLast(stored.getHeader()), _ -> new LinkedHashMap<>())
                        .merge(location.getIndexIn(stored.getHeader()), release.getReleases(), Releases::mergeReleases);
            }
        }
        releasesByBatch.forEach((last, releasesByIndex) -> {
            IndexedBatch batch = changedBatches.getOrDefault(last, Objects.requireNonNull(finder.findBatch(last)));
            replaceBatch(batch, Releases.addReleases(batch.getHeader(), releasesByIndex), batch.getPosition());
        });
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
            addToTotals(earlier, -1);
        }
        addToTotals(batch, 1);
        changedBatches.put(RecordLocation.getLast(header), batch);
    }

    /** Adds the batch to its segment's usage and its block's digest, or subtracts it if {@code sign} is -1. */
    void addToTotals(IndexedBatch batch, int sign) {
        if (sign < 0) {
            mutations.add(new Mutation(LogIndex.createInspectedSizeKey(batch.getPosition() >>> 32), null));
        }
        usageChanges.merge(
                batch.getPosition() >>> 32,
                new SegmentUsage(
                        sign * Releases.computeLiveBytes(batch.getHeader()), SegmentUsage.computeEndOffset(batch)),
                SegmentUsage::addUsage);
        RecordLocation last = RecordLocation.getLast(batch.getHeader());
        digestChanges.merge(
                BlockDigests.getBlockStart(last), sign * BlockDigests.computeHash(last, batch.getHeader()), Long::sum);
    }
}
