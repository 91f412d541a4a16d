package io.stageflow.mail.search;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.proto.IndexCoverage;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.Query;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * The Lucene indexes of a node. One holds fewer than 2^31 documents, so a new volume follows each full one. A volume
 * commits the coverage of its own documents, and the loss of one leaves the others valid. Queries may run concurrently
 * with one commit.
 */
final class IndexVolumes implements Closeable {
    /** About 400 GB, which is what one damaged page makes the cluster index again. */
    static final int FULL_DOCUMENT_COUNT = 1 << 28;

    static final String NAME_PREFIX = "volume-";

    /** The last commits of all volumes. */
    record Readers(List<DirectoryReader> readers) implements Closeable {
        List<LeafReaderContext> listLeaves() {
            return readers.stream().flatMap(reader -> reader.leaves().stream()).toList();
        }

        @Override
        public void close() throws IOException {
            IOUtils.applyToAll(readers, DirectoryReader::decRef);
        }
    }

    private final Path path;
    private final int fullDocumentCount;
    private final List<CommittedIndex> volumes = new CopyOnWriteArrayList<>();
    private @Nullable Duration erasurePeriod;

    /** The first volume is in {@code path}, and the others in its subdirectories. */
    IndexVolumes(Path path, int fullDocumentCount) throws IOException {
        this.path = path;
        this.fullDocumentCount = fullDocumentCount;
        int lastNumber = 0;
        try (DirectoryStream<Path> children = Files.newDirectoryStream(Files.createDirectories(path))) {
            for (Path child : children) {
                String name = String.valueOf(child.getFileName());
                if (name.matches(NAME_PREFIX + "[0-9]{1,4}")) {
                    lastNumber = Math.max(lastNumber, Integer.parseInt(name.substring(NAME_PREFIX.length())));
                }
            }
            while (volumes.size() <= lastNumber || isLastVolumeFull()) {
                openNextVolume();
            }
        } catch (IOException | RuntimeException failure) {
            IOUtils.closeWhileHandlingException(volumes);
            throw failure;
        }
    }

    List<IndexCoverage.Partition> listCommittedPartitions() {
        return List.copyOf(mergePartitions(volumes).values());
    }

    Readers acquireReaders() throws IOException {
        Readers acquired = new Readers(new ArrayList<>());
        try {
            for (CommittedIndex volume : volumes) {
                acquired.readers().add(volume.acquireReader());
            }
            return acquired;
        } catch (IOException failure) {
            IOUtils.closeWhileHandlingException(acquired);
            throw failure;
        }
    }

    /**
     * See {@link CommittedIndex#commitChanges}. {@code partitions} is the coverage of all volumes.
     *
     * @param hasEarlyResults makes the commit fail at a full volume. The next volume would get the coverage of
     *     documents in this one, unless the runtime reopens the store and so forgets them.
     */
    synchronized void commitChanges(
            List<RangeReader> ranges,
            List<ReceivedIndex> copies,
            List<Query> deletions,
            List<IndexCoverage.Partition> partitions,
            boolean hasEarlyResults)
            throws IOException {
        if (isLastVolumeFull()) {
            if (hasEarlyResults) {
                throw new IOException("the index reopens to start a new volume");
            }
            openNextVolume();
        }
        List<IndexCoverage.Partition> remaining = new ArrayList<>(partitions);
        for (CommittedIndex volume : volumes.subList(0, volumes.size() - 1)) {
            Map<Integer, IndexCoverage.Partition> previous = mergePartitions(List.of(volume));
            List<IndexCoverage.Partition> kept = new ArrayList<>();
            remaining.replaceAll(partition -> {
                SequenceSet held = decodeCoverage(previous.getOrDefault(
                        partition.getPartitionId(), IndexCoverage.Partition.getDefaultInstance()));
                kept.add(replaceCoverage(partition, SequenceSets.computeIntersection(decodeCoverage(partition), held)));
                return replaceCoverage(partition, SequenceSets.computeDifference(decodeCoverage(partition), held));
            });
            volume.commitChanges(List.of(), List.of(), deletions, kept);
        }
        volumes.getLast().commitChanges(ranges, copies, deletions, remaining);
    }

    /** See {@link CommittedIndex#startErasure}. */
    synchronized void startErasure(Duration period) {
        erasurePeriod = period;
        volumes.forEach(volume -> volume.startErasure(period));
    }

    void awaitMerges() {
        volumes.forEach(CommittedIndex::awaitMerges);
    }

    boolean hasFailed() {
        return volumes.stream().anyMatch(CommittedIndex::hasFailed);
    }

    @Override
    public synchronized void close() throws IOException {
        IOUtils.close(volumes);
    }

    private boolean isLastVolumeFull() throws IOException {
        try (Readers current = acquireReaders()) {
            return current.readers().getLast().maxDoc() >= fullDocumentCount;
        }
    }

    private void openNextVolume() throws IOException {
        volumes.add(new CommittedIndex(volumes.isEmpty() ? path : path.resolve(NAME_PREFIX + volumes.size())));
        if (erasurePeriod != null) {
            volumes.getLast().startErasure(erasurePeriod);
        }
    }

    /** The volumes commit one after another, so their retraction cursors can differ after a crash. */
    private static Map<Integer, IndexCoverage.Partition> mergePartitions(List<CommittedIndex> volumes) {
        Map<Integer, IndexCoverage.Partition> partitionsById = new TreeMap<>();
        for (CommittedIndex volume : volumes) {
            for (IndexCoverage.Partition partition : volume.listCommittedPartitions()) {
                partitionsById.merge(partition.getPartitionId(), partition, (first, second) -> {
                    SequenceSet union = decodeCoverage(first);
                    union.addAll(decodeCoverage(second));
                    return replaceCoverage(
                            first.getRetractionCursor() < second.getRetractionCursor() ? first : second, union);
                });
            }
        }
        return partitionsById;
    }

    private static SequenceSet decodeCoverage(IndexCoverage.Partition partition) {
        return SequenceSet.fromDeltas(partition.getCoverageList());
    }

    private static IndexCoverage.Partition replaceCoverage(IndexCoverage.Partition partition, SequenceSet coverage) {
        return partition.toBuilder()
                .clearCoverage()
                .addAllCoverage(coverage.toDeltas())
                .build();
    }
}
