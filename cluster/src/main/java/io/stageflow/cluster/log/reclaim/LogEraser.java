package io.stageflow.cluster.log.reclaim;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.cluster.log.store.SegmentInspector;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Compacts every segment with a dead record three times per erasure period, however little space that gains. A pass may
 * therefore take half of the period. Owned by the event loop.
 */
final class LogEraser {
    private static final int PASSES_PER_PERIOD = 3;
    private static final int MAX_SEGMENTS_PER_STEP = 8;

    private final LogContext context;
    private final Function<Set<Long>, CompletableFuture<Void>> compactor;
    private final ArrayDeque<Long> remainingSegmentIds = new ArrayDeque<>();
    private boolean hasKeptSegment;

    /** None of the remaining segments fits on the disk. They must not delay the next pass. */
    private boolean isBlockedBySpace;

    private long passStartMillis;
    private long completedPassStartMillis;

    /** {@code compactor} removes the segments that it must keep from its argument. */
    LogEraser(LogContext context, Function<Set<Long>, CompletableFuture<Void>> compactor) {
        this.context = context;
        this.compactor = compactor;
        context.environment()
                .getMetrics()
                .registerGauge(
                        "log_erasure_age_seconds",
                        "Records that were dead this long ago have left the disk",
                        () -> completedPassStartMillis == 0
                                ? 0
                                : (double) (getEpochMillis() - completedPassStartMillis) / 1e3);
    }

    /** Must not run concurrently with another compaction. */
    CompletableFuture<Void> runStep() {
        SegmentInspector inspector = context.store().inspector;
        if (completedPassStartMillis == 0) {
            return inspector.readErasureTime(getEpochMillis()).thenAccept(millis -> completedPassStartMillis = millis);
        }
        long intervalMillis = context.environment().getErasurePeriod().toMillis() / PASSES_PER_PERIOD;
        long lastStartMillis = passStartMillis != 0 ? passStartMillis : completedPassStartMillis;
        // The wall clock may have been set back.
        boolean isPassDue = Math.abs(getEpochMillis() - lastStartMillis) >= intervalMillis;
        if (isPassDue && (remainingSegmentIds.isEmpty() || isBlockedBySpace)) {
            passStartMillis = getEpochMillis();
            hasKeptSegment = false;
            remainingSegmentIds.clear();
            remainingSegmentIds.addAll(context.store().listSegmentIds());
        } else if (remainingSegmentIds.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        remainingSegmentIds.retainAll(context.store().listSegmentIds());
        return eraseNextSegments()
                .thenCompose(_ -> remainingSegmentIds.isEmpty() && !hasKeptSegment
                        ? inspector
                                .writeErasureTime(passStartMillis)
                                .thenAccept(millis -> completedPassStartMillis = millis)
                        : CompletableFuture.completedFuture(null));
    }

    private CompletableFuture<Void> eraseNextSegments() {
        Iterator<Long> segmentIds = remainingSegmentIds.iterator();
        Set<Long> inspectedIds = new HashSet<>();
        Set<Long> selectedIds = new TreeSet<>();
        return Futures.repeatWhileTrue(context.environment(), () -> {
                    if (!segmentIds.hasNext()
                            || selectedIds.size() == MAX_SEGMENTS_PER_STEP
                            || (!selectedIds.isEmpty() && !context.store().hasSpaceForSegments(selectedIds.size()))) {
                        return CompletableFuture.completedFuture(false);
                    }
                    long segmentId = segmentIds.next();
                    if (!context.store().hasSpaceForSegments(0)
                            && !context.store().hasSpaceToCompact(segmentId)) {
                        return CompletableFuture.completedFuture(true);
                    }
                    inspectedIds.add(segmentId);
                    return context.store().inspector.hasObsoleteBytes(segmentId).thenApply(hasObsoleteBytes -> {
                        if (hasObsoleteBytes) {
                            selectedIds.add(segmentId);
                        }
                        return true;
                    });
                })
                .thenCompose(_ -> {
                    isBlockedBySpace = inspectedIds.isEmpty();
                    Set<Long> deletedIds = new TreeSet<>(selectedIds);
                    return compactor.apply(deletedIds).thenCompose(_ -> {
                        List<Long> keptIds = selectedIds.stream()
                                .filter(segmentId -> !deletedIds.contains(segmentId))
                                .toList();
                        hasKeptSegment |= !keptIds.isEmpty();
                        remainingSegmentIds.removeAll(inspectedIds);
                        return Futures.runSequentially(
                                context.environment(), keptIds, context.store().inspector::eraseDeadRecords);
                    });
                });
    }

    private long getEpochMillis() {
        return context.environment().getEventLoop().getEpochMillis();
    }
}
