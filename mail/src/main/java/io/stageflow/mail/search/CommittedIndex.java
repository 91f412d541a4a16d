package io.stageflow.mail.search;

import io.stageflow.mail.proto.IndexCoverage;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.ConcurrentMergeScheduler;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexFormatTooNewException;
import org.apache.lucene.index.IndexFormatTooOldException;
import org.apache.lucene.index.IndexNotFoundException;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.MergeTrigger;
import org.apache.lucene.index.ReaderManager;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.index.TieredMergePolicy;
import org.apache.lucene.search.Query;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One of the {@link IndexVolumes}. Each commit has an {@code IndexCoverage} as its user data (I12). Queries may run
 * concurrently with one commit.
 */
final class CommittedIndex implements Closeable {
    /** A search pays one term lookup for a segment without its mailbox, so many segments cost less than more merges. */
    static final int MERGE_FACTOR = 32;

    private static final Logger LOGGER = LoggerFactory.getLogger(CommittedIndex.class);
    private static final String COVERAGE_KEY = "coverage";
    private static final int MAX_MERGED_MIB = 1024;

    /** A start reads at most this much. The page checksums reveal other damage when a query or a merge meets it. */
    private static final long MAX_VERIFIED_BYTES = 256 << 20;

    /**
     * Runs merges on one thread of low priority, and {@code addIndexes}, which updates wait for, on its caller's
     * thread.
     */
    private static final class BackgroundMergeScheduler extends ConcurrentMergeScheduler {
        @Override
        @SuppressWarnings(
                "UnsynchronizedOverridesSynchronized") // A flush must not hold the monitor of the merge thread.
        public void merge(MergeSource source, MergeTrigger trigger) throws IOException {
            if (trigger == MergeTrigger.ADD_INDEXES) {
                new SerialMergeScheduler().merge(source, trigger);
            } else {
                super.merge(source, trigger);
            }
        }

        @Override
        public Directory wrapForMerge(MergePolicy.OneMerge merge, Directory unthrottled) {
            return unthrottled;
        }

        @Override
        @SuppressWarnings("ThreadPriorityCheck") // The priority affects latency only.
        protected synchronized MergeThread getMergeThread(MergeSource source, MergePolicy.OneMerge merge)
                throws IOException {
            MergeThread thread = super.getMergeThread(source, merge);
            thread.setPriority(Thread.MIN_PRIORITY);
            return thread;
        }

        @Override
        protected synchronized boolean maybeStall(MergeSource source) {
            return mergeThreadCount() == 0;
        }

        @Override
        protected void handleMergeException(Throwable failure) {
            LOGGER.warn("An index merge failed: {}", failure.toString());
        }
    }

