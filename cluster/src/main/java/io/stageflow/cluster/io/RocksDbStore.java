package io.stageflow.cluster.io;

import io.stageflow.cluster.io.KeyValueStore.Mutation;
import io.stageflow.cluster.io.KeyValueStore.WriteStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The production {@link KeyValueStore}: one RocksDB instance with one column family, so that memtables reach the disk
 * in write order and a crash leaves a prefix of the batches.
 */
public final class RocksDbStore implements KeyValueStore, AutoCloseable {
    /**
     * Each should hold the writes of one segment of the Raft log, whose end forces a flush. That flush would otherwise
     * leave a second, small file in level 0.
     */
    private static final int MEMTABLE_COUNT = 2;

    private static final long MAX_MEMTABLE_SIZE_BYTES = 96L << 20;
    /** The Raft log and the message log force flushes, so level 0 is no larger with larger memtables. */
    private static final long MAX_FILE_SIZE_BYTES = 24L << 20;

    /** A start verifies a store up to this size, in about a second. Damage in a larger one is found by a read. */
    private static final long MAX_VERIFIED_SIZE_BYTES = 1L << 30;

    /** More files make compactions cheaper and each read slower. See journal/state-store-cost.md. */
    static final int LEVEL_0_FILE_COUNT = 12;

    private static final int MAX_LEVEL_0_FILE_COUNT = 40;

    /** The six levels below level 0 keep this ratio up to 366 GiB. Only the last one grows beyond it. */
    private static final int LEVEL_SIZE_RATIO = 5;

    private static final int BLOCK_SIZE_BYTES = 8 << 10;
    private static final int BLOOM_BITS_PER_KEY = 10;

    /**
     * The filters also hold this many leading bytes of each key, which include the first 16 of a keyed stage's key. A
     * scan within one such prefix skips the files and memtables that lack it.
     */
    static final int FILTERED_PREFIX_BYTES = 24;

    /** A node probes its store several times a second, so no unused iterator retains a compacted file for long. */
    static final int PROBES_PER_ITERATOR = 64;

    private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

    /** Each shard has a lock. There is about one per thread that reads partitions, and at least two. */
    private static final int CACHE_SHARD_BITS =
            Math.max(1, Integer.numberOfTrailingZeros(Integer.highestOneBit(CORE_COUNT)) - 1);

    /** Compactions take about 6% of a node's CPU, and more as its store grows. */
    private static final int COMPACTION_THREAD_COUNT = Math.ceilDiv(CORE_COUNT, 4);

    /** The version of the keys and values of all tables. */
    private static final byte[] FORMAT_VERSION = {1};

    private static final byte[] FORMAT_VERSION_KEY = {(byte) 0xFF};

    /**
     * An unused key that every flush deletes. RocksDB looks for expired files only if a flush has something to write.
     * The common key also makes the files of level 0 overlap: one that overlapped no other would stay there, and count
     * toward every compaction's trigger. It follows {@link #FORMAT_VERSION_KEY}, the only key of such older files.
     */
    private static final byte[] FLUSH_MARKER_KEY = {(byte) 0xFF, 0};

    private static final Logger LOGGER = LoggerFactory.getLogger(RocksDbStore.class);

    private final Path directory;
    private final StoreDirectory storeDirectory;
    private final LRUCache blockCache;
    private final BloomFilter bloomFilter = new BloomFilter(BLOOM_BITS_PER_KEY);
    private final WriteOptions writeOptions =
            new WriteOptions().setDisableWAL(true).setNoSlowdown(true);
    private final Options options;
    final RocksDB database;
    private final View currentView;
    private final ReusableIterator prefixIterator;
    private final ReusableIterator totalOrderIterator;
    private final AtomicLong probeCount = new AtomicLong();
    private final AtomicBoolean isFailureLogged = new AtomicBoolean();
    private final AtomicLong flushCount = new AtomicLong();
    private volatile boolean requiresRestart;

