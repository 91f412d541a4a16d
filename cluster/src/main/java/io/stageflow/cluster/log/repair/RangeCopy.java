package io.stageflow.cluster.log.repair;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.BlockDigest;
import io.stageflow.cluster.log.proto.IndexedBatch;
import io.stageflow.cluster.log.proto.ListRequest;
import io.stageflow.cluster.log.proto.ListResponse;
import io.stageflow.cluster.log.proto.ReleaseEntry;
import io.stageflow.cluster.log.store.BlockDigests;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.LogReplica;
import io.stageflow.cluster.log.store.Releases;
import io.stageflow.cluster.log.store.UnreadableSources;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.control.peer.PeerHealth;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Copies the batches of an index range that another node has and this one lacks. Owned by the event loop. */
final class RangeCopy {
    private static final Duration FULL_DISK_DELAY = Duration.ofMillis(200);
    private static final int COPY_STEP_SIZE_BYTES = 1 << 20;
    private static final int DIGEST_PAGE_SIZE = 128;

    /** The steps of a node's copies that overlap reading, sending and writing. Live appends wait behind them. */
    private static final int MAX_NODE_STEP_COUNT = 8;

    /** A longer step has waited for a disk or the network, so more steps at once would only delay other work. */
    private static final Duration MAX_OVERLAPPING_STEP_DURATION = Duration.ofMillis(50);

    /** A long step has mostly waited in queues, so the pause exceeds it by at most this much. */
    private static final Duration MAX_SATURATED_PAUSE = Duration.ofMillis(500);

    /** A position in the other node's listing of the range. */
    private final class Cursor {
        private final ListRequest.Builder request;
        private boolean isAtEnd;

        Cursor(ListRequest range) {
            request = range.toBuilder().setMaxSizeBytes(LogReplica.MAX_LISTING_SIZE_BYTES);
        }

        /** Returns the batches of the next page that this node lacks, and stores the releases that it lacks. */
        CompletableFuture<List<BatchHeader>> findMissingBatches() {
            // Catching up compares few batches, and must not wait for the sampling of all segments.
            CompletableFuture<List<BlockDigest>> knownBlocks = isRepair
                    ? context.store()
                            .storedBlocks
                            .listBlocks(
                                    request.getStartKey().toByteArray(),
                                    request.getEndKey().toByteArray(),
                                    DIGEST_PAGE_SIZE)
                    : CompletableFuture.completedFuture(List.of());
            return knownBlocks
                    .thenCompose(this::listNextBatches)
                    .thenCompose(batches -> context.store()
                            .reader
                            .findStoredBatches(batches)
                            .thenCompose(localBatches -> compareBatches(batches, localBatches)));
        }

        private CompletableFuture<List<BatchHeader>> listNextBatches(List<BlockDigest> knownBlocks) {
            boolean hasLaterBlocks = knownBlocks.size() == DIGEST_PAGE_SIZE;
            ListRequest.Builder page = request.clone().addAllKnownBlocks(knownBlocks);
            if (hasLaterBlocks) {
                page.setEndKey(ByteString.copyFrom(BlockDigests.getEndKey(knownBlocks.getLast())));
            }
            return context.call(nodeId, LogMethods.LIST, page.build()).thenApply(response -> {
                listingListener.accept(response);
                List<BatchHeader> batches = response.getBatchesList();
                boolean isFull = LogReplica.isFullPage(batches);
                isAtEnd = !isFull && !hasLaterBlocks;
                request.setStartKey(
                        isFull
                                ? ByteString.copyFrom(RecordLocation.getLast(batches.getLast())
                                        .addToSequence(1)
                                        .toIndexKey())
                                : page.getEndKey());
                return batches;
            });
        }
    }

    private final LogContext context;
    private final LogMaintenance maintenance;
    private final int nodeId;
    private final boolean isRepair;
    private final BooleanSupplier isStopped;
    private final Consumer<ListResponse> listingListener;
    private final Consumer<UnreadableSources.Source> sourceListener;
    private final Cursor cursor;
    private final ArrayDeque<BatchHeader> missingBatches = new ArrayDeque<>();
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private boolean isCounting;
    private boolean isListing;
    private int runningStepCount;
    private long stepLimit = 1;
    private long remainingBytes;

    RangeCopy(
            LogContext context,
            LogMaintenance maintenance,
            int nodeId,
            ListRequest range,
            boolean isRepair,
            BooleanSupplier isStopped,
            Consumer<ListResponse> listingListener,
            Consumer<UnreadableSources.Source> sourceListener) {
        this.context = context;
        this.maintenance = maintenance;
        this.nodeId = nodeId;
        this.isRepair = isRepair;
        this.isStopped = isStopped;
        this.listingListener = listingListener;
        this.sourceListener = sourceListener;
        this.cursor = new Cursor(range);
    }

    CompletableFuture<Void> copyRange() {
        Runnable removeFromProgress = maintenance.progress.addCopy(() -> Math.max(0, remainingBytes));
        startSteps();
        return done.whenComplete((_, _) -> removeFromProgress.run());
    }

    private void startSteps() {
        boolean isIdle = runningStepCount == 0 && !isListing;
        if (done.isDone() || isStopped.getAsBoolean() || (isIdle && cursor.isAtEnd && missingBatches.isEmpty())) {
            done.complete(null);
            return;
        }
        if (!isListing && !cursor.isAtEnd && missingBatches.size() < LogReplica.LIST_PAGE_SIZE / 2) {
            isListing = true;
            continueAfter(
                    cursor.findMissingBatches().thenAccept(this::addMissingBatches),
                    () -> {
                        isListing = false;
                        startSteps();
                    },
                    done::completeExceptionally);
        }
        while (!missingBatches.isEmpty() && runningStepCount < stepLimit) {
            runningStepCount++;
            if (isRepair && !hasSpace()) {
                context.schedule(FULL_DISK_DELAY.toNanos(), this::endStep);
            } else {
                continueAfter(copyBatches(), this::endStep, done::completeExceptionally);
            }
        }
    }

