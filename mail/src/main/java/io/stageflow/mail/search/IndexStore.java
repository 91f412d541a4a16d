package io.stageflow.mail.search;

import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.proto.IndexDocument;
import io.stageflow.mail.proto.IndexQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.BytesTermAttribute;
import org.apache.lucene.document.BinaryDocValuesField;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.ReaderManager;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TieredMergePolicy;
import org.apache.lucene.search.PrefixQuery;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The Lucene index of one node, with its coverage in the commit. */
final class IndexStore implements DeferredStore {
    private static final Logger LOGGER = LoggerFactory.getLogger(IndexStore.class);
    private static final String VERSION_KEY = "analyzer_version";
    private static final String COVERAGE_PREFIX = "coverage.";

    private final Directory directory;
    private final IndexWriter writer;
    private final ReaderManager readers;
    private final Map<Integer, SequenceSet> coverage = new TreeMap<>();
    /** Held exclusively while coverage shrinks, so that nobody pairs the earlier coverage with the later documents. */
    private final java.util.concurrent.locks.ReadWriteLock removalLock =
            new java.util.concurrent.locks.ReentrantReadWriteLock();

    private final long memoryBytes;
    private volatile boolean isCommitNeeded;

    private interface Operation<T> {
        T run() throws IOException;
    }

    private IndexStore(Directory directory, long memoryBytes) throws IOException {
        this.directory = directory;
        this.memoryBytes = memoryBytes;
        TieredMergePolicy mergePolicy = new TieredMergePolicy();
        mergePolicy.setNoCFSRatio(0);
        this.writer = new IndexWriter(
                directory,
                new IndexWriterConfig(null)
                        .setRAMBufferSizeMB(2.0 * memoryBytes / (1 << 20))
                        .setUseCompoundFile(false)
                        .setCommitOnClose(false)
                        .setMaxFullFlushMergeWaitMillis(0)
                        .setMergePolicy(mergePolicy));
        try {
            for (Map.Entry<String, String> entry : writer.getLiveCommitData()) {
                if (entry.getKey().startsWith(COVERAGE_PREFIX)) {
                    coverage.put(
                            Integer.valueOf(entry.getKey().substring(COVERAGE_PREFIX.length())),
                            SequenceSet.fromDeltas(Stream.of(entry.getValue().split(","))
                                    .map(Long::valueOf)
                                    .toList()));
                } else if (!entry.getValue().equals(Integer.toString(IndexSchema.ANALYZER_VERSION))) {
                    throw new CorruptIndexException("unsupported " + entry, directory.toString());
                }
            }
            this.readers = new ReaderManager(writer);
        } catch (IOException failure) {
            IOUtils.closeWhileHandlingException(writer);
            throw failure;
        }
    }

    static IndexStore openStore(Path path, long memoryBytes) throws IOException {
        Directory directory = FSDirectory.open(path);
        try {
            return new IndexStore(directory, memoryBytes);
        } catch (CorruptIndexException
                | org.apache.lucene.index.IndexFormatTooOldException
                | org.apache.lucene.index.IndexFormatTooNewException
                | java.nio.file.NoSuchFileException
                | java.io.EOFException failure) {
            LOGGER.warn("The index in directory={} is unusable and will be rebuilt: {}", path, failure.toString());
            deleteFiles(directory);
            return new IndexStore(directory, memoryBytes);
        }
    }

    @Override
    public synchronized Map<Integer, SequenceSet> getCoverage() {
        Map<Integer, SequenceSet> copy = new TreeMap<>(coverage);
        copy.replaceAll((_, sequences) -> sequences.copy());
        return copy;
    }

    private synchronized SequenceSet copyCoverage(int partitionId) {
        return coverage.getOrDefault(partitionId, new SequenceSet()).copy();
    }

    @Override
    public void addResults(int partitionId, SequenceSet.Range sequences, List<DeferredStore.Result> results)
            throws IOException {
        SequenceSet covered = copyCoverage(partitionId);
        FieldType termsType = new FieldType();
        termsType.setIndexOptions(IndexOptions.DOCS);
        termsType.setOmitNorms(true);
        TermStream terms = new TermStream();
        for (DeferredStore.Result result : results) {
            if (!covered.contains(result.sequence())) {
                IndexDocument document = IndexDocument.parseFrom(result.value());
                terms.extraTerms.add(IndexSchema.createMailboxTerm(result.key()));
                terms.extraTerms.add(IndexSchema.createIdentifierTerm(partitionId, result.sequence()));
                terms.term.bytes = document.getAnalyzerVersion() == IndexSchema.ANALYZER_VERSION
                        ? document.getTerms().toByteArray()
                        : new byte[] {1, IndexSchema.UNANALYZED};
                terms.position = 0;
                runOperation(
                        removalLock.readLock(),
                        () -> writer.addDocument(List.of(
                                new Field(IndexSchema.TERMS_FIELD, terms, termsType),
                                new NumericDocValuesField(IndexSchema.SEQUENCE_FIELD, result.sequence()),
                                new BinaryDocValuesField(
                                        IndexSchema.SUMMARY_FIELD,
                                        new BytesRef(document.getHeaderSummary().toByteArray())))));
            }
        }
        isCommitNeeded = runOperation(removalLock.readLock(), writer::ramBytesUsed) > memoryBytes;
        if (sequences.start() < sequences.end()) {
            covered.addRange(sequences.start(), sequences.end());
            synchronized (this) {
                coverage.put(partitionId, covered);
            }
        }
    }