    private RocksDbStore(Path directory, long memoryBytes, Duration erasurePeriod) throws RocksDBException {
        this.directory = directory;
        storeDirectory = new StoreDirectory(directory);
        long memtableSizeBytes = Math.min(MAX_MEMTABLE_SIZE_BYTES, memoryBytes * 3 / 10);
        long fileSizeBytes = Math.min(MAX_FILE_SIZE_BYTES, memtableSizeBytes);
        blockCache = new LRUCache(memoryBytes - MEMTABLE_COUNT * memtableSizeBytes, CACHE_SHARD_BITS, false, 0.5);
        options = new Options()
                .setCreateIfMissing(true)
                .setWriteBufferSize(memtableSizeBytes)
                .setMaxWriteBufferNumber(MEMTABLE_COUNT)
                // Each compaction of level 0 rewrites the whole base level, so the two have about the same size.
                .setLevel0FileNumCompactionTrigger(LEVEL_0_FILE_COUNT)
                // Writes never wait, so a slowdown would already be a stall.
                .setLevel0SlowdownWritesTrigger(MAX_LEVEL_0_FILE_COUNT)
                .setLevel0StopWritesTrigger(MAX_LEVEL_0_FILE_COUNT)
                .setMaxBytesForLevelBase(LEVEL_SIZE_RATIO * fileSizeBytes)
                .setMaxBytesForLevelMultiplier(LEVEL_SIZE_RATIO)
                .setTargetFileSizeBase(fileSizeBytes)
                // The first flush after this time compacts a deletion down to the value that it hides.
                .setTtl(Math.max(1, erasurePeriod.toSeconds() / 3))
                .setAllowConcurrentMemtableWrite(false)
                .useFixedLengthPrefixExtractor(FILTERED_PREFIX_BYTES)
                .setMemtablePrefixBloomSizeRatio(0.02)
                .setMemtableWholeKeyFiltering(true)
                .setCompressionType(CompressionType.LZ4_COMPRESSION)
                .setMaxBackgroundJobs(1 + COMPACTION_THREAD_COUNT)
                .setMaxSubcompactions(COMPACTION_THREAD_COUNT)
                .setMaxFileOpeningThreads(1)
                .setMaxOpenFiles(512)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setKeepLogFileNum(2)
                .setAllowFAllocate(false)
                // Partitioned indexes and filters in the block cache keep memory flat as the data grows.
                .setTableFormatConfig(new BlockBasedTableConfig()
                        .setBlockCache(blockCache)
                        .setBlockSize(BLOCK_SIZE_BYTES)
                        .setFilterPolicy(bloomFilter)
                        .setIndexType(IndexType.kTwoLevelIndexSearch)
                        .setPartitionFilters(true)
                        .setCacheIndexAndFilterBlocks(true)
                        .setPinL0FilterAndIndexBlocksInCache(true));
        database = RocksDB.open(options, directory.toString());
        currentView = new View(null);
        prefixIterator = new ReusableIterator(database, /* isTotalOrder= */ false);
        totalOrderIterator = new ReusableIterator(database, /* isTotalOrder= */ true);
        try {
            checkLiveFiles();
            if (database.getLongProperty("rocksdb.live-sst-files-size") <= MAX_VERIFIED_SIZE_BYTES) {
                database.verifyChecksum();
            }
            checkFormatVersion();
        } catch (RocksDBException exception) {
            close();
            throw exception;
        }
    }

    /**
     * Opens or creates the store in {@code directory}. Memtables and the block cache share {@code memoryBytes} of
     * native memory. A damaged store is renamed to {@code NAME.damaged-TIME}, and an empty one replaces it, which the
     * replicas fill from their peers (I11).
     */
    public static RocksDbStore open(Path directory, long memoryBytes) throws IOException {
        return open(directory, memoryBytes, NodeEnvironment.DEFAULT_ERASURE_PERIOD);
    }

    /** With regular calls of {@link #flush}, a deleted value leaves the files within {@code erasurePeriod}. */
    public static RocksDbStore open(Path directory, long memoryBytes, Duration erasurePeriod) throws IOException {
        loadNativeLibrary();
        startCompactionThreads();
        StoreDirectory storeDirectory = new StoreDirectory(directory);
        if (storeDirectory.isDamaged()) {
            Path damagedDirectory = storeDirectory.moveDamagedStore(System.currentTimeMillis());
            LOGGER.error("The store is damaged. It remains in {} until this node has caught up", damagedDirectory);
        }
        Files.createDirectories(directory);
        try {
            return new RocksDbStore(directory, memoryBytes, erasurePeriod);
        } catch (RocksDBException exception) {
            if (isDamage(exception) && Files.exists(directory.resolve("CURRENT"))) {
                storeDirectory.markDamaged(exception);
                return open(directory, memoryBytes, erasurePeriod);
            }
            throw new IOException(
                    "Cannot open the store in directory=" + directory + ": " + exception.getMessage(), exception);
        }
    }

    /** Returns the damaged stores that {@link #open} has renamed. */
    public static List<Path> listDamagedStores(Path directory) throws IOException {
        return new StoreDirectory(directory).listDamagedStores();
    }