    /**
     * A slot that this node already had may use the disk reserve: no slot of its copyset can move until it is repaired.
     */
    private boolean hasSpace() {
        Copyset copyset =
                context.getMap().copysets().get(cursor.request.getRequirement().getCopysetId());
        boolean isNewSlot = copyset.isMoveTarget(context.getNodeId())
                && !copyset.listMoveSources().contains(context.getNodeId());
        return isNewSlot ? !context.store().isFull() : context.store().hasSpaceToRepair();
    }

    private void endStep() {
        runningStepCount--;
        startSteps();
    }

    /** The copies share the node's steps, which take at most half of the log's write queue. */
    private long computeMaxStepCount() {
        long nodeStepCount = Math.min(
                MAX_NODE_STEP_COUNT,
                MemoryShare.MESSAGE_LOG.getBytes(context.environment()) / 4 / COPY_STEP_SIZE_BYTES);
        return Math.max(
                1,
                (long) ((1 - getSaturation()) * (double) nodeStepCount)
                        / Math.max(1, maintenance.progress.countCopies()));
    }

    private double getSaturation() {
        PeerHealth health = context.getHealth();
        return Math.max(health.getSaturation(context.getNodeId()), health.getSaturation(nodeId));
    }

    /** At the first missing batch, a second cursor runs ahead to count the rest. */
    private void addMissingBatches(List<BatchHeader> batches) {
        missingBatches.addAll(batches);
        if (!isCounting && !batches.isEmpty()) {
            isCounting = true;
            remainingBytes = sumLiveBytes(batches);
            if (!cursor.isAtEnd) {
                countMissingBytes(new Cursor(cursor.request.build()));
            }
        }
    }

    private void countMissingBytes(Cursor counter) {
        if (!counter.isAtEnd && !done.isDone()) {
            // A failure only leaves the estimate low.
            continueAfter(
                    counter.findMissingBatches().thenAccept(batches -> remainingBytes += sumLiveBytes(batches)),
                    () -> countMissingBytes(counter),
                    _ -> {});
        }
    }

    private void continueAfter(CompletableFuture<Void> step, Runnable nextStep, Consumer<Throwable> onFailure) {
        long startNanos = context.getNanoTime();
        Futures.handleResult(
                context.environment(),
                step,
                _ -> context.schedule(computePauseNanos(context.getNanoTime() - startNanos), nextStep),
                onFailure);
    }

    /**
     * At saturation, a node's copies together run one step at a time. A step then waits for the event loops about 20
     * times as long as it computes, which bounds its share of the CPU.
     */
    private long computePauseNanos(long stepNanos) {
        long maxPauseNanos = Math.min(
                Math.max(0, maintenance.progress.countCopies() - 1) * stepNanos,
                stepNanos + MAX_SATURATED_PAUSE.toNanos());
        return isRepair ? (long) (getSaturation() * (double) maxPauseNanos) : 0;
    }

    private CompletableFuture<List<BatchHeader>> compareBatches(
            List<BatchHeader> remoteBatches, List<Optional<IndexedBatch>> localBatches) {
        maintenance.progress.recordComparison(remoteBatches.size());
        List<BatchHeader> absentBatches = new ArrayList<>();
        List<ReleaseEntry> missingReleases = new ArrayList<>();
        for (int index = 0; index < remoteBatches.size(); index++) {
            BatchHeader remote = remoteBatches.get(index);
            if (isEvicted(remote)) {
                continue;
            }
            localBatches
                    .get(index)
                    .ifPresentOrElse(
                            local -> missingReleases.addAll(Releases.listMissingReleases(remote, local.getHeader())),
                            () -> absentBatches.add(remote));
        }
        return context.store().appendReleases(missingReleases).thenApply(_ -> absentBatches);
    }

    private boolean isEvicted(BatchHeader batch) {
        RecordLocation first = RecordLocation.getFirst(batch);
        return IntStream.range(0, batch.getRecordSizesCount())
                .allMatch(index ->
                        context.streams().isEvicted(first.addToSequence(index).messageId()));
    }

    private CompletableFuture<Void> copyBatches() {
        List<BatchHeader> batches = new ArrayList<>();
        long sizeBytes = 0;
        while (!missingBatches.isEmpty() && sizeBytes < COPY_STEP_SIZE_BYTES) {
            batches.add(missingBatches.remove());
            sizeBytes += Releases.computeLiveBytes(batches.getLast());
        }
        long stepBytes = sizeBytes;
        long startNanos = context.getNanoTime();
        int copysetId = cursor.request.getRequirement().getCopysetId();
        return context.exclusions()
                .runCopy(copysetId, nodeId, () -> maintenance.repairBatches(nodeId, batches, sourceListener))
                .thenRun(() -> {
                    boolean isLate = context.getNanoTime() - startNanos > MAX_OVERLAPPING_STEP_DURATION.toNanos();
                    stepLimit = Math.clamp(stepLimit + (isLate ? -1 : 1), 1, computeMaxStepCount());
                    remainingBytes -= stepBytes;
                    maintenance.progress.recordBytes(stepBytes);
                });
    }

    private static long sumLiveBytes(List<BatchHeader> batches) {
        return batches.stream().mapToLong(Releases::computeLiveBytes).sum();
    }
}
