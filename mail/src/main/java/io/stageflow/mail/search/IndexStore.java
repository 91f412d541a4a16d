package io.stageflow.mail.search;

import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.proto.IndexQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermQuery;
import org.jspecify.annotations.Nullable;

/**
 * The index of one node: the committed {@link SegmentIndex} and a {@link DocumentBuffer}. Queries read both, so a
 * document is searchable at once and no query causes a flush. This object's monitor guards the coverage and the
 * buffers.
 */
final class IndexStore implements DeferredStore {
    private static final int BYTES_PER_DELETION = 256;

    private final SegmentIndex segments;
    private final long memoryBytes;
    private final Object commitLock = new Object();
    private final Map<Integer, SequenceSet> coverage;
    private final Map<Integer, Long> retractionCursors;
    private final List<Query> deletions = new ArrayList<>();
    private DocumentBuffer activeBuffer = new DocumentBuffer();
    /** Kept until the segments' reader has its documents, which after a failed commit is never. */
    private @Nullable DocumentBuffer committingBuffer;

    private volatile boolean isCommitNeeded;

    IndexStore(Path directory, long memoryBytes) throws IOException {
        this.segments = SegmentIndex.openIndex(directory);
        this.memoryBytes = memoryBytes;
        this.coverage = segments.readCoverage();
        this.retractionCursors = new java.util.concurrent.ConcurrentHashMap<>(segments.readRetractionCursors());
        coverage.keySet().forEach(partitionId -> retractionCursors.putIfAbsent(partitionId, 1L));
    }

    @Override
    public synchronized Map<Integer, SequenceSet> getCoverage() {
        return SequenceSet.copySets(coverage);
    }

    @Override
    public synchronized void addResults(
            int partitionId, SequenceSet.Range sequences, List<DeferredStore.Result> results) throws IOException {
        if (sequences.start() < sequences.end()) {
            SequenceSet covered = coverage.getOrDefault(partitionId, new SequenceSet());
            for (DeferredStore.Result result : results) {
                if (!covered.contains(result.sequence())) {
                    activeBuffer.addDocument(partitionId, result);
                }
            }
            covered.addRange(sequences.start(), sequences.end());
            coverage.put(partitionId, covered);
            updateCommitNeed();
        }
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
    public synchronized void removeResults(int partitionId, List<DeferredStore.Retraction> retractions) {
        for (DeferredStore.Retraction retraction : retractions) {
            long sequence = retraction.sequence();
            deletions.add(new TermQuery(
                    new Term(IndexSchema.TERMS_FIELD, IndexSchema.createIdentifierTerm(partitionId, sequence))));
        }
        updateCommitNeed();
    }

    @Override
    public void removePartition(int partitionId) throws IOException {
        synchronized (this) {
            coverage.remove(partitionId);
            retractionCursors.remove(partitionId);
            deletions.add(
                    new PrefixQuery(new Term(IndexSchema.TERMS_FIELD, IndexSchema.createPartitionPrefix(partitionId))));
        }
        // The deletion must not apply to documents that are added later.
        commit();
    }

    @Override
    public boolean isCommitNeeded() {
        return isCommitNeeded;
    }

    @Override
    public void commit() throws IOException {
        synchronized (commitLock) {
            DocumentBuffer documents;
            List<Query> committedDeletions;
            Map<Integer, SequenceSet> committedCoverage;
            Map<Integer, Long> committedCursors;
            synchronized (this) {
                if (committingBuffer != null) {
                    throw new IOException(
                            "an earlier commit failed, so the coverage includes documents that no segment has");
                }
                documents = activeBuffer;
                committingBuffer = documents;
                activeBuffer = new DocumentBuffer();
                committedDeletions = List.copyOf(deletions);
                deletions.clear();
                committedCoverage = getCoverage();
                committedCursors = new TreeMap<>(retractionCursors);
            }
            segments.commitChanges(documents, committedDeletions, committedCoverage, committedCursors);
            synchronized (this) {
                committingBuffer = null;
                updateCommitNeed();
            }
        }
    }

    @Override
    public DeferredStore.Answer runQuery(int partitionId, String key, byte[] encodedQuery) throws IOException {
        IndexQuery indexQuery = IndexQuery.parseFrom(encodedQuery);
        MailboxQuery query = new MailboxQuery(key, indexQuery);
        if (indexQuery.getAnalyzerVersion() != IndexSchema.ANALYZER_VERSION) {
            return new DeferredStore.Answer(new SequenceSet(), query.encodeAnswer());
        }
        SequenceSet covered;
        DocumentBuffer activeDocuments;
        DocumentBuffer committing;
        DirectoryReader reader;
        synchronized (this) {
            covered = coverage.getOrDefault(partitionId, new SequenceSet()).copy();
            activeDocuments = activeBuffer.selectDocuments(key, query::usesTerm);
            committing = committingBuffer;
            reader = segments.acquireReader();
        }
        try {
            for (LeafReaderContext leaf : reader.leaves()) {
                query.searchSegment(leaf.reader());
            }
        } catch (RuntimeException failure) {
            // Reads do not verify checksums, so a damaged segment may cause any exception.
            throw new IOException("the query failed: " + failure, failure);
        } finally {
            reader.decRef();
        }
        if (committing != null) {
            query.searchSegment(new BufferReader(committing.selectDocuments(key, query::usesTerm)));
        }
        query.searchSegment(new BufferReader(activeDocuments));
        return new DeferredStore.Answer(covered, query.encodeAnswer());
    }

    @Override
    public void close() throws IOException {
        segments.close();
    }

    private void updateCommitNeed() {
        long committingBytes = committingBuffer == null ? 0 : committingBuffer.getSizeBytes();
        isCommitNeeded = activeBuffer.getSizeBytes() + committingBytes + (long) BYTES_PER_DELETION * deletions.size()
                        > memoryBytes
                || activeBuffer.dictionary.getTermCount() > TermDictionary.MAX_TERM_COUNT / 2;
    }
}
