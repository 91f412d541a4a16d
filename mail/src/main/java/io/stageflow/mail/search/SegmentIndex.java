package io.stageflow.mail.search;

import io.stageflow.core.util.SequenceSet;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.lucene.index.ConcurrentMergeScheduler;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexFormatTooNewException;
import org.apache.lucene.index.IndexFormatTooOldException;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.ReaderManager;
import org.apache.lucene.index.SlowCodecReaderWrapper;
import org.apache.lucene.index.TieredMergePolicy;
import org.apache.lucene.search.Query;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The committed part of a node's index: Lucene segments, with the coverage in the commit's user data. */
final class SegmentIndex implements java.io.Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentIndex.class);
    private static final String VERSION_KEY = "analyzer_version";
    private static final String VERSION = Integer.toString(IndexSchema.ANALYZER_VERSION);
    private static final String COVERAGE_PREFIX = "coverage.";
    private static final String CURSOR_PREFIX = "retraction_cursor.";
    /** Merges dominate the cost of the index, while a search pays one term lookup for a segment without its mailbox. */
    private static final int SEGMENTS_PER_TIER = 32;

    private final Directory directory;
    private final IndexWriter writer;
    private final ReaderManager readers;

    private SegmentIndex(Directory directory) throws IOException {
        this.directory = directory;
        this.writer = new IndexWriter(directory, createConfig());
        try {
            for (Map.Entry<String, String> entry : writer.getLiveCommitData()) {
                if (entry.getKey().equals(VERSION_KEY) && !entry.getValue().equals(VERSION)) {
                    throw new CorruptIndexException("unsupported " + entry, directory.toString());
                }
            }
            // Queries do not verify checksums, and a damaged segment could omit a hit.
            try (DirectoryReader reader = DirectoryReader.open(writer)) {
                for (org.apache.lucene.index.LeafReaderContext leaf : reader.leaves()) {
                    leaf.reader().checkIntegrity();
                }
            }
            this.readers = new ReaderManager(writer);
        } catch (IOException failure) {
            IOUtils.closeWhileHandlingException(writer);
            throw failure;
        }
    }

    /** Opens the index in {@code path}, or an empty one if that is corrupt or has another version. */
    static SegmentIndex openIndex(Path path) throws IOException {
        Directory directory = FSDirectory.open(path);
        try {
            return new SegmentIndex(directory);
        } catch (CorruptIndexException
                | IndexFormatTooOldException
                | IndexFormatTooNewException
                | java.nio.file.NoSuchFileException
                | java.io.EOFException failure) {
            LOGGER.warn("The index in directory={} is unusable and will be rebuilt: {}", path, failure.toString());
            deleteFiles(directory);
            return new SegmentIndex(directory);
        }
    }

    Map<Integer, Long> readRetractionCursors() {
        Map<Integer, Long> cursors = new TreeMap<>();
        for (Map.Entry<String, String> entry : writer.getLiveCommitData()) {
            if (entry.getKey().startsWith(CURSOR_PREFIX)) {
                cursors.put(
                        Integer.valueOf(entry.getKey().substring(CURSOR_PREFIX.length())),
                        Long.valueOf(entry.getValue()));
            }
        }
        return cursors;
    }

    Map<Integer, SequenceSet> readCoverage() {
        Map<Integer, SequenceSet> coverage = new TreeMap<>();
        for (Map.Entry<String, String> entry : writer.getLiveCommitData()) {
            if (entry.getKey().startsWith(COVERAGE_PREFIX)) {
                coverage.put(
                        Integer.valueOf(entry.getKey().substring(COVERAGE_PREFIX.length())),
                        SequenceSet.fromDeltas(Stream.of(entry.getValue().split(","))
                                .map(Long::valueOf)
                                .toList()));
            }
        }
        return coverage;
    }

    /**
     * Adds {@code documents} as one segment, applies {@code deletions} and commits both with {@code coverage}. One call
     * at a time.
     */
    void commitChanges(
            DocumentBuffer documents,
            List<Query> deletions,
            Map<Integer, SequenceSet> coverage,
            Map<Integer, Long> retractionCursors)
            throws IOException {
        Map<String, String> userData = new TreeMap<>(Map.of(VERSION_KEY, VERSION));
        retractionCursors.forEach(
                (partitionId, cursor) -> userData.put(CURSOR_PREFIX + partitionId, cursor.toString()));
        coverage.forEach((partitionId, sequences) -> userData.put(
                COVERAGE_PREFIX + partitionId,
                sequences.toDeltas().stream().map(String::valueOf).collect(java.util.stream.Collectors.joining(","))));
        try {
            if (documents.getDocumentCount() > 0) {
                writer.addIndexes(SlowCodecReaderWrapper.wrap(new BufferReader(documents)));
            }
            for (Query deletion : deletions) {
                writer.deleteDocuments(deletion);
            }
            writer.setLiveCommitData(userData.entrySet());
            writer.commit();
            writer.maybeMerge();
            readers.maybeRefreshBlocking();
        } catch (RuntimeException failure) {
            // Lucene reports the I/O failure of a merge thread, and its own closing after one, as unchecked exceptions.
            throw new IOException("the commit failed: " + failure, failure);
        }
    }

    /** Returns a reader of the last commit, on which the caller must call {@code decRef}. */
    DirectoryReader acquireReader() throws IOException {
        try {
            return readers.acquire();
        } catch (AlreadyClosedException failure) {
            throw new IOException("the index is closed", failure);
        }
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

    private static IndexWriterConfig createConfig() {
        TieredMergePolicy mergePolicy =
                new TieredMergePolicy().setSegmentsPerTier(SEGMENTS_PER_TIER).setFloorSegmentMB(1);
        mergePolicy.setMaxMergeAtOnce(SEGMENTS_PER_TIER);
        mergePolicy.setNoCFSRatio(0);
        return new IndexWriterConfig(null)
                .setCommitOnClose(false)
                .setMaxFullFlushMergeWaitMillis(0)
                .setMergePolicy(mergePolicy)
                .setMergeScheduler(new ConcurrentMergeScheduler() {
                    @Override
                    public void merge(MergeSource source, org.apache.lucene.index.MergeTrigger trigger)
                            throws IOException {
                        if (trigger == org.apache.lucene.index.MergeTrigger.ADD_INDEXES) {
                            // Updates wait for a flush, so it must not run at the low priority of merges.
                            new org.apache.lucene.index.SerialMergeScheduler().merge(source, trigger);
                        } else {
                            super.merge(source, trigger);
                        }
                    }

                    @Override
                    @SuppressWarnings("ThreadPriorityCheck") // The priority affects latency only.
                    protected synchronized MergeThread getMergeThread(
                            MergeSource source, org.apache.lucene.index.MergePolicy.OneMerge merge) throws IOException {
                        MergeThread thread = super.getMergeThread(source, merge);
                        thread.setPriority(Thread.MIN_PRIORITY);
                        return thread;
                    }

                    @Override
                    public Directory wrapForMerge(
                            org.apache.lucene.index.MergePolicy.OneMerge merge, Directory target) {
                        return Thread.currentThread() instanceof MergeThread
                                ? super.wrapForMerge(merge, target)
                                : target;
                    }

                    @Override
                    protected void handleMergeException(Throwable failure) {
                        // The default ends the thread with an uncaught exception. The next commit fails instead.
                        LOGGER.warn("An index merge failed: {}", failure.toString());
                    }
                });
    }

    private static void deleteFiles(Directory directory) throws IOException {
        for (String name : directory.listAll()) {
            directory.deleteFile(name);
        }
    }
}