    @Override
    public void removeResults(int partitionId, List<Long> sequences) throws IOException {
        for (long sequence : sequences) {
            runOperation(
                    removalLock.readLock(),
                    () -> writer.deleteDocuments(new Term(
                            IndexSchema.TERMS_FIELD, IndexSchema.createIdentifierTerm(partitionId, sequence))));
        }
    }

    @Override
    public void removePartition(int partitionId) throws IOException {
        runOperation(removalLock.writeLock(), () -> {
            synchronized (this) {
                coverage.remove(partitionId);
            }
            return writer.deleteDocuments(
                    new PrefixQuery(new Term(IndexSchema.TERMS_FIELD, IndexSchema.createPartitionPrefix(partitionId))));
        });
    }

    @Override
    public boolean isCommitNeeded() {
        return isCommitNeeded;
    }

    @Override
    public void commit() throws IOException {
        runOperation(removalLock.readLock(), () -> {
            Map<String, String> userData =
                    new TreeMap<>(Map.of(VERSION_KEY, Integer.toString(IndexSchema.ANALYZER_VERSION)));
            getCoverage()
                    .forEach((partitionId, sequences) -> userData.put(
                            COVERAGE_PREFIX + partitionId,
                            sequences.toDeltas().stream()
                                    .map(String::valueOf)
                                    .collect(java.util.stream.Collectors.joining(","))));
            writer.setLiveCommitData(userData.entrySet());
            return writer.commit();
        });
        isCommitNeeded = false;
    }

    @Override
    public DeferredStore.Answer runQuery(int partitionId, String key, byte[] encodedQuery) throws IOException {
        IndexQuery query = IndexQuery.parseFrom(encodedQuery);
        MailboxQuery mailboxQuery = new MailboxQuery(key, query);
        if (query.getAnalyzerVersion() != IndexSchema.ANALYZER_VERSION) {
            return new DeferredStore.Answer(new SequenceSet(), mailboxQuery.encodeAnswer());
        }
        return runOperation(removalLock.readLock(), () -> {
            SequenceSet covered = copyCoverage(partitionId);
            readers.maybeRefreshBlocking();
            DirectoryReader reader = readers.acquire();
            try {
                for (LeafReaderContext leaf : reader.leaves()) {
                    mailboxQuery.searchSegment(leaf.reader());
                }
            } finally {
                readers.release(reader);
            }
            return new DeferredStore.Answer(covered, mailboxQuery.encodeAnswer());
        });
    }

    @Override
    public void close() throws IOException {
        IOUtils.closeWhileHandlingException(readers, writer);
        try (directory) {
            // A merge verifies checksums, and would fail in the same way after each reopening.
            if (writer.getTragicException() instanceof CorruptIndexException) {
                deleteFiles(directory);
            }
        }
    }

    /**
     * Runs {@code operation} under {@code lock}. Lucene closes itself after an I/O failure, which the caller sees as
     * one too.
     */
    private <T> T runOperation(java.util.concurrent.locks.Lock lock, Operation<T> operation) throws IOException {
        lock.lock();
        try {
            return operation.run();
        } catch (IllegalStateException failure) {
            if (failure instanceof AlreadyClosedException || writer.getTragicException() != null) {
                throw new IOException("the index is closed", failure);
            }
            throw failure;
        } finally {
            lock.unlock();
        }
    }

    private static void deleteFiles(Directory directory) throws IOException {
        for (String name : directory.listAll()) {
            directory.deleteFile(name);
        }
    }

    /** The terms of an IndexDocument, after {@code extraTerms}. */
    private static final class TermStream extends TokenStream {
        final ArrayDeque<BytesRef> extraTerms = new ArrayDeque<>();
        final BytesRef term = new BytesRef();
        int position;
        private final BytesTermAttribute attribute = addAttribute(BytesTermAttribute.class);

        @Override
        public boolean incrementToken() {
            clearAttributes();
            if (!extraTerms.isEmpty()) {
                attribute.setBytesRef(extraTerms.remove());
                return true;
            }
            if (position == term.bytes.length) {
                return false;
            }
            term.length = term.bytes[position];
            term.offset = position + 1;
            position = term.offset + term.length;
            attribute.setBytesRef(term);
            return true;
        }
    }
}
