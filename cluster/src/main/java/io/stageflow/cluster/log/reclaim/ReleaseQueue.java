package io.stageflow.cluster.log.reclaim;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.IndexedBatch;
import io.stageflow.cluster.log.proto.RecordReleases;
import io.stageflow.cluster.log.proto.ReleaseEntry;
import io.stageflow.cluster.log.store.BatchFinder;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.LogIndex;
import io.stageflow.cluster.log.store.Releases;
import io.stageflow.cluster.log.store.StreamTable;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Passes received releases on in bounded steps, one step at a time, so that they cannot fill the log's write thread.
 * Owned by the event loop.
 */
final class ReleaseQueue {
    private static final int MAX_QUEUED_RELEASE_COUNT = 16_384;
    private static final int MAX_STEP_RECORD_COUNT = 1024;

    /** The write thread parses and rewrites these index values while appends wait. */
    private static final int MAX_STEP_INDEX_BYTES = 256 << 10;

    private static final int MAX_STEP_RECORD_BYTES = 4 << 20;

    /**
     * The releases of one local record.
     *
     * @param isRepaired whether this node had repaired the copyset before it read {@code batch}
     * @param result false asks the senders to try again
     */
    record RecordUpdate(
            RecordLocation location,
            BatchHeader batch,
            List<RecordReleases> releases,
            boolean isRepaired,
            CompletableFuture<Boolean> result) {}

    private record QueuedRecord(List<RecordReleases> releases, long arrivalNanos, CompletableFuture<Boolean> result) {}

    private record Lookup(Map<RecordLocation, BatchHeader> batches, int locationCount, boolean hasIndexGap) {}

    private final LogContext context;
    private final Function<List<RecordUpdate>, CompletableFuture<Void>> stepRunner;
    private final Map<RecordLocation, QueuedRecord> queuedRecords = new LinkedHashMap<>();
    private int queuedReleaseCount;
    private boolean isRunning;

    /** {@code stepRunner} completes each result, possibly after the step, unless the step fails. */
    ReleaseQueue(LogContext context, Function<List<RecordUpdate>, CompletableFuture<Void>> stepRunner) {
        this.context = context;
        this.stepRunner = stepRunner;
    }

    /** Returns for each entry whether it is stored. */
    CompletableFuture<List<Boolean>> addReleases(List<ReleaseEntry> entries) {
        if (queuedReleaseCount >= MAX_QUEUED_RELEASE_COUNT) {
            throw new UnavailableException("the release queue is full: queuedReleaseCount=" + queuedReleaseCount);
        }
        List<CompletableFuture<Boolean>> results = new ArrayList<>();
        for (ReleaseEntry entry : entries) {
            results.add(queueRelease(RecordLocation.decode(entry.getLocation().toByteArray()), entry.getReleases()));
        }
        if (!isRunning) {
            isRunning = true;
            context.environment().getEventLoop().execute(this::runStep);
        }
        return Futures.collectResults(results);
    }

    private CompletableFuture<Boolean> queueRelease(RecordLocation location, RecordReleases releases) {
        QueuedRecord queued = queuedRecords.computeIfAbsent(
                location, _ -> new QueuedRecord(new ArrayList<>(), context.getNanoTime(), new CompletableFuture<>()));
        queued.releases().add(releases);
        queuedReleaseCount++;
        return queued.result();
    }

    private void runStep() {
        // Their senders have timed out, and will repeat them.
        List<RecordLocation> expiredLocations = new ArrayList<>();
        for (var entry : queuedRecords.entrySet()) {
            if (context.getNanoTime() - entry.getValue().arrivalNanos() <= LogMethods.TIMEOUT.toNanos()) {
                break;
            }
            expiredLocations.add(entry.getKey());
        }
        expiredLocations.forEach(location -> removeRecord(location).result().complete(false));
        isRunning = !queuedRecords.isEmpty();
        if (!isRunning) {
            return;
        }
        List<RecordLocation> locations = new ArrayList<>();
        Set<RecordLocation> awaitedLocations = new HashSet<>();
        for (RecordLocation location : queuedRecords.keySet()) {
            if (locations.size() == MAX_STEP_RECORD_COUNT) {
                break;
            }
            locations.add(location);
            if (context.unreadableSources().mayHoldRecord(context.getMap(), location)) {
                awaitedLocations.add(location);
            }
        }
        Set<Integer> repairedCopysetIds = Set.copyOf(context.peers().getPeer(context.getNodeId()).repairedCopysetIds);

        Futures.handleResult(
                context.environment(),
                context.store().queryIndex(Priority.REPAIR, index -> findBatches(index, locations)),
                lookup -> applyStep(
                        locations.subList(0, lookup.locationCount()), lookup, repairedCopysetIds, awaitedLocations),
                _ -> {
                    locations.forEach(
                            location -> removeRecord(location).result().complete(false));
                    runStep();
                });
    }

