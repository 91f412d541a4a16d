package io.stageflow.cluster.log.repair;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordArchivedException;
import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.RecordLostException;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.IndexedBatch;
import io.stageflow.cluster.log.proto.ListRequest;
import io.stageflow.cluster.log.proto.ListResponse;
import io.stageflow.cluster.log.proto.ReadRequest;
import io.stageflow.cluster.log.proto.RecordReleases;
import io.stageflow.cluster.log.read.CopyFinder;
import io.stageflow.cluster.log.read.ReplicaSelector;
import io.stageflow.cluster.log.reclaim.LogCompactor;
import io.stageflow.cluster.log.reclaim.LogEvictor;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.LogStore;
import io.stageflow.cluster.log.store.Releases;
import io.stageflow.cluster.log.store.StreamTable;
import io.stageflow.cluster.log.store.UnreadableSources;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.core.graph.BodyUnreadableException;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.scheduler.Priority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Catch-up, repair and checksum scrubbing of the local store. Owned by the event loop. */
public final class LogMaintenance {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogMaintenance.class);
    private static final Duration FIRST_SCRUB_DELAY = Duration.ofSeconds(5);
    private static final Duration SIZE_CHECK_INTERVAL = Duration.ofSeconds(5);
    private static final Duration MAX_SIZE_CHECK_INTERVAL = Duration.ofMinutes(1);
    private static final Duration MIN_SCRUB_PAUSE = Duration.ofMillis(100);
    private static final int SCRUB_STEP_BATCH_COUNT = 32;

    /** Scrubbing waits this many times the duration of each step, so it uses 0.5% of the disk's time. */
    private static final int SCRUB_PAUSE_FACTOR = 200;

    /**
     * A replacement reads the other copy. If that is corrupt too, its node starts a replacement that reads this one.
     */
    private static final Duration REPLACEMENT_RETRY_DELAY = Duration.ofSeconds(1);

    private static final byte[] NO_BYTES = {};

    private final LogContext context;
    private final ReplicaSelector selector;
    private final CopyFinder copyFinder;
    private final LogCompactor compactor;
    private final PairVerifier pairVerifier;
    final RepairProgress progress;
    final MemberExclusions exclusions;
    private final Map<Integer, CopysetRepair> repairs = new TreeMap<>();
    private final Set<ByteString> corruptLocations = new HashSet<>();
    private final Set<ByteString> recentlyFailedLocations = new HashSet<>();
    private long repairedBytes;
    private long corruptBatchCount;

    public LogMaintenance(
            LogContext context, ReplicaSelector selector, CopyFinder copyFinder, MemberExclusions exclusions) {
        this.exclusions = exclusions;
        this.context = context;
        this.selector = selector;
        this.copyFinder = copyFinder;
        this.progress = new RepairProgress(context);
        context.store().setCorruptionListener(this::replaceCorruptBatch);
        context.store().setWriteFailureListener(this::requestRepair);
        context.store().setDamageListener(this::reportDamage);
        Metrics metrics = context.environment().getMetrics();
        metrics.registerCounter("log_repaired_bytes", "Record bytes that catch-up and repair copied to this node", () ->
                (double) repairedBytes);
        metrics.registerCounter(
                "log_corrupt_batches", "Checksum failures and read errors found by reads and scrubbing", () ->
                        (double) corruptBatchCount);
        metrics.registerGauge("log_unrepaired_copysets", "Copysets in which this node may lack bodies", () -> (double)
                repairs.values().stream().filter(repair -> !repair.isIntact()).count());
        compactor = new LogCompactor(context, this::rewriteBatch, this::requestRepair);
        pairVerifier = new PairVerifier(context, this::repairUnlessLost);
    }

    public PairVerifier getPairVerifier() {
        return pairVerifier;
    }

    public void start() {
        updateCopysets(context.getMap());
        compactor.start();
        new LogEvictor(context).start();
        context.schedule(SIZE_CHECK_INTERVAL.toNanos(), this::verifySizesRepeatedly);
        context.membership().addMapListener(this::updateCopysets);
        context.schedule(FIRST_SCRUB_DELAY.toNanos(), () -> scrubFrom(RecordLocation.createPairKey(0, 0)));
    }

    public List<Integer> listAwaitedNodeIds() {
        return Stream.concat(
                        repairs.values().stream().flatMap(repair -> repair.getAwaitedNodeIds().stream()),
                        exclusions.streamAwaitedNodeIds())
                .distinct()
                .sorted()
                .toList();
    }

    /**
     * Whether this node holds the bytes of every batch of its pairs in the copyset, as far as it knows, and excludes no
     * node there. An exclusion could not end if its witness stopped.
     */
    public boolean isIntact(int copysetId) {
        CopysetRepair repair = repairs.get(copysetId);
        return repair != null
                && repair.isIntact()
                && context.exclusions().listExclusions(context.getNodeId()).stream()
                        .noneMatch(exclusion -> exclusion.getCopysetId() == copysetId);
    }

    public boolean isEvacuated() {
        return compactor.isEvacuated();
    }

    private void reportDamage() {
        LOGGER.warn(
                "A segment of the message log is missing, truncated or corrupt; repairing it from the other copies");

        repairs.values().forEach(CopysetRepair::reportDamage);
    }

    private void verifySizesRepeatedly() {
        long startNanos = context.getNanoTime();
        Runnable scheduleCheck = () -> context.schedule(
                Math.clamp(
                        SCRUB_PAUSE_FACTOR * (context.getNanoTime() - startNanos),
                        SIZE_CHECK_INTERVAL.toNanos(),
                        MAX_SIZE_CHECK_INTERVAL.toNanos()),
                this::verifySizesRepeatedly);
        Futures.handleResult(
                context.environment(),
                context.store().reader.verifySegmentSizes(Priority.REPAIR),
                _ -> scheduleCheck.run(),
                _ -> scheduleCheck.run());
    }

    private void requestRepair() {
        repairs.values().forEach(CopysetRepair::requestRepair);
    }

    /**
     * Copies batches that {@code nodeId} has listed, with one request. One that arrives incomplete is taken from any
     * copy. {@code sourceListener} gets the holders of each batch that is skipped because of their read error.
     */
    CompletableFuture<Void> repairBatches(
            int nodeId, List<BatchHeader> batches, Consumer<UnreadableSources.Source> sourceListener) {
        ReadRequest.Builder request = ReadRequest.newBuilder().setPriority(Priority.REPAIR.name());
        for (BatchHeader batch : batches) {
            RecordLocation first = RecordLocation.getFirst(batch);
            IntStream.range(0, batch.getRecordSizesCount())
                    .forEach(index ->
                            request.addLocations(first.addToSequence(index).toByteString()));
        }
        return context.rpc()
                .call(nodeId, LogMethods.READ, Packet.of(request.build()), LogMethods.TIMEOUT)
                .thenCompose(response -> {
                    List<CompletableFuture<Void>> copies = new ArrayList<>();
                    int startIndex = 0;
                    for (BatchHeader batch : batches) {
                        int endIndex = startIndex + batch.getRecordSizesCount();
                        copies.add(storeRepairedBatch(
                                batch, response.attachments().subList(startIndex, endIndex), sourceListener));
                        startIndex = endIndex;
                    }
                    return Futures.collectResults(copies).thenRun(() -> {});
                });
    }

    private CompletableFuture<Void> storeRepairedBatch(
            BatchHeader batch, List<byte[]> records, Consumer<UnreadableSources.Source> sourceListener) {
        RecordLocation first = RecordLocation.getFirst(batch);
        if (IntStream.range(0, records.size())
                .allMatch(index -> records.get(index).length == batch.getRecordSizes(index)
                        && RecordCodec.isIntact(first.addToSequence(index).messageId(), records.get(index)))) {
            return context.store()
                    .appendBatch(batch, records)
                    .thenRun(() -> repairedBytes += Releases.computeLiveBytes(batch));
        }
        return repairBatch(batch).exceptionallyCompose(failure -> {
            if (!lacksReadableCopy(failure)) {
                return CompletableFuture.failedFuture(failure);
            }
            LOGGER.error(
                    "Cannot repair a record: {}", Futures.unwrapFailure(failure).getMessage());
            return storeOrSkipBatch(batch, failure, sourceListener);
        });
    }

    /**
     * Handles a batch whose repair has ended with {@code failure}. The target of a move stores no zeros for a record
     * that a source of the move cannot read, so that each pass finds the batch missing, also after a restart.
     */
    private CompletableFuture<Void> storeOrSkipBatch(
            BatchHeader batch, Throwable failure, Consumer<UnreadableSources.Source> sourceListener) {
        RecordLocation first = RecordLocation.getFirst(batch);
        Copyset copyset = context.getMap().copysets().get(first.copysetId());
        List<Integer> moveSourceIds =
                copyset.isMoveTarget(context.getNodeId()) ? copyset.listPairSources(first.excludedSlot()) : List.of();
        if (isFinished(batch) && context.store().indexGaps.hasGap() && BodyUnreadableException.isUnreadable(failure)) {
            // Zeros would replace an intact local copy that the gap may hide.
            Set<Integer> holderIds = new TreeSet<>(first.listNodeIds(context.getMap()));
            holderIds.addAll(moveSourceIds);
            holderIds.remove(context.getNodeId());
            holderIds.forEach(nodeId -> sourceListener.accept(new UnreadableSources.Source(
                    nodeId, first.excludedSlot(), first.messageId().streamId())));
            return CompletableFuture.completedFuture(null);
        }
        if (isFinished(batch) && moveSourceIds.isEmpty()) {
            return storeIncompleteBatch(batch);
        }
        return listUnreadableHolders(batch).thenCompose(nodeIds -> {
            if (isFinished(batch) && nodeIds.stream().noneMatch(moveSourceIds::contains)) {
                return storeIncompleteBatch(batch);
            }
            if (nodeIds.isEmpty() && BodyUnreadableException.isUnreadable(failure)) {
                throw new UnavailableException(
                        "the read error in the batch at messageId=" + first.messageId() + " ended during its repair");
            }
            nodeIds.forEach(nodeId -> sourceListener.accept(new UnreadableSources.Source(
                    nodeId, first.excludedSlot(), first.messageId().streamId())));
            return CompletableFuture.completedFuture(null);
        });
    }

    private CompletableFuture<List<Integer>> listUnreadableHolders(BatchHeader batch) {
        return Futures.collectResults(IntStream.range(0, batch.getRecordSizesCount())
                        .filter(index -> !Releases.isDead(batch, index))
                        .mapToObj(RecordLocation.getFirst(batch)::addToSequence)
                        .map(selector::listUnreadableHolders)
                        .toList())
                .thenApply(holders -> holders.stream().flatMap(List::stream).toList());
    }

    /**
     * Stores zeros, which no checksum accepts, for each record that has no intact copy and no local bytes. Stores
     * nothing if local bytes cannot be read, because they may be intact.
     */
    private CompletableFuture<Void> storeIncompleteBatch(BatchHeader batch) {
        return copyBatch(
                        batch,
                        (location, sizeBytes) -> context.store()
                                .reader
                                .readRawRecord(location)
                                .thenCompose(record -> record.length == sizeBytes
                                        ? CompletableFuture.completedFuture(record)
                                        : readOtherCopyOrZeros(location, sizeBytes))
                                .exceptionally(_ -> NO_BYTES),
                        this::appendBatchIfChanged)
                .exceptionallyCompose(failure -> lacksReadableCopy(failure)
                        ? CompletableFuture.completedFuture(null)
                        : CompletableFuture.failedFuture(failure));
    }

    /** A record whose append to this pair failed is intact on the pair to which its writer or a takeover copied it. */
    private CompletableFuture<byte[]> readOtherCopyOrZeros(RecordLocation location, int sizeBytes) {
        return copyFinder
                .readAnyCopy(List.of(location), Priority.REPAIR)
                .thenApply(copy -> copy.record().length == sizeBytes ? copy.record() : new byte[sizeBytes])
                .exceptionally(_ -> new byte[sizeBytes]);
    }

    /** Another copy of the same corrupt bytes would mark its segment as damaged, which starts the next pass. */
    private CompletableFuture<Void> appendBatchIfChanged(BatchHeader batch, List<byte[]> records) {
        LogStore store = context.store();
        return matchesLocalBytes(batch, records)
                .thenCompose(isEqual -> store.queryIndex(
                                Priority.REPAIR, index -> Optional.ofNullable(index.getBatch(batch)))
                        .thenCompose(local -> local.map(IndexedBatch::getHeader)
                                .filter(header ->
                                        isEqual && header.getRecordSizesList().equals(batch.getRecordSizesList()))
                                .map(header -> store.appendReleases(Releases.listMissingReleases(batch, header)))
                                .orElseGet(() -> store.appendBatch(batch, records))));
    }

    private CompletableFuture<Boolean> matchesLocalBytes(BatchHeader batch, List<byte[]> records) {
        RecordLocation first = RecordLocation.getFirst(batch);
        return Futures.collectResults(IntStream.range(0, records.size())
                        .filter(index -> records.get(index).length > 0)
                        .mapToObj(index -> context.store()
                                .reader
                                .readRawRecord(first.addToSequence(index))
                                .handle((local, _) -> Arrays.equals(local, records.get(index))))
                        .toList())
                .thenApply(matches -> !matches.contains(false));
    }

    /** A takeover would wait for ever for an unfinished record that two nodes list and neither can read. */
    private boolean isFinished(BatchHeader batch) {
        MessageId first = RecordLocation.getFirst(batch).messageId();
        StreamTable.KnownStream stream = context.streams().findStream(first.streamId());
        return stream != null
                && (stream.isClosed
                        || stream.checkpoint.findNextAbsent(first.sequence())
                                >= first.sequence() + batch.getRecordSizesCount());
    }

    private CompletableFuture<Void> repairBatch(BatchHeader batch) {
        return copyBatch(batch, (_, _) -> CompletableFuture.completedFuture(NO_BYTES), context.store()::appendBatch)
                .thenRun(() -> repairedBytes += Releases.computeLiveBytes(batch));
    }

    /** Stores a local batch again. A record without an intact copy keeps its bytes. */
    private CompletableFuture<Void> rewriteBatch(BatchHeader batch) {
        return copyBatch(
                batch, (location, _) -> context.store().reader.readRawRecord(location), context.store()::appendBatch);
    }

    /** Like {@link #rewriteBatch}, but fails if a record's only copy may be one with a read error. */
    private CompletableFuture<Void> repairUnlessLost(BatchHeader batch) {
        return copyBatch(
                batch,
                (location, _) -> selector.readRecord(location, Priority.REPAIR)
                        .exceptionallyCompose(failure -> Futures.unwrapFailure(failure) instanceof RecordLostException
                                ? context.store().reader.readRawRecord(location)
                                : CompletableFuture.failedFuture(failure)),
                context.store()::appendBatch);
    }

    private void updateCopysets(ClusterMap map) {
        repairs.values().removeIf(CopysetRepair::stopIfReplaced);
        for (Copyset copyset : map.listCopysets(context.getNodeId())) {
            if (!repairs.containsKey(copyset.copysetId())) {
                CopysetRepair repair = new CopysetRepair(context, this, copyset.copysetId());
                repairs.put(copyset.copysetId(), repair);
                repair.catchUp();
            }
        }
    }

    /**
     * Stores a batch here, taking each live record from whichever copy is intact. For a record without one,
     * {@code substitute} maps its location and size to the bytes to store. The copy fails if they have another size.
     */
    private CompletableFuture<Void> copyBatch(
            BatchHeader batch,
            BiFunction<RecordLocation, Integer, CompletableFuture<byte[]>> substitute,
            BiFunction<BatchHeader, List<byte[]>, CompletableFuture<Void>> batchWriter) {
        RecordLocation first = RecordLocation.getFirst(batch);
        BatchHeader.Builder header = batch.toBuilder().clearRecordSizes();
        List<CompletableFuture<byte[]>> reads = IntStream.range(0, batch.getRecordSizesCount())
                .mapToObj(index -> Releases.isDead(batch, index)
                        ? CompletableFuture.completedFuture(NO_BYTES)
                        : readRepairSource(first.addToSequence(index)).exceptionallyCompose(failure -> {
                            Throwable cause = Futures.unwrapFailure(failure);
                            boolean isDiscarded = cause instanceof RecordArchivedException
                                    || (cause instanceof RecordLostException lost && lost.isDiscarded);
                            if (!isDiscarded && !(cause instanceof BodyReclaimedException)) {
                                int sizeBytes = batch.getRecordSizes(index);
                                return lacksReadableCopy(cause)
                                        ? substitute
                                                .apply(first.addToSequence(index), sizeBytes)
                                                .thenApply(record -> requireSize(record, sizeBytes, cause))
                                        : CompletableFuture.failedFuture(failure);
                            }
                            CompletableFuture<RecordReleases> releases = isDiscarded
                                    ? CompletableFuture.completedFuture(Releases.DISCARDED)
                                    : fetchReleases(batch, index);
                            return releases.thenApply(found -> {
                                header.putReleases(
                                        index, Releases.mergeReleases(Releases.getReleases(batch, index), found));
                                return NO_BYTES;
                            });
                        }))
                .toList();
        return Futures.collectResults(reads).thenCompose(records -> {
            records.forEach(record -> header.addRecordSizes(record.length));
            return batchWriter.apply(header.build(), records);
        });
    }

    /**
     * Reads a record from its pair. One that no checkpoint of its closed stream covers counts as discarded if no node
     * has an intact copy. It may never have been acknowledged, and no release could reach it, because only its content
     * names its keys. A key that refers to it still finds it lost.
     */
    private CompletableFuture<byte[]> readRepairSource(RecordLocation location) {
        return selector.readRecord(location, Priority.REPAIR).exceptionallyCompose(failure -> {
            if (!isCorruptEverywhere(failure)
                    || !isAbandoned(location.messageId())
                    || context.store().indexGaps.hasGap()) {
                return CompletableFuture.failedFuture(failure);
            }
            return copyFinder
                    .readAnyCopy(List.of(location), Priority.REPAIR)
                    .thenApply(CopyFinder.Copy::record)
                    .exceptionallyCompose(otherFailure -> CompletableFuture.failedFuture(
                            isCorruptEverywhere(otherFailure)
                                    ? new RecordLostException(
                                            "messageId=" + location.messageId() + " has no intact copy",
                                            /* isDiscarded= */ true)
                                    : failure));
        });
    }

    private static boolean isCorruptEverywhere(Throwable failure) {
        return Futures.unwrapFailure(failure) instanceof RecordLostException lost && !lost.isDiscarded;
    }

    private boolean isAbandoned(MessageId messageId) {
        StreamTable.KnownStream stream = context.streams().findStream(messageId.streamId());
        return stream != null && stream.isClosed && !stream.checkpoint.contains(messageId.sequence());
    }

    /**
     * Asks the holders for the releases of a reclaimed record. {@link Releases#RELEASED} would clear its pending
     * chunks.
     */
    private CompletableFuture<RecordReleases> fetchReleases(BatchHeader batch, int recordIndex) {
        RecordLocation last = RecordLocation.getLast(batch);
        Set<Integer> nodeIds = new TreeSet<>(last.listNodeIds(context.getMap()));
        nodeIds.addAll(context.getMap().copysets().get(last.copysetId()).listPairSources(last.excludedSlot()));
        ListRequest request = ListRequest.newBuilder()
                .setStartKey(ByteString.copyFrom(last.toIndexKey()))
                .setEndKey(ByteString.copyFrom(last.addToSequence(1).toIndexKey()))
                .build();
        Function<Map<Integer, ListResponse>, Optional<RecordReleases>> releaseFinder =
                responses -> responses.values().stream()
                        .flatMap(response -> response.getBatchesList().stream())
                        .map(listed -> Releases.getReleases(listed, recordIndex))
                        .filter(RecordReleases::getIsReleased)
                        .findFirst();
        return context.rpc()
                .callAll(
                        List.copyOf(nodeIds),
                        LogMethods.LIST,
                        request,
                        LogMethods.TIMEOUT,
                        responses -> releaseFinder.apply(responses).isPresent())
                .thenApply(responses -> releaseFinder
                        .apply(responses)
                        .orElseThrow(() -> new UnavailableException(
                                "none of nodeIds=" + nodeIds + " lists the release of a reclaimed record")));
    }

    /** Whether every holder has answered, so that repeating the read soon is of no use. */
    private static boolean lacksReadableCopy(Throwable failure) {
        Throwable cause = Futures.unwrapFailure(failure);
        return cause instanceof RecordLostException || cause instanceof BodyUnreadableException;
    }

    private static byte[] requireSize(byte[] record, int sizeBytes, Throwable failure) {
        if (record.length != sizeBytes) {
            throw new CompletionException(failure);
        }
        return record;
    }

    private void replaceCorruptBatch(BatchHeader batch) {
        if (!recentlyFailedLocations.contains(batch.getFirstLocation())
                && corruptLocations.size() < SCRUB_STEP_BATCH_COUNT
                && corruptLocations.add(batch.getFirstLocation())) {
            if (Long.bitCount(++corruptBatchCount) == 1) {

                LOGGER.warn(
                        "Replacing the corrupt batch at {} (corruptBatchCount={})",
                        RecordLocation.getFirst(batch),
                        corruptBatchCount);
            }
            Futures.handleResult(
                    context.environment(),
                    repairBatch(batch).whenComplete((_, _) -> corruptLocations.remove(batch.getFirstLocation())),
                    _ -> reportDamageNear(batch),
                    failure -> {
                        recentlyFailedLocations.add(batch.getFirstLocation());
                        context.schedule(
                                REPLACEMENT_RETRY_DELAY.toNanos(),
                                () -> recentlyFailedLocations.remove(batch.getFirstLocation()));
                        // No pass can restore a record without an intact copy.
                        if (!lacksReadableCopy(failure)) {
                            reportDamageNear(batch);
                        }
                    });
        }
    }

    private void reportDamageNear(BatchHeader batch) {
        CopysetRepair repair = repairs.get(RecordLocation.getFirst(batch).copysetId());
        if (repair != null) {
            repair.reportDamage();
        }
    }

    private void scrubFrom(byte[] startKey) {
        if (context.environment().getLoadMonitor().getLoad().isStarved()) {
            context.schedule(FIRST_SCRUB_DELAY.toNanos(), () -> scrubFrom(startKey));
            return;
        }
        long startNanos = context.getNanoTime();
        // The batches of an overload are large, and a whole step at the longest pause would take 1% of a small node.
        int batchCount =
                context.getHealth().isLocalCpuOverloaded() ? SCRUB_STEP_BATCH_COUNT / 8 : SCRUB_STEP_BATCH_COUNT;
        Futures.handleResult(
                context.environment(),
                context.store()
                        .reader
                        .verifyBatches(startKey, RecordLocation.createPairKey(Integer.MAX_VALUE, 0), batchCount),
                page -> {
                    byte[] nextKey = page.nextKey().orElseGet(() -> RecordLocation.createPairKey(0, 0));
                    long pauseNanos = Math.clamp(
                            SCRUB_PAUSE_FACTOR * (context.getNanoTime() - startNanos),
                            MIN_SCRUB_PAUSE.toNanos(),
                            FIRST_SCRUB_DELAY.toNanos());
                    context.schedule(
                            page.nextKey().isEmpty() ? FIRST_SCRUB_DELAY.toNanos() : pauseNanos,
                            () -> scrubFrom(nextKey));
                },
                failure -> {
                    LOGGER.warn("Scrubbing cannot read the log index: {}", failure.toString());
                    context.schedule(FIRST_SCRUB_DELAY.toNanos(), () -> scrubFrom(startKey));
                });
    }
}
