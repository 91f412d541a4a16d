package io.stageflow.mail.search;

import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.ResultCopier;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.proto.IndexCoverage;
import io.stageflow.mail.proto.IndexQuery;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * The index of one node: the {@link IndexVolumes} and the ranges received since. Queries read both, so a document is
 * searchable at once and no query causes a flush. This object's monitor guards the coverage and the buffer.
 */
final class IndexStore implements DeferredStore {
    /** Each buffered range costs a query one term lookup, and a flush one read window. */
    private static final int MAX_BUFFERED_COUNT = 256;

    /** The documents of all partitions at one time, and the coverage of one. */
    record Snapshot(SequenceSet coverage, IndexVolumes.Readers readers, List<RangeReader> ranges) implements Closeable {
        List<CodecReader> listSegments() {
            return Stream.concat(
                            readers.listLeaves().stream().map(leaf -> (CodecReader) leaf.reader()), ranges.stream())
                    .toList();
        }

        @Override
        public void close() throws IOException {
            readers.close();
        }
    }

    private final IndexVolumes committed;
    private final long memoryBytes;
    private final SegmentAnswerCache answerCache;
    private final Object commitLock = new Object();
    private final Map<Integer, SequenceSet> coverage = new TreeMap<>();
    private final Map<Integer, Long> retractionCursors = new ConcurrentHashMap<>();
    /** By partition, ranges that include the uncovered early results since this store was opened. */
    private final Map<Integer, SequenceSet> earlySpans = new HashMap<>();

    private final List<RangeReader> buffered = new ArrayList<>();
    private final List<ReceivedIndex> copies = new ArrayList<>();
    private volatile @Nullable ResultCopier copier;
    private boolean isClosed;
    private Deletions deletions = new Deletions();
    private long partitionRemovalCount;
    private volatile boolean isCommitNeeded;

    IndexStore(Path directory, long memoryBytes) throws IOException {
        this(new IndexVolumes(directory, IndexVolumes.FULL_DOCUMENT_COUNT), memoryBytes);
    }

    IndexStore(IndexVolumes committed, long memoryBytes) {
        this.committed = committed;
        this.memoryBytes = memoryBytes;
        this.answerCache = new SegmentAnswerCache(memoryBytes / 8);
        for (IndexCoverage.Partition partition : committed.listCommittedPartitions()) {
            coverage.put(partition.getPartitionId(), SequenceSet.fromDeltas(partition.getCoverageList()));
            retractionCursors.put(partition.getPartitionId(), partition.getRetractionCursor());
        }
    }

    @Override
    public synchronized Map<Integer, SequenceSet> getCoverage() {
        return SequenceSet.copySets(coverage);
    }

    @Override
    public synchronized void addResults(
            int partitionId, SequenceSet.Range sequences, List<DeferredStore.Result> results) throws IOException {
        SequenceSet covered = coverage.computeIfAbsent(partitionId, _ -> new SequenceSet());
        for (DeferredStore.Result result : results) {
            RangeReader range = new RangeReader(result.value(), covered);
            if (range.numDocs() > 0) {
                buffered.add(range);
            }
        }
        covered.addRange(sequences.start(), sequences.end());
        earlySpans.getOrDefault(partitionId, new SequenceSet()).removeRange(sequences.start(), sequences.end());
        updateCommitNeed();
    }

    @Override
    public synchronized boolean addEarlyResults(
            int partitionId, SequenceSet sequences, List<DeferredStore.Result> results) {
        SequenceSet others = SequenceSets.computeDifference(SequenceSets.createRange(0, Long.MAX_VALUE), sequences);
        List<RangeReader> ranges = new ArrayList<>();
        try {
            for (DeferredStore.Result result : results) {
                ranges.add(new RangeReader(result.value(), others));
            }
        } catch (IOException otherVersion) {
            return false;
        }
        buffered.addAll(ranges);
        coverage.computeIfAbsent(partitionId, _ -> new SequenceSet());
        earlySpans
                .computeIfAbsent(partitionId, _ -> new SequenceSet())
                .addRange(
                        sequences.getRange(0).start(),
                        sequences.getRange(sequences.getRangeCount() - 1).end());
        updateCommitNeed();
        return true;
    }

    /** Takes over {@code copy} and returns true, unless this store is closed. */
    synchronized boolean addCopy(int partitionId, SequenceSet sequences, ReceivedIndex copy) {
        if (!isClosed) {
            copies.add(copy);
            coverage.computeIfAbsent(partitionId, _ -> new SequenceSet()).addAll(sequences);
            earlySpans.computeIfPresent(partitionId, (_, spans) -> SequenceSets.computeDifference(spans, sequences));
            updateCommitNeed();
        }
        return !isClosed;
    }

    void setCopier(ResultCopier copier) {
        this.copier = copier;
    }

    @Override
    public @Nullable ResultCopier getCopier() {
        return copier;
    }

    synchronized Snapshot acquireSnapshot(int partitionId) throws IOException {
        IndexVolumes.Readers readers = committed.acquireReaders();
        for (ReceivedIndex copy : copies) {
            copy.reader().incRef();
            readers.readers().add(copy.reader());
        }
        return new Snapshot(
                coverage.getOrDefault(partitionId, new SequenceSet()).copy(), readers, List.copyOf(buffered));
    }