    private void applyStep(
            List<RecordLocation> locations,
            Lookup lookup,
            Set<Integer> repairedCopysetIds,
            Set<RecordLocation> awaitedLocations) {
        List<RecordUpdate> updates = new ArrayList<>();
        for (RecordLocation location : locations) {
            QueuedRecord queued = removeRecord(location);
            BatchHeader batch = lookup.batches().get(location);
            boolean isRepaired = repairedCopysetIds.contains(location.copysetId());
            if (batch == null) {
                boolean isAbsenceFinal = isRepaired && !lookup.hasIndexGap() && !awaitedLocations.contains(location);
                BatchHeader copy = lookup.batches().get(location.toCopy());
                if (isAbsenceFinal && copy != null) {
                    releaseCopy(copy, queued);
                } else {
                    queued.result().complete(isAbsenceFinal);
                }
            } else {
                updates.add(new RecordUpdate(location, batch, queued.releases(), isRepaired, queued.result()));
            }
        }
        Futures.handleResult(context.environment(), stepRunner.apply(updates), _ -> runStep(), _ -> {
            updates.forEach(update -> update.result().complete(false));
            runStep();
        });
    }

    /**
     * Passes the releases of a missing {@code original} to the {@code copy} that a start has salvaged from its batch.
     * No sweep would, because no batch header has them. A discard concerns only its own location.
     */
    private void releaseCopy(BatchHeader copy, QueuedRecord original) {
        RecordLocation location = RecordLocation.getFirst(copy);
        RecordReleases releases = Releases.mergeReleases(original.releases()).toBuilder()
                .clearIsDiscarded()
                .build();
        StreamTable.KnownStream stream =
                context.streams().findStream(location.messageId().streamId());
        if (releases.equals(RecordReleases.getDefaultInstance())) {
            original.result().complete(true);
        } else if (copy.getPredecessorDistances(0) >= 0
                && stream != null
                && !stream.isClosed
                && !stream.checkpoint.contains(location.messageId().sequence())) {
            original.result().complete(false); // A takeover may need the copy.
        } else {
            Futures.handleResult(
                    context.environment(),
                    queueRelease(location, releases),
                    original.result()::complete,
                    _ -> original.result().complete(false));
        }
    }

    private QueuedRecord removeRecord(RecordLocation location) {
        QueuedRecord queued = Objects.requireNonNull(queuedRecords.remove(location));
        queuedReleaseCount -= queued.releases().size();
        return queued;
    }

    /** Looks up the prefix of {@code locations} that fits in a step. */
    private Lookup findBatches(LogIndex index, List<RecordLocation> locations) {
        // Read before the index, since a gap ends after its entries are added.
        boolean hasIndexGap = context.store().indexGaps.hasGap();
        BatchFinder finder = new BatchFinder(index);
        Map<RecordLocation, BatchHeader> batches = new HashMap<>();
        long recordBytes = 0;
        int locationCount = 0;
        for (RecordLocation location : locations) {
            long earlierIndexBytes = finder.getReadBytes();
            IndexedBatch batch = finder.findBatch(location);
            RecordLocation storedLocation = batch == null ? location.toCopy() : location;
            if (!storedLocation.equals(location)) {
                batch = finder.findBatch(storedLocation);
            }
            if (recordBytes >= MAX_STEP_RECORD_BYTES
                    || (earlierIndexBytes >= MAX_STEP_INDEX_BYTES && finder.getReadBytes() > earlierIndexBytes)) {
                break;
            }
            if (batch != null) {
                batches.put(storedLocation, batch.getHeader());
                recordBytes += batch.getHeader().getRecordSizes(storedLocation.getIndexIn(batch.getHeader()));
            }
            locationCount++;
        }
        return new Lookup(batches, locationCount, hasIndexGap);
    }
}
