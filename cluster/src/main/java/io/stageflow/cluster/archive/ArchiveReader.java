package io.stageflow.cluster.archive;

import io.stageflow.cluster.archive.format.BlockId;
import io.stageflow.cluster.archive.format.DamagedObjectException;
import io.stageflow.cluster.archive.format.ObjectName;
import io.stageflow.cluster.archive.format.RecordCipher;
import io.stageflow.cluster.archive.format.Slot;
import io.stageflow.cluster.archive.proto.BlockRow;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.ReadResult;
import io.stageflow.cluster.log.RecordArchive;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import io.stageflow.core.util.SequenceSet;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads archived records: a page of the index unless it is cached, and then the record's range of its pack. Owned by
 * the event loop.
 */
final class ArchiveReader {
    private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveReader.class);
    private static final int PAGE_SLOT_COUNT = 256;
    private static final int MAX_CACHED_PAGE_COUNT = 1024;
    private static final int THREAD_COUNT = 64;

    /** Further reads fail at once, so that a slow store does not hold the memory of all clients. */
    private static final int MAX_OUTSTANDING_READ_COUNT = 1024;

    private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(2);

    /** A cached page keeps the keys of records that were erased since. */
    private static final Duration MAX_PAGE_AGE = Duration.ofMinutes(1);

    /** A request that fails after this time has timed out. */
    private static final Duration MIN_SILENCE = Duration.ofSeconds(5);

    /** Where an attempt gets its page of the index. Each attempt but the last may find a replaced index. */
    private enum PageSource {
        CACHE,
        CATALOG,
        /** A catalog that has lost commits names a deleted index. */
        LISTING
    }

    private record PageId(BlockId block, int firstSlotIndex) {}

    /**
     * @param slots the encoded slots that the index has in this page
     * @param indexName null if the block has no index
     * @param row null unless the catalog has named the index. A listed one may be older, and lack records
     */
    @SuppressWarnings("ArrayRecordComponent") // Pages are never compared.
    private record Page(
            byte[] slots,
            ObjectName.@Nullable Index indexName,
            @Nullable BlockRow row) {}

    private record CachedPage(CompletableFuture<Page> page, long loadNanos) {}

    private final NodeEnvironment environment;
    private final Catalog catalog;
    private final ArchiveObjects objects;
    private final TaskExecutor executor;
    private final StoreOwnership ownership;
    private final AtomicBoolean isProbing = new AtomicBoolean();
    private volatile boolean isStoreSilent;
    private final LinkedHashMap<PageId, CachedPage> pages = new LinkedHashMap<>();
    private final long maxPageCount;
    private int outstandingCount;
    private long readCount;
    private long damagedCount;
    private final Duration maxFailureAge;
    private @Nullable IOException lastFailure;
    private long lastFailureNanos;

    ArchiveReader(ArchiveContext context, StoreOwnership ownership) {
        this.ownership = ownership;
        maxFailureAge = Archiver.computeRoundInterval(context).multipliedBy(2);
        environment = context.environment();
        catalog = context.catalog();
        objects = context.objects();
        executor = environment.createBlockingExecutor("archive-read", THREAD_COUNT);
        maxPageCount = Math.clamp(
                environment.getMemoryBudgetBytes() / 100 / (PAGE_SLOT_COUNT * Slot.SIZE_BYTES),
                1,
                MAX_CACHED_PAGE_COUNT);
        Metrics metrics = environment.getMetrics();
        metrics.registerCounter("archive_reads", "Records that were read from the archive", () -> (double) readCount);
        metrics.registerCounter(
                "archive_damaged_reads", "Reads that found a missing or damaged object", () -> (double) damagedCount);
    }

    /**
     * Returns a recent failure of the store. Reads have shorter timeouts than the background work, and need other
     * objects.
     */
    Optional<IOException> findFailure() {
        return Optional.ofNullable(lastFailure)
                .filter(_ -> environment.getEventLoop().getNanoTime() - lastFailureNanos <= maxFailureAge.toNanos());
    }

    private UnavailableException recordFailure(MessageId messageId, IOException cause) {
        lastFailure = cause;
        lastFailureNanos = environment.getEventLoop().getNanoTime();
        return new UnavailableException(
                "the archive cannot return messageId=" + messageId + ": " + Archiver.describeFailure(cause));
    }

    /** See {@link RecordArchive#readRecord}. */
    CompletableFuture<ReadResult> readRecord(MessageId messageId, RecordArchive.NodeAnswer answer) {
        if (outstandingCount == MAX_OUTSTANDING_READ_COUNT) {
            return CompletableFuture.failedFuture(
                    new UnavailableException("the archive has outstandingCount=" + outstandingCount + " reads"));
        }
        outstandingCount++;
        return readRecord(messageId, answer, PageSource.CACHE)
                // Another store than the cluster's lacks objects that are intact.
                .thenCompose(result -> result == ReadResult.Absence.UNREADABLE
                        ? ownership.verifyStore().thenApply(_ -> result)
                        : CompletableFuture.completedFuture(result))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        Futures.unwrapFailure(failure) instanceof IOException cause
                                ? recordFailure(messageId, cause)
                                : failure))
                .whenComplete((_, _) -> outstandingCount--);
    }

    private CompletableFuture<ReadResult> readRecord(
            MessageId messageId, RecordArchive.NodeAnswer answer, PageSource source) {
        BlockId block = BlockId.fromMessageId(messageId);
        int slotIndex = (int) (messageId.sequence() - block.getStartSequence());
        PageId pageId = new PageId(block, slotIndex - slotIndex % PAGE_SLOT_COUNT);
        CachedPage shared = source == PageSource.CACHE ? findCachedPage(pageId) : null;
        CachedPage used = shared != null ? shared : addPage(pageId, source);
        return used.page()
                .thenCompose(page -> readSlot(messageId, page, slotIndex))
                .thenCompose(result -> {
                    // After a restore, the cluster may have stored again what a listed index had erased.
                    boolean mayBeOutdated = result == ReadResult.Absence.RECLAIMED
                            && shared != null
                            && shared.page().resultNow().row() == null;
                    if (result != ReadResult.Absence.MISSING && !mayBeOutdated) {
                        return CompletableFuture.completedFuture(result);
                    }
                    pages.remove(pageId, used);
                    if (shared != null) {
                        return readRecord(messageId, answer, PageSource.CATALOG);
                    }
                    BlockRow row = used.page().resultNow().row();
                    if (row != null) {
                        if (answer == RecordArchive.NodeAnswer.UNKNOWN
                                || SequenceSet.fromDeltas(row.getAbandonedDeltasList())
                                        .contains(messageId.sequence())) {
                            return CompletableFuture.completedFuture(result);
                        }
                        return readRecord(messageId, answer, PageSource.LISTING)
                                .thenApply(listed ->
                                        answer == RecordArchive.NodeAnswer.EVICTED ? requirePresence(listed) : listed);
                    }
                    return source == PageSource.LISTING
                            ? CompletableFuture.completedFuture(result)
                            : CompletableFuture.failedFuture(new UnavailableException("no node returns messageId="
                                    + messageId + ", and the archive's catalog does not answer"));
                })
                .exceptionallyCompose(failure -> {
                    pages.remove(pageId, used);
                    Throwable cause = Futures.unwrapFailure(failure);
                    if (!(cause instanceof DamagedObjectException) || source == PageSource.LISTING) {
                        return convertFailure(messageId, cause);
                    }
                    return source == PageSource.CACHE
                            ? readRecord(messageId, answer, PageSource.CATALOG)
                            : readRecord(messageId, answer, PageSource.LISTING)
                                    .thenApply(ArchiveReader::requirePresence);
                });
    }

    /** For a record that some index has had. */
    private static ReadResult requirePresence(ReadResult result) {
        return result == ReadResult.Absence.MISSING ? ReadResult.Absence.UNREADABLE : result;
    }

    private CompletableFuture<ReadResult> convertFailure(MessageId messageId, Throwable cause) {
        if (cause instanceof DamagedObjectException) {
            if (Long.bitCount(++damagedCount) == 1) {
                LOGGER.error("Cannot read messageId={} from the archive: {}", messageId, cause.getMessage());
            }
            return CompletableFuture.completedFuture(ReadResult.Absence.UNREADABLE);
        }
        return CompletableFuture.failedFuture(cause);
    }

    /** After a timeout, one request at a time probes the store, and the others fail at once. */
    private <T> CompletableFuture<T> submitRequest(Callable<T> request) {
        return executor.submit(Priority.INTERACTIVE, () -> {
            boolean isProbe = isStoreSilent;
            if (isProbe && !isProbing.compareAndSet(false, true)) {
                throw new ArchiveException(
                        ArchiveException.Reason.STORE_UNAVAILABLE, "the store does not answer", null);
            }
            long startNanos = environment.getEventLoop().getNanoTime();
            try {
                T result = request.call();
                isStoreSilent = false;
                return result;
            } catch (IOException failure) {
                isStoreSilent = environment.getEventLoop().getNanoTime() - startNanos >= MIN_SILENCE.toNanos();
                throw failure;
            } finally {
                if (isProbe) {
                    isProbing.set(false);
                }
            }
        });
    }

    private CompletableFuture<ReadResult> readSlot(MessageId messageId, Page page, int slotIndex) {
        ObjectName.Index indexName = page.indexName();
        if (indexName == null || slotIndex >= indexName.slotCount()) {
            return CompletableFuture.completedFuture(ReadResult.Absence.MISSING);
        }
        BlockId block = BlockId.fromMessageId(messageId);
        return switch (Slot.decodeSlot(messageId, page.slots(), slotIndex % PAGE_SLOT_COUNT * Slot.SIZE_BYTES)
                .orElse(null)) {
            case null ->
                CompletableFuture.failedFuture(new DamagedObjectException(block, indexName, /* isMissing= */ false));
            case Slot.Empty.NOT_ARCHIVED -> CompletableFuture.completedFuture(ReadResult.Absence.MISSING);
            case Slot.Empty.ERASED -> CompletableFuture.completedFuture(ReadResult.Absence.RECLAIMED);
            case Slot.Stored slot ->
                submitRequest(() -> new RecordCipher()
                                .decryptRecord(
                                        messageId,
                                        slot,
                                        objects.readRange(block, slot.pack(), slot.offset(), slot.sizeBytes()),
                                        0)
                                .orElseThrow(
                                        () -> new DamagedObjectException(block, slot.pack(), /* isMissing= */ false)))
                        .thenApply(record -> {
                            readCount++;
                            return new ReadResult.Intact(record);
                        });
        };
    }

    /** The result may still be loading, so that concurrent reads of one page share its request. */
    private @Nullable CachedPage findCachedPage(PageId pageId) {
        CachedPage cached = pages.get(pageId);
        return cached != null
                        && environment.getEventLoop().getNanoTime() - cached.loadNanos()
                                <= Math.min(
                                        MAX_PAGE_AGE.toNanos(),
                                        environment.getErasurePeriod().toNanos()
                                                / WriterArchiver.PASSES_PER_ERASURE_PERIOD)
                ? cached
                : null;
    }

    private CachedPage addPage(PageId pageId, PageSource source) {
        CachedPage added = new CachedPage(
                source == PageSource.LISTING ? loadListedPage(pageId) : loadCommittedPage(pageId),
                environment.getEventLoop().getNanoTime());
        pages.putLast(pageId, added);
        if (pages.size() > maxPageCount) {
            pages.pollFirstEntry();
        }
        return added;
    }

    private CompletableFuture<Page> loadCommittedPage(PageId pageId) {
        return catalog.readBlockRow(pageId.block(), CATALOG_TIMEOUT)
                .thenCompose(row -> loadPage(pageId, Catalog.findIndexName(row), row))
                // One partition's outage would otherwise affect the old records of every key.
                .exceptionallyCompose(failure -> Futures.unwrapFailure(failure) instanceof UnavailableException
                        ? loadListedPage(pageId)
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<Page> loadListedPage(PageId pageId) {
        return listNewestIndex(pageId.block()).thenCompose(name -> loadPage(pageId, name, /* row= */ null));
    }

    private CompletableFuture<Page> loadPage(PageId pageId, Optional<ObjectName.Index> name, @Nullable BlockRow row) {
        int slotCount =
                Math.min(PAGE_SLOT_COUNT, name.map(ObjectName.Index::slotCount).orElse(0) - pageId.firstSlotIndex());
        if (slotCount <= 0) {
            return CompletableFuture.completedFuture(new Page(new byte[0], name.orElse(null), row));
        }
        return submitRequest(() -> new Page(
                objects.readRange(
                        pageId.block(),
                        name.orElseThrow(),
                        Slot.getOffset(pageId.firstSlotIndex()),
                        slotCount * Slot.SIZE_BYTES),
                name.orElseThrow(),
                row));
    }

    private CompletableFuture<Optional<ObjectName.Index>> listNewestIndex(BlockId block) {
        return submitRequest(() -> objects.listObjects(block).stream()
                .filter(ObjectName.Index.class::isInstance)
                .map(ObjectName.Index.class::cast)
                .findFirst());
    }
}