    /** An uncovered message may have an early result, so it is deleted too. */
    @Override
    public synchronized void removeResults(int partitionId, List<DeferredStore.Retraction> retractions) {
        retractions.forEach(retraction -> deletions.addRetraction(partitionId, retraction));
        updateCommitNeed();
    }

    @Override
    public long getRetractionCursor(int partitionId) {
        return retractionCursors.getOrDefault(partitionId, Long.MAX_VALUE);
    }

    @Override
    public synchronized void setRetractionCursor(int partitionId, long sequence) {
        retractionCursors.put(partitionId, sequence);
    }

    @Override
    public void removePartition(int partitionId) throws IOException {
        synchronized (this) {
            coverage.remove(partitionId);
            earlySpans.remove(partitionId);
            retractionCursors.remove(partitionId);
            deletions.addPartition(partitionId);
        }
        // The deletion must not apply to documents that are added later.
        commit();
        synchronized (this) {
            partitionRemovalCount++;
        }
    }

    /**
     * Also true after a merge or a query has found a damaged file, so that the failure of the commit makes the runtime
     * reopen the index.
     */
    @Override
    public boolean isCommitNeeded() {
        return isCommitNeeded || committed.hasFailed();
    }

    @Override
    public void commit() throws IOException {
        synchronized (commitLock) {
            List<RangeReader> ranges;
            List<ReceivedIndex> committedCopies;
            Deletions committedDeletions;
            boolean hasEarlyResults;
            List<IndexCoverage.Partition> partitions = new ArrayList<>();
            synchronized (this) {
                ranges = List.copyOf(buffered);
                committedCopies = List.copyOf(copies);
                hasEarlyResults = !earlySpans.isEmpty();
                committedDeletions = deletions;
                deletions = new Deletions();
                coverage.forEach((partitionId, sequences) -> partitions.add(IndexCoverage.Partition.newBuilder()
                        .setPartitionId(partitionId)
                        .addAllCoverage(sequences.toDeltas())
                        .setRetractionCursor(getRetractionCursor(partitionId))
                        .build()));
            }
            committed.commitChanges(
                    ranges, committedCopies, committedDeletions.createQueries(), partitions, hasEarlyResults);
            synchronized (this) {
                buffered.subList(0, ranges.size()).clear();
                copies.removeAll(committedCopies);
                updateCommitNeed();
            }
            IOUtils.close(committedCopies);
        }
    }

    void startErasure(Duration period) {
        committed.startErasure(period);
    }

    void awaitMerges() {
        committed.awaitMerges();
    }

    @Override
    public DeferredStore.Answer runQuery(int partitionId, String key, byte[] encodedQuery) throws IOException {
        return runQuery(partitionId, key, encodedQuery, /* answered= */ new SequenceSet());
    }

    @Override
    public DeferredStore.Answer runQuery(int partitionId, String key, byte[] encodedQuery, SequenceSet answered)
            throws IOException {
        IndexQuery indexQuery = IndexQuery.parseFrom(encodedQuery);
        QueryHits hits = new QueryHits(indexQuery);
        if (indexQuery.getAnalyzerVersion() != IndexSchema.ANALYZER_VERSION) {
            return new DeferredStore.Answer(
                    new SequenceSet(), hits.encodeAnswer().toByteArray());
        }
        Snapshot snapshot;
        boolean hasEarlyResults;
        long removalCount;
        synchronized (this) {
            removalCount = partitionRemovalCount;
            snapshot = acquireSnapshot(partitionId);
            hasEarlyResults = !SequenceSets.computeDifference(
                            earlySpans.getOrDefault(partitionId, new SequenceSet()), snapshot.coverage())
                    .isEmpty();
        }
        try (snapshot) {
            MailboxQuery query = new MailboxQuery(
                    partitionId, key, indexQuery, /* listsMessages= */ hasEarlyResults, hits, answered);
            for (LeafReaderContext leaf : snapshot.readers().listLeaves()) {
                query.searchSegment(leaf.reader(), answerCache, removalCount);
            }
            for (RangeReader range : snapshot.ranges()) {
                query.searchRange(range);
            }
        } catch (RuntimeException failure) {
            throw new IOException("the query failed: " + failure, failure);
        }
        return new DeferredStore.Answer(
                SequenceSets.computeDifference(snapshot.coverage(), answered),
                hits.encodeAnswer().toByteArray());
    }

    @Override
    public void close() throws IOException {
        List<ReceivedIndex> uncommitted;
        synchronized (this) {
            isClosed = true;
            uncommitted = List.copyOf(copies);
        }
        IOUtils.close(committed, () -> IOUtils.close(uncommitted));
    }

    private void updateCommitNeed() {
        long bufferedBytes =
                buffered.stream().mapToLong(RangeReader::getSizeBytes).sum();
        isCommitNeeded = bufferedBytes + deletions.getSizeBytes() > memoryBytes
                || buffered.size() >= MAX_BUFFERED_COUNT
                || !copies.isEmpty();
    }
}