    private final IndexDirectory directory;
    private final BackgroundMergeScheduler mergeScheduler = new BackgroundMergeScheduler();
    private volatile IndexCoverage committedCoverage;
    private final ErasureMergePolicy erasurePolicy;
    private final ScheduledExecutorService erasureTimer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("index-erasure").daemon().factory());
    private final IndexWriter writer;
    private final ReaderManager readers;

    /** Opens the index in {@code path}, or an empty one if that is corrupt or has another version. */
    CommittedIndex(Path path) throws IOException {
        // Damage that the recovery finds must not mark the new index as failed.
        try (Directory recovered = new IndexDirectory(path)) {
            committedCoverage = recoverCoverage(recovered);
        }
        directory = new IndexDirectory(path);
        erasurePolicy = new ErasureMergePolicy(createMergePolicy(path), path);
        writer = new IndexWriter(
                directory,
                new IndexWriterConfig()
                        .setCodec(new IndexCodec())
                        .setCommitOnClose(false)
                        .setMaxFullFlushMergeWaitMillis(0)
                        .setMergeScheduler(mergeScheduler)
                        .setMergePolicy(SharedContent.wrapMergePolicy(erasurePolicy)));
        try {
            readers = new ReaderManager(writer);
        } catch (IOException failure) {
            writer.close();
            throw failure;
        }
    }

    List<IndexCoverage.Partition> listCommittedPartitions() {
        return committedCoverage.getPartitionsList();
    }

    /** Returns the reader of the last commit. The caller must call {@code decRef} on it. */
    DirectoryReader acquireReader() throws IOException {
        if (!writer.isOpen()) {
            throw new IOException("the index has failed or is closed", writer.getTragicException());
        }
        try {
            return readers.acquire();
        } catch (AlreadyClosedException failure) {
            throw new IOException("the index is closed", failure);
        }
    }

    /**
     * Adds {@code ranges} as one segment and the segments of {@code copies}, applies {@code deletions} to all segments,
     * and commits both with {@code partitions}.
     */
    synchronized void commitChanges(
            List<RangeReader> ranges,
            List<ReceivedIndex> copies,
            List<Query> deletions,
            List<IndexCoverage.Partition> partitions)
            throws IOException {
        IndexCoverage coverage = IndexCoverage.newBuilder()
                .setAnalyzerVersion(IndexSchema.ANALYZER_VERSION)
                .addAllPartitions(partitions)
                .build();
        try {
            if (directory.isDamaged()) {
                throw new CorruptIndexException("a read has failed", directory.toString());
            }
            if (!ranges.isEmpty()) {
                writer.addIndexes(ranges.toArray(CodecReader[]::new));
            }
            for (ReceivedIndex copy : copies) {
                writer.addIndexes(copy.reader().directory());
            }
            if (!deletions.isEmpty()) {
                writer.deleteDocuments(deletions.toArray(Query[]::new));
            }
            writer.setLiveCommitData(
                    List.of(Map.entry(COVERAGE_KEY, Base64.getEncoder().encodeToString(coverage.toByteArray()))));
            writer.commit();
            committedCoverage = coverage;
            readers.maybeRefreshBlocking();
            writer.maybeMerge();
        } catch (IOException | RuntimeException failure) {
            // A later commit would lack these deletions.
            IOUtils.closeWhileHandlingException(writer);
            throw new IOException("the index commit failed: " + failure, failure);
        }
    }

    /** Removes deleted documents from the files within {@code period}, also while nothing else causes a commit. */
    @SuppressWarnings("FutureReturnValueIgnored") // The task catches its failures.
    void startErasure(Duration period) {
        erasurePolicy.setMaxSegmentAge(period.dividedBy(3));
        long intervalMillis =
                Math.clamp(period.toMillis() / 30, 1000, Duration.ofMinutes(1).toMillis());
        erasureTimer.scheduleWithFixedDelay(
                this::continueErasure, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    }

    /** The commit repeats the last coverage, and deletes the inputs of finished merges. */
    private synchronized void continueErasure() {
        try {
            if (writer.hasUncommittedChanges()
                    && writer.getLiveCommitData().iterator().hasNext()) {
                writer.commit();
            }
            readers.maybeRefreshBlocking();
            writer.maybeMerge();
        } catch (IOException | RuntimeException failure) {
            LOGGER.warn("Cannot erase deleted documents from the index: {}", failure.toString());
        }
    }

    /** Blocks until the merges that earlier commits started have ended. The next commit deletes their inputs. */
    void awaitMerges() {
        mergeScheduler.sync();
    }

    boolean hasFailed() {
        return writer.getTragicException() != null || directory.isDamaged();
    }

    @Override
    public synchronized void close() throws IOException {
        erasureTimer.shutdown();
        IOUtils.close(readers, writer, directory::deleteCorruptFile, directory);
    }

    /** Verifies the newest segments of the last commit and returns its coverage. Deletes an index that is unusable. */
    private static IndexCoverage recoverCoverage(Directory directory) throws IOException {
        String cause;
        try (DirectoryReader reader = DirectoryReader.open(directory)) {
            IndexCoverage coverage = IndexCoverage.parseFrom(Base64.getDecoder()
                    .decode(reader.getIndexCommit().getUserData().getOrDefault(COVERAGE_KEY, "")));
            long sizeBytes = 0;
            for (LeafReaderContext leaf : reader.leaves().reversed()) {
                sizeBytes += ((SegmentReader) leaf.reader()).getSegmentInfo().sizeInBytes();
                if (sizeBytes <= MAX_VERIFIED_BYTES) {
                    leaf.reader().checkIntegrity();
                }
            }
            if (coverage.getAnalyzerVersion() == IndexSchema.ANALYZER_VERSION) {
                return coverage;
            }
            cause = "analyzerVersion=" + coverage.getAnalyzerVersion() + " is not " + IndexSchema.ANALYZER_VERSION;
        } catch (CorruptIndexException
                | IndexFormatTooOldException
                | IndexFormatTooNewException
                | IndexNotFoundException
                | NoSuchFileException
                | EOFException
                | RuntimeException failure) {
            cause = failure.toString();
        }
        String[] names = directory.listAll();
        if (names.length > 0) {
            LOGGER.warn("The index is unusable and will be rebuilt: {}", cause);
            IOUtils.deleteFiles(directory, List.of(names));
        }
        return IndexCoverage.getDefaultInstance();
    }

    private static MergePolicy createMergePolicy(Path path) {
        TieredMergePolicy policy = new TieredMergePolicy() {
            @Override
            public @Nullable MergeSpecification findMerges(
                    MergeTrigger trigger, SegmentInfos segments, MergeContext context) throws IOException {
                MergeSpecification selected = super.findMerges(trigger, segments, context);
                if (selected != null) {
                    // A merge holds its inputs and its output at once, and must leave most of the free space to
                    // accepted mail.
                    long remainingBytes = path.toFile().getUsableSpace() / 4;
                    for (OneMerge merge : List.copyOf(selected.merges)) {
                        for (SegmentCommitInfo input : merge.segments) {
                            remainingBytes -= size(input, context);
                        }
                        if (remainingBytes < 0) {
                            selected.merges.remove(merge);
                        }
                    }
                }
                return selected;
            }
        };
        policy.setNoCFSRatio(0);
        return policy.setSegmentsPerTier(MERGE_FACTOR)
                .setMaxMergeAtOnce(MERGE_FACTOR)
                .setFloorSegmentMB(2)
                .setMaxMergedSegmentMB(MAX_MERGED_MIB);
    }
}
