package io.stageflow.cluster.log.repair;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.LogMethods;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.proto.BatchHeader;
import io.stageflow.cluster.log.proto.IndexedBatch;
import io.stageflow.cluster.log.proto.ListRequest;
import io.stageflow.cluster.log.proto.ReleaseEntry;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.LogReplica;
import io.stageflow.cluster.log.store.Releases;
import io.stageflow.control.peer.PeerHealth;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Copies the batches of an index range that another node has and this one lacks. Owned by the event loop. */
final class RangeCopy {
    private static final Duration FULL_DISK_DELAY = Duration.ofMillis(200);
    private static final int COPY_STEP_SIZE_BYTES = 1 << 20;

    /** If either node is saturated, repair pauses for up to this many times the duration of each step. */
    private static final int SATURATED_PAUSE_FACTOR = 20;

    /** A long step has mostly waited in queues, so the pause exceeds it by at most this much. */
    private static final Duration MAX_SATURATED_PAUSE = Duration.ofMillis(500);

    /** A position in the other node's listing of the range. */
    private final class Cursor {
        private final ListRequest.Builder request;
        private boolean isAtEnd;

        Cursor(ListRequest range) {
            request = range.toBuilder();
        }

        /** Returns the batches of the next page that this node lacks, and stores the releases that it lacks. */
        CompletableFuture<List<BatchHeader>> findMissingBatches() {
            return context.call(nodeId, LogMethods.LIST, request.build()).thenCompose(page -> {
                isAtEnd = page.getBatchesCount() < LogReplica.LIST_PAGE_SIZE;
                if (!isAtEnd) {
                    request.setStartKey(ByteString.copyFrom(
                            RecordLocation.getLast(page.getBatchesList().getLast())
                                    .addToSequence(1)
                                    .toIndexKey()));
                }
                return context.store()
                        .findStoredBatches(page.getBatchesList())
                        .thenCompose(localBatches -> compareBatches(page.getBatchesList(), localBatches));
            });
        }
    }

    private final LogContext context;
    private final LogMaintenance maintenance;
    private final int nodeId;
    private final boolean isRepair;
    private final BooleanSupplier isStopped;
    private final Cursor cursor;
    private final ArrayDeque<BatchHeader> missingBatches = new ArrayDeque<>();
    private final CompletableFuture<Void> done = new CompletableFuture<>();
    private boolean isCounting;
    private long remainingBytes;

    RangeCopy(
            LogContext context,
            LogMaintenance maintenance,
            int nodeId,
            ListRequest range,
            boolean isRepair,
            BooleanSupplier isStopped) {
        this.context = context;
        this.maintenance = maintenance;
        this.nodeId = nodeId;
        this.isRepair = isRepair;
        this.isStopped = isStopped;
        this.cursor = new Cursor(range);
    }

    CompletableFuture<Void> copyRange() {
        Runnable removeFromProgress = maintenance.progress.addCopy(() -> Math.max(0, remainingBytes));
        runStep();
        return done.whenComplete((_, _) -> removeFromProgress.run());
    }

    private void runStep() {
        if (isStopped.getAsBoolean() || (cursor.isAtEnd && missingBatches.isEmpty())) {
            done.complete(null);
        } else if (missingBatches.isEmpty()) {
            continueAfter(
                    cursor.findMissingBatches().thenAccept(this::addMissingBatches),
                    this::runStep,
                    done::completeExceptionally);
        } else if (isRepair && context.store().isFull()) {
            context.schedule(FULL_DISK_DELAY.toNanos(), this::runStep);
        } else {
            continueAfter(copyBatches(), this::runStep, done::completeExceptionally);
        }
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

    private long computePauseNanos(long stepNanos) {
        PeerHealth health = context.membership().getPeerHealth();
        double saturation = Math.max(health.getSaturation(context.getNodeId()), health.getSaturation(nodeId));
        long maxPauseNanos = Math.min(SATURATED_PAUSE_FACTOR * stepNanos, stepNanos + MAX_SATURATED_PAUSE.toNanos());
        return isRepair ? (long) (saturation * (double) maxPauseNanos) : 0;
    }

    private CompletableFuture<List<BatchHeader>> compareBatches(
            List<BatchHeader> remoteBatches, List<Optional<IndexedBatch>> localBatches) {
        List<BatchHeader> absentBatches = new ArrayList<>();
        List<ReleaseEntry> missingReleases = new ArrayList<>();
        for (int index = 0; index < remoteBatches.size(); index++) {
            BatchHeader remote = remoteBatches.get(index);
            localBatches
                    .get(index)
                    .ifPresentOrElse(
                            local -> missingReleases.addAll(Releases.listMissingReleases(remote, local.getHeader())),
                            () -> absentBatches.add(remote));
        }
        return context.store().appendReleases(missingReleases).thenApply(_ -> absentBatches);
    }

    private CompletableFuture<Void> copyBatches() {
        List<BatchHeader> batches = new ArrayList<>();
        long sizeBytes = 0;
        while (!missingBatches.isEmpty() && sizeBytes < COPY_STEP_SIZE_BYTES) {
            batches.add(missingBatches.remove());
            sizeBytes += Releases.computeLiveBytes(batches.getLast());
        }
        long stepBytes = sizeBytes;
        return maintenance.repairBatches(nodeId, batches).thenRun(() -> {
            remainingBytes -= stepBytes;
            maintenance.progress.recordBytes(stepBytes);
        });
    }

    private static long sumLiveBytes(List<BatchHeader> batches) {
        return batches.stream().mapToLong(Releases::computeLiveBytes).sum();
    }
}