    @Override
    public WriteStatus probeWrite() {
        if (probeCount.incrementAndGet() % PROBES_PER_ITERATOR == 0) {
            releaseIterators();
        }
        try (WriteBatch emptyBatch = new WriteBatch()) {
            database.write(writeOptions, emptyBatch);
            return requiresRestart ? WriteStatus.FAILED : WriteStatus.WRITABLE;
        } catch (RocksDBException exception) {
            Status status = exception.getStatus();
            if (status.getCode() == Status.Code.Incomplete) {
                return WriteStatus.STALLED;
            }
            if (status.getSubCode() == Status.SubCode.NoSpace) {
                return WriteStatus.DISK_FULL;
            }
            // RocksDB resumes only after ENOSPC.
            if (!isFailureLogged.getAndSet(true)) {
                LOGGER.error("The store refuses all writes", convertFailure(exception));
            }
            return WriteStatus.FAILED;
        }
    }

    @Override
    public void verifyFileSizes() {
        try {
            checkLiveFiles();
        } catch (RocksDBException exception) {
            throw convertFailure(exception);
        }
    }

    @Override
    public void verifyChecksums() {
        try {
            PageCache.evictFiles(directory);
            database.verifyChecksum();
            verifyManifest();
        } catch (RocksDBException exception) {
            throw convertFailure(exception);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public byte @Nullable [] get(byte[] entryKey) {
        return currentView.get(entryKey);
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, EntryVisitor visitor) {
        currentView.scan(startKey, endKey, visitor);
    }

    @Override
    public void write(List<Mutation> batch) {
        try (WriteBatch writeBatch = new WriteBatch(WriteBatchCodec.encodeBatch(batch))) {
            database.write(writeOptions, writeBatch);
        } catch (RocksDBException exception) {
            throw convertFailure(exception);
        }
    }

    @Override
    public void deleteRange(byte[] startKey, byte[] endKey) {
        try {
            database.deleteRange(writeOptions, startKey, endKey);
        } catch (RocksDBException exception) {
            throw convertFailure(exception);
        }
    }

    @Override
    public Snapshot openSnapshot() {
        return new View(database.getSnapshot());
    }

    @Override
    public void flush() {
        try (FlushOptions flushOptions = new FlushOptions().setWaitForFlush(true)) {
            if (probeWrite() == WriteStatus.WRITABLE) {
                database.delete(writeOptions, FLUSH_MARKER_KEY);
            }
            database.flush(flushOptions);
            flushCount.incrementAndGet();
            releaseIterators();
        } catch (RocksDBException exception) {
            throw convertFailure(exception);
        }
    }

    @Override
    public long getFlushCount() {
        return flushCount.get();
    }

    /** Frees the native resources. No other thread may use the store during or after this call. */
    @Override
    public void close() {
        prefixIterator.close();
        totalOrderIterator.close();
        currentView.close();
        database.close();
        options.close();
        writeOptions.close();
        bloomFilter.close();
        blockCache.close();
    }

    private void releaseIterators() {
        prefixIterator.releaseIterator();
        totalOrderIterator.releaseIterator();
    }

    /** Only a start reads the manifest otherwise. */
    private void verifyManifest() throws RocksDBException {
        database.disableFileDeletions();
        try {
            RocksDB.openReadOnly(options, directory.toString()).close();
        } finally {
            database.enableFileDeletions();
        }
    }

    private void checkLiveFiles() throws RocksDBException {
        database.disableFileDeletions();
        try {
            RocksDB.LiveFiles liveFiles = database.getLiveFiles(/* flushMemtable= */ false);
            for (String name : liveFiles.files) {
                if (name.contains("MANIFEST")) {
                    checkFileSize(name, liveFiles.manifestFileSize);
                }
            }
            checkFileSize("CURRENT", "MANIFEST-000000\n".length());
            for (LiveFileMetaData table : database.getLiveFilesMetaData()) {
                checkFileSize(table.fileName(), table.size());
            }
        } finally {
            database.enableFileDeletions();
        }
    }

    private void checkFileSize(String name, long expectedBytes) throws RocksDBException {
        long actualBytes;
        try {
            actualBytes = Files.size(Path.of(directory.toString(), name));
        } catch (NoSuchFileException _) {
            actualBytes = 0;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        if (actualBytes < expectedBytes) {
            throw new RocksDBException(
                    "file=%s has sizeBytes=%d, expected %d".formatted(name, actualBytes, expectedBytes),
                    new Status(Status.Code.Corruption, Status.SubCode.None, null));
        }
    }

    /** The version is the first write, so it is durable before any other entry. */
    private void checkFormatVersion() throws RocksDBException {
        byte[] version = database.get(FORMAT_VERSION_KEY);
        if (version == null) {
            database.put(writeOptions, FORMAT_VERSION_KEY, FORMAT_VERSION);
        } else if (!Arrays.equals(version, FORMAT_VERSION)) {
            throw new RocksDBException("it has the unsupported formatVersion=" + version[0]);
        }
    }

    /** A thread inherits the priority of its creator. At the normal one, a compaction halves goodput for seconds. */
    @SuppressWarnings("ThreadPriorityCheck") // The priority affects latency only.
    private static void startCompactionThreads() {
        try (var creator = Executors.newThreadPerTaskExecutor(Thread.ofPlatform()
                .name("rocksdb-start")
                .priority(Thread.MIN_PRIORITY + 1)
                .factory())) {
            creator.execute(() -> Env.getDefault().setBackgroundThreads(COMPACTION_THREAD_COUNT));
        }
    }

    /** A damaged CURRENT file names a manifest that does not exist. */
    private static boolean isDamage(RocksDBException exception) {
        return exception.getStatus() != null
                && (exception.getStatus().getCode() == Status.Code.Corruption
                        || String.valueOf(exception.getMessage()).contains("No such file"));
    }

    /**
     * Damage is permanent, so it is no operating error: the node restarts, and the start replaces the store. A read
     * error is no damage, because it can be transient on all members at once.
     */
    private RuntimeException convertFailure(RocksDBException exception) {
        if (isDamage(exception)) {
            try {
                storeDirectory.markDamaged(exception);
            } catch (IOException markerFailure) {
                exception.addSuppressed(markerFailure);
            }
            requiresRestart = true;
            return new RestartRequiredException(
                    "The store in directory=" + directory + " is damaged; a restart rebuilds it", exception);
        }
        return new UncheckedIOException(new IOException("RocksDB failed: " + exception.getMessage(), exception));
    }

    /** Reads at {@code snapshot}, or the newest entries if it is null. */
    private final class View implements Snapshot {
        private final org.rocksdb.@Nullable Snapshot snapshot;
        private final ReadOptions readOptions;

        View(org.rocksdb.@Nullable Snapshot snapshot) {
            this.snapshot = snapshot;
            this.readOptions = new ReadOptions().setSnapshot(snapshot);
        }

        @Override
        public byte @Nullable [] get(byte[] entryKey) {
            try {
                return database.get(readOptions, entryKey);
            } catch (RocksDBException exception) {
                throw convertFailure(exception);
            }
        }

        @Override
        public void scan(byte[] startKey, byte[] endKey, EntryVisitor visitor) {
            if (Arrays.compareUnsigned(startKey, endKey) >= 0) {
                return;
            }
            boolean isTotalOrder = Arrays.mismatch(startKey, endKey) < FILTERED_PREFIX_BYTES;
            try {
                if (snapshot != null
                        || !(isTotalOrder ? totalOrderIterator : prefixIterator).tryScan(startKey, endKey, visitor)) {
                    scanWithNewIterator(startKey, endKey, isTotalOrder, visitor);
                }
            } catch (RocksDBException exception) {
                throw convertFailure(exception);
            }
        }

        private void scanWithNewIterator(byte[] startKey, byte[] endKey, boolean isTotalOrder, EntryVisitor visitor)
                throws RocksDBException {
            try (Slice upperBound = new Slice(endKey);
                    ReadOptions rangeOptions = new ReadOptions(readOptions)
                            .setTotalOrderSeek(isTotalOrder)
                            .setIterateUpperBound(upperBound);
                    RocksIterator iterator = database.newIterator(rangeOptions)) {
                ReusableIterator.visitEntries(iterator, startKey, visitor);
            }
        }

        @Override
        public void close() {
            readOptions.close();
            if (snapshot != null) {
                database.releaseSnapshot(snapshot);
            }
        }
    }

    /** RocksDB deletes its extracted library only at a normal exit, so each killed process would leave 16 MB behind. */
    private static void loadNativeLibrary() throws IOException {
        ZstdCompressor.bindLibrary();
        Path directory = Files.createTempDirectory("stageflow-rocksdb");
        NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                Files.delete(file);
            }
        }
        Files.delete(directory);
        RocksDB.loadLibrary();
    }
}
